//! What a push asks of the stream and the database that it has come to.

use std::sync::Arc;

use tidewell_budget::Budget;
use tidewell_engine::Connection;
use tidewell_hrana::push::Push;
use tidewell_hrana::{Error, Stmt, StmtResult};

use crate::refusal::ended;

/// The running request.
pub trait Steps {
    /// The stream's connection, which it has from the push's `BEGIN` on.
    fn connection(&mut self) -> &mut Connection;

    fn has_transaction(&self) -> bool;

    /// A failure from now on is this step's.
    fn reach(&mut self, step: usize);

    /// Runs a statement as it would any client's.
    fn execute(&mut self, stmt: &Stmt) -> Result<StmtResult, Error>;
}

/// The database.
pub trait Target {
    fn budget(&self) -> &Arc<Budget>;

    /// Tells it from its branches, and from imports of its file.
    fn identity(&self) -> String;

    /// Whether the marks of local copies have been taken back, and are yet to be written again.
    fn owes_marks(&self) -> bool;
}

impl dyn Steps + '_ {
    pub(crate) fn require_transaction(&self) -> Result<(), Error> {
        self.has_transaction().then_some(()).ok_or_else(ended)
    }

    pub(crate) fn run_step(&mut self, push: Push<'_>, step: usize) -> Result<StmtResult, Error> {
        self.reach(step);
        self.execute(&push.steps[step].stmt)
    }

    /// Gives the engine's own statements the limits of one step.
    pub(crate) fn between_steps<T>(
        &mut self,
        work: impl FnOnce(&Connection) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let connection = self.connection();
        connection.hooks().start_clock();
        work(connection)
    }
}
