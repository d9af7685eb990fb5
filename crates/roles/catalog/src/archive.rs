//! The leader's work on [the part of the audit log that is in the store](tidewell_catalog_state::archive).

use std::sync::Arc;
use std::time::Duration;

use tidewell_catalog_state::Op;
use tidewell_catalog_state::archive::{
    Archiving, AuditPiece, LongQueue, Reading, end_of, kept_from, long_queues,
};
use tidewell_core::{Format, Timestamp};
use tidewell_store_client::{Error, Urgency};
use tidewell_wire::audit::{AuditEntry, ReadAudit};
use tidewell_wire::catalog::{Answer, CatalogError};
use tokio::time::sleep;

use crate::member::Member;

const LOOK_EVERY: Duration = Duration::from_secs(10);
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
    let kept_from = kept_from(member.time_to_erase_by().await?);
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
