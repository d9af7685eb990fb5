//! Searches every state that a stream can reach, beside a program that keeps its own account of its transaction.

use std::collections::HashSet;

use tidewell_hrana::{Dialect, Event, Remains, Ruling, Standing, StreamState, Verb};

const DIALECTS: [Dialect; 5] =
    [Dialect::Plain, Dialect::Blind, Dialect::Libsql, Dialect::Serverless, Dialect::ServerlessPython];
const VERBS: [Verb; 6] =
    [Verb::Begin, Verb::Savepoint, Verb::Commit, Verb::Rollback, Verb::Read, Verb::Write];
const REMAINS: [Remains; 5] = [
    Remains::Whole,
    Remains::Undone { is_heeded: false },
    Remains::Undone { is_heeded: true },
    Remains::Lost,
    Remains::Unknown,
];

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct World {
    stream: StreamState,
    /// SQLite has a transaction open.
    is_live: bool,
    /// The program has begun a transaction, and has neither ended it nor heard that SQLite has.
    is_inside: bool,
    /// SQLite has ended that transaction, and the program will know by its next request.
    will_hear: bool,
    /// The program may be `transactionAsync`, whose tasks outlive its `ROLLBACK`.
    has_tasks: bool,
    /// The program holds a transaction of `@libsql/client`, which no statement ends.
    has_object: bool,
}

impl World {
    fn after(self, dialect: Dialect, event: Event) -> (Self, Ruling) {
        let (stream, ruling) = self.stream.step(dialect, event);
        (Self { stream, is_live: self.is_live && stream.standing == Standing::Open, ..self }, ruling)
    }

    fn may_be_in_a_failed_transaction(self) -> bool {
        !self.is_live && (self.is_inside || self.has_tasks || self.has_object)
    }

    /// The statement fails with `failure`, if it runs. Also gives whether it ran.
    fn statement(self, dialect: Dialect, verb: Verb, failure: Option<Remains>) -> (Self, bool) {
        let (mut next, ruling) = self.after(dialect, Event::Meets(verb));
        let (ends, begins) =
            (matches!(verb, Verb::Commit | Verb::Rollback), matches!(verb, Verb::Begin | Verb::Savepoint));
        // SQLite refuses these itself.
        let is_misplaced = if self.is_live { verb == Verb::Begin } else { ends };
        match failure.or(is_misplaced.then_some(Remains::Whole)) {
            _ if ruling != Ruling::Run => next.is_inside &= !ends,
            None => {
                let is_open = begins || self.is_live && !ends;
                next = Self { is_live: is_open, ..next.after(dialect, Event::Ran { verb, is_open }).0 };
                next.is_inside = is_open || self.is_inside && !ends;
                next.will_hear &= !is_open;
                let is_another = begins && self.stream.standing != Standing::Autocommit && !self.is_live;
                next.has_tasks &= verb != Verb::Commit && !is_another;
            }
            Some(remains) => {
                next = next.after(dialect, Event::Failed { verb, remains }).0;
                next.is_inside &= !ends || next.stream.standing.in_transaction();
                next.has_tasks &= self.stream.standing != Standing::Autocommit;
                let can_hear = matches!(dialect, Dialect::Plain | Dialect::Libsql);
                next.will_hear |= can_hear && self.is_live && remains == Remains::Undone { is_heeded: true };
            }
        }
        (next, ruling == Ruling::Run)
    }

    fn request(self, dialect: Dialect) -> Self {
        let next = self.after(dialect, Event::Request { expects_transaction: false }).0;
        Self { is_inside: self.is_inside && !self.will_hear, will_hear: false, ..next }
    }

    /// The driver is about to end its transaction itself.
    fn let_go(self, dialect: Dialect) -> Self {
        Self { has_object: false, ..self.after(dialect, Event::DriverEnds).0 }
    }

    /// The database has a new id. The gateway fails the request, and gives a baton that leads to no connection.
    fn renewed(self, dialect: Dialect, verb: Verb) -> Self {
        self.statement(dialect, verb, Some(Remains::Unknown)).0.cut_short(dialect)
    }

    /// The driver closes the stream behind a statement, unknown to its program. That is refused if the statement has
    /// left the client in the transaction that it was sent in, and a `BEGIN` is reported as failed.
    fn closed_behind(self, dialect: Dialect, verb: Verb) -> Self {
        let next = self.statement(dialect, verb, None).0;
        match [self, next].map(|it| it.stream.standing.in_transaction()) {
            [true, true] => next.cut_short(dialect),
            [false, true] => Self::default().after(dialect, Event::SavepointLost).0,
            [_, false] => Self::default(),
        }
    }

    fn cut_short(self, dialect: Dialect) -> Self {
        if self.is_live { self.after(dialect, Event::Aborted).0 } else { self }
    }

