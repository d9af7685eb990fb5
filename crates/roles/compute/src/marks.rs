//! Carries the [marks](tidewell_hrana::push) of local copies across a restore or a reset.
//!
//! They are ordinary rows, so either takes them back, and a copy would then push its discarded writes again. So they are
//! first noted in the catalog's row as *owed*. While they are, no push runs. Whichever request next needs them writes them,
//! on whichever primary, and then clears the note. Writing them twice does no harm, since no mark is lowered.
//! If the row has no room for them all, it also names the position before the restore, where the others are.
//! That position will expire, so a primary then waits for no request. If it has, or if the schema is too damaged to say
//! whether there are any, [`OwedMark::unknown`] stands for them.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use bytes::Bytes;
use tidewell_core::{PageNo, Position};
use tidewell_engine::Access;
use tidewell_hrana::push::{CREATE_MARKS, MARKS_TABLE, Mark, WRITE_MARK};
use tidewell_hrana::{Batch, Stmt, StreamRequest, StreamResponse, Value, to_json};
use tidewell_push::claim_marks;
use tidewell_sql_text::SessionState;
use tidewell_transfer::{ReadPages, Tables};
use tidewell_wire::Call;
use tidewell_wire::catalog::Command;
use tidewell_wire::compute::{ComputeError, Token};
use tidewell_wire::page::{Describe, PageError};
use tidewell_wire::sync::{CopyPages, OwedMark};
use tokio::time::sleep;

use crate::database::Database;
use crate::failure;
use crate::pages::{Snapshot, server};
use crate::permit::{Permit, Running};
use crate::spending::Stage;

const CATALOG_WAIT_MAX: Duration = Duration::from_secs(10);
const RETRY_PAUSE: Duration = Duration::from_secs(1);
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
            let read = self.read_marks().await.map(Some).or_else(unless_lasting)?;
            marks = read.unwrap_or_else(|| vec![OwedMark::unknown()]);
            if !marks.is_empty() {
                marks.extend_from_slice(&self.claim().row().extras.owed_marks);
                let mut noted = OwedMark::for_a_row(&marks);
                if noted.len() < marks.len() {
                    noted.push(OwedMark::all_at(self.confirmed_tip().await?.position));
                }
                self.note_marks(OwedMark::for_a_row(&noted)).await?;
            }
            self.marks.notes.fetch_add(1, SeqCst);
            Ok(())
        };
        let restored = primary.restore::<Running>(target, is_abandoned, note).await?;
        // The restore stands even if this fails.
        if OwedMark::are_due(&marks) && self.pay(marks).await.is_err() {
            self.save_expiring_marks();
        }
        Ok(restored)
    }

    /// Sets out to write the marks that are owed, if some are only in the history. The database stays awake meanwhile.
    pub fn save_expiring_marks(self: &Arc<Self>) {
        let would_expire = self.claim().row().extras.owed_marks.iter().any(|it| it.position().is_some());
        let Some(Ok(visit)) = (would_expire && self.primary().is_some()).then(|| self.enter(None, false))
        else {
            return;
        };
        self.context().spawn(async move {
            let settle = async {
                while visit.settle_marks().await.or_else(unless_lasting).is_err() {
                    sleep(RETRY_PAUSE).await;
                }
            };
            tokio::select! {
                () = settle => {}
                () = visit.ownership().closing() => {}
                () = visit.claim().ended() => {}
            }
        });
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
            if OwedMark::are_due(&self.claim().row().extras.owed_marks) {
                self.settle_marks().await.or_else(unless_lasting)?;
            }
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
        let rows = read(format!("SELECT client_id, pull_gen, change_id FROM {MARKS_TABLE}")).await;
        // They may be too many for an answer, or damaged. Then they are read from the history, or count as lost.
        let Some(rows) = rows.map(Some).or_else(unless_lasting)? else {
            return Ok(vec![OwedMark::all_at(self.confirmed_tip().await?.position)]);
        };
        let mark =
            |row: &Vec<Value>| OwedMark::new(row[0].as_text()?, row[1].as_integer()?, row[2].as_integer()?);
        Ok(rows.iter().filter_map(mark).collect())
    }

    /// The caller has the turn.
    async fn pay(self: &Arc<Self>, mut marks: Vec<OwedMark>) -> Result<(), ComputeError> {
        if marks.is_empty() {
            return Ok(());
        }
        let mut are_lost = marks.contains(&OwedMark::unknown());
        for position in Vec::from_iter(marks.iter().filter_map(OwedMark::position)) {
            let earlier = Earlier(self, position).marks().await.or_else(unless_lasting)?;
            are_lost |= earlier.is_none();
            marks.extend(earlier.into_iter().flatten());
        }
        marks.extend(are_lost.then(OwedMark::unknown));
        marks.retain(|it| it.position().is_none());
        let raise =
            format!("{WRITE_MARK} WHERE (pull_gen, change_id) < (excluded.pull_gen, excluded.change_id)");
        let write = |OwedMark { client, generation, change }| {
            Stmt::new(&raise).with_args([client.into(), generation.into(), change.into()])
        };
        let bars = are_lost.then(|| bar_all_but(&marks));
        let stmts = [Stmt::new(CREATE_MARKS)].into_iter().chain(bars).chain(marks.into_iter().map(write));
        let stmts = stmts.chain([claim_marks(&self.engine)]);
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
        let results = Permit::new(0, Token::Admin, self.clone(), Stage::New)
            .over(session.pipeline(&requests, access))
            .await?;
        let steps = results.and_then(|mut results| match results.remove(0).into_result()? {
            StreamResponse::Batch { result } => result.whole(),
            _ => unreachable!("a batch is answered as one"),
        });
        Ok(steps.map_err(failure::for_request)?.into_iter().flat_map(|step| step.rows).collect())
    }
}

