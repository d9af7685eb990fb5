//! Which page server keeps this compute waiting longer than the others do. No I/O.
//!
//! A read is late only by comparison, so nothing is when every server is slow, as in an overload or an outage of the store.
//! An overload is seldom even, though, and a move fetches the same bytes again. So a server that still gets pages from
//! the store doesn't lag, and moves have a budget. Quick answers may have come from a cache, and say nothing of the store,
//! so another server is then asked to time a request to it, as a *witness*.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use rand::seq::IteratorRandom;
use tidewell_core::{DatabaseId, NodeName};

const LATE_MIN: Duration = Duration::from_millis(300);
/// A read is late once it has waited this many times as long as the slowest on a typical other server.
const MARGIN: f64 = 1.15;
/// A server lags once reads of this many databases are late on it together, and for a while after that.
const LATE_DATABASES: usize = 2;
/// Or once one has waited this many times as long, and the server has got nothing from the store meanwhile.
const LONE_MARGIN: u32 = 2;
const LAGS_FOR: Duration = Duration::from_secs(1);
/// A server's slowest read is remembered for one to two of these.
const PERIOD: Duration = Duration::from_secs(2);
/// Fewer say too little of how slow a sound server can be, without `LONE_MARGIN`.
const READS_MIN: u32 = 4;

/// A read that took this long needed the store. A server that has answered one within `STALLED_AFTER` is only busy.
const COLD_FROM: Duration = Duration::from_millis(40);
const STALLED_AFTER: Duration = Duration::from_millis(250);
/// Once this many moves are spent, each further one has to be earned.
const MOVES_MAX: u32 = 24;
const ANSWERS_A_MOVE: u32 = 200;

/// A read that waits: since when, for which database, and a number that tells it from others.
pub type Read = (Instant, DatabaseId, u64);

#[derive(Default)]
pub struct Lateness {
    servers: BTreeMap<NodeName, Server>,
    reads: u64,
    /// In answers.
    debt: u32,
}

struct Server {
    waiting: BTreeSet<Read>,
    /// How many reads it has answered, and the slowest, in this period and the last.
    answered: [(u32, Duration); 2],
    period_began: Instant,
    cold_answer_at: Instant,
    lags_until: Instant,
    awaits_witness: bool,
    /// When the last witness that the store answered was asked, and how long that took.
    testimony: Option<(Instant, Duration)>,
}

#[derive(PartialEq)]
enum Finding {
    Sound,
    NeedsWitness,
    Lags,
}

impl Server {
    fn age(&mut self, now: Instant) {
        let age = now - self.period_began;
        if age >= PERIOD {
            let last = if age < 2 * PERIOD { self.answered[0] } else { Default::default() };
            (self.answered, self.period_began) = ([Default::default(), last], now);
        }
    }

    fn slowest(&mut self, reads_min: u32, now: Instant) -> Option<Duration> {
        self.age(now);
        let [(count, slowest), (earlier_count, earlier)] = self.answered;
        let unanswered = self.waiting.first().map_or(Duration::ZERO, |(since, ..)| now - *since);
        (count + earlier_count >= reads_min).then_some(slowest.max(earlier).max(unanswered))
    }
}

impl Lateness {
    pub fn begin(&mut self, server: &NodeName, database: DatabaseId, now: Instant) -> Read {
        self.reads += 1;
        let new = || Server {
            waiting: BTreeSet::new(),
            answered: Default::default(),
            period_began: now,
            cold_answer_at: now,
            lags_until: now,
            awaits_witness: false,
            testimony: None,
        };
        let read = (now, database, self.reads);
        self.servers.entry(server.clone()).or_insert_with(new).waiting.insert(read);
        read
    }

    pub fn end(&mut self, server: &NodeName, read: Read, is_answered: bool, now: Instant) {
        let server = self.servers.get_mut(server).expect("the read has begun");
        server.waiting.remove(&read);
        server.age(now);
        if let (true, (count, slowest)) = (is_answered, &mut server.answered[0]) {
            (*count, *slowest) = (*count + 1, (now - read.0).max(*slowest));
            self.debt = self.debt.saturating_sub(1);
            if now - read.0 >= COLD_FROM {
                server.cold_answer_at = now;
            }
        }
    }

