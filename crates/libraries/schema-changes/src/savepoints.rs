//! Follows a transaction's savepoints: which `RELEASE` commits, which SQLite says only afterwards, and what a
//! `ROLLBACK TO` brings back.

use tidewell_sql_text::SavepointStep;

#[derive(Default)]
pub struct Savepoints<T> {
    /// Each with the state at its start.
    open: Vec<(String, T)>,
    /// Releasing the first one then commits.
    began_transaction: bool,
}

impl<T: Clone> Savepoints<T> {
    /// Takes in a `SAVEPOINT`, `RELEASE` or `ROLLBACK TO` that has succeeded.
    pub fn follow(&mut self, sql: &str, was_autocommit: bool, state: &mut T) {
        self.began_transaction |= was_autocommit;
        match SavepointStep::parse(sql) {
            Some(SavepointStep::Begin(name)) => self.open.push((name, state.clone())),
            Some(SavepointStep::Release(name)) if let Some(at) = self.find(&name) => self.open.truncate(at),
            Some(SavepointStep::RollBackTo(name)) if let Some(at) = self.find(&name) => {
                self.open.truncate(at + 1);
                state.clone_from(&self.open[at].1);
            }
            _ => {}
        }
    }

    pub fn without_states(&self) -> Savepoints<()> {
        let open = self.open.iter().map(|(name, _)| (name.clone(), ())).collect();
        Savepoints { open, began_transaction: self.began_transaction }
    }

    pub fn commit_at(&self, sql: &str) -> bool {
        self.began_transaction
            && matches!(SavepointStep::parse(sql), Some(SavepointStep::Release(name)) if self.find(&name) == Some(0))
    }

    fn find(&self, name: &str) -> Option<usize> {
        self.open.iter().rposition(|(open, _)| open.eq_ignore_ascii_case(name))
    }
}
