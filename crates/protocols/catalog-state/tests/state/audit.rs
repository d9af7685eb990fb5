//! What the audit log keeps, and what that costs.

use std::cell::Cell;
use std::ops::ControlFlow;

use tidewell_catalog_state::{AUDIT_QUEUE_LENGTH, Table, TableMut};
use tidewell_wire::audit::{AuditEntry, CallId, CallKind, ReadAudit};
use tidewell_wire::team::Quota;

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

/// An open bug. Old entries would have to move to the store.
#[test]
#[should_panic(expected = "the first erasure is forgotten")]
fn no_number_of_erasures_pushes_out_an_earlier_one() {
    let mut log = Log::new();
    let calls = Vec::from_iter((0..FLOOD).map(|_| log.call(Some("red"), CallKind::Erasure, Some(204))));
    assert_eq!(log.ids(Some("red"))[0], calls[0], "the first erasure is forgotten");
}
