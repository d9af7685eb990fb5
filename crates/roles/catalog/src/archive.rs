//! The leader's work on [the part of the audit log that is in the store](tidewell_catalog_state::archive).

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use quick_cache::sync::Cache;
use tidewell_catalog_state::Op;
use tidewell_catalog_state::archive::{
    Archiving, AuditPiece, LongQueue, Reading, end_of, kept_from, long_queues,
};
use tidewell_core::{Format, Timestamp};
use tidewell_store_client::{Error, Urgency};
use tidewell_wire::audit::{AuditEntry, ReadAudit};
use tidewell_wire::catalog::{Answer, CatalogError};
use tokio::time::{Instant, sleep, timeout};

use crate::member::Member;

const LOOK_EVERY: Duration = Duration::from_secs(10);
/// Within a caller's patience, so that it learns what is wrong.
const FETCH_TIME_MAX: Duration = Duration::from_secs(9);
const FETCH_KEPT_FOR: Duration = Duration::from_secs(30);
const FETCHES_MAX: usize = 32;

pub async fn keep(member: Arc<Member>) {
    loop {
        for queue in member.state.read(long_queues) {
            if let Err(error) = tend(&member, queue).await {
                tracing::warn!(%error, "can't move the audit log's old calls to the store");
            }
        }
        sleep(LOOK_EVERY).await;
    }
}

async fn tend(member: &Member, queue: LongQueue) -> anyhow::Result<()> {
    let store = member.store.client();
    while let Some((piece, stored)) = member.state.read(|table| queue.next_piece(table, rand::random())) {
        store.put(&piece.key, vec![piece.encode().into()]).await?;
        if member.proposer.propose(Op::Archive(queue.clone(), stored)).await?.verdict.is_err() {
            break;
        }
    }
    let kept_from = kept_from(Timestamp::now());
    if member.state.read(|table| queue.has_piece_before(table, kept_from))
        && !member.node.is_time_disputed().await
    {
        let mut keys = store.list(&queue.folder()).await?;
        keys.retain(|key| end_of(key).is_some_and(|end| end < kept_from));
        store.delete(&keys).await?;
        member.proposer.propose(Op::Archive(queue, Archiving::DeletedBefore(kept_from))).await?;
    }
    Ok(())
}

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
    async fn get(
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

fn lost(key: &str) -> CatalogError {
    CatalogError::Damaged(format!("the audit log's {key} is missing from the store, or damaged"))
}

pub async fn read(member: &Member, request: ReadAudit) -> Answer<Vec<AuditEntry>> {
    member.barrier.pass().await?;
    let mut reading = member.state.read(|table| Reading::new(table, Timestamp::now(), &request));
    while let Some(wanted) = reading.next_wanted() {
        let (store, key) = (member.store.clone(), wanted.key.clone());
        let fetch = async move {
            store.client().get(&key, Urgency::Awaited).await.map_err(|error| match error {
                Error::Missing => lost(&key),
                error => CatalogError::Unavailable(error.to_string()),
            })
        };
        let piece = AuditPiece::decode(&member.audit_fetches.get(&wanted.key, fetch).await?).ok();
        reading.add(piece.filter(|piece| piece.key == wanted.key).ok_or_else(|| lost(&wanted.key))?);
    }
    Ok(reading.entries)
}

#[tokio::test(start_paused = true)]
async fn a_later_attempt_goes_on_with_the_fetches_of_one_that_was_given_up() {
    let fetches = Fetches::default();
    let attempt = async |keys: [&str; 2], seconds| {
        let fetch = || sleep(Duration::from_secs(seconds)).map(|()| Ok(Bytes::from("piece")));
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
