//! What a statement's first word says about it, before SQLite has seen it.

use tidewell_hrana::{Stmt, StreamRequest, Verb};
use tidewell_sql_text::verb;

const READS: [&str; 4] = ["select", "with", "pragma", "rollback"];

fn starts_with_any(stmt: &Stmt, words: &[&str]) -> bool {
    let sql = stmt.sql.as_deref().unwrap_or_default().as_bytes().trim_ascii_start();
    words.iter().any(|word| sql.get(..word.len()).is_some_and(|it| it.eq_ignore_ascii_case(word.as_bytes())))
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

/// So that one database's readers can use many threads.
pub async fn leave_line_unless(is_writing: bool) {
    if !is_writing {
        tokio::task::yield_now().await;
    }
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
        && statements(requests).all(|stmt| stmt.sql.as_deref().map(verb) == Some(Verb::Read))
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
