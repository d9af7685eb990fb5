//! Holds a request to its token for as long as the request lasts.
//!
//! A request can outlive its token by minutes: in a line, in a long batch, or as a cursor that is read slowly. It has
//! two ways to matter, a commit and an answer, and each asks the permit at the last moment. Besides, work under a
//! permit that has lapsed is cut off, so that it can't keep the write lock or a thread. So is a transaction that
//! waits for its next request.

pub mod team;

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use tidewell_core::{Origin, Position, Timestamp};
use tidewell_hrana::code;
use tidewell_wire::compute::{ComputeError, Token};
use tidewell_wire::names::READ_LEASE;
use tokio::time::{Instant, sleep};

use crate::database::{Database, Side};
use crate::failure;
use crate::primary::Requester;
use crate::spending::Stage;
use crate::streams::Lineage;

pub const TOKEN_ENDED: &str = "its token expired or was revoked";

/// How often running work is looked at. Once its token has lapsed it gets this long again to end by itself.
const LOOK_EVERY: Duration = Duration::from_secs(1);

tokio::task_local! {
    /// The engine's calls back to its storage run in the request's own task.
    static RUNNING: Arc<Permit>;
}

pub struct Permit {
    /// The gateway's id for the request.
    request: u64,
    token: Token,
    database: Arc<Database>,
    stage: Stage,
    /// When the primary last knew that it had not been replaced, and so would hear of a revocation.
    vouched: Mutex<Instant>,
    has_allowed_commit: AtomicBool,
    lineage: OnceLock<Lineage>,
}

/// The request whose work runs in this task, under [`Permit::over`].
pub struct Running;

impl Requester for Running {
    async fn allow_commit(
        last_check: impl FnOnce() -> Result<(), ComputeError> + Send,
    ) -> Result<(), ComputeError> {
        tidewell_admission::keep();
        let permit = RUNNING.with(Arc::clone);
        permit.check_write().await?;
        last_check()?;
        // Noted now, since the request may be cut off at any moment after its record is queued.
        if let Some(lineage) = permit.lineage.get() {
            let position = permit.database.pages.versions().tip().position.next();
            permit.database.streams.note_commit(
                *lineage,
                position,
                !permit.has_allowed_commit.load(Relaxed),
            )?;
        }
        permit.has_allowed_commit.store(true, Relaxed);
        Ok(())
    }

    async fn allow_upload() -> Result<(), ComputeError> {
        RUNNING.with(Arc::clone).check_write().await
    }

    fn token() -> Token {
        RUNNING.with(|permit| permit.token.clone())
    }

    fn origin() -> Origin {
        RUNNING
            .with(|permit| permit.lineage.get().map_or(Origin::of_request(permit.request), Lineage::origin))
    }
}

/// Whether a request under the token `next` may continue a transaction whose last request came under `last`.
pub async fn may_take_over(next: &Token, last: &Token, database: &Database) -> bool {
    match (next, last) {
        // It has just been checked, and nobody need be asked again.
        (Token::Team { id, epoch, .. }, Token::Team { id: was, epoch: had, serial: None, .. })
            if (id, epoch) == (was, had) =>
        {
            true
        }
        _ => check(last, database).await.is_ok(),
    }
}

/// For as long as a stream is held, aborts its transaction if its token ends between two requests.
pub fn watch_parked(database: &Arc<Database>, stream: u64) {
    let watched = Arc::downgrade(database);
    database.context().spawn(async move {
        loop {
            sleep(LOOK_EVERY).await;
            let Some(database) = watched.upgrade() else { return };
            let Some(idle) = database.streams.idle_transaction(stream) else { return };
            if let Some((ticket, token)) = idle
                && let Err(ComputeError::Invalid { .. }) = check(&token, &database).await
            {
                database.streams.abort_parked(ticket, TOKEN_ENDED);
            }
        }
    });
}

