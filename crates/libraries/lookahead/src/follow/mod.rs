//! Following keys ahead: fetching for the queries that an application is about to send.
//!
//! A page of an application is a dozen queries, each of which seeks keys that an earlier one showed. On a cold database
//! each waits for the store once or twice, though few of them depend on each other. So while a database is cold, its
//! queries are taken apart into [`shape`]s, their keys are traced among the [`recent`] ones, and what follows from what goes
//! into a [`playbook`]. When a key next shows, the queries that should follow become [`guesses`], which run at once and show
//! keys in turn. Where nothing has been learned yet, the [`schema`] says where a key may lead. When the application pauses, the
//! same is done for its [`next_page`]. A page server is told the first page's [`chains`].
//!
//! A guess runs on the scout's storage, which can't commit and has no lock. Its rows go nowhere but here. All that comes of
//! it is prefetches, within an [`allowance`], and its time is no part of the database's. So writes are guessed too, each from the
//! statements before it on its own page.

mod chains;
mod guesses;
mod next_page;
mod playbook;
mod quotes;
mod recent;
mod schema;
mod shape;
mod trial;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::hash::BuildHasher;

use bytes::Bytes;
use parking_lot::Mutex;
use rustc_hash::{FxBuildHasher, FxHashSet};
use tidewell_budget::{QUERIES_A_PERIOD, Reach};
use tidewell_core::Format;
use tidewell_engine::Engine;
use tidewell_hrana::{Stmt, Value};
use tidewell_sql_text::Kind;
use tokio::sync::Notify;
use tokio::time::Instant;

use self::chains::Opening;
use self::playbook::{Constant, Playbook, Port, Rule, Side, Source};
use self::recent::Recent;
use self::shape::{KEYS_MAX, Lookup, Query, ShapeId, if_short};

/// In one period.
const GUESSES_MAX: usize = 2048;
const WAITING_MAX: usize = 512;
/// How many guesses may lie between a real query and another guess.
const DEPTH_MAX: u8 = 24;

/// A rule that takes one row is followed from so many, once the first has to wait.
const CHOICES_MAX: u8 = 8;
const ALTERNATIVES_MAX: usize = 32;

/// A preamble and a first page.
const FIRST_QUERIES: u32 = 18;

/// Follows keys for one awake database.
pub struct Follower {
    database: Engine,
    /// Absent until the first query.
    state: Mutex<Option<Box<State>>>,
    has_guesses: Notify,
    has_learned: Notify,
    has_leads: Notify,
    has_opened: Notify,
}

#[derive(Default)]
struct State {
    playbook: Playbook,
    spell: Spell,
    /// Those of the whole wake that it has seen.
    queries: u32,
    may_ask_schema: bool,
    opening: Opening,
    /// A page costs its page server a small read and not a whole group, so more guesses pay.
    reads_leaves: bool,
}

/// What is kept only while the database is cold.
#[derive(Default)]
struct Spell {
    recent: Recent,
    /// At the ports that rules watch.
    latest: BTreeMap<Port, Value>,
    /// By [`Reach`].
    waiting: [VecDeque<Guess>; 2],
    /// Guesses from the rows that an application may choose instead of the first, each with the port that showed its key.
    alternatives: Vec<(Port, Lookup, Rank)>,
    /// The ports at which it has chosen.
    decided: BTreeSet<Port>,
    /// What the next page may begin with.
    leads: Vec<Lookup>,
    /// The query that began last has ended, or another has since.
    is_answered: bool,
    /// The real queries of this period, and the identities of those and of its guesses.
    queries: u32,
    asked: FxHashSet<u64>,
    guessed: FxHashSet<u64>,
    /// The lookups of the real query that began last, for a playbook that arrives meanwhile.
    running: Vec<Lookup>,
}

struct Guess {
    lookup: Lookup,
    rank: Rank,
    asks_schema: bool,
    wants_neighbours: bool,
}

