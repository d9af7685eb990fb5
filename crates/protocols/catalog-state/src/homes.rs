//! A row's homes. Its wakes go back to the first, whichever server had the last one, and otherwise to the second.
//! The leader gives them to a database that is to have a foothold, and page servers move the first.

use serde::{Deserialize, Serialize};
use tidewell_core::{NodeName, Timestamp};

use crate::Entry;
use crate::verdict::{Verdict, require};

/// A smaller database's wake takes one or two requests, and its head alone would be more than a foothold's share.
const FOOTHOLD_SIZE_MIN: u64 = 4 << 20;

/// Has these page servers keep a database's foothold, unless it has been evicted again or its home has moved.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Housing {
    pub evicted_at: Option<Timestamp>,
    pub from: Option<NodeName>,
    pub home: NodeName,
    pub second_home: Option<NodeName>,
}

impl Entry {
    pub(crate) fn size_bytes(&self) -> u64 {
        u64::from(self.row.page_count) * self.row.page_size.bytes() as u64
    }

    pub fn merits_foothold(&self) -> bool {
        self.size_bytes() >= FOOTHOLD_SIZE_MIN && self.require_live().is_ok() && !self.is_trashed()
    }

    pub(crate) fn house(&mut self, Housing { evicted_at, from, home, second_home }: Housing) -> Verdict {
        require(self.row.extras.evicted_at == evicted_at)?;
        self.move_home(from, home)?;
        self.set_second_home(second_home);
        self.row.extras.has_foothold = true;
        Ok(())
    }

    pub(crate) fn note_eviction(&mut self, at: Timestamp) {
        (self.row.extras.evicted_at, self.row.extras.has_foothold) = (Some(at), false);
    }

    pub(crate) fn move_home(&mut self, from: Option<NodeName>, to: NodeName) -> Verdict {
        self.require_live()?;
        self.require_untrashed()?;
        if self.row.extras.home.as_ref() != Some(&to) {
            require(self.row.extras.home == from)?;
            self.row.extras.second_home.take_if(|second| *second == to);
            self.row.extras.home = Some(to);
            self.note_visit(from);
        }
        Ok(())
    }

    fn set_second_home(&mut self, to: Option<NodeName>) {
        if self.row.extras.second_home != to {
            let left = std::mem::replace(&mut self.row.extras.second_home, to);
            self.note_visit(left);
        }
    }

    pub(crate) fn note_copier(&mut self, node: NodeName) -> Verdict {
        self.require_live()?;
        self.require_untrashed().map(|()| self.note_visit(Some(node)))
    }

    pub fn homes(&self) -> impl Iterator<Item = &NodeName> {
        self.row.extras.home.iter().chain(&self.row.extras.second_home)
    }

    /// The page servers that are likeliest to have it on disk, the likelier first.
    pub fn page_servers(&self) -> impl Iterator<Item = &NodeName> {
        self.homes().chain(self.last_page_server.iter().filter(|last| self.homes().all(|it| it != *last)))
    }
}
