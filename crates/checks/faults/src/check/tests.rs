//! The checker on histories that are right, and on histories with one thing wrong.

use super::{REPLICA_LAG, check};
use crate::library::Joined;
use crate::model::{Cells, Change, KEYS, Life, Op};
use crate::promise::Promise;
use crate::record::{Ack, Audit, Event, Failure, Link, Seen, Source, Status, Target, Told, Usage, What};

const REPLICA: Source = Source::Replica { min_position: None };

/// A history in which each request ends before the next begins. A state is the list of its journal's rows.
#[derive(Default)]
struct History {
    events: Vec<Event>,
}

fn changes(op: Op) -> Vec<Change> {
    vec![Change { keys: 0..2, bytes: 10 }, Change { keys: op..op + 1, bytes: 20 }]
}

/// The view at `position` of the state that these writes made, each at its position.
fn view(position: u64, journal: &[(u64, Op)]) -> Seen {
    let (mut cells, mut links, mut state) = (Cells::default(), Vec::new(), 0);
    for &(position, op) in journal {
        changes(op).iter().for_each(|change| cells.apply(op, change, |_, _| {}));
        links.push(Link { position, op, parent: state });
        state = op;
    }
    let op_sum = journal.iter().map(|(_, op)| op).sum();
    let audit = Some(Audit { writes: journal.len() as u64, op_sum, integrity: "ok".into() });
    Seen {
        position,
        header: Some(position),
        state,
        links,
        keys: 0..KEYS,
        digest: cells.digest(0..KEYS),
        audit,
        joined: None,
    }
}

fn error(status: u16, code: &str) -> Failure {
    Failure { status, retry_after: true, ..Failure::local(code, "busy; retry after 5 ms") }
}

impl History {
    /// Life 1 with writes 10 and 11, at positions 2 and 3.
    fn new() -> Self {
        let mut history = Self::default();
        history.add(1, What::Create { name: "a".into(), from: None, seen: view(1, &[]) });
        history.commit(2, 10, 0).commit(3, 11, 10);
        history
    }

    fn add(&mut self, life: Life, what: What) -> &mut Self {
        let start = self.now();
        self.events.push(Event { start, end: start + 10_000, life, what });
        self
    }

    fn now(&self) -> u64 {
        self.events.len() as u64 * 100_000
    }

    /// Makes the last request begin together with the one before it.
    fn concurrently(&mut self) -> &mut Self {
        let [.., before, last] = &mut self.events[..] else { panic!() };
        last.start = before.start;
        self
    }

    /// Makes the last request begin 10 s later.
    fn much_later(&mut self) -> &mut Self {
        let last = self.events.last_mut().unwrap();
        (last.start, last.end) = (last.start + REPLICA_LAG, last.end + REPLICA_LAG);
        self
    }

    fn write(&mut self, op: Op, commit_sent: bool, result: Result<Ack, Failure>) -> &mut Self {
        self.add(1, What::Write { op, how: String::new(), changes: changes(op), commit_sent, result })
    }

    fn commit(&mut self, position: u64, op: Op, parent: Op) -> &mut Self {
        self.write(op, true, Ok(Ack::new(Link { position, op, parent }, Some(position))))
    }

    fn fail(&mut self, op: Op, status: u16, code: &str) -> &mut Self {
        self.write(op, true, Err(error(status, code)))
    }

    fn see(&mut self, source: Source, seen: Vec<Seen>) -> &mut Self {
        self.add(1, What::Read { how: String::new(), source, seen, failure: None })
    }

    fn read(&mut self, position: u64, journal: &[(u64, Op)]) -> &mut Self {
        self.see(Source::Primary, vec![view(position, journal)])
    }

    fn restore(&mut self, target: Target, failure: Option<Failure>) -> &mut Self {
        self.add(1, What::Restore { target, failure })
    }

    fn branch(&mut self, target: Target, seen: Seen) -> &mut Self {
        self.add(2, What::Create { name: "b".into(), from: Some((1, target)), seen })
    }

