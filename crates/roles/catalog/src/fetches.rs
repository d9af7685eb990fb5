//! Fetches the [archived](crate::archive) pieces of the audit log.

use std::convert::Infallible;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use quick_cache::sync::Cache;
use tidewell_wire::catalog::{Answer, CatalogError};
use tokio::time::{Instant, timeout};

/// Within a caller's patience, so that it learns what is wrong.
const FETCH_TIME_MAX: Duration = Duration::from_secs(9);
const FETCH_KEPT_FOR: Duration = Duration::from_secs(30);
const FETCHES_MAX: usize = 32;

type Fetch = Shared<BoxFuture<'static, Answer<Bytes>>>;

/// The pieces that were asked for lately. A caller gives up an attempt after a few seconds, and its next one goes on
/// with the same fetches.
pub struct Fetches(Cache<String, (Instant, Fetch)>);

impl Default for Fetches {
    fn default() -> Self {
        Self(Cache::new(FETCHES_MAX))
    }
}

impl Fetches {
    pub(crate) async fn get(
        &self,
        key: &str,
        fetch: impl Future<Output = Answer<Bytes>> + Send + 'static,
    ) -> Answer<Bytes> {
        self.0.retain(|_, (began, _)| began.elapsed() < FETCH_KEPT_FOR);
        let begin = || {
            let silent = CatalogError::Unavailable(
                "the store, which has the audit log's old calls, doesn't answer".into(),
            );
            let fetch = timeout(FETCH_TIME_MAX, fetch).map(|fetched| fetched.unwrap_or(Err(silent)));
            let fetch = fetch.boxed().shared();
            tokio::spawn(fetch.clone());
            Ok::<_, Infallible>((Instant::now(), fetch))
        };
        let Ok((_, fetch)) = self.0.get_or_insert_with(key, begin);
        fetch.await.inspect_err(|_| _ = self.0.remove(key))
    }
}

#[tokio::test(start_paused = true)]
async fn a_later_attempt_goes_on_with_the_fetches_of_one_that_was_given_up() {
    let fetches = Fetches::default();
    let attempt = async |keys: [&str; 2], seconds| {
        let fetch = || tokio::time::sleep(Duration::from_secs(seconds)).map(|()| Ok(Bytes::from("piece")));
        let both = async {
            fetches.get(keys[0], fetch()).await?;
            fetches.get(keys[1], fetch()).await
        };
        timeout(Duration::from_secs(5), both).await.ok()
    };
    assert_eq!(
        [attempt(["a", "b"], 3).await, attempt(["a", "b"], 3).await],
        [None, Some(Ok("piece".into()))]
    );
    assert_eq!(attempt(["c", "d"], 1000).await, None);
    assert!(attempt(["c", "d"], 1000).await.unwrap().unwrap_err().to_string().starts_with("the store"));
    assert_eq!(attempt(["c", "d"], 1).await, Some(Ok("piece".into())));
}
