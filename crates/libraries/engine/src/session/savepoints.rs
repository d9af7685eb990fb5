//! Tells which `RELEASE` commits, which SQLite says only afterwards.

use crate::sql::SavepointStep;

/// The open savepoints, if the first began the transaction. Releasing that one commits.
#[derive(Clone, Default)]
pub(super) struct Savepoints(Vec<String>);

impl Savepoints {
    /// Takes in a `SAVEPOINT`, `RELEASE` or `ROLLBACK TO` that has succeeded.
    pub fn follow(&mut self, sql: &str, was_autocommit: bool) {
        match SavepointStep::parse(sql) {
            _ if !was_autocommit && self.0.is_empty() => {}
            Some(SavepointStep::Begin(name)) => self.0.push(name),
            _ => self.0.truncate(self.left_open_by(sql).unwrap_or(usize::MAX)),
        }
    }

    pub fn commit_at(&self, sql: &str) -> bool {
        self.left_open_by(sql) == Some(0)
    }

    /// How many a `RELEASE` or `ROLLBACK TO` of one of them leaves.
    fn left_open_by(&self, sql: &str) -> Option<usize> {
        let find = |name: &str| self.0.iter().rposition(|open| open.eq_ignore_ascii_case(name));
        match SavepointStep::parse(sql)? {
            SavepointStep::Begin(_) => None,
            SavepointStep::Release(name) => find(&name),
            SavepointStep::RollBackTo(name) => find(&name).map(|at| at + 1),
        }
    }
}
