//! The node's [notes](tidewell_wire::notes) of the catalog, in the file `notes`.
//!
//! The file is made once, at its full size, and then overwritten in place, which needs no room on the disk. It is written
//! beside the log, so no commit waits for it. `sheet` lays it out, and `released` reads the files that came before it.

mod handing_on;
mod released;
mod sheet;
#[cfg(test)]
mod tests;

use std::fs::{self, OpenOptions};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidewell_core::DatabaseId;
use tidewell_node::{Node, write_atomically};
use tidewell_wire::catalog::Answer;
use tidewell_wire::fleet::Progress;
use tidewell_wire::notes::{Fact, Mark, Note};
use tidewell_wire::rebuild::{AwaitBackup, ReadBackup, ReadEra, Uploaded};
use tidewell_wire::version::Version;
use tokio::sync::Notify;
use tokio::time::sleep;

use self::sheet::{Layout, Sheet};

const FILE: &str = "notes";
/// Between two looks at the backup. They only free room, and each new token gives three log nodes a reason for one.
const REST_IN_LEISURES: u32 = 4;
const PAUSE: Duration = Duration::from_secs(1);
/// Notes of uploads wait this long for others, so that few syncs compete with the log's.
const GATHERING_TIME: Duration = Duration::from_millis(20);

pub struct Notes {
    folder: PathBuf,
    sheet: Mutex<Sheet>,
    /// Whether the file exists in the sheet's layout. It is locked for each write, so callers who wait together share one.
    is_made: Arc<tokio::sync::Mutex<bool>>,
    awaits_backup: Notify,
    has_new_uploads: Notify,
}

impl Notes {
    pub fn open(folder: &Path, disk_limit_bytes: u64) -> io::Result<Arc<Self>> {
        let layout = Layout::for_disk_limit(disk_limit_bytes);
        let (bytes, older) = (read_if_there(&folder.join(FILE))?, released::read(folder)?);
        let is_made = bytes.len() == layout.bytes() && older.is_empty();
        let sheet = match is_made {
            true => Sheet::load(layout, bytes),
            false => Sheet::lay_out(layout, &bytes, older),
        };
        let is_made = Arc::new(is_made.into());
        Ok(Arc::new(Self {
            folder: folder.into(),
            sheet: sheet.into(),
            is_made,
            awaits_backup: Notify::new(),
            has_new_uploads: Notify::new(),
        }))
    }

    /// Makes the file if there is room, and keeps the notes in step with the catalog from then on.
    pub async fn start(self: &Arc<Self>, node: &Arc<Node>) {
        self.sync().await.ok();
        self.sheet
            .lock()
            .mark(Mark::Heard)
            .filter(|_| self.has_file())
            .inspect(|heard| node.witness.recall(*heard));
        tokio::spawn(self.clone().follow_leader(node.clone()));
        tokio::spawn(self.clone().follow_backup(node.clone()));
        tokio::spawn(handing_on::keep(self.clone(), node.clone()));
    }

    pub fn list(&self) -> Vec<Note> {
        self.sheet.lock().list()
    }

    /// Whether the node's drain must not end yet, since it would take a creation or a call along.
    pub fn hold_up_drain(&self, node: &Node) -> bool {
        is_leaving(node) && self.sheet.lock().has_only_copies()
    }

    /// Takes another node's notes. A node that is being drained takes none that it would have to stay for.
    pub async fn take(self: Arc<Self>, node: Arc<Node>, notes: Vec<Note>) -> Result<(), String> {
        if notes.iter().any(|note| note.fact.is_only_copy()) && is_leaving(&node) {
            return Err("it is being drained".into());
        }
        self.add_for_good(notes).await
    }

    /// Returns once they are on disk.
    pub async fn add(self: Arc<Self>, notes: Vec<Note>) -> Result<(), String> {
        notes.into_iter().try_for_each(|note| self.put(note))?;
        self.sync().await.map_err(|error| error.to_string())
    }

    /// Also syncs progress that was merely heard, since the caller will rely on it.
    ///
    /// A node that has had no room for the file keeps them in memory. A restart leaves it with no marks, and not with
    /// old ones, so it then vouches for nothing. That won't do for a creation, whose row has no other copy.
    pub async fn add_for_good(self: Arc<Self>, notes: Vec<Note>) -> Result<(), String> {
        let are_only_proof = notes.iter().all(|note| !note.fact.is_only_copy());
        notes.into_iter().try_for_each(|note| self.put(note))?;
        self.sheet.lock().have_marks_synced();
        match self.sync().await {
            Err(_) if are_only_proof && !self.has_file() => Ok(()),
            synced => synced.map_err(|error| error.to_string()),
        }
    }