/// Once marks are lost, any that a restore has brought back may be too low. The table's other rows are pushes' notes.
fn bar_all_but(kept: &[OwedMark]) -> Stmt {
    let kept = to_json(&Vec::from_iter(kept.iter().map(|it| &it.client)));
    Stmt::new(format!(
        "INSERT INTO {MARKS_TABLE} SELECT client_id, ?, 0 FROM {MARKS_TABLE} \
         WHERE pull_gen NOTNULL AND client_id NOT LIKE '%/rowids/%' \
         AND client_id NOT IN (SELECT value FROM json_each(?)) \
         ON CONFLICT DO UPDATE SET pull_gen = excluded.pull_gen"
    ))
    .with_args([Mark::BAR.generation.into(), String::from_utf8(kept).expect("JSON is text").into()])
}

/// A database as it was before a restore.
#[derive(Clone, Copy)]
struct Earlier<'a>(&'a Database, Position);

/// Why that can't be read.
struct Unread(PageError);

impl From<tidewell_transfer::Error> for Unread {
    fn from(error: tidewell_transfer::Error) -> Self {
        Self(PageError::Damaged(error.to_string()))
    }
}

impl Earlier<'_> {
    /// None, once that position has left the history.
    async fn marks(self) -> Result<Option<Vec<OwedMark>>, ComputeError> {
        let (claim, mut marks) = (self.0.claim(), Vec::new());
        // A rewind may have taken the restore away, and commits before it.
        let this = Self(self.0, self.1.min(self.0.confirmed_tip().await?.position));
        let read = async {
            let describe = Describe { database: claim.database(), history: claim.history, position: this.1 };
            let tables = Tables::open(this, this.ask(&describe).await?.page_count).await?;
            tables
                .marks(|client, Mark { generation, change }| {
                    marks.extend(OwedMark::new(client, generation, change))
                })
                .await
        };
        match read.await {
            Ok(()) => Ok(Some(marks)),
            Err(Unread(PageError::TooOld { .. })) => Ok(None),
            Err(Unread(error)) => Err(server::refusal(error)),
        }
    }

    async fn ask<T>(self, call: &(impl Call<Reply = Result<T, PageError>> + Sync)) -> Result<T, Unread> {
        server::persist(&self.0.pages.paging, self.0.claim(), None, |link, _| link.call(call))
            .await
            .map_err(Unread)
    }
}

impl ReadPages for Earlier<'_> {
    type Error = Unread;

    async fn read(&self, pages: Vec<PageNo>) -> Result<Vec<Bytes>, Unread> {
        let claim = self.0.claim();
        self.ask(&CopyPages { database: claim.database(), history: claim.history, position: self.1, pages })
            .await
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
