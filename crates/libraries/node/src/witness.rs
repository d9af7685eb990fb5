//! What this node has heard of the catalog's progress.

use parking_lot::Mutex;
use tidewell_wire::fleet::Progress;
use tidewell_wire::notes::Note;
use tokio::sync::watch;

#[derive(Default)]
pub struct Witness {
    latest: Mutex<Option<Progress>>,
    /// Those of the leader's last answer.
    notes: watch::Sender<Vec<Note>>,
}

impl Witness {
    pub(crate) fn hear(&self, notes: Vec<Note>) {
        notes.iter().for_each(|note| self.recall(note.progress));
        self.notes.send_if_modified(|known| std::mem::replace(known, notes) != *known);
    }

    /// Takes in progress that the node knows of from elsewhere.
    pub fn recall(&self, progress: Progress) {
        let mut latest = self.latest.lock();
        // A catalog that has gone back unnoticed must not wipe out the proof of that.
        *latest = Some(progress).max(*latest);
    }

    pub(crate) fn heard(&self) -> Option<Progress> {
        *self.latest.lock()
    }

    pub fn watch_notes(&self) -> watch::Receiver<Vec<Note>> {
        self.notes.subscribe()
    }

    /// Returns once a leader has answered this process.
    pub(crate) async fn until_heard(&self) {
        self.watch_notes().wait_for(|notes| !notes.is_empty()).await.ok();
    }
}
