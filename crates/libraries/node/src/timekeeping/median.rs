//! What one round of readings of the members' clocks proves.

use crate::clock::bystanders::AGREEMENT_MS;

/// How far a member's clock is ahead of this machine's, as closely as the round trips have shown it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Lead {
    pub least_ms: i64,
    pub most_ms: i64,
}

impl Lead {
    /// The least change to `correction_ms` that agrees with it.
    ///
    /// So a slow round trip, which proves little, changes nothing, and clocks that agree are left alone.
    pub fn nearest(self, correction_ms: i64) -> i64 {
        correction_ms.max(self.least_ms).min(self.most_ms)
    }

    pub fn is_open(self) -> bool {
        self.most_ms.abs_diff(self.least_ms) > AGREEMENT_MS
    }

    fn agrees_with(self, other: Self) -> bool {
        self.least_ms.max(other.least_ms) - self.most_ms.min(other.most_ms) <= AGREEMENT_MS as i64
    }
}

/// The bounds of the median clock, if a majority answered.
pub(super) fn median(leads: &[Option<Lead>]) -> Option<Lead> {
    // A silent member's clock could be anything. Of an even number, so could the median between the middle two.
    let median = |bound: fn(Lead) -> i64, silent, place: usize| {
        let mut bounds: Vec<_> = leads.iter().map(|lead| lead.map_or(silent, bound)).collect();
        bounds.sort_unstable();
        bounds[place]
    };
    let least_ms = median(|lead| lead.least_ms, i64::MIN, (leads.len() - 1) / 2);
    let most_ms = median(|lead| lead.most_ms, i64::MAX, leads.len() / 2);
    (2 * leads.iter().flatten().count() > leads.len()).then_some(Lead { least_ms, most_ms })
}

/// The member's clock that has more backing than any which disagrees with it.
pub(super) fn best_backed(members: &[(Lead, u32)]) -> Option<Lead> {
    let &(best, most) = members.iter().max_by_key(|(_, backing)| *backing)?;
    let yields = |&(lead, backing): &(Lead, u32)| backing < most || lead.agrees_with(best);
    (most > 0 && members.iter().all(yields)).then_some(best)
}

/// Whether two of the clocks surely differ. A slow round trip leaves the median open too, but doesn't show this.
pub(super) fn disagree(leads: &[Option<Lead>]) -> bool {
    leads.iter().flatten().any(|one| leads.iter().flatten().any(|other| !one.agrees_with(*other)))
}

/// Where a node starts while nothing says which clock is right. The slowest can't make what is stored expire early.
pub(super) fn cautious_start(leads: &[Option<Lead>]) -> i64 {
    leads.iter().flatten().map(|lead| lead.most_ms).fold(0, i64::min)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn corrected(correction_ms: i64, leads: &[Option<Lead>]) -> Option<i64> {
        median(leads).map(|median| median.nearest(correction_ms))
    }

    fn around(ms: i64) -> Lead {
        Lead { least_ms: ms - 1, most_ms: ms + 1 }
    }

    #[test]
    fn only_what_a_majority_proves_moves_the_clock() {
        let lead = |least_ms, most_ms| Some(Lead { least_ms, most_ms });
        assert_eq!(corrected(0, &[lead(50, 51), lead(49, 52), lead(80_000, 80_001)]), Some(50));
        assert_eq!(corrected(0, &[lead(-1, 1), lead(0, 0), lead(-80_000, -79_999)]), Some(0));
        assert_eq!(corrected(50, &[lead(-900, 900); 3]), Some(50));
        assert_eq!(corrected(0, &[lead(-51, -50), lead(-52, -49), None]), Some(-49));
        assert_eq!(corrected(0, &[lead(-1, 1), lead(80_000, 80_001), None]), Some(0));
        assert_eq!(corrected(0, &[lead(50, 51), None, None]), None);
    }

    #[test]
    fn one_fast_clock_of_two_moves_nothing() {
        assert_eq!(corrected(0, &[Some(around(0)), Some(around(80_000))]), Some(0));
    }

    #[test]
    fn a_fast_member_that_starts_beside_one_other_takes_the_others_time() {
        let leads = [Some(around(0)), Some(around(-80_000)), None];
        assert_eq!(corrected(cautious_start(&leads), &leads), Some(-79_999));
    }

    #[test]
    fn other_machines_decide_between_two_clocks() {
        let decide = |right, slow| {
            best_backed(&[(around(0), right), (around(-80_000), slow)]).map(|lead| lead.nearest(0))
        };
        assert_eq!([decide(1, 0), decide(0, 0), decide(1, 1)], [Some(0), None, None]);
    }

    #[test]
    fn a_slow_round_trip_is_no_disagreement() {
        assert!(!disagree(&[Some(around(0)), Some(Lead { least_ms: -5000, most_ms: 5000 }), None]));
        assert!(disagree(&[Some(around(0)), Some(around(-80_000)), None]));
    }
}
