//! The bytes of commands and keys that a stored cluster may lack. Raft's logs and backups hold them, so they never change.

use std::time::Duration;

use tidewell_catalog_state::backup::Musts;
use tidewell_core::Generation;
use tidewell_core::format::append_postcard;
use tidewell_wire::catalog::{Loss, LostStream};
use tidewell_wire::fleet::Progress;
use tidewell_wire::rebuild::{Acceptance, OldTokens};

use super::*;

const DB_BYTES: &[u8] = b"\x01\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0";

#[track_caller]
fn is_stored_as(op: impl Into<Op>, parts: &[&[u8]]) {
    assert_eq!(append_postcard(&op.into(), Vec::new()), parts.concat());
}

#[test]
fn commands_keep_their_numbers_and_fields() {
    let (database, trashed_at, name) = (DB, Timestamp(7), || "db".to_owned());
    is_stored_as(Command::TrashAndEvict { database, version: 7 }, &[&[0, 28], DB_BYTES, &[7]]);
    is_stored_as(
        Command::UndeleteAsNew { database, trashed_at, name: name() },
        &[&[0, 29], DB_BYTES, b"\x07\x02db"],
    );
    let settle = Command::Settle { database, term: Term(3), version: 7, page_count: 9 };
    is_stored_as(settle, &[&[0, 32], DB_BYTES, &[3, 7, 9]]);
    is_stored_as(Command::Discount { database }, &[&[0, 33], DB_BYTES]);
    is_stored_as(
        Command::Undelete { database, trashed_at, name: name() },
        &[&[0, 34], DB_BYTES, b"\x07\x02db"],
    );
    is_stored_as(Command::Trash { database, version: 7 }, &[&[0, 36], DB_BYTES, &[7]]);
    let losses = vec![LostStream { stream: Some(7), age: Duration::new(2, 5) }];
    let hand_on = Command::HandOnLosses { database, term: Term(3), losses };
    is_stored_as(hand_on, &[&[0, 37], DB_BYTES, &[3, 1, 1, 7, 2, 5]]);
    let note = Command::NoteKeysOff { database, version: 7, token: 300, is_off: true };
    is_stored_as(note, &[&[0, 41], DB_BYTES, &[7, 0xac, 2, 1]]);
    let first =
        Command::RaiseFramesFrom { database, history: Row::new(DB, name()).history(), position: Position(7) };
    is_stored_as(first, &[&[0, 49], DB_BYTES, &[0, 7]]);
    let move_home = Command::MoveHome { database, from: Some("a".into()), to: "b".into() };
    is_stored_as(move_home, &[&[0, 43], DB_BYTES, b"\x01\x01a\x01b"]);
    is_stored_as(Command::NoteCopier { database, node: "b".into() }, &[&[0, 44], DB_BYTES, b"\x01b"]);
    let entry = audit::entry((Timestamp(7), 3), None, Some(4));
    let record = Command::RecordCall { entry, kind: tidewell_wire::audit::CallKind::Other };
    is_stored_as(record, &[&[0, 38, 7, 3, 0, 0, 0], b"\x01M\x02/p\x01b", &[1, 4, 7]]);

    let acceptance = Acceptance { number: 7, tokens: Some(OldTokens::Revoke), allows_deletion: false };
    is_stored_as(Command::AcceptRebuild(acceptance), &[&[0, 42, 7, 1, 1, 0]]);
    let musts = Musts { changed: Progress { era: 1, index: 5 }, revoked: Progress { era: 0, index: 3 } };
    is_stored_as(Op::Saved(Default::default(), musts), &[&[14, 0, 0, 0, 0, 0, 1, 5, 0, 3]]);

    // Every stored cluster has rows.
    let row = Box::new(Row::new(DatabaseId(2), name()));
    let row_bytes = append_postcard(&row, Vec::new());
    is_stored_as(Op::Christen(row.clone()), &[&[12], &row_bytes]);
    let loans = [(DB, [((Generation(3), 4), 5)].into())].into();
    let branch = Command::CreateBranch { row, parent: DB, position: Position(7), loans };
    is_stored_as(branch, &[&[0, 35], &row_bytes, DB_BYTES, &[7, 1], DB_BYTES, &[1, 3, 4, 5]]);
}