async fn check_epoch(token: &Token, database: &Database) -> Result<(), ComputeError> {
    for token in [token].into_iter().chain(token.maker()) {
        let is_revoked = match token {
            Token::Database { epoch, .. } => *epoch < database.claim().token_epoch(),
            Token::Team { id, epoch, serial: Some(serial), .. }
                if let Some(is_revoked) = database.team.has_revoked(*id, *epoch, *serial) =>
            {
                is_revoked
            }
            Token::Team { name, id, epoch, good_until, serial, .. } if *good_until <= Timestamp::now() => {
                Box::pin(team::has_revoked(database, name, *id, *epoch, *serial)).await?
            }
            _ => false,
        };
        if is_revoked {
            return Err(revoked());
        }
    }
    Ok(())
}

async fn check(token: &Token, database: &Database) -> Result<(), ComputeError> {
    match token {
        Token::Database { expires: Some(expires), .. } | Token::Team { expires: Some(expires), .. }
            if *expires <= Timestamp::now() =>
        {
            Err(failure::invalid(401, code::AUTH_JWT_EXPIRED, "the token has expired"))
        }
        _ => check_epoch(token, database).await,
    }
}

fn blocked(setting: &str) -> ComputeError {
    failure::invalid(409, code::BLOCKED, format_args!("the database has {setting} set"))
}

fn revoked() -> ComputeError {
    failure::invalid(401, code::AUTH_JWT_INVALID, "the token has been revoked")
}

impl Permit {
    pub fn new(request: u64, token: Token, database: Arc<Database>, stage: Stage) -> Arc<Self> {
        Arc::new(Self {
            request,
            token,
            database,
            stage,
            vouched: Mutex::new(Instant::now()),
            has_allowed_commit: false.into(),
            lineage: OnceLock::new(),
        })
    }

    pub fn token(&self) -> &Token {
        &self.token
    }

    /// Names the stream whose transaction the request continues.
    pub fn commits_for(&self, lineage: Lineage) {
        self.lineage.get_or_init(|| lineage);
    }

    /// The one check that the gateway may not have made before it sent the request.
    pub async fn check_epoch(&self) -> Result<(), ComputeError> {
        self.require_unblocked()?;
        if matches!(self.token, Token::Team { .. }) || self.token.maker().is_some() {
            team::until_known(&self.database).await;
        }
        check_epoch(&self.token, &self.database).await
    }

    fn require_unblocked(&self) -> Result<(), ComputeError> {
        let claim = self.database.claim();
        match self.stage {
            Stage::Closing => Ok(()),
            _ if claim.limits().block_reads => Err(blocked("block_reads")),
            _ => claim.admit(true),
        }
    }

    async fn check(&self) -> Result<(), ComputeError> {
        self.require_unblocked()?;
        check(&self.token, &self.database).await
    }

    async fn check_write(&self) -> Result<(), ComputeError> {
        self.check().await?;
        self.database.claim().limits().block_on_writes().map_or(Ok(()), |setting| Err(blocked(setting)))
    }

    /// The last check before results leave. A compute that is cut off hears of no revocation, so it stops answering.
    pub async fn allow_answer(&self) -> Result<(), ComputeError> {
        match &self.database.side {
            Side::Replica(replica) => Box::pin(replica.reach(Position(0))).await?,
            Side::Primary(_) => {
                let now = Instant::now();
                if now - *self.vouched.lock() >= READ_LEASE {
                    Box::pin(self.database.confirmed_tip()).await?;
                    *self.vouched.lock() = now;
                }
            }
        }
        self.check().await
    }

    /// Runs a request's work, whose commits then ask this permit. After an error the work has been dropped.
    /// Pin a large future first, or this holds it twice and moves it twice.
    pub async fn over<T>(self: &Arc<Self>, work: impl Future<Output = T>) -> Result<T, ComputeError> {
        let lapsed = async {
            loop {
                sleep(LOOK_EVERY).await;
                if let Err(lapse @ ComputeError::Invalid { .. }) = Box::pin(self.check()).await {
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
