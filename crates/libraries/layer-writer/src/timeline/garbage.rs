//! What falls due with time alone: the deletion of garbage, and the expiry of history.

use tidewell_core::{Generation, HeadRef, Timestamp};
use tidewell_layer_format::{Result, Retention};
use tidewell_layer_reader::Head;

use super::Timeline;
use crate::expiry::Expiring;
use crate::merge::BLOCKS_AT_REST;

impl Timeline {
    /// Deletes the recorded head's garbage whose grace has ended, and gives how many objects that was. That of generations
    /// before `from` is left to later sweeps.
    pub async fn delete_garbage(&self, now: Timestamp, from: Generation) -> Result<usize> {
        let Some(head) = self.head() else { return Ok(0) };
        let since = self.state.lock().deleted_through;
        let ledger = head.ledger().await?;
        if head.is_stood_in_for(&ledger) {
            return Ok(0);
        }
        let mut ripe = ledger.deletable(since, now);
        ripe.retain(|id| id.generation >= from);
        self.shelf
            .store
            .background()
            .delete(ripe.iter().map(|id| id.key(self.shelf.database)).collect())
            .await?;
        self.state.lock().deleted_through = now.max(since);
        Ok(ripe.len())
    }

    /// The recorded head with its next due time, or `None` if it takes a new head: history has expired, or its maker
    /// left stacks too deep for a database at rest.
    pub async fn retimed(&self, retention: &Retention) -> Result<Option<Head>> {
        let Some(mut head) = self.head() else { return Ok(None) };
        if head.reference.due == Some(HeadRef::DUE_AT_ONCE) {
            let snapshot = self.base(&self.shelf.store).await?.snapshot;
            // A branch that has written nothing leaves its source's stacks as they are.
            if snapshot.own_packs().next().is_some() && snapshot.table.deeper_than(BLOCKS_AT_REST) {
                return Ok(None);
            }
        }
        let ledger = head.ledger().await?;
        let has_expired = |expiries: Option<_>| expiries.is_some_and(|(first, _)| first <= retention.now);
        let mut expiries = ledger.expiries(retention);
        if has_expired(expiries) {
            let expiring = Expiring::of(&head.shelf, &ledger, &head.root.epoch, retention).await?;
            expiries = expiring.postponed(retention).or(expiries);
        }
        head.reference.due = ledger.due(expiries, self.state.lock().deleted_through, retention);
        Ok((!has_expired(expiries)).then_some(head))
    }
}