    /// Whether a database should leave this server. Each that does is counted.
    pub fn grant_move(&mut self, name: &NodeName, now: Instant) -> bool {
        let may = self.debt + ANSWERS_A_MOVE <= MOVES_MAX * ANSWERS_A_MOVE && self.lags(name, now);
        self.debt += ANSWERS_A_MOVE * u32::from(may);
        may
    }

    /// How long a read on this server may take, going by the others that have lately answered at least `reads_min`.
    fn late_after(&mut self, name: &NodeName, reads_min: u32, now: Instant) -> Option<Duration> {
        let others = self.servers.iter_mut().filter(|(other, _)| *other != name);
        let mut others: Vec<_> = others.filter_map(|(_, other)| other.slowest(reads_min, now)).collect();
        others.sort();
        others.get(others.len() / 2).map(|typical| LATE_MIN.max(typical.mul_f64(MARGIN)))
    }

    /// Another server that should now time the store, before this one can be said to lag. [`Self::testify`] must follow.
    pub fn call_witness(&mut self, name: &NodeName, now: Instant) -> Option<NodeName> {
        if self.judge(name, now) != Finding::NeedsWitness || self.servers[name].awaits_witness {
            return None;
        }
        let answers = |(other, server): (&NodeName, &mut Server)| {
            (other != name && server.slowest(1, now).is_some()).then(|| other.clone())
        };
        let witness = self.servers.iter_mut().filter_map(answers).choose(&mut rand::rng())?;
        self.servers.get_mut(name)?.awaits_witness = true;
        Some(witness)
    }

    pub fn testify(&mut self, name: &NodeName, asked: Instant, is_answered: bool, now: Instant) {
        let server = self.servers.get_mut(name).expect("a witness was called");
        (server.awaits_witness, server.testimony) = (false, is_answered.then_some((asked, now - asked)));
    }

    fn lags(&mut self, name: &NodeName, now: Instant) -> bool {
        let finding = self.judge(name, now);
        let Some(server) = self.servers.get_mut(name) else { return false };
        if finding == Finding::Lags {
            server.lags_until = now + LAGS_FOR;
        }
        now < server.lags_until
    }

