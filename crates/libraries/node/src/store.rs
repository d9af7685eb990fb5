//! The options that name the object store, and the node's client of it.

use clap::ValueEnum;
use clap::builder::NonEmptyStringValueParser;
use tidewell_store_client::{Bucket, Client, Encryption, Style};
use tidewell_wire::fleet::Role;

use crate::StoreAccess;
use crate::store_keys::KeySource;

#[derive(Clone, Debug, Default, clap::Args)]
pub struct StoreArgs {
    /// The S3 endpoint. Several stand-in stores, in the same order on every node, share the databases out
    #[arg(long, value_name = "URL,...", value_delimiter = ',')]
    pub store_url: Vec<String>,
    /// The bucket, which must exist and serve only this cluster. A node must name it [default for other commands: tidewell]
    #[arg(long, value_name = "NAME", value_parser = NonEmptyStringValueParser::new())]
    pub store_bucket: Option<String>,
    /// The region that requests are signed for
    #[arg(long, value_name = "NAME", default_value = "us-east-1")]
    pub store_region: String,
    /// Allow an http:// endpoint beyond loopback, on a network that you trust. A node's --plaintext allows it too
    #[arg(long)]
    pub store_plain_http: bool,
    /// Where the keys to the store come from. No other source is asked
    #[arg(long, value_name = "SOURCE", value_enum, default_value_t, requires = "store_url")]
    pub store_keys: KeySource,
    /// Name the bucket in the host, as BUCKET.HOST, and not in the path
    #[arg(long, requires = "store_url")]
    pub store_virtual_hosted: bool,
    /// Have the store encrypt each new object [default: as the bucket is set up]
    #[arg(long, value_name = "KIND", ignore_case = true, requires = "store_url")]
    pub store_encryption: Option<EncryptionKind>,
    /// The key for --store-encryption kms, by its id, alias or ARN [default: the account's key for S3]
    #[arg(long, value_name = "KEY", requires = "store_encryption", value_parser = NonEmptyStringValueParser::new())]
    pub store_kms_key: Option<String>,
}

#[derive(Clone, Copy, Debug, ValueEnum)]
pub enum EncryptionKind {
    /// With the store's own keys (SSE-S3)
    #[value(alias = "AES256")]
    S3,
    /// With a key of its key service (SSE-KMS)
    #[value(alias = "aws:kms")]
    Kms,
}

impl std::fmt::Display for StoreArgs {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "--store-url {} --store-bucket {}", self.store_url.join(","), self.bucket_name())
    }
}

impl StoreArgs {
    pub fn bucket_name(&self) -> &str {
        self.store_bucket.as_deref().unwrap_or("tidewell")
    }

    pub fn connect(&self, access: &StoreAccess) -> anyhow::Result<Client> {
        Client::connect(&self.bucket(access)?)
    }

    /// Fails with the provider's reason if it gives no keys. A node logs that instead, and asks again.
    pub async fn require_keys(&self, access: &StoreAccess) -> anyhow::Result<()> {
        (self.bucket(access)?.keys)().await.map(drop).map_err(anyhow::Error::msg)
    }

    pub fn has_keys_in_file(&self) -> bool {
        self.store_keys == KeySource::File
    }

    pub(crate) fn runs_a_process_for(&self, role: Role) -> bool {
        self.store_keys == KeySource::Process && !matches!(role, Role::Log | Role::Store)
    }

    /// The options for keys, addressing and encryption, each as one word, unless it is at its default.
    pub fn further_options(&self) -> impl Iterator<Item = String> {
        fn option(name: &str, value: impl ValueEnum) -> Option<String> {
            Some(format!("--store-{name}={}", value.to_possible_value()?.get_name()))
        }
        let words = [
            option("keys", self.store_keys).filter(|_| !self.has_keys_in_file()),
            self.store_virtual_hosted.then(|| "--store-virtual-hosted".into()),
            self.store_encryption.and_then(|kind| option("encryption", kind)),
            self.store_kms_key.as_ref().map(|key| format!("--store-kms-key={key}")),
        ];
        words.into_iter().flatten()
    }

    pub(crate) fn bucket<'a>(&'a self, access: &'a StoreAccess) -> anyhow::Result<Bucket<'a>> {
        let encryption = match (self.store_encryption, self.store_kms_key.clone()) {
            (Some(EncryptionKind::Kms), key) => Some(Encryption::KeyService(key)),
            (_, Some(_)) => anyhow::bail!("--store-kms-key needs --store-encryption kms"),
            (kind, None) => kind.map(|_| Encryption::StoresKey),
        };
        let keys = match self.store_keys {
            KeySource::File => access.keys_in_file(),
            source => access.provided_keys.get_or_init(|| source.start(self.store_region.clone())).clone(),
        };
        Ok(Bucket {
            urls: &self.store_url,
            name: self.bucket_name(),
            region: &self.store_region,
            keys,
            allows_plain_http: self.store_plain_http,
            style: Style { is_virtual_hosted: self.store_virtual_hosted, encryption },
        })
    }
}
