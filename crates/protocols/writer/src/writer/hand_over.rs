//! Passes a database from one writer to another, so that its row is never without an owner.
//!
//! The old writer stops as for a suspend, and gives that `Switch` to its heir. The heir wakes the database as if it had
//! applied, and proposes both in one command. The old writer never serves again, so it may propose its suspend too.

use tidewell_wire::catalog::{Change, Switch};
use tidewell_wire::row::Usage;

use super::{Phase, Start, Status, Writer};
use crate::machine::Context;

impl Writer {
    /// As [`Writer::suspend`], but it proposes nothing unless that is called too.
    pub fn bequeath(&mut self, page_count: u32, usage: Usage, cx: &mut Context<'_>) {
        if self.status == Status::Serving {
            self.has_heir = true;
            self.suspend(page_count, usage, cx);
        }
    }

    /// The suspend for the heir, once the tail has committed.
    pub fn bequest(&self) -> Option<&Switch> {
        if let Phase::Bequeathed(suspend) = &self.phase { Some(suspend) } else { None }
    }

    /// The heir, given the old writer's row. Until it serves, its own row is one that the catalog may never record.
    pub fn inherit(mut start: Start, suspend: Switch) -> Self {
        let Change::Suspend { replaces, end, page_count, .. } = suspend.change else {
            panic!("only a suspend is bequeathed")
        };
        let row = &mut start.row;
        row.segments.iter_mut().filter(|segment| segment.id == replaces).for_each(|it| it.end = Some(end));
        (row.owner, row.position, row.page_count) = (None, end, page_count);
        Self { inherited: Some(suspend.into()), ..Self::new(start) }
    }
}
