//! Temporary keys to the store, from the one provider that `--store-keys` names. No other is ever asked.

use std::time::{Duration, SystemTime};

use anyhow::Context as _;
use reqsign_aws_core::{
    AssumeRoleWithWebIdentityCredentialProvider as WebIdentity, Credential, ECSCredentialProvider,
    IMDSv2CredentialProvider, ProcessCredentialProvider,
};
use reqsign_command_execute_tokio::TokioCommandExecute;
use reqsign_core::{Context, FileRead, OsEnv, ProvideCredential};
use reqsign_http_send_reqwest::ReqwestHttpSend;

const ANSWER_TIME: Duration = Duration::from_secs(5);
const PROCESS_TIME: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Debug, Default, PartialEq, clap::ValueEnum)]
pub enum KeySource {
    /// The credentials file
    #[default]
    File,
    /// The EC2 instance's role, from its metadata service
    InstanceRole,
    /// The role in AWS_ROLE_ARN, for the token in AWS_WEB_IDENTITY_TOKEN_FILE
    WebIdentity,
    /// The role of an ECS task, or of an EKS pod identity
    Container,
    /// The credential_process of the AWS profile
    Process,
}

/// What a provider has given. Has no `Debug`, so that it can't be logged.
#[derive(serde::Serialize, serde::Deserialize)]
pub(crate) struct Provided {
    pub(crate) key_id: String,
    pub(crate) secret_key: String,
    pub(crate) token: Option<String>,
    pub(crate) expiry: Option<SystemTime>,
}

#[derive(Debug)]
struct NamedFiles;

impl FileRead for NamedFiles {
    async fn file_read(&self, path: &str) -> reqsign_core::Result<Vec<u8>> {
        let failure =
            |error| reqsign_core::Error::unexpected(format!("can't read {path}")).with_source(error);
        crate::read_named_file(path.as_ref()).map_err(failure)
    }
}

impl KeySource {
    /// The variable that names a file which this provider reads at each renewal.
    pub(crate) fn token_file_variable(self) -> Option<&'static str> {
        match self {
            Self::WebIdentity => Some("AWS_WEB_IDENTITY_TOKEN_FILE"),
            Self::Container => Some("AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE"),
            Self::File | Self::InstanceRole | Self::Process => None,
        }
    }

    pub(crate) async fn fetch(self, region: &str) -> anyhow::Result<Provided> {
        let http =
            reqwest::Client::builder().redirect(reqwest::redirect::Policy::none()).timeout(ANSWER_TIME);
        let context = &Context::new()
            .with_env(OsEnv)
            .with_file_read(NamedFiles)
            .with_http_send(ReqwestHttpSend::new(http.no_proxy().build()?))
            .with_command_execute(TokioCommandExecute.with_timeout(PROCESS_TIME));
        let (found, lack) = match self {
            Self::File => unreachable!("the credentials file has no provider"),
            Self::InstanceRole => (
                IMDSv2CredentialProvider::new().provide_credential(context).await?,
                "AWS_EC2_METADATA_DISABLED is set",
            ),
            Self::WebIdentity => {
                let provider = WebIdentity::new().with_region(region.into()).with_regional_sts_endpoint();
                (
                    provider.provide_credential(context).await?,
                    "set AWS_ROLE_ARN and AWS_WEB_IDENTITY_TOKEN_FILE",
                )
            }
            Self::Container => (
                ECSCredentialProvider::new().provide_credential(context).await?,
                "set AWS_CONTAINER_CREDENTIALS_FULL_URI or AWS_CONTAINER_CREDENTIALS_RELATIVE_URI",
            ),
            Self::Process => (
                ProcessCredentialProvider::new().provide_credential(context).await?,
                "the profile that AWS_CONFIG_FILE and AWS_PROFILE name has no credential_process",
            ),
        };
        let found = found.context(lack)?;
        // The provider's library takes a time that it can't read for none.
        anyhow::ensure!(
            found.session_token.is_none() || found.expires_in.is_some(),
            "keys with a SessionToken need an Expiration, written like 2030-01-31T12:00:00Z"
        );
        let Credential {
            access_key_id: key_id,
            secret_access_key: secret_key,
            session_token: token,
            expires_in,
        } = found;
        Ok(Provided { key_id, secret_key, token, expiry: expires_in.map(|at| at.as_system_time()) })
    }
}
