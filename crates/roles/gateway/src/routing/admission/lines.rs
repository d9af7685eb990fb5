//! Which wake goes ahead, which waits and which is refused. No I/O.
//!
//! A wake needs a turn, of which there are `limit`, and some of the page servers' [`Room`]. Without them it waits in its
//! team's line, and the lines take turns. A team with less than an even share of the turns never waits for another's to
//! end, since those may be long queries.
//!
//! A wake is refused as it arrives if it would wait too long, going by how fast the lines have lately moved. What comes
//! at once is exempt, since no client retries by itself. For the rest of a line's first second its pace is unknown, and
//! is taken to be a small cluster's. Once a team is being refused,
//! a long line would gain it nothing and outlast the overload, so its line is kept short.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::ops::Bound;
use std::time::{Duration, Instant};

/// This many wakes need no room. They keep a slow link busy, and wakes going while page servers don't answer.
pub const RUNNING_MIN: usize = 32;
const AT_ONCE: Duration = Duration::from_millis(250);
/// What a small cluster finishes in `EXPECTED_WAIT_MAX`.
const EARLY_WAITING_MAX: usize = 2400;
const BURST_TIME: Duration = Duration::from_secs(1);
const EXPECTED_WAIT_MAX: Duration = Duration::from_secs(3);
/// For a team that has been refused in the last `BURST_TIME`.
const OVERLOAD_WAIT_MAX: Duration = Duration::from_millis(500);

pub type Team = Option<String>;

/// How many more wakes the page servers can take.
pub struct Room {
    pub all: usize,
    /// Less, for teams whose reads are waiting there already.
    pub teams: HashMap<Team, usize>,
}

/// `W` is a waiter. One that is dropped has been refused.
pub struct Lines<W> {
    limit: usize,
    room: Room,
    waiting_max: usize,
    running: usize,
    /// Of those, the ones whose team isn't known yet. They count against every team.
    unassigned: usize,
    running_by_team: HashMap<Team, usize>,
    /// No line is empty.
    lines: BTreeMap<Team, Line<W>>,
    waiting: usize,
    waiting_since: Instant,
    last_ticket: u64,
    last_served: Team,
    /// When teams that wait or are being refused got turns, in the last `EXPECTED_WAIT_MAX`.
    calls: VecDeque<Instant>,
    /// Who has been refused in the last `BURST_TIME`, and when.
    refused: HashMap<Team, Instant>,
}

struct Line<W> {
    waiters: BTreeMap<u64, W>,
    since: Instant,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Verdict {
    Go,
    /// With this ticket.
    Wait(u64),
    Refuse,
}

impl Default for Room {
    fn default() -> Self {
        Self { all: usize::MAX, teams: HashMap::new() }
    }
}

impl<W> Lines<W> {
    pub fn new(limit: usize, waiting_max: usize, now: Instant) -> Self {
        Self {
            limit,
            room: Room::default(),
            waiting_max,
            running: 0,
            unassigned: 0,
            running_by_team: HashMap::new(),
            lines: BTreeMap::new(),
            waiting: 0,
            waiting_since: now,
            last_ticket: 0,
            last_served: None,
            calls: VecDeque::new(),
            refused: HashMap::new(),
        }
    }

    pub fn running(&self) -> usize {
        self.running
    }

    pub fn waiting(&self) -> usize {
        self.waiting
    }

    /// The teams with the most wakes under way or waiting.
    pub fn busiest(&self, count: usize) -> Vec<Team> {
        let mut wakes: HashMap<_, _> =
            self.running_by_team.iter().map(|(team, &wakes)| (team, wakes)).collect();
        for (team, line) in &self.lines {
            *wakes.entry(team).or_default() += line.waiters.len();
        }
        let mut teams: Vec<_> = wakes.into_iter().collect();
        teams.sort_unstable_by_key(|&(_, wakes)| std::cmp::Reverse(wakes));
        teams.into_iter().take(count).map(|(team, _)| team.clone()).collect()
    }

    /// Wakes that are already under way go on, even beyond a lower limit.
    pub fn set_pace(&mut self, limit: usize, room: Room, now: Instant) {
        self.refused.retain(|_, at| now - *at < BURST_TIME);
        (self.limit, self.room) = (limit, room);
    }

    /// Takes a turn if any team could have it.
    pub fn take_free_turn(&mut self) -> bool {
        let has_room = || self.room.all > 0 && self.room.teams.values().all(|&room| room > 0);
        let is_free = self.running < self.limit && (self.running < RUNNING_MIN || has_room());
        if is_free {
            self.begin_turn();
        }
        is_free
    }

    fn begin_turn(&mut self) {
        self.running += 1;
        self.unassigned += 1;
    }

