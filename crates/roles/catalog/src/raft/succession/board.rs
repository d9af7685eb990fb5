//! What one member knows of how well each member works, and whether that calls for another leader. No I/O.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::entries::{LogId, Vote};
use crate::timings::{Recent, Span};

pub const TICK: Duration = Duration::from_millis(100);
/// A member stands once the leader has owed it a pulse for this many of its own ticks, and a majority for one fewer.
const SILENT_TICKS: u32 = 3;
const SYNC_TIME_MAX: Duration = Duration::from_millis(150);
const ROUND_TRIP_MAX: Duration = Duration::from_millis(50);
/// An heir must be this many times as quick.
const MARGIN: u32 = 4;
/// After a change of leader, nothing is done here for a pause. It doubles if the next change comes within `CALM` of its
/// end, so a cause that follows the leader around, such as load, soon leaves it to Raft's own timeouts.
const PAUSE_MIN: Duration = Duration::from_secs(1);
const PAUSE_MAX: Duration = Duration::from_secs(600);
const CALM: Duration = Duration::from_secs(10);

/// What a member says of itself.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Pulse {
    pub vote: Vote,
    pub last_log: Option<LogId>,
    /// Its gate is open, and it isn't draining.
    pub may_lead: bool,
    pub sync: Span,
    /// How long it takes to hear from a majority.
    pub majority: Span,
    /// For how many ticks the leader has owed it a pulse.
    pub leader_silence: u32,
}

