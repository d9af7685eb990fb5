//! What a statement's first word says about it, before SQLite has seen it.

use tidewell_hrana::{Batch, Stmt, StreamRequest};

const READS: [&str; 4] = ["select", "with", "pragma", "rollback"];

fn starts_with_any(stmt: &Stmt, words: &[&str]) -> bool {
    let sql = stmt.sql.as_deref().unwrap_or_default().trim_start();
    let word = sql.split(|c: char| !c.is_ascii_alphabetic()).next().unwrap_or_default();
    words.iter().any(|expected| word.eq_ignore_ascii_case(expected))
}

/// Whether the statements will probably commit something. A wrong guess costs a round trip or a few messages.
pub fn likely_to_commit<'a>(in_transaction: bool, stmts: impl IntoIterator<Item = &'a Stmt>) -> bool {
    let (mut open, mut wrote) = (in_transaction, in_transaction);
    stmts.into_iter().any(|stmt| {
        if starts_with_any(stmt, &["begin"]) {
            open = true;
        } else if starts_with_any(stmt, &["commit", "end"]) {
            open = false;
        } else {
            wrote |= !starts_with_any(stmt, &READS);
        }
        wrote && !open
    })
}

/// Whether any statement will probably want the write lock. A wrong guess costs a little time.
pub fn likely_to_write<'a>(stmts: impl IntoIterator<Item = &'a Stmt>) -> bool {
    let begins_writing = |stmt: &Stmt| stmt.sql.as_deref().is_some_and(|sql| sql.contains("IMMEDIATE"));
    stmts.into_iter().any(|stmt| {
        starts_with_any(stmt, &["insert", "update", "delete", "replace"])
            || starts_with_any(stmt, &["begin"]) && begins_writing(stmt)
    })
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

/// True only if the batch can't change its stream's state.
pub fn only_queries(batch: &Batch) -> bool {
    batch.steps.iter().all(|step| is_query(&step.stmt))
}

/// True only if the requests can't commit or begin anything.
pub fn leaves_nothing(requests: &[StreamRequest]) -> bool {
    requests.iter().all(|request| match request {
        StreamRequest::Execute { stmt } => is_query(stmt),
        StreamRequest::Batch { batch } => only_queries(batch),
        request => matches!(request, StreamRequest::GetAutocommit | StreamRequest::Close),
    })
}

fn is_query(stmt: &Stmt) -> bool {
    let could_write = || {
        let sql = stmt.sql.as_deref().unwrap_or_default().to_ascii_lowercase();
        let mut words = sql.split(|c: char| !c.is_ascii_alphabetic() && c != '_');
        words.any(|word| ["insert", "update", "delete", "replace"].contains(&word))
    };
    starts_with_any(stmt, &["select", "values"]) || (starts_with_any(stmt, &["with"]) && !could_write())
}

#[cfg(test)]
mod tests {
    use tidewell_hrana::Step;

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
    fn takes_nothing_doubtful_for_a_query() {
        let query =
            |sql| only_queries(&Batch { steps: vec![Step { condition: None, stmt: Stmt::new(sql) }] });
        assert!(query("select*from t") && query("WITH c AS (SELECT updated_at FROM t) SELECT * FROM c"));
        for sql in [
            "BEGIN",
            "PRAGMA foreign_keys=0",
            "/* select */ BEGIN",
            "WITH c AS (SELECT 1)INSERT INTO t SELECT 1",
        ] {
            assert!(!query(sql), "{sql}");
        }
    }
}
