//! Carries the [marks](tidewell_hrana::push) of local copies across a restore or a reset.
//!
//! They are ordinary rows, so either takes them back, and a copy would then push its discarded writes again. So they are
//! first noted in the catalog's row as *owed*. While they are, no push runs. Whichever request next needs them writes them,
//! on whichever primary, and then clears the note. Writing them twice does no harm, since no mark is lowered.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use tidewell_core::Position;
use tidewell_engine::{Access, SessionState};
use tidewell_hrana::push::{CREATE_MARKS, MARKS_TABLE, WRITE_MARK};
use tidewell_hrana::{Batch, Stmt, StreamRequest, StreamResponse, Value};
use tidewell_wire::catalog::Command;
use tidewell_wire::compute::{ComputeError, Token};
use tidewell_wire::sync::OwedMark;
use tidewell_wire::version::Version;

use crate::database::Database;
use crate::failure;
use crate::pages::Snapshot;
use crate::permit::{Permit, Running};

const CATALOG_WAIT_MAX: Duration = Duration::from_secs(10);
/// The row can change under each.
const TRIES_MAX: usize = 8;

impl Database {
    /// As [`Primary::restore`](crate::primary::Primary::restore).
    pub async fn restore(
        self: &Arc<Self>,
        target: Position,
        is_abandoned: impl Fn() -> bool,
    ) -> Result<Option<Position>, ComputeError> {
        let primary = self.primary().ok_or(ComputeError::NotHere)?;
        let (_turn, mut marks) = (self.marks.turn.lock().await, Vec::new());
        let note = async {
            if self.context().node.versions().may_use(Version::RELEASE_0_3) {
                marks = self.read_marks().await.or_else(unless_lasting)?;
            }
            if !marks.is_empty() {
                marks.extend_from_slice(&self.claim().row().extras.owed_marks);
                self.note_marks(OwedMark::for_a_row(&marks)).await?;
            }
            self.marks.notes.fetch_add(1, SeqCst);
            Ok(())
        };
        let restored = primary.restore::<Running>(target, is_abandoned, note).await?;
        // The restore stands even if this fails.
        self.pay(marks).await.ok();
        Ok(restored)
    }

    /// Writes the marks that are owed, if any.
    pub async fn settle_marks(self: &Arc<Self>) -> Result<(), ComputeError> {
        if self.claim().row().extras.owed_marks.is_empty() || self.primary().is_none() {
            return Ok(());
        }
        let _turn = self.marks.turn.lock().await;
        Box::pin(self.pay(self.claim().row().extras.owed_marks.clone())).await
    }

    /// A confirmed tip that has its marks, unless a limit keeps them out.
    pub async fn tip_for_a_copy(self: &Arc<Self>) -> Result<Snapshot, ComputeError> {
        loop {
            let notes = self.marks.notes.load(SeqCst);
            self.settle_marks().await.or_else(unless_lasting)?;
            let tip = self.confirmed_tip().await?;
            if notes == self.marks.notes.load(SeqCst) {
                self.engine.note_pull(tip.position);
                return Ok(tip);
            }
        }
    }

    async fn read_marks(self: &Arc<Self>) -> Result<Vec<OwedMark>, ComputeError> {
        let read = |sql| self.run_own(Batch::chain([Stmt::new(sql)]), Access::ReadOnly);
        if read(format!("PRAGMA table_info({MARKS_TABLE})")).await?.is_empty() {
            return Ok(Vec::new());
        }
        let rows = read(format!("SELECT client_id, pull_gen, change_id FROM {MARKS_TABLE}")).await?;
        let mark =
            |row: &Vec<Value>| OwedMark::new(row[0].as_text()?, row[1].as_integer()?, row[2].as_integer()?);
        Ok(rows.iter().filter_map(mark).collect())
    }

    /// The caller has the turn.
    async fn pay(self: &Arc<Self>, marks: Vec<OwedMark>) -> Result<(), ComputeError> {
        if marks.is_empty() {
            return Ok(());
        }
        let raise =
            format!("{WRITE_MARK} WHERE (pull_gen, change_id) < (excluded.pull_gen, excluded.change_id)");
        let write = |OwedMark { client, generation, change }| {
            Stmt::new(&raise).with_args([client.into(), generation.into(), change.into()])
        };
        let stmts = [Stmt::new(CREATE_MARKS)].into_iter().chain(marks.into_iter().map(write));
        self.run_own(Batch::transaction("BEGIN IMMEDIATE", stmts), Access::ReadWrite).await?;
        self.confirmed_tip().await?;
        self.note_marks(Vec::new()).await
    }

    async fn note_marks(&self, marks: Vec<OwedMark>) -> Result<(), ComputeError> {
        let claim = self.claim();
        for _ in 0..TRIES_MAX {
            let row = claim.row();
            if row.owner.as_ref().is_none_or(|owner| owner.claim != claim.id) {
                return Err(ComputeError::NotHere);
            }
            let command = Command::OweMarks { database: row.id, version: row.version, marks: marks.clone() };
            let applied = self.context().node.catalog.call_within(CATALOG_WAIT_MAX, &command).await;
            let applied = applied.map_err(failure::unavailable)?;
            applied.row.inspect(|row| claim.observe(row));
            if applied.verdict.is_ok() {
                return Ok(());
            }
        }
        Err(failure::unavailable("the catalog could not record the marks of the database's local copies"))
    }

    /// Gives the rows of all its steps.
    async fn run_own(
        self: &Arc<Self>,
        batch: Batch,
        access: Access,
    ) -> Result<Vec<Vec<Value>>, ComputeError> {
        let (mut session, requests) =
            (self.engine.session(SessionState::default()), [StreamRequest::Batch { batch }]);
        let results =
            Permit::new(Token::Admin, self.clone()).over(session.pipeline(&requests, access)).await?;
        let steps = results.and_then(|mut results| match results.remove(0).into_result()? {
            StreamResponse::Batch { result } => result.whole(),
            _ => unreachable!("a batch is answered as one"),
        });
        Ok(steps.map_err(failure::for_request)?.into_iter().flat_map(|step| step.rows).collect())
    }
}

/// Passes over a failure that no wait would cure. A restore is the way out of damage, and a full database is still read.
fn unless_lasting<T: Default>(failure: ComputeError) -> Result<T, ComputeError> {
    match &failure {
        ComputeError::Invalid { code, .. } if code != tidewell_hrana::code::SQLITE_BUSY => Ok(T::default()),
        ComputeError::Damaged(_) => Ok(T::default()),
        _ => Err(failure),
    }
}
