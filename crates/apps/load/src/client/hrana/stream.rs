//! An application's connection, which sends a statement at a time.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use anyhow::Result;
use parking_lot::Mutex;

use super::{Database, Failure, expect_count, pipeline, write_execute, write_transaction};
use crate::client::{Answer, Statement};

pub struct Stream {
    database: Database,
    /// Whether statements share a stream. After a failure, the next one opens another.
    kept: bool,
    baton: Mutex<Option<String>>,
}

impl Stream {
    pub fn new(database: &Database, kept: bool) -> Self {
        Self { database: database.clone(), kept, baton: Mutex::default() }
    }

    /// Runs a statement that is safe to repeat.
    pub async fn execute(&mut self, statement: &Statement) -> Result<Answer> {
        let attempt = || async {
            let baton = self.baton.lock().take();
            let body = pipeline(baton.as_deref(), !self.kept, |out| write_execute(out, statement));
            let (next, answer) = self.database.send(&body).await?;
            *self.baton.lock() = next;
            expect_count(&answer, 1).map(|()| answer)
        };
        self.database.retry(attempt).await
    }

    /// Runs an interactive transaction exactly once, and closes the stream. After an unknown outcome, `proof` counts
    /// a row that it inserts. If that shows it to have committed, the answer has no outcomes.
    pub async fn commit_once(self, statements: &[Statement], proof: &Statement) -> Result<Answer> {
        let in_doubt = AtomicBool::new(false);
        let attempt = || async {
            if in_doubt.load(Relaxed) {
                // As a writer, it waits for a commit that is still under way.
                let body = pipeline(None, true, |out| write_transaction(out, std::slice::from_ref(proof)));
                let (_, answer) = self.database.send(&body).await?;
                expect_count(&answer, 3)?;
                if answer.number(1).map_err(Failure::Fatal)? > 0 {
                    return Ok(Answer::default());
                }
            }
            let baton = self.baton.lock().take();
            let result = self.database.attempt_stepwise(baton, statements).await;
            in_doubt.fetch_or(matches!(result, Err(Failure::Unknown(_))), Relaxed);
            result
        };
        self.database.retry(attempt).await
    }
}
