//! Any SQL, on a sound database that may be cold: the rewriters, the scout, the VFS, the limits and cancelling.
//!
//! The first byte picks the conditions, and the rest is statements, one to a line. Whatever they are, a read-only or
//! resent request must commit nothing, and no request may leave a tree damaged, take much memory that nobody has charged,
//! or keep a thread for long with no seat.

use std::time::Duration;

use tidewell_engine::Access;
use tidewell_hrana::{Stmt, StreamRequest, Value};
use tidewell_lookahead::clues;

use crate::heap::{allowed_bytes, peak_bytes};
use crate::{MEMORY_BYTES_MAX, block_on, cool, open, sample};

/// Of CPU time, which a busy machine hardly changes.
const UNSEATED_MAX: Duration = Duration::from_secs(1);

pub fn check(input: &[u8]) {
    let [flags, text @ ..] = input else { return };
    let [is_cold, is_script, is_described, is_limited, is_resent, is_cancelled, _, fails_commits] =
        std::array::from_fn(|bit| flags >> bit & 1 == 1);
    let text = String::from_utf8_lossy(text);
    let statement = |sql: &str| {
        let arguments = [Value::from(7), Value::from("tide"), Value::from(&b"\x01\0"[..])];
        Stmt::new(sql).with_args(arguments.into_iter().take(sql.matches('?').count()))
    };
    let statements: Vec<_> = text.lines().map(statement).collect();
    clues(statements.iter());
    let request = |stmt: Stmt| match () {
        () if is_script => StreamRequest::Sequence { sql: stmt.sql, sql_id: None },
        () if is_described => StreamRequest::Describe { sql: stmt.sql, sql_id: None },
        () => StreamRequest::Execute { stmt },
    };
    let requests: Vec<_> = statements.into_iter().map(request).collect();
    let access = match (is_limited, is_resent) {
        (false, _) => Access::ReadWrite,
        (true, false) => Access::ReadOnly,
        (true, true) => Access::Resent,
    };

    let db = open(&sample::SHOP);
    let before = db.position();
    if is_cold {
        cool(&db);
    }
    db.conditions.lock().fails_commits = fails_commits;
    // Dropping a request while it waits for a page makes its fiber run to its end, with every wait failing.
    let patience = Duration::from_secs(if is_cancelled { text.len() as u64 % 16 } else { u32::MAX.into() });
    let peak = block_on(peak_bytes(async {
        tokio::time::timeout(patience, db.stream().pipeline(&requests, access)).await
    }));
    // This host keeps its pages on the same heap.
    assert!(
        peak <= allowed_bytes(MEMORY_BYTES_MAX, &text) + db.storage.file().len(),
        "it took {} MiB",
        peak >> 20
    );
    let unseated = db.database.longest_unseated_turn();
    assert!(unseated <= UNSEATED_MAX, "it kept its thread for {unseated:?} with no seat");
    if db.position() != before {
        assert_eq!(access, Access::ReadWrite, "it committed");
        assert_sound_trees(&db.storage.file());
    }
}

/// SQL may break a constraint or a virtual table, but never a b-tree.
fn assert_sound_trees(file: &[u8]) {
    let mut plain = rusqlite::Connection::open_in_memory().unwrap();
    tidewell_sql_functions::add_functions(&plain).unwrap();
    plain.deserialize_read_exact("main", file, file.len(), true).unwrap();
    plain.prepare("SELECT 1 FROM sqlite_schema").expect("the schema loads");
    // Faults in the trees come first, under this heading.
    let verdict = plain.query_row("PRAGMA quick_check(1)", [], |row| row.get::<_, String>(0));
    assert!(!verdict.as_ref().is_ok_and(|verdict| verdict.starts_with("*** in database")), "{verdict:?}");
}