#[derive(Clone, Copy)]
struct Rank {
    /// How many rules lie between it and a real query.
    depth: u8,
    /// How many keys came before its own, in all the lists that have led to it.
    place: u8,
    /// It stands for the key that is taken to be chosen from its list. A rule that takes one row takes that one.
    is_chosen: bool,
    reach: Reach,
    /// The port at which the application must choose another row than the first, for it to be of use.
    choice: Option<Port>,
}

impl Rank {
    const REAL: Self = Self { depth: 0, place: 0, is_chosen: true, reach: Reach::ThisPage, choice: None };

    /// That of one of its lookups or rows.
    fn at(self, index: usize) -> Self {
        let place = self.place.saturating_add(index.try_into().unwrap_or(u8::MAX));
        Self { place, is_chosen: self.is_chosen && index == 0, ..self }
    }
}

/// The value at each port, among a shape's arguments or in one of its rows.
fn shown(shape: ShapeId, side: fn(u8) -> Side, values: &[Value]) -> impl Fn(Port) -> Option<Value> {
    move |port| {
        let (Side::Slot(at) | Side::Column(at)) = port.side;
        let value = values.get(usize::from(at)).filter(|_| port == Port { shape, side: side(at) });
        value.map(if_short).filter(|value| *value != Value::Null)
    }
}

impl State {
    fn is_unknown(&self, shape: ShapeId) -> bool {
        self.may_ask_schema && self.queries <= FIRST_QUERIES && !self.playbook.has_met(shape)
    }

    fn guess(&mut self, lookup: Lookup, rank: Rank) {
        let guessed = &mut self.spell.guessed;
        let identity =
            FxBuildHasher.hash_one((lookup.identity(), rank.is_chosen, rank.reach as u8, rank.choice));
        let is_full =
            guessed.len() >= GUESSES_MAX || self.spell.waiting[rank.reach as usize].len() >= WAITING_MAX;
        if rank.depth > DEPTH_MAX || is_full || !guessed.insert(identity) {
            return;
        }
        // An index shows some of a real query's keys a round before its rows do.
        let shows_keys = || {
            self.playbook
                .after(lookup.shape, Reach::ThisPage)
                .any(|it| matches!(it.0.from.side, Side::Column(_)))
        };
        let asks_schema = rank.depth == 0 && self.is_unknown(lookup.shape) && lookup.kind() == Kind::Query;
        // A full leaf would cost a real insert another round, for the leaves beside it.
        let wants_neighbours = rank.depth == 0 && self.reads_leaves && lookup.kind() == Kind::Insert;
        let is_of_use = rank.depth > 0 || asks_schema || wants_neighbours || shows_keys();
        if is_of_use || self.playbook.needs_vetting(lookup.shape) {
            self.spell.waiting[rank.reach as usize].push_back(Guess {
                lookup: lookup.clone(),
                rank,
                asks_schema,
                wants_neighbours,
            });
        }
        self.show(lookup.shape, Side::Slot, &lookup.args, rank);
    }

    /// Follows the keys in a shape's arguments, or in one of its rows.
    fn show(&mut self, shape: ShapeId, side: fn(u8) -> Side, values: &[Value], rank: Rank) {
        let value_at = shown(shape, side, values);
        if rank.place == 0 {
            self.spell
                .latest
                .extend(self.playbook.watched().filter_map(|port| Some((port, value_at(port)?))));
        }
        self.follow(shape, value_at, rank);
    }