    #[track_caller]
    fn holds(&self) {
        let report = check(&self.events);
        assert!(report.passed(), "{report}");
    }

    #[track_caller]
    fn breaks(&self, promise: Promise) {
        let report = check(&self.events);
        assert!(report.breaches.contains_key(&promise), "{report}");
    }
}

const ONE: &[(u64, Op)] = &[(2, 10)];
const TWO: &[(u64, Op)] = &[(2, 10), (3, 11)];
const THREE: &[(u64, Op)] = &[(2, 10), (3, 11), (4, 12)];

#[test]
fn a_stale_read_is_right_only_on_a_replica_or_while_the_write_runs() {
    History::new().read(3, TWO).holds();
    History::new().read(2, ONE).concurrently().holds();
    History::new().see(REPLICA, vec![view(2, ONE)]).holds();
    History::new().read(2, ONE).breaks(Promise::RealTime);
    let stream = |seen| What::Read { how: What::SEPARATELY.into(), source: REPLICA, seen, failure: None };
    History::new().add(1, stream(vec![view(2, ONE), view(3, TWO)])).holds();
    History::new().add(1, stream(vec![view(3, TWO), view(2, ONE)])).breaks(Promise::MinPosition);
    let at_least = Source::Replica { min_position: Some(3) };
    History::new().see(at_least, vec![view(2, ONE)]).breaks(Promise::MinPosition);
}

#[test]
fn a_replica_starts_fresh_and_lags_only_so_far() {
    let first = |seen| What::Read { how: What::FIRST.into(), source: REPLICA, seen, failure: None };
    History::new().add(1, first(vec![view(3, TWO)])).holds();
    History::new().add(1, first(vec![view(2, ONE)])).breaks(Promise::Freshness);
    History::new().see(REPLICA, vec![view(3, TWO)]).much_later().holds();
    History::new().see(REPLICA, vec![view(2, ONE)]).much_later().breaks(Promise::Freshness);
}

#[test]
fn a_deletion_holds_on_replicas_when_it_is_acknowledged() {
    let read_after = |failure| {
        let mut history = History::new();
        history.add(1, What::Delete { failure }).see(REPLICA, vec![view(3, TWO)]);
        history
    };
    read_after(None).concurrently().holds();
    read_after(None).breaks(Promise::Deletion);
    let gone = || Some(error(404, "NOT_FOUND"));
    read_after(gone()).concurrently().holds();
    read_after(gone()).breaks(Promise::Deletion);
    History::new().add(1, What::Delete { failure: gone() }).read(3, TWO).breaks(Promise::Deletion);
}

#[test]
fn a_lost_commit_or_a_second_writer_is_found() {
    History::new().commit(3, 12, 10).concurrently().breaks(Promise::OneHistory);
    History::new().commit(4, 12, 10).breaks(Promise::OneHistory);
    History::new().see(REPLICA, vec![view(3, ONE)]).breaks(Promise::OneHistory);
    History::new().read(4, ONE).breaks(Promise::Positions);
}

#[test]
fn an_unanswered_write_may_commit_or_not_but_never_both() {
    let doubt = || {
        let mut history = History::new();
        history.fail(12, 500, "OUTCOME_UNKNOWN");
        history
    };
    doubt().read(3, TWO).read(4, THREE).holds();
    doubt().commit(4, 13, 11).holds();
    doubt().commit(5, 13, 12).holds();
    doubt().read(4, THREE).read(3, TWO).breaks(Promise::RealTime);
    doubt().see(REPLICA, vec![view(4, THREE)]).commit(4, 13, 11).breaks(Promise::OneHistory);
    doubt().read(4, THREE).read(5, &[(2, 10), (3, 11), (4, 12), (5, 12)]).breaks(Promise::Refusal);
}

