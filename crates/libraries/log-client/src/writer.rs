//! A writer as a compute uses it. Every future here is safe to drop, and none has a time limit.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidewell_core::{NodeName, Position, SegmentId, Term};
use tidewell_wire::catalog::Switch;
use tidewell_wire::row::{Row, Usage};
use tidewell_writer::{End, Input, Machine, Status, Writer as State};

use crate::cell::{Cell, Watched};

/// A request for room is repeated soon, to notice a paused node, and then slowly, in case it was lost.
const WANT_AGAIN_AFTER: [Duration; 2] = [Duration::from_millis(45), Duration::from_millis(500)];

/// One term of a database's log. Dropping every clone abandons the term, which the next writer then takes over.
#[derive(Clone)]
pub struct Writer(Arc<Cell<State>>);

impl PartialEq for Writer {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }
}

impl Watched for State {
    type Progress = (std::mem::Discriminant<Status>, Position, u64, u64, bool, bool);

    fn progress(&self) -> Self::Progress {
        (
            std::mem::discriminant(self.status()),
            self.committed(),
            self.confirmed(),
            self.allowance_bytes(),
            self.is_searching(),
            self.bequest().is_some(),
        )
    }

    fn mark(&self) -> u64 {
        if matches!(self.status(), Status::Ended(_)) { u64::MAX } else { self.witnessed().0 }
    }

    fn gauge(&self) -> u64 {
        self.committed().0
    }
}

fn end_of(state: &State) -> End {
    match state.status() {
        Status::Ended(end) => end.clone(),
        _ => End::Suspended,
    }
}

impl Writer {
    pub(crate) fn new(cell: Arc<Cell<State>>) -> Self {
        Self(cell)
    }

    /// See [`tidewell_allocator::prefetch`].
    pub fn prefetch(&self) {
        tidewell_allocator::prefetch(&*self.0);
    }

    /// Sets it going, unless news of its row or of the fleet already has.
    pub fn begin(&self) {
        self.0.with(|state, cx| state.step(Input::Tick, cx));
    }

    async fn until(&self, reached: impl Fn(&State) -> bool) -> Result<(), End> {
        let check = |state: &State| match state.status() {
            _ if reached(state) => Some(Ok(())),
            Status::Ended(end) => Some(Err(end.clone())),
            _ => None,
        };
        self.0.wait(|cell| cell.read(check)).await
    }

    /// Waits until the catalog has recorded the wake or take-over. [`Writer::commit_point`] is then the position.
    pub async fn serving(&self) -> Result<(), End> {
        self.until(|state| matches!(state.status(), Status::Serving | Status::Suspending)).await
    }

    /// Queues the record for the next position. After an error it was not sent, and never will be.
    pub fn append(&self, position: Position, record: Bytes) -> Result<(), End> {
        // More are likely to follow one that finds others under way.
        let follows_others = |state: &State| state.appended() > state.committed();
        if self.0.with_late_tick(|state| follows_others(state) && state.queue(position, record.clone())) {
            return Ok(());
        }
        self.0.with(|state, cx| if state.append(position, record, cx) { Ok(()) } else { Err(end_of(state)) })
    }

    /// Waits until `position` is on two log nodes, and a third disk knows of it. After an error its outcome is unknown.
    pub async fn committed(&self, position: Position) -> Result<(), End> {
        if (position.0..u64::MAX).contains(&self.0.mark()) {
            return Ok(());
        }
        self.0
            .reach(
                position.0,
                |state| if state.witnessed() >= position { Ok(()) } else { Err(end_of(state)) },
            )
            .await
    }

    /// Starts a confirmation now. Its future succeeds only if no later term had begun to serve by this call.
    pub fn confirm(&self) -> impl Future<Output = Result<(), End>> + Send + use<> {
        let round = self.0.with(|state, cx| state.confirm(cx).ok_or_else(|| end_of(state)));
        let writer = self.clone();
        async move {
            let round = round?;
            writer.until(|state| state.confirmed() >= round).await
        }
    }