    fn follow(&mut self, shape: ShapeId, value_at: impl Fn(Port) -> Option<Value>, rank: Rank) {
        let next = Rank { depth: rank.depth + 1, ..rank };
        let is_taken = |rule: &Rule| rank.is_chosen || rule.takes_all;
        for (_, lookup) in self.lookups(shape, &value_at, Reach::ThisPage, is_taken) {
            self.guess(lookup, next);
        }
        if self.reads_leaves && rank.place < CHOICES_MAX && rank.reach == Reach::ThisPage {
            let is_open = |rule: &Rule| !is_taken(rule) && !self.spell.decided.contains(&rule.from);
            let others = self.lookups(shape, &value_at, Reach::ThisPage, is_open);
            let alternatives = &mut self.spell.alternatives;
            for (port, lookup) in others {
                let is_new = alternatives.iter().all(|it| it.1.identity() != lookup.identity());
                if is_new && alternatives.len() < ALTERNATIVES_MAX {
                    alternatives.push((
                        port,
                        lookup,
                        Rank { is_chosen: true, choice: rank.choice.or(Some(port)), ..next },
                    ));
                }
            }
        }
    }

    /// Once the application has chosen, the real query's own guesses take over.
    fn is_overtaken(&self, rank: Rank) -> bool {
        rank.choice.is_some_and(|port| self.spell.decided.contains(&port))
    }

    fn take_up_alternatives(&mut self) {
        for (_, lookup, rank) in std::mem::take(&mut self.spell.alternatives) {
            self.guess(lookup, rank);
        }
    }

    /// Those that some of a shape's rules lead to from these values, each with its rule's port.
    fn lookups(
        &self,
        shape: ShapeId,
        value_at: impl Fn(Port) -> Option<Value>,
        reach: Reach,
        is_taken: impl Fn(&Rule) -> bool,
    ) -> Vec<(Port, Lookup)> {
        let rules = self.playbook.after(shape, reach).filter(|(rule, _)| is_taken(rule));
        let lookups = rules.filter_map(|(rule, sql)| {
            let key = value_at(rule.from)?;
            let value = |source: &Source| match source {
                Source::Key | Source::EarlierKey => Some(key.clone()),
                Source::Latest(port) => value_at(*port).or_else(|| self.spell.latest.get(port).cloned()),
                Source::Constant(constant) if Kind::of(sql) == Kind::Insert => Some(constant.inserted()),
                Source::Constant(Constant(value)) => Some(value.clone()),
            };
            let args = rule.sources.iter().map(value).collect::<Option<_>>()?;
            Some((rule.from, Lookup { shape: rule.to, sql: sql.clone(), args }))
        });
        lookups.collect()
    }

    fn show_rows(&mut self, shape: ShapeId, rows: &[Vec<Value>], rank: Rank) {
        for (index, row) in rows.iter().take(KEYS_MAX).enumerate() {
            self.show(shape, Side::Column, row, rank.at(index));
        }
    }

    /// Gives whether the query has taught anything.
    fn begin(&mut self, query: &Query) -> bool {
        self.queries = self.queries.saturating_add(1);
        let is_new = self.spell.asked.insert(query.identity());
        let (rules, key) = self.spell.recent.begin(query, is_new, Instant::now());
        self.spell.is_answered = false;
        self.spell.waiting[Reach::NextPage as usize].clear();
        let chosen = rules.first().map(|rule| rule.from);
        if key.is_some() {
            self.spell.decided.extend(rules.iter().map(|rule| rule.from));
            let is_open = |port: &Port| !self.spell.decided.contains(port);
            self.spell
                .alternatives
                .retain(|(port, _, rank)| is_open(port) && rank.choice.iter().all(is_open));
        }
        rules.into_iter().for_each(|rule| self.playbook.confirm(rule, &query.sql));
        self.spell.running = query.lookups().collect();
        self.guess_running();
        if is_new {
            self.playbook.count_chance(query.shape, |side| matches!(side, Side::Slot(_)));
        }
        // The application may have chosen another row than the first, and its next queries will keep to that one.
        if let Some(from @ Port { side: Side::Column(_), .. }) = chosen
            && let Some(key) = key
            && let [key] = &query.slots[key].values[..]
        {
            self.spell.latest.entry(from).and_modify(|latest| latest.clone_from(key));
            self.follow(from.shape, |port| (port == from).then(|| key.clone()), Rank::REAL);
        }
        chosen.is_some()
    }