#[test]
fn what_was_refused_aborted_or_never_sent_must_not_show() {
    History::new().fail(12, 503, "UNAVAILABLE").read(3, TWO).holds();
    History::new().fail(12, 503, "UNAVAILABLE").read(4, THREE).breaks(Promise::Refusal);
    History::new().fail(12, 429, "OVERLOADED").commit(5, 13, 12).breaks(Promise::Positions);
    History::new().fail(12, 200, "TRANSACTION_ABORTED").read(4, THREE).breaks(Promise::Refusal);
    let lost = Err(error(0, Failure::NO_ANSWER));
    History::new().write(12, false, lost).read(4, THREE).breaks(Promise::Refusal);
    History::new().read(4, THREE).breaks(Promise::Contents);
    History::new().read(4, THREE).fail(12, 500, "OUTCOME_UNKNOWN").breaks(Promise::RealTime);
}

#[test]
fn a_partial_write_a_stale_page_or_a_damaged_one_is_found() {
    let mut half = Cells::default();
    for (op, change) in [(10, 0), (10, 1), (11, 0)] {
        half.apply(op, &changes(op)[change], |_, _| {});
    }
    let spoil: [&dyn Fn(&mut Seen); 5] = [
        &|seen| seen.digest = half.digest(0..KEYS),
        &|seen| seen.digest = view(2, ONE).digest,
        &|seen| seen.digest.bad = 1,
        &|seen| seen.audit.as_mut().unwrap().writes -= 1,
        &|seen| seen.audit.as_mut().unwrap().integrity = "page 7 is never used".into(),
    ];
    for spoil in spoil {
        let mut seen = view(3, TWO);
        spoil(&mut seen);
        History::new().see(REPLICA, vec![seen]).breaks(Promise::Contents);
    }
    History::new().see(REPLICA, vec![view(2, ONE), view(3, TWO)]).breaks(Promise::Atomic);
}

#[test]
fn positions_count_commits_exactly() {
    History::new().read(4, TWO).breaks(Promise::Positions);
    History::new().commit(5, 12, 11).breaks(Promise::Positions);
    History::new().read(1 << 40, TWO).breaks(Promise::Positions);
    History::new().see(REPLICA, vec![Seen { header: Some(2), ..view(3, TWO) }]).breaks(Promise::Positions);
    History::new().add(1, What::Vacuum { failure: None }).read(4, TWO).holds();
    History::new().add(1, What::Vacuum { failure: None }).read(5, TWO).breaks(Promise::Positions);
    let create = What::Create { name: "b".into(), from: None, seen: view(2, &[]) };
    History::new().add(2, create).breaks(Promise::Positions);
}

#[test]
fn a_restore_shows_its_point_once() {
    let target = Target::Position(2);
    History::new().restore(target, None).read(4, ONE).commit(5, 12, 10).holds();
    History::new().fail(12, 500, "OUTCOME_UNKNOWN").restore(target, None).read(5, ONE).holds();
    History::new().restore(target, Some(error(500, "OUTCOME_UNKNOWN"))).read(3, TWO).read(4, ONE).holds();
    History::new().restore(target, None).read(3, TWO).breaks(Promise::PointInTime);
    History::new().restore(target, None).read(4, &[]).breaks(Promise::PointInTime);
    History::new().restore(target, None).read(5, ONE).breaks(Promise::Positions);
    History::new().restore(target, Some(error(503, "UNAVAILABLE"))).read(4, ONE).breaks(Promise::Positions);
}

#[test]
fn a_branch_shows_its_point() {
    let between = Target::Time(150_000);
    History::new().branch(Target::Position(2), view(3, ONE)).holds();
    History::new().branch(between, view(3, ONE)).holds();
    History::new().branch(Target::Now, view(4, TWO)).holds();
    History::new().branch(Target::Position(2), view(3, TWO)).breaks(Promise::PointInTime);
    History::new().branch(Target::Position(2), view(4, TWO)).breaks(Promise::PointInTime);
    History::new().branch(between, view(4, TWO)).breaks(Promise::PointInTime);
    History::new().branch(between, view(2, &[])).breaks(Promise::PointInTime);
    History::new().branch(Target::Now, view(3, ONE)).breaks(Promise::PointInTime);
}

