//! Tells a lost zone from nodes that are only short of CPU.
//!
//! A node that stalls gets more time, and so does every node while heartbeats come late or links are slow. All of that is
//! likely at the peak of a storm. But none of it explains the silence of most of one large zone while the others answer.

use std::collections::BTreeMap;

use super::Liveness;

/// Fewer may be on one or two machines.
const NODES_MIN: usize = 12;

#[derive(Default)]
struct Count {
    all: usize,
    /// Dead, or found silent by a peer.
    gone: usize,
    answering: usize,
}

impl Liveness {
    /// As a zone is found silent, the rest of its nodes count as missed too, since their watchers may be among the lost.
    pub(super) fn heed_zones(&mut self) {
        let mut zones = BTreeMap::<_, Count>::new();
        for peer in self.peers().filter(|peer| !peer.state.is_retired()) {
            let count = zones.entry(&peer.state.info.zone).or_default();
            count.all += 1;
            count.gone += usize::from(!peer.state.alive || peer.missed.is_some());
            count.answering += usize::from(peer.state.alive && peer.judged && !self.doubts(peer));
        }
        let [all, answering] =
            [|it: &Count| it.all, |it: &Count| it.answering].map(|of| zones.values().map(of).sum::<usize>());
        let is_silent = |it: &Count| {
            it.gone >= NODES_MIN
                && 2 * it.gone > it.all
                && 4 * (answering - it.answering) > 3 * (all - it.all)
        };
        let silent = zones.iter().find(|(_, count)| is_silent(count)).and_then(|(zone, _)| (*zone).clone());
        if silent.is_some() && silent != self.silent_zone {
            for peer in self.peers.values_mut().filter(|it| it.state.alive && it.state.info.zone == silent) {
                peer.missed.get_or_insert(self.age);
            }
        }
        self.silent_zone = silent;
    }
}
