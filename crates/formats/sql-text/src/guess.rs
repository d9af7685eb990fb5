//! What a request will probably do, going by the starts of its statements. A stored text counts as a write.

use tidewell_hrana::{Stmt, StreamRequest, Verb};

use crate::kind::Kind;
use crate::verbs::verb;

/// No more of a statement is read, so that a guess takes little time however long its request is.
const START_BYTES: usize = 512;

fn kind_of(stmt: &Stmt) -> Kind {
    let sql = stmt.sql.as_deref().unwrap_or_default();
    Kind::of(&sql[..sql.floor_char_boundary(START_BYTES)])
}

/// Whether the statements will probably commit something. A wrong guess costs a round trip or a few messages.
pub fn likely_to_commit<'a>(in_transaction: bool, stmts: impl IntoIterator<Item = &'a Stmt>) -> bool {
    let (mut open, mut wrote) = (in_transaction, in_transaction);
    stmts.into_iter().map(kind_of).any(|kind| {
        match kind {
            Kind::Commit => open = false,
            // It may be the `RELEASE` of a transaction that is open in no other way.
            Kind::Savepoint => wrote = true,
            kind if kind.may_begin() => open = true,
            kind => wrote |= kind.may_write(),
        }
        wrote && !open
    })
}

/// Whether any statement will probably want the write lock. A wrong guess costs a little time.
pub fn likely_to_write<'a>(stmts: impl IntoIterator<Item = &'a Stmt>) -> bool {
    stmts.into_iter().map(kind_of).any(Kind::needs_lock)
}

pub fn statements(requests: &[StreamRequest]) -> impl Iterator<Item = &Stmt> {
    requests.iter().flat_map(|request| {
        let (one, steps) = match request {
            StreamRequest::Execute { stmt } => (Some(stmt), &[][..]),
            StreamRequest::Batch { batch } => (None, &batch.steps[..]),
            _ => (None, &[][..]),
        };
        one.into_iter().chain(steps.iter().map(|step| &step.stmt))
    })
}

/// True only if the requests can't commit or begin anything.
pub fn leaves_nothing(requests: &[StreamRequest]) -> bool {
    !requests.iter().any(|request| matches!(request, StreamRequest::Sequence { .. }))
        && only_read(statements(requests))
}

pub fn only_read<'a>(statements: impl IntoIterator<Item = &'a Stmt>) -> bool {
    statements.into_iter().all(|stmt| stmt.sql.as_deref().map(verb) == Some(Verb::Read))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn guesses_commits() {
        let guess =
            |open, sql: &str| likely_to_commit(open, &sql.split(';').map(Stmt::new).collect::<Vec<_>>());
        assert!(guess(false, " update t set v = 1"));
        assert!(guess(false, "BEGIN IMMEDIATE;INSERT INTO t VALUES (1);COMMIT;ROLLBACK"));
        assert!(guess(true, "COMMIT"));
        assert!(!guess(false, "SELECT 1"));
        assert!(!guess(false, "BEGIN;SELECT 1;COMMIT;ROLLBACK"));
        assert!(!guess(false, "BEGIN;DELETE FROM t"));
        assert!(!guess(true, "DELETE FROM t"));
    }

    #[test]
    fn guesses_writes_however_they_are_spelt() {
        let writes = |sql| likely_to_write([&Stmt::new(sql)]);
        for sql in [
            "begin immediate",
            "BEGIN EXCLUSIVE",
            "/* app */ UPDATE t SET v = 1",
            "WITH c AS (SELECT 1) DELETE FROM t",
        ] {
            assert!(writes(sql), "{sql}");
        }
        assert!(!writes("BEGIN") && !writes("SELECT 'IMMEDIATE'"));
    }

    #[test]
    fn takes_nothing_doubtful_for_a_query() {
        let query = |sql| leaves_nothing(&[StreamRequest::Execute { stmt: Stmt::new(sql) }]);
        assert!(query("select*from t") && query("WITH c AS (SELECT updated_at FROM t) SELECT * FROM c"));
        for sql in [
            "BEGIN",
            "PRAGMA user_version=0",
            "/* select */ BEGIN",
            "WITH c AS (SELECT 1)INSERT INTO t SELECT 1",
        ] {
            assert!(!query(sql), "{sql}");
        }
    }
}