#[test]
fn a_database_is_gone_after_its_delete_and_only_then() {
    let delete = || What::Delete { failure: None };
    History::new().add(1, delete()).fail(12, 404, "NOT_FOUND").holds();
    History::new().add(1, delete()).commit(4, 12, 11).concurrently().holds();
    History::new().add(1, delete()).commit(4, 12, 11).breaks(Promise::Deletion);
    History::new().fail(12, 404, "NOT_FOUND").add(1, delete()).breaks(Promise::Errors);
}

#[test]
fn errors_must_be_documented_ones() {
    let refusal = error(503, "UNAVAILABLE");
    for failure in [
        error(200, "SQLITE_CORRUPT"),
        error(200, "SQLITE_BUSY"),
        error(500, "INTERNAL"),
        error(500, "UNAVAILABLE"),
        error(0, Failure::MALFORMED),
        Failure { retry_after: false, ..refusal.clone() },
        Failure { message: "no".into(), ..refusal.clone() },
        Failure { in_transaction: true, ..refusal },
    ] {
        History::new().write(12, true, Err(failure)).breaks(Promise::Errors);
    }
    let crash = What::Broken { promise: Promise::NoCrash, evidence: String::new() };
    History::new().add(0, crash).breaks(Promise::NoCrash);
}

#[test]
fn a_replayed_write_must_have_read_what_it_commits_on() {
    let late = |before, after| {
        let told = Some(Told { keys: 0..KEYS, before: view(0, before).digest, after: view(0, after).digest });
        let (mut history, link) = (History::new(), Link { position: 4, op: 12, parent: 0 });
        history.write(12, true, Ok(Ack { blind: true, told, ..Ack::new(link, Some(4)) }));
        history
    };
    late(TWO, THREE).holds();
    late(ONE, THREE).breaks(Promise::Atomic);
    late(TWO, &[(2, 10), (4, 12)]).breaks(Promise::Atomic);

    let conflict = |begin: &str| {
        let (how, result) = (format!("{}{begin:?}", What::LATE), Err(error(200, "SQLITE_BUSY")));
        What::Write { op: 12, how, changes: changes(12), commit_sent: true, result }
    };
    History::new().add(1, conflict("BEGIN CONCURRENT")).read(3, TWO).holds();
    History::new().add(1, conflict("BEGIN CONCURRENT")).read(4, THREE).breaks(Promise::Refusal);
    History::new().add(1, conflict("BEGIN IMMEDIATE")).breaks(Promise::Errors);
}

#[test]
fn a_write_that_returns_no_row_is_held_to_its_header() {
    let blind = |position| {
        let (mut history, link) = (History::new(), Link { position, op: 12, parent: 0 });
        history.write(12, true, Ok(Ack { blind: true, ..Ack::new(link, Some(position)) }));
        history
    };
    blind(4).holds();
    blind(4).read(4, THREE).holds();
    blind(4).see(Source::Primary, vec![Seen { links: Vec::new(), ..view(4, THREE) }]).holds();
    blind(4).read(3, TWO).breaks(Promise::RealTime);
    blind(4).commit(4, 13, 11).concurrently().breaks(Promise::OneHistory);
    blind(3).breaks(Promise::RealTime);
    blind(5).breaks(Promise::Positions);
    blind(5).read(4, THREE).concurrently().breaks(Promise::Refusal);
}

#[test]
fn a_stream_keeps_its_order_and_its_state() {
    History::new().add(1, What::Turns { positions: vec![2, 2, 3] }).holds();
    History::new().add(1, What::Turns { positions: vec![3, 2] }).breaks(Promise::Streams);
    let recall = |got: [u64; 3]| What::Recall { expected: vec![11, 3, 0], result: Ok(got.into()) };
    History::new().add(1, recall([11, 3, 0])).holds();
    History::new().add(1, recall([0, 3, 0])).breaks(Promise::Streams);
    History::new().add(1, recall([11, 3, 1])).breaks(Promise::Streams);
}