#[test]
fn rewinds_and_losses_keep_their_numbers_and_fields() {
    let (database, term, position) = (DB, Term(3), Position(9));
    is_stored_as(Command::Lose { database, version: 7, position }, &[&[0, 39], DB_BYTES, &[7, 9]]);
    let accept = |loss| Command::AcceptLoss { database, loss };
    is_stored_as(accept(Loss::Disks(SegmentId(1))), &[&[0, 40], DB_BYTES, &[0], DB_BYTES]);
    is_stored_as(accept(Loss::Commit { term, position }), &[&[0, 40], DB_BYTES, &[1, 3, 9]]);
    let segment = segment(2, term, position);
    let segment_bytes = append_postcard(&segment, Vec::new());
    let change = Change::Rewind { replaces: SegmentId(1), segment, end: position };
    let rewind = Command::Switch(Switch { database, term, change }.into());
    is_stored_as(rewind, &[&[0, 5], DB_BYTES, &[3, 3], DB_BYTES, &segment_bytes, &[9]]);
}

#[test]
fn the_time_of_an_undeletion_is_read() {
    let key = b"w\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\x01";
    let table = MemoryTable::from([(key.into(), b"\0\0\0\0\0\0\x01\x2c".into())]);
    assert_eq!(read::named_at(&table, DB), Timestamp(300));
}

#[test]
fn the_numbers_of_changes_and_the_start_of_frames_keep_their_bytes() {
    let table = MemoryTable::from([(b"I".into(), b"\0\0\0\0\0\0\x01\x2c".into())]);
    assert_eq!(tidewell_catalog_state::changes::last_change(&table), 300);
    let mut row = Row::new(DB, "db".into());
    (row.extras.frames_from, row.extras.change) = (Some((row.history(), Position(7))), 300);
    assert!(append_postcard(&row, Vec::new()).ends_with(&[2, 2, 36, 3, 1, 0, 7, 37, 2, 0xac, 2]));
}

#[test]
fn a_stamp_is_read_and_only_rises() {
    let (disk, stamp) = (tidewell_core::DiskId(1), Timestamp(7));
    is_stored_as(Op::Stamp { disk, stamp }, &[&[15], &DB_BYTES[..8], &[7]]);
    let mut table = MemoryTable::from([(
        b"L\0\0\0\0\0\0\0\x01".into(),
        b"TWrs\x01\0\x02\0\0\0\xac\x02\x1f\x90\x27\x19".into(),
    )]);
    apply(&mut table, Timestamp(0), Op::Stamp { disk, stamp });
    assert_eq!(read::stamp(&table, disk), Timestamp(300));
}

#[test]
fn a_blind_end_is_read() {
    use tidewell_wire::log::{BlindEnd, Ending};
    let key = b"e\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\x01";
    let ends = b"TWen\x01\0\x18\0\0\0\x01\x02\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\xac\x02\x01\x03\x6c\x6f\x67\x1a\x61\xfc\xcb";
    let table = MemoryTable::from([(key.into(), ends.into())]);
    let end = BlindEnd { end: Position(300), nodes: vec!["log".into()] };
    let late = Op::BlindEnds(vec![(DB, SegmentId(1), end.clone())]);
    is_stored_as(late, &[&[17, 1], DB_BYTES, DB_BYTES, b"\xac\x02\x01\x03log"]);
    assert_eq!([2, 3].map(|id| read::ending(&table, DB, SegmentId(id))), [Ending::Blind(end), Ending::Other]);
}

#[test]
fn a_shared_pin_and_a_span_of_spent_ids_are_read() {
    let (branch, position) = (DatabaseId(2), Position(7));
    let begin = Command::BeginBranch {
        database: DB,
        lasts_ms: 9,
        parent: DB,
        position,
        page_server: Some("p".into()),
    };
    is_stored_as(begin, &[&[0, 47], DB_BYTES, &[9], DB_BYTES, b"\x07\x01\x01p"]);
    let [db, child, pin] = [1u128, 2, 3].map(u128::to_be_bytes);
    let table = MemoryTable::from([
        ([&b"a"[..], &child, &db].concat(), pin.into()),
        ([&b"b"[..], &db, &pin, &child].concat(), Vec::new()),
        ([&b"l"[..], &db, &pin].concat(), b"TWln\x01\0\x04\0\0\0\x01\x03\x04\x05\x5a\x39\x23\x03".into()),
        ([&b"p"[..], &db, &pin].concat(), b"TWpi\x01\0\x22\0\0\0\x03\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\x01\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\x05\x07\x9c\x42\x17\x8b".into()),
        (b"X".into(), b"TWsp\x01\0\x04\0\0\0\x01\0\x05\x09\x4c\xfe\x4c\x3a".into()),
    ]);
    assert_eq!(read::branches(&table, DB), [(branch, position)]);
    assert_eq!(read::borrowed(&table, branch), [(DB, Some([((Generation(3), 4), 5)].into()))].into());
    assert_eq!(
        [4, 5, 8, 9].map(|time| read::is_spent(&table, DatabaseId(time << 64))),
        [false, true, true, false]
    );
}

