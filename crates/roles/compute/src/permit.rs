//! Holds a request to its token for as long as the request lasts.
//!
//! A request can outlive its token by minutes: in a line, in a long batch, or as a cursor that is read slowly. It has
//! two ways to matter, a commit and an answer, and each asks the permit at the last moment. Besides, work under a
//! permit that has lapsed is cut off, so that it can't keep the write lock or a thread.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;
use tidewell_core::{Position, Timestamp};
use tidewell_hrana::code;
use tidewell_wire::compute::{ComputeError, Token};
use tokio::time::{Instant, sleep};

use crate::database::{Database, Side};
use crate::failure;
use crate::lease::LEASE;

/// How often running work is looked at. Once its token has lapsed it gets this long again to end by itself.
const LOOK_EVERY: Duration = Duration::from_secs(1);

tokio::task_local! {
    /// The engine's calls back to its storage run in the request's own task.
    static RUNNING: Arc<Permit>;
}

pub struct Permit {
    token: Token,
    database: Arc<Database>,
    /// When the primary last knew that it had not been replaced, and so would hear of a revocation.
    vouched: Mutex<Instant>,
    has_allowed_commit: AtomicBool,
}

/// The last check before a record of the running request goes to the log.
pub async fn allow_commit() -> Result<(), ComputeError> {
    let permit = RUNNING.with(Arc::clone);
    permit.check().await?;
    permit.has_allowed_commit.store(true, Relaxed);
    Ok(())
}

fn revoked() -> ComputeError {
    failure::invalid(401, code::AUTH_JWT_INVALID, "the token has been revoked")
}

impl Permit {
    pub fn new(token: Token, database: Arc<Database>) -> Arc<Self> {
        Arc::new(Self {
            token,
            database,
            vouched: Mutex::new(Instant::now()),
            has_allowed_commit: false.into(),
        })
    }

    /// The one check that the gateway can't have made before it sent the request.
    pub fn check_epoch(&self) -> Result<(), ComputeError> {
        match self.token {
            Token::Database { epoch, .. } if epoch < self.database.claim().token_epoch() => Err(revoked()),
            _ => Ok(()),
        }
    }

    async fn check(&self) -> Result<(), ComputeError> {
        match &self.token {
            Token::Database { expires: Some(expires), .. } if *expires <= Timestamp::now() => {
                Err(failure::invalid(401, code::AUTH_JWT_EXPIRED, "the token has expired"))
            }
            Token::Team { name, id, epoch, good_until } if *good_until <= Timestamp::now() => {
                let current = Box::pin(self.database.context().teams.leased(name, *id)).await;
                if *epoch < current.map_err(failure::unavailable)? { Err(revoked()) } else { Ok(()) }
            }
            _ => self.check_epoch(),
        }
    }

    /// The last check before results leave. A compute that is cut off hears of no revocation, so it stops answering.
    pub async fn allow_answer(&self) -> Result<(), ComputeError> {
        match &self.database.side {
            Side::Replica(replica) => Box::pin(replica.reach(Position(0))).await?,
            Side::Primary(_) => {
                let now = Instant::now();
                if now - *self.vouched.lock() >= LEASE {
                    Box::pin(crate::requests::confirmed_tip(&self.database)).await?;
                    *self.vouched.lock() = now;
                }
            }
        }
        self.check().await
    }

    /// Runs a request's work, whose commits then ask this permit. After an error the work has been dropped.
    pub async fn over<T>(self: &Arc<Self>, work: impl Future<Output = T>) -> Result<T, ComputeError> {
        let lapsed = async {
            loop {
                sleep(LOOK_EVERY).await;
                if let Err(lapse @ ComputeError::Invalid { .. }) = self.check().await {
                    sleep(LOOK_EVERY).await;
                    return lapse;
                }
            }
        };
        tokio::select! {
            biased;
            done = RUNNING.scope(self.clone(), work) => Ok(done),
            lapse = lapsed => Err(if self.has_allowed_commit.load(Relaxed) { ComputeError::OutcomeUnknown } else { lapse }),
        }
    }
}
