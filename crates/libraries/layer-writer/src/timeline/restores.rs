//! Uploads a run of restores in one head, so that a test suite that restores after each test can't outrun the store.
//!
//! The records just before a restore get no checkpoint, even if one of them was tried and has failed, since nothing will be
//! built on them. Nor do those before [a whole span](super::fresh_starts) that gets past damage. Restores to one
//! position share a snapshot.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use tidewell_core::{Position, Suspect};
use tidewell_layer_format::{Ledger, Point, Result};
use tidewell_layer_reader::{Head, Reader, Span, Target, WholeSnapshot};

use super::{Timeline, Upload};
use crate::draft::Draft;
use crate::returning;

/// These bound what the head holds for history alone, which the next wake reads too.
const RECORD_BYTES_MAX: usize = 1 << 20;
const SNAPSHOTS_MAX: usize = 4;

impl Timeline {
    /// The spans of `closed` that are to get their checkpoints in one head. Those before and between them get none.
    pub(super) async fn run(&self, closed: Vec<Span>, uploaded: Position) -> Result<Vec<Span>> {
        if let Some(span) = self.way_past_damage(&closed, uploaded).await? {
            return Ok(vec![span]);
        }
        let (mut run, mut bytes, mut targets) = (Vec::new(), 0, Vec::new());
        for span in closed {
            match &span {
                Span::Records(records) => bytes += records.memory_bytes(),
                Span::Restore(_, target) if target.position <= uploaded => {
                    targets.push(target.position);
                    targets.dedup();
                    if targets.len() > SNAPSHOTS_MAX || bytes > RECORD_BYTES_MAX && !run.is_empty() {
                        break;
                    }
                    run.push(span);
                }
                _ => break,
            }
        }
        Ok(run)
    }

    /// Reads all that the upload of a restore to this uploaded position will need, and each block that
    /// it [brings back](returning). It stores nothing. `reads` shows how it is getting on.
    ///
    /// An undo gives back the state as it was, so no damage to that state refuses it.
    pub async fn rehearse_restore(
        &self,
        target: Position,
        upload: Upload<'_>,
        reads: Arc<AtomicU64>,
        suspects: &BTreeSet<Suspect>,
    ) -> Result<Point> {
        let Some(mut head) = self.head() else { return Ok(Point::default()) };
        head.shelf.store = self.shelf.store.rehearsing(reads);
        let ledger = async { head.shelf.unbind_own(&mut Ledger::clone(&*head.ledger().await?)).await };
        let state = async {
            match Box::pin(self.read_target(&head, target, &upload, suspects)).await {
                Err(error) if error.is_damage() => self.left_by_a_restore(target).await?.ok_or(error),
                outcome => outcome,
            }
        };
        Ok(tokio::try_join!(state, ledger)?.0)
    }

    async fn read_target(
        &self,
        head: &Head,
        target: Position,
        upload: &Upload<'_>,
        suspects: &BTreeSet<Suspect>,
    ) -> Result<Point> {
        let view = head.view(target).await?;
        let (point, base) = (view.point, view.reader.clone());
        let restore = Span::Restore(point, Arc::new(Target { position: target, view: Ok(view.clone()) }));
        let returning = async {
            let applied = self.applied().position;
            let present = self.view(applied..=applied).await;
            returning::read(&head.shelf, present, &view, suspects).await
        };
        let (folded, excused) = tokio::join!(self.fold(base, &restore, upload), Box::pin(returning));
        let excused = excused?;
        match folded {
            // The restore then goes up as a pointer.
            Err(error) if excused.covers(&error) => Ok(point),
            folded => folded.map(|_| point),
        }
    }

    /// The point of an uploaded position, if the next commit is a restore.
    async fn left_by_a_restore(&self, position: Position) -> Result<Option<Point>> {
        let next = position.next();
        let (head, is_waiting) = {
            let state = self.state.lock();
            let is_next = |span: &Span| matches!(span, Span::Restore(point, _) if point.position == next);
            (state.head.clone().expect("the position is uploaded"), state.closed.iter().any(is_next))
        };
        let epoch = head.epoch_at(position).await?;
        Ok(epoch.before_restore(next).or(is_waiting.then(|| epoch.end())))
    }

    pub(super) async fn add_restores(
        &self,
        draft: &mut Draft,
        base: Reader,
        run: &[Span],
        upload: &Upload<'_>,
    ) -> Result<()> {
        let last = run.last().expect("a run has spans").end().position;
        let mut chunks =
            self.state.lock().chunks(self.shelf.database, last, usize::MAX).into_iter().peekable();
        let mut made: Option<(Position, WholeSnapshot)> = None;
        draft.unbind_all().await?;
        for span in run {
            while let Some((end, chunk)) = chunks.next_if(|(end, _)| end.position <= span.end().position) {
                chunk.push_to(draft, end, Draft::push_chunk);
            }
            if let Span::Restore(point, target) = span {
                let snapshot = match made.filter(|(position, _)| *position == target.position) {
                    Some((_, snapshot)) => snapshot,
                    None => Box::pin(self.fold(base.clone(), span, upload)).await?,
                };
                if upload.may_note_restore(&snapshot) {
                    draft.note_restore(*point, target.position);
                }
                draft.begin_epoch(*point, snapshot.clone());
                made = Some((target.position, snapshot));
            } else {
                draft.begin_epoch(span.end(), Box::pin(self.fold(base.clone(), span, upload)).await?);
            }
        }
        Ok(())
    }
}