#[derive(Default)]
struct Other {
    pulse: Option<Pulse>,
    round_trips: Recent,
    /// In this member's own ticks, so that one that has stalled blames nobody.
    silence: u32,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Move {
    Stand,
    HandOver { to: u64, reason: &'static str },
}

#[derive(Default)]
pub struct Board {
    others: BTreeMap<u64, Other>,
    /// How late this member's own ticks have come.
    lateness: Recent,
    term: u64,
    term_age: Duration,
    pause: Duration,
    /// The age of the term at which a move that came to nothing may be made again.
    retry_at: Duration,
}

impl Board {
    pub fn tick(&mut self, others: &[u64], term: u64, lateness: Duration) {
        self.others.retain(|id, _| others.contains(id));
        others.iter().for_each(|id| self.others.entry(*id).or_default().silence += 1);
        self.lateness.note(lateness);
        self.term_age += TICK;
        if term != self.term {
            let is_calm = self.term_age > self.pause + CALM;
            self.pause = if is_calm { PAUSE_MIN } else { (2 * self.pause).clamp(PAUSE_MIN, PAUSE_MAX) };
            (self.term, self.term_age, self.retry_at) = (term, Duration::ZERO, Duration::ZERO);
        }
    }

    pub fn heard(&mut self, id: u64, pulse: Pulse, took: Duration) {
        if let Some(other) = self.others.get_mut(&id) {
            other.round_trips.note(took);
            (other.pulse, other.silence) = (Some(pulse), 0);
        }
    }

    /// The tick that asks doesn't count.
    pub fn silence_of(&self, id: u64) -> u32 {
        self.others.get(&id).map_or(0, |other| other.silence.saturating_sub(1))
    }

    pub fn majority(&self) -> Span {
        let span = |(id, other): (&u64, &Other)| other.round_trips.span(TICK * self.silence_of(*id));
        let mut spans: Vec<_> = self.others.iter().map(span).collect();
        spans.sort();
        self.others_needed().checked_sub(1).map_or_else(Span::default, |last| spans[last])
    }

    fn others_needed(&self) -> usize {
        self.others.len().div_ceil(2)
    }

    pub fn decide(&mut self, me: u64, own: &Pulse) -> Option<Move> {
        if self.term_age < self.pause.max(self.retry_at)
            || own.vote.leader_id.term != self.term
            || !own.vote.committed
        {
            return None;
        }
        let is_fresh = |id: u64| self.silence_of(id) <= 1;
        let pulses = self.others.iter().filter_map(|(id, other)| Some((*id, other.pulse.as_ref()?)));
        let pulses = pulses.filter(|(id, pulse)| is_fresh(*id) && pulse.vote == own.vote);
        let decided = if own.vote.leader_id.node_id == me {
            let mut heirs = Vec::from_iter(pulses.filter(|(_, pulse)| pulse.may_lead));
            heirs.sort_by_key(|(_, heir)| heir.majority.most + heir.sync.most);
            heirs
                .into_iter()
                .find_map(|(to, heir)| Some(Move::HandOver { to, reason: self.shortcoming(own, heir)? }))
        } else {
            let agreeing: Vec<_> =
                pulses.filter(|(_, pulse)| pulse.leader_silence >= SILENT_TICKS - 1).collect();
            // Only one stands: one that the others will vote for.
            let is_ahead = |(id, pulse): &(u64, &Pulse)| {
                pulse.last_log > own.last_log
                    || (pulse.last_log == own.last_log && pulse.may_lead && *id > me)
            };
            let is_silent = own.leader_silence >= SILENT_TICKS && agreeing.len() >= self.others_needed();
            (is_silent && own.may_lead && !agreeing.iter().any(is_ahead)).then_some(Move::Stand)
        };
        if decided.is_some() {
            self.retry_at = self.term_age + PAUSE_MIN;
        }
        decided
    }

    fn shortcoming(&self, own: &Pulse, heir: &Pulse) -> Option<&'static str> {
        // A leader that is merely busy sees long round trips too, and its heir would be as busy.
        let round_trip = own.majority.least.saturating_sub(MARGIN * self.lateness.span(Duration::ZERO).most);
        let is_sound = heir.sync.most < SYNC_TIME_MAX && heir.majority.most < ROUND_TRIP_MAX.max(round_trip);
        if is_sound && own.sync.least > SYNC_TIME_MAX.max(MARGIN * heir.sync.most) {
            Some("its disk is slow")
        } else if is_sound && round_trip > ROUND_TRIP_MAX.max(MARGIN * heir.majority.most) {
            Some("its links are slow")
        } else {
            None
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LEADER: u64 = 1;
    const MS: Duration = Duration::from_millis(1);

    fn pulse(term: u64) -> Pulse {
        let (vote, quick) = (Vote::new_committed(term, LEADER), Span { least: MS, most: MS });
        Pulse { vote, last_log: None, may_lead: true, sync: quick, majority: quick, leader_silence: 0 }
    }

    fn slow(ms: u32) -> Span {
        Span { least: ms * MS, most: ms * MS }
    }

    /// One tick of member `me` of three, in which those in `heard` answer.
    fn step(
        board: &mut Board,
        me: u64,
        own: &Pulse,
        heard: &[(u64, &Pulse)],
        lateness: Duration,
    ) -> Option<Move> {
        let others: Vec<_> = (1..=3).filter(|id| *id != me).collect();
        board.tick(&others, own.vote.leader_id.term, lateness);
        heard.iter().for_each(|(id, pulse)| board.heard(*id, (*pulse).clone(), MS));
        board.decide(me, own)
    }

    fn first_move(me: u64, own: Pulse, heard: &[(u64, &Pulse)], lateness: Duration) -> Option<Move> {
        let mut board = Board::default();
        (0..50).find_map(|_| step(&mut board, me, &own, heard, lateness))
    }

    #[test]
    fn one_member_stands_if_a_majority_finds_the_leader_silent() {
        let (hears, deaf) = (pulse(1), Pulse { leader_silence: 3, ..pulse(1) });
        assert_eq!(first_move(3, deaf.clone(), &[(2, &deaf)], MS), Some(Move::Stand));
        assert_eq!(first_move(2, deaf.clone(), &[(3, &deaf)], MS), None);
        assert_eq!(first_move(3, deaf.clone(), &[(2, &hears)], MS), None);
        assert_eq!(first_move(3, deaf.clone(), &[], MS), None);
        let ahead = Pulse { last_log: Some(LogId::new(hears.vote.leader_id, 9)), ..deaf.clone() };
        assert_eq!(first_move(3, deaf.clone(), &[(2, &ahead)], MS), None);
        assert_eq!(first_move(2, ahead, &[(3, &deaf)], MS), Some(Move::Stand));
    }

    #[test]
    fn a_slow_leader_hands_over_only_to_a_quick_heir() {
        let (sound, bad_disk) = (pulse(1), Pulse { sync: slow(400), ..pulse(1) });
        let bad_links = Pulse { majority: slow(100), ..pulse(1) };
        let to_third = |reason| Some(Move::HandOver { to: 3, reason });
        assert_eq!(first_move(1, sound.clone(), &[(2, &sound), (3, &sound)], MS), None);
        assert_eq!(
            first_move(1, bad_disk.clone(), &[(2, &bad_disk), (3, &sound)], MS),
            to_third("its disk is slow")
        );
        assert_eq!(first_move(1, bad_disk.clone(), &[(2, &bad_disk), (3, &bad_links)], MS), None);
        assert_eq!(
            first_move(1, bad_links.clone(), &[(2, &bad_disk), (3, &sound)], MS),
            to_third("its links are slow")
        );
        let fair = Pulse { majority: slow(20), ..pulse(1) };
        assert_eq!(
            first_move(1, bad_links.clone(), &[(2, &fair), (3, &sound)], MS),
            to_third("its links are slow")
        );
        assert_eq!(first_move(1, bad_links, &[(2, &sound), (3, &sound)], 40 * MS), None, "it is only busy");
    }

    #[test]
    fn a_cause_that_follows_the_leader_moves_it_ever_more_seldom() {
        let (mut board, mut term) = (Board::default(), 1);
        for _ in 0..10_000 {
            let own = Pulse { sync: slow(400), ..pulse(term) };
            term += u64::from(step(&mut board, 1, &own, &[(2, &pulse(term))], MS).is_some());
        }
        assert!((5..12).contains(&term), "{term} terms in 1,000 s");
    }
}