    /// Whether [`Writer::serving`] will prove as much as a [`Writer::confirm`] that began now.
    pub fn start_will_confirm(&self) -> bool {
        self.0.read(State::start_will_confirm)
    }

    /// Whether the log nodes have room for another `bytes` now.
    pub fn admits(&self, bytes: u64) -> bool {
        self.0.read(|state| state.admits(bytes))
    }

    /// See [`State::is_searching`].
    pub fn is_searching(&self) -> bool {
        self.0.read(State::is_searching)
    }

    /// Waits until the log nodes have room for another `bytes`.
    pub async fn admit(&self, bytes: u64) -> Result<(), End> {
        let [mut patience, later] = WANT_AGAIN_AFTER;
        while !self.admits(bytes) {
            self.0.with(|state, cx| state.want(bytes, cx));
            let granted = self.until(|state| state.admits(bytes));
            if let Ok(result) = tokio::time::timeout(std::mem::replace(&mut patience, later), granted).await {
                return result;
            }
        }
        Ok(())
    }

    /// Stops serving at once, and waits until the tail has committed and the catalog has recorded the suspend.
    pub async fn suspend(&self, page_count: u32, usage: Usage) -> Result<(), End> {
        self.serving().await.ok();
        self.0.with(|state, cx| state.suspend(page_count, usage, cx));
        self.until(|state| *state.status() == Status::Ended(End::Suspended)).await
    }

    /// Stops serving at once, and gives its row and the suspend for an heir to propose. Call [`Writer::suspend`] afterwards.
    pub async fn bequeath(&self, page_count: u32, usage: Usage) -> Option<(Row, Switch)> {
        self.0.with(|state, cx| state.bequeath(page_count, usage, cx));
        self.until(|state| state.bequest().is_some()).await.ok()?;
        self.0.read(|state| Some((state.row().clone(), state.bequest()?.clone())))
    }

    /// Waits until the term is over.
    pub async fn ended(&self) -> End {
        self.0.reach(u64::MAX, end_of).await
    }

    pub fn has_ended(&self) -> bool {
        self.0.read(|state| matches!(state.status(), Status::Ended(_)))
    }

    /// Passes on a copy of the row. One with a later term fences the writer.
    pub fn row_changed(&self, row: Row) {
        self.0.with(|state, cx| state.step(Input::Row(row.into()), cx));
    }

    /// Moves the open segment off any log node that has restarted.
    pub fn probe(&self) {
        self.0.with(State::probe);
    }

    /// See [`State::replace_member`].
    pub fn replace_member(&self, from: &NodeName, to: &NodeName) -> bool {
        self.0.with(|state, cx| state.replace_member(from, to, cx))
    }

    /// Whatever has seen it must still wait in [`Writer::committed`] before it answers.
    pub fn commit_point(&self) -> Position {
        Position(self.0.gauge())
    }

    pub fn record_bytes_max(&self) -> u64 {
        self.0.read(State::record_bytes_max)
    }

    /// The newest copy that it has seen.
    pub fn row(&self) -> Row {
        self.0.read(|state| state.row().clone())
    }

    pub fn term(&self) -> Term {
        self.0.read(State::term)
    }

    pub fn claim(&self) -> u64 {
        self.0.read(State::claim)
    }

    /// See [`State::has_left`].
    pub fn has_left(&self, term: Term, segment: SegmentId) -> bool {
        self.0.read(|state| state.has_left(term, segment))
    }

    /// See [`State::awaited`].
    pub fn awaited(&self) -> Vec<NodeName> {
        self.0.read(|state| state.awaited().cloned().collect())
    }

    /// Why it is held up, for the message of a refusal.
    pub fn waiting_for(&self) -> String {
        self.0.with(|state, cx| state.waiting_for(cx))
    }
}
