//! Where a bucket is, the keys to it, and what it asks of requests.

use std::sync::Arc;

use futures::FutureExt;
use futures::future::{BoxFuture, ok};
use tokio::sync::Notify;

pub struct Bucket<'a> {
    /// One endpoint, or several stand-in stores that share the databases out.
    pub urls: &'a [String],
    pub name: &'a str,
    pub region: &'a str,
    pub keys: KeyProvider,
    /// Whether an endpoint beyond loopback may be `http://`.
    pub allows_plain_http: bool,
    pub style: Style,
}

#[derive(Clone, Default)]
pub struct Style {
    /// The bucket is named in the host, and not in the path.
    pub is_virtual_hosted: bool,
    /// Absent for the bucket's own default.
    pub encryption: Option<Encryption>,
}

/// How the store is to encrypt each new object.
#[derive(Clone)]
pub enum Encryption {
    StoresKey,
    /// With this key of its key service, or else with that service's default.
    KeyService(Option<String>),
}

impl Encryption {
    pub(super) fn headers(&self) -> impl Iterator<Item = (&'static str, &str)> {
        let (kind, key) = match self {
            Self::StoresKey => ("AES256", None),
            Self::KeyService(key) => ("aws:kms", key.as_deref()),
        };
        let key = key.map(|key| ("x-amz-server-side-encryption-aws-kms-key-id", key));
        [("x-amz-server-side-encryption", kind)].into_iter().chain(key)
    }
}

pub struct Keys {
    pub key_id: String,
    pub secret_key: String,
    pub token: Option<String>,
    /// Notified when the store has refused a request that they signed, so that their provider can be asked for others.
    pub refused: Notify,
}

impl Keys {
    pub fn new(key_id: String, secret_key: String, token: Option<String>) -> Arc<Self> {
        Arc::new(Self { key_id, secret_key, token, refused: Notify::new() })
    }
}

/// Asked for each signature, so temporary keys can be replaced at any time. It may wait only for its first keys. An
/// error says why it has none.
pub type KeyProvider = Arc<dyn Fn() -> BoxFuture<'static, Result<Arc<Keys>, String>> + Send + Sync>;

pub fn fixed_keys(access_key: &str, secret_key: &str) -> KeyProvider {
    let keys = Keys::new(access_key.into(), secret_key.into(), None);
    Arc::new(move || ok(keys.clone()).boxed())
}
