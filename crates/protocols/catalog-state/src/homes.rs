//! A row's home: the page server that its wakes go back to, whichever served the last one. Page servers choose it.

use tidewell_core::NodeName;

use crate::Entry;
use crate::op::{Verdict, require};

impl Entry {
    pub(crate) fn move_home(&mut self, from: Option<NodeName>, to: NodeName) -> Verdict {
        self.require_live()?;
        self.require_untrashed()?;
        if self.row.extras.home.as_ref() != Some(&to) {
            require(self.row.extras.home == from)?;
            self.row.extras.home = Some(to);
            self.note_visit(from);
        }
        Ok(())
    }

    pub(crate) fn note_copier(&mut self, node: NodeName) -> Verdict {
        self.require_live()?;
        self.require_untrashed().map(|()| self.note_visit(Some(node)))
    }

    /// The page servers that are likeliest to have it on disk, the likelier first.
    pub fn page_servers(&self) -> impl Iterator<Item = &NodeName> {
        let home = self.row.extras.home.as_ref();
        home.into_iter().chain(self.last_page_server.as_ref().filter(|last| Some(*last) != home))
    }
}