#[test]
fn a_piece_of_usage_and_its_move_are_read() {
    use tidewell_catalog_state::hours::Moved;
    use tidewell_wire::hours::{Hour, Piece, key};
    use tidewell_wire::team::Scope;

    let piece = <Piece as tidewell_core::Format>::decode(
        b"TWup\x01\x00\x0b\x00\x00\x00\x01\x6b\x01\xac\x02\x00\x00\x00\x07\x00\x09\xb8\xbb\x99\xe6",
    )
    .unwrap();
    assert_eq!(
        piece,
        Piece { key: "k".into(), records: vec![(300, Hour { usage: commits(7), stored_bytes: 9 })] }
    );
    let scope = Scope::Team("red".into());
    assert_eq!(key(&scope, &(3..5)), "catalog/usage/team/red/3-5");
    is_stored_as(
        Op::UsageMoved(Moved { scope, hours: Some(3..5), expired: Some(2) }),
        &[&[19], b"\x01\x03red\x01\x03\x05\x01\x02"],
    );
}

#[test]
fn migrations_and_previews_keep_their_bytes() {
    use tidewell_wire::migrations::*;

    const PROGRESS: &[u8] = b"\x01\x01a\x01\x09\x03\x02\x01\x01\x01d\x01c\x01m";
    let failures = vec![Failed { database: "d".into(), code: "c".into(), message: "m".into() }];
    let progress = Progress {
        cursor: Cursor::AfterName("a".into()),
        total: Some(9),
        migrated: 3,
        migrated_ahead: 2,
        failed: 1,
        failures,
    };
    let migration = Box::new(Migration {
        name: "n".into(),
        selection: Selection { team: None, group: Some("g".into()), prefix: "p".into() },
        sql: "s".into(),
        failures_max: 4,
        grant: vec![5],
        started: Timestamp(6),
        mark: 7,
        state: State::Running,
        progress: progress.clone(),
    });
    let bytes = [b"\x01n\0\x01\x01g\x01p\x01s\x04\x01\x05\x06\x07\0", PROGRESS].concat();
    let command = |change: MigrationChange| Command::ChangeMigration { team: None, change: change.into() };
    let (start, mut catalog) = (command(MigrationChange::Start { round: 0, migration }), Catalog::default());
    is_stored_as(start.clone(), &[&[0, 50, 0, 0, 0], &bytes]);
    catalog.ok(start);
    assert!(
        catalog.table[&b"j\0"[..]].starts_with(b"TWmo\x01\0\x0d\0\0\0\x01\x01\x01n\x01\0\x01\x01g\x01p\0\0")
    );
    assert!(catalog.table[&b"j\0mn"[..]].starts_with(&[b"TWmi\x01\0\x1f\0\0\0", &bytes[..]].concat()));
    let stop = MigrationChange::Advance {
        seen: 7,
        mark: 8,
        state: State::Stopped("r".into()),
        progress,
        ends_round: true,
    };
    is_stored_as(command(stop), &[&[0, 50], b"\0\x01\x07\x08\x01\x01r", PROGRESS, &[1]]);
    is_stored_as(
        Command::SetExpiry { database: DB, version: 7, at: Some(Timestamp(9)) },
        &[&[0, 51], DB_BYTES, &[7, 1, 9]],
    );

    let mut row = Row::new(DB, "db".into());
    (row.extras.parent, row.extras.expires_at) = (Some((DB, Position(2))), Some(Timestamp(3)));
    (row.extras.halted_until, row.extras.round, row.extras.resets) = (Some(Timestamp(4)), Some(5), Some(DB));
    let tagged =
        [&[2, 5, 42, 18, 1], DB_BYTES, &[2, 43, 2, 1, 3, 44, 2, 1, 4, 45, 2, 1, 5, 46, 17, 1], DB_BYTES];
    assert!(append_postcard(&row, Vec::new()).ends_with(&tagged.concat()));
    row.extras.former_token_id = Some(DB);
    assert!(append_postcard(&row, Vec::new()).ends_with(&[&[47, 17, 1], DB_BYTES].concat()));
}
