//! A follower as a page server or a replica uses it.

use std::sync::Arc;

use tidewell_core::Position;
use tidewell_wire::row::Row;
use tidewell_writer::{Followed, Follower as State, Input, Machine};

use crate::cell::{Cell, Watched};

/// Reads a database's committed records in order, until every clone is dropped.
#[derive(Clone)]
pub struct Follower(Arc<Cell<State>>);

impl Watched for State {
    type Progress = (bool, Option<Position>);

    fn progress(&self) -> Self::Progress {
        (self.is_ready(), self.missing())
    }
}

impl Follower {
    pub(crate) fn new(cell: Arc<Cell<State>>) -> Self {
        Self(cell)
    }

    /// Waits for the next records, for as long as it takes. Safe to drop. A pause between calls makes larger batches.
    pub async fn next(&self) -> Followed {
        self.0.wait(|cell| cell.with(State::take)).await
    }

    /// Says that `position` is committed and awaited, so that a silent log node isn't waited for.
    pub fn want(&self, position: Position) {
        self.0.with(|state, cx| state.want(position, cx));
    }

    /// Whether no log node has this position, by answers that are given from now on. Waits for every holder.
    pub async fn lacks(&self, position: Position) -> bool {
        self.0.with(State::look_again);
        self.0.wait(|cell| cell.read(|state| state.lacks(position))).await
    }

    /// Passes on a copy of the row, from which it learns of new segments.
    pub fn row_changed(&self, row: Row) {
        self.0.with(|state, cx| state.step(Input::Row(row.into()), cx));
    }

    /// The newest copy that it has seen, which it may have read for itself.
    pub fn row(&self) -> Row {
        self.0.read(|state| state.row().clone())
    }
}
