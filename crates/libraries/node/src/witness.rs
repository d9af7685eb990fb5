//! How far the catalog had come when this node last heard from it. A restarted catalog asks the log nodes for that, to
//! learn whether its own disks have forgotten anything.

use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidewell_core::Format;
use tidewell_wire::fleet::Progress;
use tokio::sync::watch;

use crate::{read_label, write_atomically};

const WRITE_EVERY: Duration = Duration::from_secs(1);
/// What was first heard of the latest era.
const ERA_EXTENSION: &str = "era";

#[derive(Serialize, Deserialize)]
struct Heard(Progress);

impl Format for Heard {
    const NAME: &'static str = "catalog progress heard";
    const MAGIC: [u8; 4] = *b"TWhe";
    const VERSION: u16 = 1;
}

pub(crate) struct Witness {
    path: PathBuf,
    before_start: Option<Progress>,
    since_start: watch::Sender<Option<Progress>>,
}

impl Witness {
    pub fn load(folder: &Path) -> io::Result<Self> {
        let path = folder.join("heard");
        let labels = [read_label(&path)?, read_label(&path.with_extension(ERA_EXTENSION))?];
        let before_start = labels.into_iter().flatten().map(|Heard(progress)| progress).max();
        Ok(Self { path, before_start, since_start: watch::Sender::default() })
    }

    pub fn hear(&self, progress: Progress) {
        // A catalog that has gone back unnoticed must not wipe out the proof of that.
        let progress = self.heard().map_or(progress, |heard| heard.max(progress));
        self.since_start.send_if_modified(|heard| heard.replace(progress) != Some(progress));
    }

    pub fn heard(&self) -> Option<Progress> {
        self.since_start.borrow().or(self.before_start)
    }

    /// Returns once a leader has answered this process.
    pub async fn until_heard(&self) {
        self.since_start.subscribe().wait_for(Option::is_some).await.ok();
    }

    /// A sync would hold up commits, and a file that a crash leaves old or damaged only proves less. But a new era is
    /// synced, since a rebuild that no log node has heard of counts as another cluster's.
    pub fn keep_on_disk(&self) {
        let (path, mut heard) = (self.path.clone(), self.since_start.subscribe());
        heard.mark_changed();
        tokio::spawn(async move {
            let mut synced_era = 0;
            while heard.changed().await.is_ok() {
                let Some(progress) = *heard.borrow_and_update() else { continue };
                let (path, bytes) = (path.clone(), Heard(progress).encode());
                let write = move || {
                    if progress.era > synced_era {
                        write_atomically(&path.with_extension(ERA_EXTENSION), &bytes)?;
                    }
                    std::fs::write(&path, bytes)
                };
                match tokio::task::spawn_blocking(write).await.unwrap_or_else(|error| Err(error.into())) {
                    Ok(()) => synced_era = progress.era,
                    Err(error) => tracing::warn!(%error, "can't record how far the catalog has come"),
                }
                tokio::time::sleep(WRITE_EVERY).await;
            }
        });
    }
}

#[test]
fn the_first_version_of_an_eras_file_is_read() {
    let folder = tempfile::tempdir().unwrap();
    std::fs::write(folder.path().join("heard.era"), b"TWhe\x01\0\x03\0\0\0\x02\xac\x02\xb7\x7f\x38\x81")
        .unwrap();
    assert_eq!(Witness::load(folder.path()).unwrap().heard(), Some(Progress { era: 2, index: 300 }));
}
