//! What the audit log keeps, and what that costs.

use std::cell::Cell;
use std::ops::ControlFlow;

use tidewell_catalog_state::archive::{Archiving, AuditPiece, Reading, end_of, kept_from, long_queues};
use tidewell_catalog_state::{AUDIT_QUEUE_LENGTH, Table, TableMut};
use tidewell_core::Format;
use tidewell_wire::audit::{AuditEntry, CallId, CallKind, ReadAudit};
use tidewell_wire::team::Quota;
use tidewell_wire::version::{ClusterVersion, Version};

use super::*;

const DAY_MS: u64 = 86_400_000;
const FLOOD: u64 = AUDIT_QUEUE_LENGTH + 1000;

#[derive(Default)]
struct Log {
    table: MemoryTable,
    now: Timestamp,
    scans: Cell<u64>,
    /// How many scans have begun at or below a key that had been deleted.
    scans_of_deleted: Cell<u64>,
    last_deleted: Vec<u8>,
}

impl Table for Log {
    fn get(&self, key: &[u8]) -> Option<Vec<u8>> {
        Table::get(&self.table, key)
    }

    fn scan(&self, from: &[u8], visit: impl FnMut(&[u8], &[u8]) -> ControlFlow<()>) {
        self.scans.update(|count| count + 1);
        self.scans_of_deleted.update(|count| count + u64::from(from <= &self.last_deleted[..]));
        self.table.scan(from, visit);
    }
}

impl TableMut for Log {
    fn put(&mut self, key: &[u8], value: &[u8]) {
        self.table.put(key, value);
    }

    fn delete(&mut self, key: &[u8]) {
        self.last_deleted = self.last_deleted.clone().max(key.into());
        self.table.delete(key);
    }
}

pub fn entry(id: CallId, team: Option<&str>, status: Option<u16>) -> Box<AuditEntry> {
    let (team, method, path, body) = (team.map(Into::into), "M".into(), "/p".into(), "b".into());
    Box::new(AuditEntry {
        id,
        by: tidewell_wire::audit::Author::Team,
        team,
        database: None,
        method,
        path,
        body,
        status,
    })
}

impl Log {
    fn new() -> Self {
        let mut log = Self { now: Timestamp(1000 * DAY_MS), ..Self::default() };
        log.add_team("red");
        log
    }

    fn add_team(&mut self, name: &str) {
        self.run(Command::CreateTeam { name: name.into(), id: 1, quota: Quota::default() });
    }

    fn run(&mut self, command: Command) {
        let now = self.now;
        apply(self, now, command.into()).applied.verdict.unwrap();
    }

    /// Records only the last that is known of a call.
    fn call(&mut self, team: Option<&str>, kind: CallKind, status: Option<u16>) -> CallId {
        self.now = self.now.next();
        self.run(Command::RecordCall { entry: entry((self.now, 7), team, status), kind });
        (self.now, 7)
    }

    fn answer(&mut self, id: CallId, team: Option<&str>, kind: CallKind, status: u16) {
        self.run(Command::RecordCall { entry: entry(id, team, Some(status)), kind });
    }

    fn ids(&self, team: Option<&str>) -> Vec<CallId> {
        let mut ids = Vec::new();
        loop {
            let after = ids.last().copied().unwrap_or_default();
            match read::audit(&self.table, &ReadAudit { team: team.map(Into::into), after, limit: 10_000 }) {
                page if page.is_empty() => return ids,
                page => ids.extend(page.iter().map(|entry| entry.id)),
            }
        }
    }
}

#[test]
fn routine_and_refused_calls_push_out_no_destructive_one() {
    let (mut log, red) = (Log::new(), Some("red"));
    let token = log.call(red, CallKind::Routine, Some(200));
    let erasure = log.call(red, CallKind::Erasure, None);
    log.answer(erasure, red, CallKind::Erasure, 204);
    let kept =
        [erasure, log.call(red, CallKind::Restore, None), log.call(red, CallKind::Deletion, Some(500))];
    let admins = log.call(None, CallKind::Routine, Some(200));
    for number in 0..FLOOD {
        let (kind, status) = [(CallKind::Routine, 200), (CallKind::Erasure, 404)][number as usize % 2];
        let id = log.call(red, kind, None);
        log.answer(id, red, kind, status);
    }
    let (teams, clusters) = (log.ids(red), log.ids(None));
    assert!(teams.starts_with(&kept) && !teams.contains(&token));
    assert!(clusters.starts_with(&[&kept[..], &[admins]].concat()));
    assert!((AUDIT_QUEUE_LENGTH..AUDIT_QUEUE_LENGTH + 100).contains(&(teams.len() as u64)));
    assert_eq!(clusters.len(), teams.len() + 1);
}

#[test]
fn a_full_queue_drops_only_its_own_and_is_seldom_scanned() {
    let (mut log, red) = (Log::new(), Some("red"));
    log.add_team("blue");
    let kept =
        [log.call(Some("blue"), CallKind::Deletion, Some(204)), log.call(red, CallKind::Erasure, Some(204))];
    log.scans.set(0);
    let deletions: Vec<_> = (0..FLOOD).map(|_| log.call(red, CallKind::Deletion, Some(204))).collect();
    assert!(log.scans.get() < 20 && log.scans_of_deleted.get() == 0, "{} scans", log.scans.get());
    let ids = log.ids(None);
    assert!(ids.starts_with(&kept) && ids.ends_with(&deletions[1000..]) && !ids.contains(&deletions[0]));
}