#[test]
fn a_status_is_current() {
    let show = |state: &str, term, position, uploaded_position| What::Show {
        result: Ok(Status { state: state.into(), term, position, uploaded_position }),
    };
    let suspend = || What::Call { call: "suspend".into(), failure: None };
    History::new().add(1, show("waking", 1, 2, 2)).add(1, suspend()).add(1, show("idle", 1, 3, 3)).holds();
    History::new().add(1, show("active", 1, 2, 2)).breaks(Promise::Status);
    History::new().add(1, show("active", 1, 4, 2)).read(3, TWO).breaks(Promise::Status);
    History::new().add(1, show("active", 1, 3, 4)).breaks(Promise::Status);
    History::new().add(1, suspend()).add(1, show("idle", 1, 3, 2)).breaks(Promise::Status);
    History::new().add(1, show("active", 2, 3, 2)).add(1, show("active", 1, 3, 2)).breaks(Promise::Status);
    History::new().add(1, show("active", 1, 3, 2)).add(1, show("active", 1, 3, 1)).breaks(Promise::Status);
}

#[test]
fn a_join_shows_the_state_of_its_transaction() {
    let join = |cells: &Cells| {
        let joined = Joined { keys: 10..11, limit: 20, rows: 0, sum: 0, bad: 0 }.expected(cells);
        vec![Seen { joined: Some(joined), ..view(3, TWO) }]
    };
    let mut cells = Cells::default();
    History::new().see(REPLICA, join(&cells)).breaks(Promise::Contents);
    cells.apply(10, &changes(10)[1], |_, _| {});
    History::new().see(REPLICA, join(&cells)).holds();
}

#[test]
fn usage_only_rises_and_counts_each_commit_once() {
    let usage = |commits, cpu_ms| What::Usage { result: Ok(Usage { commits, cpu_ms, ..Usage::default() }) };
    History::new().add(1, usage(2, 5)).add(1, usage(3, 5)).read(3, TWO).holds();
    History::new().add(1, usage(3, 5)).add(1, usage(3, 4)).breaks(Promise::Usage);
    History::new().add(1, usage(4, 5)).read(3, TWO).breaks(Promise::Usage);
    History::new().add(1, usage(3, 5)).add(0, What::LostCatalog).add(1, usage(3, 4)).holds();
    History::new().add(0, What::LostCatalog).add(1, usage(3, 5)).add(1, usage(3, 4)).breaks(Promise::Usage);
}

#[test]
fn a_list_has_what_exists_once_each_and_within_the_quota() {
    let names = |letters: &str| letters.chars().map(String::from).collect::<Vec<_>>();
    let list = |listed| What::List {
        required: names("a"),
        optional: names("bc"),
        most: Some(2),
        result: Ok(names(listed)),
    };
    History::new().add(0, list("a")).add(0, list("ac")).holds();
    for wrong in ["b", "ad", "aa", "abc"] {
        History::new().add(0, list(wrong)).breaks(Promise::Lists);
    }
}

#[test]
fn a_token_writes_only_where_it_may() {
    let trespass = |failure| What::Trespass { how: String::new(), failure };
    History::new().add(1, trespass(Some(error(403, "FORBIDDEN")))).holds();
    History::new().add(1, trespass(None)).breaks(Promise::Access);
    History::new().fail(12, 403, "FORBIDDEN").breaks(Promise::Errors);
}

#[test]
fn only_a_computes_full_disk_excuses_sqlite_full_and_only_while_it_lasts() {
    let full = |role: &str| What::FullDisk { role: role.into() };
    History::new().add(0, full("compute")).fail(12, 200, "SQLITE_FULL").concurrently().holds();
    History::new().add(0, full("compute")).fail(12, 200, "SQLITE_FULL").breaks(Promise::Errors);
    History::new().add(0, full("page")).fail(12, 200, "SQLITE_FULL").concurrently().breaks(Promise::Errors);
    let mut history = History::new();
    history.add(0, full("compute")).fail(12, 200, "SQLITE_FULL").concurrently();
    history.read(4, THREE).breaks(Promise::Refusal);
}