    fn guess_running(&mut self) {
        self.note_opening();
        for (index, lookup) in self.spell.running.clone().into_iter().enumerate() {
            self.guess(lookup, Rank::REAL.at(index));
        }
    }
}

impl Follower {
    pub fn new(database: Engine) -> Self {
        let (state, has_guesses, has_learned, has_leads, has_opened) = Default::default();
        Self { database, state, has_guesses, has_learned, has_leads, has_opened }
    }

    fn following<T>(&self, change: impl FnOnce(&mut State) -> T) -> T {
        let mut state = self.state.lock();
        let state = state.get_or_insert_default();
        let (had_opened, outcome) = (state.opening.is_known(), change(state));
        if state.opening.is_known() != had_opened {
            self.has_opened.notify_one();
        }
        if !state.spell.waiting[Reach::ThisPage as usize].is_empty() {
            self.has_guesses.notify_one();
        }
        outcome
    }

    /// A client's statement begins. If this gives a query, [`Self::end_query`] wants its rows. A write counts only if it
    /// `opens_request`, since the scout sees the rest of a request.
    pub fn begin_query(&self, text: &str, stmt: &Stmt, opens_request: bool) -> Option<Query> {
        let (allowance, config) = (&self.database.budget().guesses, &self.database.budget().config);
        if allowance.count_statement()? == 0 {
            allowance.renew(config);
            self.state.lock().as_mut()?.spell = Spell::default();
            return None;
        }
        let query = Query::of(text, stmt, opens_request)?;
        self.following(|state| {
            let Spell { queries, asked, guessed, .. } = &mut state.spell;
            *queries += 1;
            if *queries > QUERIES_A_PERIOD {
                (*queries, *asked, *guessed) = Default::default();
                (state.spell.waiting, state.spell.alternatives, state.spell.decided) = Default::default();
                allowance.renew(config);
            }
            if state.begin(&query) {
                self.has_learned.notify_one();
            }
        });
        Some(query)
    }

    pub fn end_query(&self, query: &Query, rows: &[Vec<Value>]) {
        self.following(|state| {
            state.show_rows(query.shape, rows, Rank::REAL);
            let is_new = state.spell.recent.end(query, rows, Instant::now());
            if is_new && self.database.budget().guesses.has_waited() {
                state.note_leads(query, rows);
            }
            if is_new && !rows.is_empty() {
                state.playbook.count_chance(query.shape, |side| matches!(side, Side::Column(_)));
            }
            state.spell.is_answered = true;
            if !state.spell.leads.is_empty() {
                self.has_leads.notify_one();
            }
        });
    }

    /// Returns when [`Self::follow_keys`] may have work.
    pub async fn has_guesses(&self) {
        self.has_guesses.notified().await;
    }

    /// Returns when [`Self::playbook`] may have changed.
    pub async fn has_learned(&self) {
        self.has_learned.notified().await;
    }

    /// What it has learned of its application, for [`Self::recall`] in a later wake. That holds no user's values.
    pub fn playbook(&self) -> Option<Bytes> {
        Some(self.state.lock().as_ref()?.playbook.stored().into())
    }

    /// Says that the database's page server reads single leaves.
    pub fn guess_widely(&self) {
        self.following(|state| state.reads_leaves = true);
    }

    /// Takes in an earlier wake's playbook. One that can't be read is done without. With `may_ask_schema`, the wake's first
    /// queries that the playbook has never met are followed along foreign keys.
    pub fn recall(&self, playbook: &[u8], may_ask_schema: bool) {
        self.following(|state| {
            state.playbook.add_earlier(Playbook::decode(playbook).unwrap_or_default());
            state.may_ask_schema = may_ask_schema;
            state.spell.guessed.clear();
            state.guess_running();
        });
    }
}