#[test]
fn old_calls_leave_nothing_behind_whichever_release_recorded_them() {
    let (mut log, red) = (Log::new(), Some("red"));
    log.run(Command::Audit(entry((log.now, 0), red, Some(204))));
    // The team is there only after the call.
    let creation = log.call(Some("blue"), CallKind::Routine, None);
    log.add_team("blue");
    log.answer(creation, Some("blue"), CallKind::Routine, 201);
    for kind in CallKind::ALL {
        log.call(red, kind, Some(200));
        log.call(Some("nobody"), kind, None);
    }
    let count = log.ids(None).len();
    log.now.0 += 91 * DAY_MS;
    let recent = log.call(None, CallKind::Routine, Some(200));
    assert_eq!((log.ids(None).len(), log.ids(Some("blue"))), (count + 1, vec![creation]));
    log.now.0 += 2 * DAY_MS;
    let last = log.call(None, CallKind::Routine, Some(200));
    assert_eq!([None, red, Some("blue")].map(|team| log.ids(team)), [vec![recent, last], vec![], vec![]]);
    assert_eq!(log.table.iter().filter(|(key, value)| key[0] == b'G' && value.is_empty()).count(), 2);
}

#[test]
fn a_queues_bytes_are_read() {
    let mut log = Log { now: Timestamp(2), ..Log::default() };
    log.call(None, CallKind::Erasure, Some(204));
    let stored: Vec<_> =
        log.table.iter().filter(|(key, _)| key[0] == b'G').map(|(k, v)| (&k[..], &v[..])).collect();
    let extent = b"TWaq\x01\0\x03\0\0\0\x03\x07\x01";
    assert_eq!((stored[0].0, &stored[0].1[..extent.len()]), (&b"G\0\x02"[..], &extent[..]));
    assert_eq!(stored[1], (&b"G\0\x02\0\0\0\0\0\0\0\x03\0\0\0\x07"[..], &[][..]));
}

type Store = std::collections::BTreeMap<String, Vec<u8>>;

/// Gives how many pieces it has read too.
fn read_whole(log: &Log, store: &Store, team: Option<&str>, limit: u32) -> (Vec<CallId>, usize) {
    let (mut ids, mut reads) = (Vec::new(), 0);
    loop {
        let read =
            ReadAudit { team: team.map(Into::into), after: ids.last().copied().unwrap_or_default(), limit };
        let mut reading = Reading::new(&log.table, log.now, &read);
        while let Some(wanted) = reading.next_wanted() {
            reading.add(AuditPiece::decode(&store[&wanted.key]).unwrap());
            reads += 1;
        }
        if reading.entries.is_empty() {
            return (ids, reads);
        }
        ids.extend(reading.entries.iter().map(|entry| entry.id));
    }
}

#[test]
fn no_number_of_erasures_pushes_out_an_earlier_one() {
    let (mut log, mut store, red) = (Log::new(), Store::new(), Some("red"));
    for op in [Op::BackedUp(Default::default()), Op::RaiseVersion(ClusterVersion::at(Version::RELEASE_0_3))] {
        apply(&mut log.table, log.now, op).applied.verdict.unwrap();
    }
    log.add_team("blue");
    let (mut reds, mut blues) = (Vec::new(), Vec::new());
    for number in 0..FLOOD + 2500 {
        reds.push(log.call(red, CallKind::Erasure, Some(204)));
        if number % 700 == 0 {
            reds.push(log.call(red, CallKind::Routine, Some(200)));
            blues.push(log.call(Some("blue"), CallKind::Erasure, Some(204)));
        }
    }
    assert_eq!(log.ids(red)[0], reds[0], "the first erasure is forgotten");
    let [queue] = &long_queues(&log.table)[..] else { panic!("one queue is long") };
    while let Some((piece, stored)) = queue.next_piece(&log.table, store.len() as u64) {
        store.insert(piece.key.clone(), piece.encode());
        let op = Op::Archive(queue.clone(), stored);
        let verdicts = [op.clone(), op].map(|op| apply(&mut log.table, log.now, op).applied.verdict);
        assert_eq!(verdicts, [Ok(()), Err(Refusal::Superseded)]);
    }
    assert_eq!((store.len(), log.ids(red).len()), (3, reds.len() - 3000));
    log.run(Command::RecordCall { entry: entry(reds[0], red, None), kind: CallKind::Erasure });
    let mut all = [&reds[..], &blues].concat();
    all.sort();
    for limit in [333, 1001] {
        let (ids, reads) = read_whole(&log, &store, red, limit);
        assert!(ids == reds && reads < 15, "{} calls, from {reads} reads", ids.len());
        assert!(read_whole(&log, &store, None, limit).0 == all);
    }
    assert_eq!(read_whole(&log, &store, Some("blue"), 100), (blues, 0));

    log.now.0 += 91 * DAY_MS;
    assert!(!queue.has_piece_before(&log.table, kept_from(log.now)));
    log.now.0 += 2 * DAY_MS;
    assert!(queue.has_piece_before(&log.table, kept_from(log.now)));
    assert!(
        store.keys().all(|key| key.starts_with(&queue.folder()) && end_of(key).unwrap() < kept_from(log.now))
    );
    apply(&mut log.table, log.now, Op::Archive(queue.clone(), Archiving::DeletedBefore(kept_from(log.now))));
    assert!(!queue.has_piece_before(&log.table, log.now));
}