#[test]
fn a_statement_is_interrupted_only_by_a_cancel_or_by_a_suspend_once_it_has_run_long() {
    // The call lasts from 0.3 s to 0.31 s.
    let interrupted = |life, call: &str, start, end| {
        let mut history = History::new();
        history.add(life, What::Call { call: call.into(), failure: None }).fail(12, 200, "SQLITE_INTERRUPT");
        let write = history.events.last_mut().unwrap();
        (write.start, write.end) = (start, end);
        history
    };
    for call in ["suspend", "evict", "cancel"] {
        interrupted(1, call, 305_000, 900_000).holds();
        interrupted(1, call, 315_000, 900_000).breaks(Promise::Errors);
        interrupted(2, call, 305_000, 900_000).breaks(Promise::Errors);
        interrupted(1, call, 305_000, 900_000).read(4, THREE).breaks(Promise::Refusal);
    }
    interrupted(1, "cancel", 305_000, 320_000).holds();
    interrupted(1, "suspend", 305_000, 320_000).breaks(Promise::Errors);
    interrupted(1, "token", 305_000, 900_000).breaks(Promise::Errors);
    History::new().fail(12, 200, "SQLITE_INTERRUPT").breaks(Promise::Errors);
}

#[test]
fn a_cancel_interrupts_a_request_for_a_deleted_namesake_and_for_no_other_database() {
    let interrupted = |name: &str, is_deleted| {
        let mut history = History::new();
        if is_deleted {
            history.add(1, What::Delete { failure: None });
        }
        history.add(2, What::Create { name: name.into(), from: None, seen: view(1, &[]) });
        history.add(2, What::Call { call: What::CANCEL.into(), failure: None });
        history.fail(12, 200, "SQLITE_INTERRUPT").concurrently();
        history
    };
    interrupted("a", true).holds();
    interrupted("b", true).breaks(Promise::Errors);
    interrupted("a", false).breaks(Promise::Errors);
}

#[test]
fn a_database_is_damaged_only_while_an_object_of_its_own_is() {
    History::new().add(1, What::DamagedObject).fail(12, 500, "DAMAGED").concurrently().holds();
    History::new().add(1, What::DamagedObject).fail(12, 500, "DAMAGED").much_later().breaks(Promise::Errors);
    History::new()
        .add(2, What::DamagedObject)
        .fail(12, 500, "DAMAGED")
        .concurrently()
        .breaks(Promise::Errors);
    History::new()
        .add(1, What::DamagedObject)
        .fail(12, 200, "SQLITE_CORRUPT")
        .concurrently()
        .breaks(Promise::Errors);
}

#[test]
fn only_a_database_that_was_written_since_their_copies_may_have_a_hole_while_two_log_disks_are_old() {
    let hole = || Err(Failure { message: "run `tidewell db accept-loss`".into(), ..error(500, "DAMAGED") });
    let old = |saved| What::OldLogDisks { saved };
    History::new().add(0, old(0)).write(12, true, hole()).concurrently().holds();
    History::new().add(0, old(250_000)).write(12, true, hole()).concurrently().breaks(Promise::Errors);
    History::new().add(0, old(0)).write(12, true, hole()).breaks(Promise::Errors);
    History::new().add(0, old(0)).fail(12, 500, "DAMAGED").concurrently().breaks(Promise::Errors);
}

#[test]
fn a_branch_meets_a_hole_only_while_its_source_may_have_one() {
    let refused = |call: &str, source: &str| {
        let message = format!("run `tidewell db accept-loss {source}` to go on");
        What::Call { call: call.into(), failure: Some(Failure { message, ..error(500, "DAMAGED") }) }
    };
    let (old, branch) = (|saved| What::OldLogDisks { saved }, || refused("create b", "a"));
    History::new().add(0, old(0)).add(2, branch()).concurrently().holds();
    History::new().add(2, branch()).breaks(Promise::Errors);
    History::new().add(0, old(0)).add(2, branch()).breaks(Promise::Errors);
    History::new().add(0, old(250_000)).add(2, branch()).concurrently().breaks(Promise::Errors);
    for other in [refused("create b", "c"), refused("first read b", "a")] {
        History::new().add(0, old(0)).add(2, other).concurrently().breaks(Promise::Errors);
    }
}

