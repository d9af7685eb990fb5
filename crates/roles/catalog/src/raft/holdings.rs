//! What a member tells the restart gate, and how several members' answers add up.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidewell_core::ClusterId;

use super::behind::{Memory, Recall};
use super::{history, members};
use crate::entries::{LogId, Membership, Seat, Vote};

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

    /// The newest log among `others`, not counting those that are only learners here.
    ///
    /// A leader may send a learner an entry and lose it unsynced. No commit counted that copy, and a learner can't lead, so
    /// voters that waited to reach it would wait for ever.
    pub fn floor_among(&self, others: &[Self]) -> Option<LogId> {
        let is_learner = |name: &String| {
            members::find(&self.membership, name)
                .is_some_and(|(id, _)| self.voters().all(|(voter, _)| voter != id))
        };
        let newest = |held: Vec<&Self>| held.into_iter().cloned().fold(Self::default(), Self::merge);
        let of_all = newest(others.iter().collect());
        let of_voters = newest(others.iter().filter(|held| !held.recalls.keys().any(is_learner)).collect());
        if of_voters.history() == of_all.history() { of_voters } else { of_all }.last_log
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

#[test]
fn a_learners_log_sets_no_floor_while_a_voter_has_one() {
    let seats = (1..=3).map(|id| (id, Seat { name: id.to_string(), address: String::new() }));
    let members =
        openraft::Membership::new(vec![[1, 2].into()], seats.collect::<BTreeMap<u64, _>>()).unwrap();
    let all = Holdings { membership: Membership::new(None, members), ..Holdings::default() };
    let held = |(id, index): (u64, u64)| Holdings {
        last_log: (index > 0).then(|| LogId::new(Vote::new(1, 1).leader_id, index)),
        recalls: [(id.to_string(), Recall { memory: Memory::Unproven, index })].into(),
        ..Holdings::default()
    };
    let floor = |others: [(u64, u64); 2]| all.floor_among(&others.map(held)).map(|floor| floor.index);
    assert_eq!(floor([(2, 7), (3, 8)]), Some(7));
    assert_eq!(floor([(2, 0), (3, 8)]), Some(8));
    assert_eq!(floor([(1, 8), (2, 7)]), Some(8));
}
