//! Renews temporary keys long before they expire, so only a process's first request waits for the provider. It also
//! renews them when the store refuses them, as after their sessions have been revoked.

use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use futures::FutureExt;
use futures::future::OptionFuture;
use tidewell_core::Timestamp;
use tidewell_store_client::{KeyProvider, Keys};
use tokio::sync::watch;
use tokio::time::sleep;

use crate::store_keys::{KeySource, Provided};

pub(crate) const PAUSE_MIN: Duration = Duration::from_secs(1);

/// New keys may be refused too, and the provider has limits of its own.
pub(crate) const REFUSED_PAUSE_MIN: Duration = Duration::from_secs(5);

pub(crate) const RETRY_AFTER_MAX: Duration = Duration::from_secs(8);

pub(crate) const RENEW_AFTER_MAX: Duration = Duration::from_secs(15 * 60);

impl KeySource {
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
            let fetched = match crate::errands::ask_for_keys().await {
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