    fn judge(&mut self, name: &NodeName, now: Instant) -> Finding {
        let [together_after, alone_after] = [READS_MIN, 1].map(|reads| self.late_after(name, reads, now));
        let Some(server) = self.servers.get(name) else { return Finding::Sound };
        let stalled = now - server.cold_answer_at;
        let are_several_late = |after| {
            let mut late = BTreeSet::new();
            let mut reads = server.waiting.iter().take_while(|(since, ..)| now - *since > after);
            reads.any(|(_, database, _)| late.insert(database) && late.len() >= LATE_DATABASES)
        };
        let waited = server.waiting.first().map(|(since, ..)| stalled.min(now - *since));
        let together = stalled > STALLED_AFTER && together_after.is_some_and(are_several_late);
        if together && together_after > Some(LATE_MIN) {
            return Finding::Lags;
        }
        if !together && alone_after.is_none_or(|after| waited <= Some(LONE_MARGIN * after)) {
            return Finding::Sound;
        }
        match server.testimony.filter(|&(asked, _)| Some(now - asked) <= waited) {
            None => Finding::NeedsWitness,
            // A sound read may take two rounds.
            Some((_, took)) if waited > Some(LONE_MARGIN * took.mul_f64(MARGIN)) => Finding::Lags,
            Some(_) => Finding::Sound,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Starts a read on each of three servers every 20 ms, and gives the first moment at which the first lags. `took`
    /// gives a read's time from its server and its start, all in milliseconds.
    fn first_lag_ms(took: impl Fn(usize, u64) -> u64) -> Option<u64> {
        let (mut lateness, origin, mut ends) = (Lateness::default(), Instant::now(), Vec::new());
        let names = ["a", "b", "c"].map(NodeName::from);
        (0..10_000).step_by(20).find(|&ms| {
            let now = origin + Duration::from_millis(ms);
            for (server, name) in names.iter().enumerate() {
                ends.push((ms + took(server, ms), name, lateness.begin(name, DatabaseId(ms.into()), now)));
            }
            for (_, name, read) in ends.extract_if(.., |(end, ..)| *end <= ms) {
                lateness.end(name, read, true, now);
            }
            lateness.lags(&names[0], now)
        })
    }

    fn usual(ms: u64) -> u64 {
        50 + ms * 37 % 450
    }

    #[test]
    fn a_server_that_stops_lags_as_soon_as_its_reads_outlast_the_others() {
        let found = first_lag_ms(|server, ms| if server == 0 && ms >= 5000 { 60_000 } else { usual(ms) });
        assert!((5500..5700).contains(&found.unwrap()), "{found:?}");
    }

    #[test]
    fn none_lags_when_all_are_quick_or_all_are_slow() {
        assert_eq!(first_lag_ms(|_, ms| usual(ms)), None);
        assert_eq!(first_lag_ms(|_, ms| usual(ms) + ms.saturating_sub(3000)), None);
        assert_eq!(first_lag_ms(|_, ms| if ms >= 5000 { 60_000 } else { usual(ms) }), None);
    }

    #[test]
    fn a_server_that_is_slower_but_keeps_answering_is_only_busy() {
        assert_eq!(first_lag_ms(|server, ms| usual(ms) + if server == 0 { ms / 10 } else { 0 }), None);
    }

    #[test]
    fn moves_are_bounded_by_the_answers() {
        let (mut lateness, origin) = (Lateness::default(), Instant::now());
        let ([stuck, sound], now) = (["a", "b"].map(NodeName::from), origin + Duration::from_secs(1));
        (0..2).for_each(|number| _ = lateness.begin(&stuck, DatabaseId(number), origin));
        let mut moves_after = |answers| {
            for _ in 0..answers {
                let read = lateness.begin(&sound, DatabaseId(9), now);
                lateness.end(&sound, read, true, now);
            }
            lateness.testify(&stuck, now, true, now);
            (0..1000).filter(|_| lateness.grant_move(&stuck, now)).count()
        };
        assert_eq!([10, 10, 1000].map(&mut moves_after), [24, 0, 5]);
    }

    #[test]
    fn beside_quick_answers_a_read_is_late_only_by_a_witness_that_was_asked_while_it_waited() {
        let (mut lateness, origin) = (Lateness::default(), Instant::now());
        let ([cold, warm], at) = (["a", "b"].map(NodeName::from), |ms| origin + Duration::from_millis(ms));
        let (first, cached) =
            (lateness.begin(&cold, DatabaseId(1), at(0)), lateness.begin(&warm, DatabaseId(2), at(0)));
        lateness.end(&warm, cached, true, at(1));
        assert!(!lateness.lags(&cold, at(700)));
        assert_eq!([700, 800].map(|ms| lateness.call_witness(&cold, at(ms))), [Some(warm.clone()), None]);
        lateness.testify(&cold, at(700), true, at(1250));
        assert_eq!([1260, 1270].map(|ms| lateness.judge(&cold, at(ms)) == Finding::Lags), [false, true]);

        lateness.end(&cold, first, true, at(1300));
        lateness.begin(&cold, DatabaseId(1), at(1300));
        assert!(!lateness.lags(&cold, at(3000)));
        assert_eq!(lateness.call_witness(&cold, at(3000)), Some(warm));
    }

    #[test]
    fn one_slow_database_is_not_its_servers_fault() {
        assert_eq!(
            first_lag_ms(|server, ms| if (server, ms) == (0, 5000) { 60_000 } else { usual(ms) }),
            None
        );
    }
}
