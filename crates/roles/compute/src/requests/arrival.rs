//! Lets a request in, or turns it away because the compute is short of CPU or its client has gone.

use std::time::{Duration, Instant};

use tidewell_admission::{Denial, Pass, Standing};
use tidewell_wire::compute::{ComputeError, Sql};

use super::desk::Desk;
use crate::database::Database;
use crate::failure;

/// A younger request doesn't ask whether its client has gone, since that takes a lock which all threads share.
const PATIENCE_MIN: Duration = Duration::from_millis(20);

#[derive(Clone, Copy)]
pub struct Arrival {
    id: u64,
    at: Instant,
    /// How long it has waited for threads. That leaves out its waits for memory and for a wake.
    waited: Duration,
}

impl Arrival {
    /// For a request that has just been read.
    pub fn of(sql: &Sql) -> Self {
        Self { id: sql.id, at: Instant::now(), waited: Duration::ZERO }
    }

    /// Says that it has waited for nothing but threads until now.
    pub fn note_start(&mut self) {
        self.waited = self.at.elapsed();
    }

    fn is_abandoned(&self, desk: &Desk) -> bool {
        self.at.elapsed() > PATIENCE_MIN && desk.abandoned.has(self.id)
    }

    pub fn admit(&self, desk: &Desk, database: &Database, standing: Standing) -> Result<Pass, ComputeError> {
        if standing == Standing::Newcomer && self.is_abandoned(desk) {
            return Err(turn_away(desk, Denial::ClientGone));
        }
        Pass::ask(&database.tenant, standing, self.waited).map_err(|denial| turn_away(desk, denial))
    }

    /// Runs a request's work. After an error the work has been dropped, as it is once its client has gone if it `is_futile`.
    pub async fn run<T>(
        &self,
        desk: &Desk,
        pass: Pass,
        work: impl Future<Output = Result<T, ComputeError>>,
        is_futile: impl FnOnce() -> bool,
    ) -> Result<T, ComputeError> {
        let outcome = tokio::select! {
            biased;
            outcome = pass.over(work, || self.is_abandoned(desk)) => outcome,
            true = async { desk.abandoned.wait(self.id).await; is_futile() } => Err(Denial::ClientGone),
        };
        outcome.map_err(|denial| turn_away(desk, denial))?
    }
}

fn turn_away(desk: &Desk, denial: Denial) -> ComputeError {
    let metrics = &desk.host.context.metrics;
    let counter =
        if denial == Denial::ClientGone { &metrics.dropped_requests } else { &metrics.shed_requests };
    counter.inc();
    match denial {
        Denial::NoCpu => failure::overloaded("the compute has more work waiting than it can do in time"),
        Denial::TooManyWriters => failure::too_many_writers(),
        Denial::ClientGone => failure::unavailable("the client has gone"),
    }
}
