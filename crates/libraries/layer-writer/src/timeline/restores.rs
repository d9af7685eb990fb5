//! Uploads a run of restores in one head, so that a test suite that restores after each test can't outrun the store.
//!
//! The records just before a restore get no checkpoint, even if one of them was tried and has failed, since nothing will be
//! built on them. Nor do those before [a whole span](super::fresh_starts) that gets past damage. Restores to one
//! position share a snapshot.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use tidewell_core::Position;
use tidewell_layer_format::{Ledger, Point, Result};
use tidewell_layer_reader::{Reader, Snapshot, Span};

use super::{Timeline, Upload};
use crate::draft::Draft;

/// These bound what the head holds for history alone, which the next wake reads too.
const RECORD_BYTES_MAX: usize = 1 << 20;
const SNAPSHOTS_MAX: usize = 4;

impl Timeline {
    /// The first of `closed` that can go up together. The last is a restore, or else whole.
    pub(super) async fn run(&self, closed: Vec<Span>, uploaded: Position) -> Result<Vec<Span>> {
        let (mut run, mut length, mut bytes, mut targets) = (Vec::new(), 0, 0, Vec::new());
        for span in closed {
            if length == 0 && !run.is_empty() && self.escapes_damage(&span).await? {
                return Ok([run, vec![span]].concat());
            }
            match &span {
                Span::Records(records) => bytes += records.memory_bytes(),
                Span::Restore(_, target) if target.point.position <= uploaded => {
                    targets.push(target.point.position);
                    targets.dedup();
                    if targets.len() > SNAPSHOTS_MAX || bytes > RECORD_BYTES_MAX && length > 0 {
                        break;
                    }
                    length = run.len() + 1;
                }
                _ => break,
            }
            run.push(span);
        }
        run.truncate(length);
        Ok(run)
    }

    /// Reads all that the upload of a restore to this uploaded position will need, and stores nothing. Once a restore has
    /// committed, nothing after it can be uploaded until it has been. `reads` shows how it is getting on.
    pub async fn rehearse_restore(
        &self,
        target: Position,
        upload: Upload<'_>,
        reads: Arc<AtomicU64>,
    ) -> Result<Point> {
        let Some(mut head) = self.head() else { return Ok(Point::default()) };
        head.shelf.store = self.shelf.store.rehearsing(reads);
        let ledger = async { head.shelf.unbind_own(&mut Ledger::clone(&*head.ledger().await?)).await };
        let (view, ()) = tokio::try_join!(head.view(target), ledger)?;
        let point = view.point;
        self.fold(view.reader.clone(), &Span::Restore(point, Arc::new(view)), &upload).await.map(|_| point)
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
        let mut made: Option<(Position, Arc<Snapshot>)> = None;
        draft.unbind_all().await?;
        for span in run {
            while let Some((end, chunk)) = chunks.next_if(|(end, _)| end.position <= span.end().position) {
                draft.push_chunk(end, chunk.encode_with_room());
            }
            if let Span::Restore(point, target) = span {
                let snapshot = match made.filter(|(position, _)| *position == target.point.position) {
                    Some((_, snapshot)) => snapshot,
                    None => Box::pin(self.fold(base.clone(), span, upload)).await?,
                };
                draft.begin_epoch(*point, snapshot.clone());
                made = Some((target.point.position, snapshot));
            } else if span.end().position == last {
                draft.begin_epoch(span.end(), Box::pin(self.fold(base.clone(), span, upload)).await?);
            }
        }
        Ok(())
    }
}
