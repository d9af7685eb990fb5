//! What lets the restart gate pass over a voter that neither answers nor has a pledge to speak for it.
//!
//! That voter may be running, and may hold a vote or an acknowledgement which this member's disk has forgotten. With
//! later ones from the others it could then win a term or commit an entry. So the member first has every voter that
//! answers *leap* to a far later term, and only then reads their logs.

use openraft::raft::AppendEntriesRequest;
use openraft::storage::RaftLogStorage;

use super::gate::Gate;
use super::history;
use crate::entries::{LogId, Types, Vote};

/// Far more terms than a silent member can have been through unheard.
const TERMS: u64 = 1 << 12;
/// No member has this id, so no entry is ever written in its name.
const NOBODY: u64 = 0;

impl Gate {
    /// The term that voids every promise of this member's earlier processes. `highest` is from a round that only
    /// excused voters have missed.
    pub(super) fn leap_past(&self, highest: Vote) -> u64 {
        *self.leap.get_or_init(|| highest.leader_id.term + TERMS)
    }

    /// Returns once this member follows and elects nobody in an earlier term.
    pub(super) async fn leap_to(&self, term: u64) -> anyhow::Result<()> {
        let _not_starting = self.starting.lock().await;
        let own = self.holdings().await.ok_or_else(|| anyhow::anyhow!("Raft has stopped"))?;
        let is_foreign = own.history().is_some_and(|own| own != history::of_term(term));
        if is_foreign || own.vote.is_some_and(|vote| vote.leader_id.term >= term) {
            return Ok(());
        }
        tracing::info!(term, "leaping to a later term, since a member is silent");
        let Some(raft) = self.raft.get() else { return self.adopt(Vote::new(term, NOBODY)).await };
        // Raft refuses a candidate's term while it has a leader, but never another leader's.
        let vote = Vote::new_committed(term, NOBODY);
        let nothing =
            AppendEntriesRequest { vote, prev_log_id: None, entries: Vec::new(), leader_commit: None };
        // It is refused only for a later vote.
        raft.append_entries(nothing).await?.ok();
        Ok(())
    }

    /// Saves a vote before Raft starts, if it is higher than the disk's.
    pub(super) async fn adopt(&self, vote: Vote) -> anyhow::Result<()> {
        if Some(vote) > self.on_disk.lock().vote {
            self.log.clone().save_vote(&vote).await?;
            self.on_disk.lock().vote = Some(vote);
        }
        Ok(())
    }

    /// Starts afresh if the others went on without this member and lack an entry that it has applied, as they do if
    /// another disk was old. Raft would keep the table as it is.
    pub(super) async fn check_applied(&self, request: &AppendEntriesRequest<Types>) -> anyhow::Result<()> {
        let Some(applied) = self.state.applied_id() else { return Ok(()) };
        let contradicts = |id: LogId| id.index <= applied.index && id.leader_id > applied.leader_id;
        let mut ids = request.prev_log_id.into_iter().chain(request.entries.iter().map(|entry| entry.log_id));
        // A deposed leader may have such an entry with nothing lost.
        if ids.any(contradicts) && self.holdings().await.is_some_and(|own| own.vote <= Some(request.vote)) {
            tracing::error!(
                %applied,
                "the catalog went on without this member, and lacks a change that it had applied"
            );
            history::start_afresh(&self.node.args.data_dir)?;
        }
        Ok(())
    }
}
