//! What a member tells the restart gate, and how several members' answers add up.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidewell_core::ClusterId;

use super::behind::{Memory, Recall};
use super::{LogId, Membership, Seat, Vote, history};

/// What a member has.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Holdings {
    pub vote: Option<Vote>,
    pub last_log: Option<LogId>,
    pub membership: Membership,
    pub cluster: Option<ClusterId>,
    /// Absent until the catalog is founded.
    pub era: Option<u64>,
    /// The index of an entry that is known to be committed.
    pub applied: u64,
    pub runs_raft: bool,
    /// By the member's name.
    pub recalls: BTreeMap<String, Recall>,
}

impl Holdings {
    pub fn voters(&self) -> impl Iterator<Item = (u64, &Seat)> {
        self.membership.voter_ids().filter_map(|id| Some((id, self.membership.get_node(&id)?)))
    }

    pub fn history(&self) -> Option<u64> {
        self.last_log.map(history::of)
    }

    /// Whether it is from before a rebuild that `other` has been through. Its log may then have gone another way.
    pub fn is_replaced_by(&self, other: &Self) -> bool {
        let Some((own, theirs)) = self.history().zip(other.history()) else { return false };
        // A history can be rebuilt in place, so an earlier one may have the later era.
        let (own_era, their_era) = self.era.zip(other.era).unwrap_or_default();
        // A member that runs Raft has taken part in that, and only lags.
        (own_era, own) < (their_era, theirs) && (own != theirs || !self.runs_raft)
    }

    /// The same members, with nothing.
    fn forgotten(self) -> Self {
        let recalls = self.recalls.into_keys().map(|name| (name, Recall { memory: Memory::Lost, index: 0 }));
        Self { cluster: self.cluster, recalls: recalls.collect(), ..Self::default() }
    }

    pub fn merge(mut self, mut other: Self) -> Self {
        if self.is_replaced_by(&other) {
            self = self.forgotten();
        } else if other.is_replaced_by(&self) {
            other = other.forgotten();
        }
        Self {
            vote: if other.vote > self.vote { other.vote } else { self.vote },
            last_log: self.last_log.max(other.last_log),
            membership: std::cmp::max_by_key(self.membership, other.membership, |members| *members.log_id()),
            cluster: self.cluster.or(other.cluster),
            era: self.era.max(other.era),
            applied: self.applied.max(other.applied),
            runs_raft: self.runs_raft || other.runs_raft,
            recalls: self.recalls.into_iter().chain(other.recalls).collect(),
        }
    }
}
