//! Temporary keys to the store, from the one provider that `--store-keys` names. No other is ever asked.
//!
//! A task renews them long before they expire, so only a process's first request waits for the provider. It also
//! renews them when the store refuses them, as after their sessions have been revoked.

use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::Context as _;
use futures::FutureExt;
use futures::future::OptionFuture;
use reqsign_aws_core::{
    AssumeRoleWithWebIdentityCredentialProvider as WebIdentity, Credential, ECSCredentialProvider,
    IMDSv2CredentialProvider, ProcessCredentialProvider,
};
use reqsign_command_execute_tokio::TokioCommandExecute;
use reqsign_core::{Context, FileRead, OsEnv, ProvideCredential};
use reqsign_http_send_reqwest::ReqwestHttpSend;
use tidewell_core::Timestamp;
use tidewell_store_client::{KeyProvider, Keys};
use tokio::sync::watch;
use tokio::time::sleep;

const ANSWER_TIME: Duration = Duration::from_secs(5);
const PROCESS_TIME: Duration = Duration::from_secs(30);
const PAUSE_MIN: Duration = Duration::from_secs(1);
/// New keys may be refused too, and the provider has limits of its own.
const REFUSED_PAUSE_MIN: Duration = Duration::from_secs(5);
const RETRY_AFTER_MAX: Duration = Duration::from_secs(8);
const RENEW_AFTER_MAX: Duration = Duration::from_secs(15 * 60);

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
    key_id: String,
    secret_key: String,
    token: Option<String>,
    expiry: Option<SystemTime>,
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

    /// The renewals end once the provider is dropped.
    pub(crate) fn start(self, region: String) -> KeyProvider {
        let (sender, latest) = watch::channel(None);
        tokio::spawn(async move { self.renew(&region, &sender).await });
        Arc::new(move || {
            let mut latest = latest.clone();
            async move {
                let keys = latest.wait_for(Option::is_some).await.ok().and_then(|keys| keys.clone());
                keys.unwrap_or_else(|| Err("the process is ending".into()))
            }
            .boxed()
        })
    }

    /// While the provider fails, the last keys serve.
    async fn renew(self, region: &str, latest: &watch::Sender<Option<Result<Arc<Keys>, String>>>) {
        let mut retry_after = PAUSE_MIN;
        loop {
            let fetched = match crate::helper::ask_for_keys().await {
                Some(fetched) => fetched,
                None => self.fetch(region).await,
            };
            let pause = match fetched {
                Ok(Provided { key_id, secret_key, token, expiry }) => {
                    let keys = Keys::new(key_id, secret_key, token);
                    latest.send_replace(Some(Ok(keys)));
                    retry_after = PAUSE_MIN;
                    let now = UNIX_EPOCH + Duration::from_millis(Timestamp::now().0);
                    let left = expiry.map(|at| at.duration_since(now));
                    left.map_or(Duration::MAX, |left| left.unwrap_or_default() / 2)
                }
                Err(error) => {
                    let error = format!("the provider of --store-keys gives no keys: {error:#}");
                    tracing::warn!("{error}");
                    latest.send_modify(|keys| *keys = keys.take().filter(Result::is_ok).or(Some(Err(error))));
                    retry_after = RETRY_AFTER_MAX.min(2 * retry_after);
                    retry_after / 2
                }
            };
            let keys = latest.borrow().clone().and_then(Result::ok);
            let refusal = async {
                sleep(REFUSED_PAUSE_MIN).await;
                OptionFuture::from(keys.as_ref().map(|keys| keys.refused.notified())).await
            };
            tokio::select! {
                () = latest.closed() => return,
                () = sleep(pause.clamp(PAUSE_MIN, RENEW_AFTER_MAX)) => {}
                Some(()) = refusal => {}
            }
        }
    }
}