    /// Says whose wake a turn is for.
    pub fn assign(&mut self, team: &Team, now: Instant) {
        if self.lines.contains_key(team) || self.refused.contains_key(team) {
            self.forget_calls(now);
            self.calls.push_back(now);
        }
        self.unassigned -= 1;
        *self.running_by_team.entry(team.clone()).or_default() += 1;
        for room in self.room.teams.get_mut(team).into_iter().chain([&mut self.room.all]) {
            *room = room.saturating_sub(1);
        }
    }

    pub fn end_turn(&mut self, assigned: Option<&Team>) {
        self.running -= 1;
        if let Some(team) = assigned {
            let running = self.running_by_team.get_mut(team).expect("it was counted");
            *running -= 1;
            if *running == 0 {
                self.running_by_team.remove(team);
            }
        } else {
            self.unassigned -= 1;
        }
    }

    pub fn arrive(&mut self, team: &Team, waiter: W, now: Instant) -> Verdict {
        if self.may_go(team) {
            self.begin_turn();
            self.assign(team, now);
            return Verdict::Go;
        }
        if self.waiting == 0 && self.refused.is_empty() {
            self.waiting_since = now;
            self.calls.clear();
        }
        if self.would_wait_too_long(team, now) {
            self.refused.insert(team.clone(), now);
            return Verdict::Refuse;
        }
        self.last_ticket += 1;
        let line = self.lines.entry(team.clone()).or_insert(Line { waiters: BTreeMap::new(), since: now });
        line.waiters.insert(self.last_ticket, waiter);
        self.waiting += 1;
        if self.waiting > self.waiting_max {
            // The longest line loses its newest, so one team's storm costs that team.
            let ends =
                self.lines.iter().map(|(team, line)| (line.waiters.len(), line.waiters.keys().last(), team));
            if let Some((_, Some(&newest), team)) = ends.max() {
                self.leave(&team.clone(), newest);
            }
        }
        Verdict::Wait(self.last_ticket)
    }

    pub fn leave(&mut self, team: &Team, ticket: u64) -> Option<W> {
        let line = self.lines.get_mut(team)?;
        let waiter = line.waiters.remove(&ticket)?;
        if line.waiters.is_empty() {
            self.lines.remove(team);
        }
        self.waiting -= 1;
        Some(waiter)
    }

    /// Gives a turn to the head of the next line that may have one. Any change may allow some.
    pub fn call_next(&mut self, now: Instant) -> Option<W> {
        let later = self.lines.range::<Team, _>((Bound::Excluded(&self.last_served), Bound::Unbounded));
        let mut in_turn = later.chain(self.lines.range::<Team, _>(..=&self.last_served));
        let (team, line) = in_turn.find(|(team, _)| self.may_go(team))?;
        let (team, first) = (team.clone(), *line.waiters.keys().next().expect("no line is empty"));
        self.begin_turn();
        self.assign(&team, now);
        let waiter = self.leave(&team, first);
        self.last_served = team;
        waiter
    }

    fn may_go(&self, team: &Team) -> bool {
        let own = self.running_by_team.get(team).copied().unwrap_or(0);
        let teams = (self.running_by_team.len() + usize::from(own == 0)).max(self.lines.len());
        let is_within = |turns| self.running < turns || (own + self.unassigned + 1) * teams <= turns;
        let has_room = self.room.all > 0 && self.room.teams.get(team) != Some(&0);
        is_within(self.limit) && (has_room || is_within(RUNNING_MIN))
    }

    fn would_wait_too_long(&mut self, team: &Team, now: Instant) -> bool {
        let stood = now - self.waiting_since;
        if stood < BURST_TIME {
            let own = self.lines.get(team).map_or(0, |line| line.waiters.len());
            return stood > AT_ONCE && self.ahead_of(own) > EARLY_WAITING_MAX;
        }
        self.forget_calls(now);
        let calls_per_s = self.calls.len() as f64 / stood.min(EXPECTED_WAIT_MAX).as_secs_f64();
        let is_overloading = self.refused.contains_key(team);
        let own = self.lines.get(team).filter(|line| is_overloading || now - line.since >= BURST_TIME);
        let ahead = self.ahead_of(own.map_or(0, |line| line.waiters.len()));
        let called_in = |time: Duration| (calls_per_s * time.as_secs_f64()) as usize;
        // However long nothing has moved, as many are called as are running once those end.
        ahead
            > if is_overloading {
                called_in(OVERLOAD_WAIT_MAX)
            } else {
                called_in(EXPECTED_WAIT_MAX).max(self.running)
            }
    }

    /// How many would be called before a wake that had this many before it in its own line.
    fn ahead_of(&self, own: usize) -> usize {
        self.lines.values().map(|line| line.waiters.len().min(own + 1)).sum()
    }

    fn forget_calls(&mut self, now: Instant) {
        let old = self.calls.partition_point(|&call| now - call > EXPECTED_WAIT_MAX);
        self.calls.drain(..old);
    }
}