    fn successors(self, dialect: Dialect) -> Vec<Self> {
        let mut all = vec![self.request(dialect), self.after(dialect, Event::ToldOfDoubt).0];
        // A program that is about to hear of SQLite's rollback sends no BEGIN until it has.
        for verb in VERBS.into_iter().filter(|verb| !self.will_hear || *verb != Verb::Begin) {
            let failures = REMAINS.map(Some).into_iter().chain([None]);
            all.extend(failures.clone().map(|failure| self.statement(dialect, verb, failure).0));
            all.extend([self.renewed(dialect, verb), self.closed_behind(dialect, verb)]);
            if matches!(verb, Verb::Commit | Verb::Rollback) {
                all.extend(failures.map(|failure| self.let_go(dialect).statement(dialect, verb, failure).0));
            }
        }
        if self.is_live {
            all.push(self.after(dialect, Event::Aborted).0);
        } else if self.stream == StreamState::default() && !self.is_inside {
            all.extend([Event::CommitDoubted, Event::SavepointLost].map(|it| self.after(dialect, it).0));
        }
        if self.stream.standing.is_forfeited() {
            all.push(self.after(dialect, Event::Request { expects_transaction: true }).0);
        }
        if dialect.forgets_its_baton() {
            let marked = StreamState::orphaned(self.stream.is_for_one_transaction);
            let stream = if self.stream.needs_mark() { marked } else { StreamState::default() };
            all.push(Self { stream, is_live: false, ..self });
        }
        all
    }
}

fn reachable(dialect: Dialect) -> HashSet<World> {
    let mut pending = vec![World::default()];
    let stream = StreamState { standing: Standing::Autocommit, is_for_one_transaction: true };
    if dialect == Dialect::Blind {
        // If its `BEGIN` fails, the driver closes the stream.
        let opened = World { stream, has_object: true, ..World::default() };
        let migration = opened.statement(dialect, Verb::Read, None).0;
        pending.extend([opened, migration].map(|it| it.statement(dialect, Verb::Begin, None).0));
    }
    if dialect.forgets_its_baton() {
        let opened = World { stream, has_tasks: true, ..World::default() };
        let failures = REMAINS.map(Some).into_iter().chain([None]);
        pending.extend(failures.map(|failure| opened.statement(dialect, Verb::Begin, failure).0));
    }
    let mut seen = HashSet::new();
    while let Some(world) = pending.pop() {
        if seen.insert(world) {
            pending.extend(world.successors(dialect));
        }
    }
    seen
}

fn everywhere(check: impl Fn(Dialect, World) -> bool) {
    for dialect in DIALECTS {
        reachable(dialect).into_iter().for_each(|it| assert!(check(dialect, it), "{dialect:?} {it:?}"));
    }
}

#[test]
fn a_client_that_may_be_in_a_failed_transaction_writes_and_commits_nothing() {
    everywhere(|dialect, world| {
        let runs = |verb| world.statement(dialect, verb, None).1;
        !world.may_be_in_a_failed_transaction()
            || ![Verb::Write, Verb::Savepoint, Verb::Commit].into_iter().any(runs)
    });
}

#[test]
fn a_stream_is_open_just_while_sqlite_has_its_transaction() {
    everywhere(|_, world| world.is_live == (world.stream.standing == Standing::Open));
}

#[test]
fn a_rollback_and_a_new_transaction_cure_every_state() {
    everywhere(|dialect, world| {
        let mut world = world.let_go(dialect).statement(dialect, Verb::Rollback, None).0;
        [Verb::Begin, Verb::Write, Verb::Commit, Verb::Write].into_iter().all(|verb| {
            let has_run;
            (world, has_run) = world.request(dialect).statement(dialect, verb, None);
            has_run
        }) && world == World::default()
    });
}

#[test]
fn nothing_more_of_a_transaction_runs_after_a_close_or_a_new_id_in_its_middle() {
    everywhere(|dialect, world| {
        let cuts = |verb| [world.renewed(dialect, verb), world.closed_behind(dialect, verb)];
        let runs_any =
            |cut: World| VERBS.iter().any(|verb| cut.request(dialect).statement(dialect, *verb, None).1);
        !world.is_live || ![Verb::Read, Verb::Write, Verb::Savepoint].into_iter().flat_map(cuts).any(runs_any)
    });
}

#[test]
fn any_other_client_writes_in_its_next_request() {
    everywhere(|dialect, world| {
        let world = world.request(dialect);
        let has_news = matches!(world.stream.standing, Standing::Untold | Standing::Aborted);
        has_news || world.may_be_in_a_failed_transaction() || world.statement(dialect, Verb::Write, None).1
    });
}

#[test]
fn the_search_reaches_every_standing() {
    let reached: HashSet<_> = DIALECTS.into_iter().flat_map(reachable).map(|it| it.stream.standing).collect();
    assert_eq!(reached, (0..).map_while(|number| Standing::try_from(number).ok()).collect());
}