    fn has_file(&self) -> bool {
        self.folder.join(FILE).try_exists().unwrap_or(true)
    }

    /// Returns once the records under these uploads may go. A failure must not keep a full disk from being freed, so it is
    /// left to the next sync.
    pub async fn add_uploads(self: &Arc<Self>, uploads: impl IntoIterator<Item = (DatabaseId, Uploaded)>) {
        for (database, uploaded) in uploads {
            let note = Note { progress: Note::UNSAVED, fact: Fact::Uploaded(database, uploaded) };
            self.put(note).expect("an upload takes the place of another");
        }
        self.has_new_uploads.notify_one();
        sleep(GATHERING_TIME).await;
        self.sync().await.ok();
    }

    fn put(&self, note: Note) -> Result<(), String> {
        let mut sheet = self.sheet.lock();
        let outcome = sheet.add(note);
        if sheet.awaits_backup() {
            self.awaits_backup.notify_one();
        }
        outcome
    }

    /// Writes every note so far. Progress that was merely heard within an era isn't synced, since its loss only proves less.
    async fn sync(self: &Arc<Self>) -> io::Result<()> {
        // The lock goes with the write, which can't be cancelled, so that no older block lands after a newer one.
        let (mut is_made, notes) = (self.is_made.clone().lock_owned().await, self.clone());
        if *is_made && !self.sheet.lock().has_changes() {
            return Ok(());
        }
        let write = move || {
            let outcome = if *is_made { notes.overwrite() } else { notes.make() };
            *is_made |= outcome.is_ok();
            outcome.inspect_err(|error| tracing::warn!(%error, "can't write the notes"))
        };
        tokio::task::spawn_blocking(write).await?
    }

    fn make(&self) -> io::Result<()> {
        let bytes = self.sheet.lock().take_whole();
        write_atomically(&self.folder.join(FILE), &bytes)?;
        released::remove(&self.folder)
    }

    fn overwrite(&self) -> io::Result<()> {
        let changes = self.sheet.lock().take_changes();
        let write = || {
            let file = OpenOptions::new().write(true).open(self.folder.join(FILE))?;
            for (offset, bytes) in &changes.blocks {
                file.write_all_at(bytes, *offset as u64)?;
                // The marks come first, and must say that a note is overwritten before it is.
                if *offset == 0 && changes.blocks.len() > 1 {
                    file.sync_data()?;
                }
            }
            if changes.need_sync { file.sync_data() } else { Ok(()) }
        };
        write().inspect_err(|_| self.sheet.lock().put_back(&changes))
    }

    /// Each heartbeat's answer has the latest marks, so they outlast the log nodes that first took them.
    async fn follow_leader(self: Arc<Self>, node: Arc<Node>) {
        let mut heard = node.witness.watch_notes();
        let noted = node
            .metrics
            .gauge("log_noted_catalog_index", "The catalog's last entry that this node has noted");
        while heard.changed().await.is_ok() {
            let notes = heard.borrow_and_update().clone();
            if self.clone().add(notes).await.is_ok() {
                noted.set(self.sheet.lock().mark(Mark::Heard).map_or(0, |heard| heard.index as i64));
            }
            sleep(PAUSE).await;
        }
    }

    async fn follow_backup(self: Arc<Self>, node: Arc<Node>) {
        loop {
            while !self.sheet.lock().awaits_backup() {
                self.awaits_backup.notified().await;
            }
            let unsaved = self.sheet.lock().unsaved();
            match caught_up(&node).await {
                Ok(Some(reach)) => {
                    self.sheet.lock().saved(unsaved, reach);
                    self.sync().await.ok();
                    sleep(REST_IN_LEISURES * node.catalog.leisure()).await;
                }
                _ => sleep(PAUSE).await,
            }
        }
    }
}

fn is_leaving(node: &Node) -> bool {
    node.versions().may_use(Version::RELEASE_0_4)
        && node.fleet().nodes.get(&node.info.name).is_some_and(|it| it.draining)
}

/// Gives how far the backup reaches, once it has every change from before the call. A catalog of a later era has taken
/// those in, from this node or from others.
async fn caught_up(node: &Node) -> Answer<Option<Progress>> {
    let catalog = node.catalog.at_leisure();
    let era = catalog.call(&ReadEra).await?;
    if !catalog.call(&AwaitBackup { era }).await? {
        return Ok(None);
    }
    Ok(Some(catalog.call(&ReadBackup).await?.stored))
}

fn read_if_there(path: &Path) -> io::Result<Vec<u8>> {
    match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
        bytes => bytes,
    }
}