#[test]
fn an_undeleted_database_is_back_whole_and_no_sooner() {
    let delete = || What::Delete { failure: None };
    let undelete = |failure| What::Undelete { failure };
    let back = || {
        let mut history = History::new();
        history.add(1, delete()).fail(12, 404, "NOT_FOUND").add(1, undelete(None));
        history
    };
    back().read(3, TWO).holds();
    back().read(2, ONE).breaks(Promise::RealTime);
    back().fail(13, 404, "NOT_FOUND").concurrently().holds();
    back().fail(13, 404, "NOT_FOUND").breaks(Promise::Errors);
    back().add(1, delete()).read(3, TWO).breaks(Promise::Deletion);
    History::new().add(1, delete()).read(3, TWO).add(1, undelete(None)).breaks(Promise::Deletion);
    History::new().add(1, delete()).add(1, undelete(Some(error(404, "NOT_FOUND")))).breaks(Promise::Errors);
}

#[test]
fn a_token_is_refused_as_expired_after_its_time_and_only_then() {
    let expired = || Some(error(401, "AUTH_JWT_EXPIRED"));
    let trespass = |how: &str, failure| What::Trespass { how: how.into(), failure };
    History::new().add(0, trespass(What::EXPIRED, expired())).holds();
    History::new().add(0, trespass(What::EXPIRED, None)).breaks(Promise::Access);
    History::new().add(0, trespass("read_only", expired())).breaks(Promise::Errors);
    History::new().add(0, What::Call { call: String::new(), failure: expired() }).breaks(Promise::Errors);
}

#[test]
fn a_team_holds_what_its_quota_allowed_and_no_more() {
    let team = |second: Option<Failure>, quota_bytes, held_bytes| {
        let mut history = History::new();
        history.add(7, What::Grow { bytes: 100_000, failure: None });
        history.add(7, What::Grow { bytes: 200_000, failure: second });
        history.add(7, What::Holdings { quota_bytes, held_bytes });
        history
    };
    let (full, doubt) = (|| Some(error(200, "SQLITE_FULL")), || Some(error(500, "OUTCOME_UNKNOWN")));
    team(full(), 250_000, Some(100_000)).holds();
    team(doubt(), 250_000, None).holds();
    team(doubt(), 300_000, Some(300_000)).holds();
    team(None, 250_000, None).breaks(Promise::Quota);
    team(doubt(), 250_000, Some(300_000)).breaks(Promise::Quota);
    team(full(), 300_000, Some(300_000)).breaks(Promise::Quota);
    team(None, 300_000, Some(100_000)).breaks(Promise::Quota);
}

#[test]
fn a_point_expires_only_while_a_short_enough_window_can_be_in_force() {
    let window = |history_ms, failure| What::Window { history_ms, failure };
    // The window grows from 10 ms at 0.3 s to a minute at 0.4 s.
    let grown = || {
        let mut history = History::new();
        history.add(1, window(10, None)).add(1, window(60_000, None));
        history
    };
    let (before, after) = (|| What::Expired { since: 390_000 }, || What::Expired { since: 405_000 });
    grown().add(1, before()).holds();
    grown().add(1, after()).breaks(Promise::Window);
    grown().add(1, window(10, None)).add(1, after()).holds();
    grown().add(1, window(5000, None)).add(1, after()).breaks(Promise::Window);
    grown().add(1, window(5000, None)).add(1, after()).much_later().holds();
    grown().add(1, after()).add(1, window(10, None)).breaks(Promise::Window);
    grown().add(1, window(10, Some(error(503, "UNAVAILABLE")))).add(1, after()).breaks(Promise::Window);
    let mut history = grown();
    history.add(1, window(10, Some(error(500, "OUTCOME_UNKNOWN")))).add(1, window(60_000, None));
    history.add(1, What::Expired { since: 650_000 }).holds();
}
