//! Gets each of a segment's commits onto a third disk: its third member's, or as a receipt onto a witness's.
//!
//! Until then, putting two disks back would leave the cluster just as if the commit had never been made. So nobody is told
//! of it. The witnesses are computes and page servers, and any one will do.

use std::time::Duration;

use tidewell_core::{Position, SegmentId};

use crate::machine::{Context, Output, Parties};

/// A receipt may be lost, and the row may name another page server.
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(250);

pub struct Witnessing {
    segment: SegmentId,
    /// The last receipt asked for, until the third member has caught up with it.
    asked: Option<Position>,
    kept: Position,
    ask_at: Option<Duration>,
}

impl Witnessing {
    pub fn new(segment: SegmentId) -> Self {
        Self { segment, asked: None, kept: Position(0), ask_at: None }
    }

    /// The highest receipt that a witness has synced.
    pub fn kept(&self) -> Position {
        self.kept
    }

    pub fn hear(&mut self, commit: Position) {
        self.kept = self.kept.max(commit);
    }

    /// All members have synced up to `on_all`. If one lacks a commit, it is late from `late_at` on.
    pub fn advance(
        &mut self,
        commit: Position,
        on_all: Position,
        late_at: Option<Duration>,
        parties: impl Fn() -> Box<Parties>,
        cx: &mut Context<'_>,
    ) {
        let segment = self.segment;
        if self.asked.take_if(|asked| *asked <= on_all).is_some() {
            cx.out.push(Output::CaughtUp { segment, synced: on_all, parties: parties() });
        }
        if commit <= on_all.max(self.kept) {
            self.ask_at = None;
        } else if self.asked < Some(commit) {
            self.ask_at = late_at;
        }
        if cx.is_due(self.ask_at) {
            (self.asked, self.ask_at) = (Some(commit), Some(cx.now + ASK_AGAIN_AFTER));
            cx.out.push(Output::Receipt { segment, commit, parties: parties() });
        }
    }

    pub fn deadline(&self) -> Option<Duration> {
        self.ask_at
    }
}
