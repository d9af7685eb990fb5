//! Lists the teams whose revocations have lately changed in this member's table, so that one call renews all of a
//! gateway's leases. It is only in memory: a list that begins again costs each team in use one read.

use std::collections::VecDeque;

use tidewell_wire::keyring::{Bookmark, RenewLeases, Renewal};

const KEPT_MAX: usize = 16_384;

pub struct Revoked {
    end: Bookmark,
    latest: VecDeque<u64>,
}

impl Revoked {
    pub fn new() -> Self {
        Self { end: Bookmark { list: rand::random(), length: 0 }, latest: VecDeque::new() }
    }

    pub fn note(&mut self, teams: Vec<u64>) {
        self.end.length += teams.len() as u64;
        self.latest.extend(teams);
        self.latest.drain(..self.latest.len().saturating_sub(KEPT_MAX));
    }

    pub fn renew(&self, RenewLeases(since): RenewLeases) -> Renewal {
        let count =
            since.filter(|it| it.list == self.end.list).and_then(|it| self.end.length.checked_sub(it.length));
        let first = count.and_then(|count| self.latest.len().checked_sub(count as usize));
        Renewal {
            bookmark: self.end,
            changed: first.map(|first| self.latest.range(first..).copied().collect()),
        }
    }
}

#[test]
fn it_tells_what_has_changed_only_if_it_knows_all_of_that() {
    let mut revoked = Revoked::new();
    let start = RenewLeases(Some(revoked.renew(RenewLeases(None)).bookmark));
    revoked.note(vec![7]);
    let later = RenewLeases(Some(revoked.renew(start.clone()).bookmark));
    revoked.note(vec![8; KEPT_MAX - 1]);
    assert_eq!(revoked.renew(start.clone()).changed.map(|it| it[0]), Some(7));
    revoked.note(vec![9]);
    assert_eq!(revoked.renew(start.clone()).changed, None);
    assert_eq!(revoked.renew(later).changed.map(|it| it.len()), Some(KEPT_MAX));
    assert_eq!(Revoked::new().renew(start).changed, None);
}
