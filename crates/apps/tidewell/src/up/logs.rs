//! The nodes' log files.
//!
//! A node appends straight to its file, so it never waits for `tidewell up`, and its last words are kept even if both
//! are killed. A full file is therefore copied and emptied, not renamed. A line written between the two is lost.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

/// How often the files are looked at.
pub const ROTATION_PERIOD: Duration = Duration::from_secs(1);
const FILE_BYTES_MAX: u64 = 16 << 20;
const TAIL_LINES: usize = 8;

pub struct Logs(PathBuf);

impl Logs {
    pub fn create(dir: &Path) -> io::Result<Self> {
        let folder = dir.join("logs");
        fs::create_dir_all(&folder)?;
        Ok(Self(folder))
    }

    pub fn path(&self, node: &str) -> PathBuf {
        self.0.join(format!("{node}.log"))
    }

    pub fn open(&self, node: &str) -> io::Result<File> {
        File::options().create(true).append(true).open(self.path(node))
    }

    /// Moves a full file's lines to `NODE.log.1`, in place of those before.
    pub fn rotate(&self, node: &str) -> io::Result<()> {
        let path = self.path(node);
        if fs::metadata(&path)?.len() < FILE_BYTES_MAX {
            return Ok(());
        }
        // On a full disk the copy fails, and emptying the file matters all the more.
        let copied = fs::copy(&path, path.with_extension("log.1"));
        self.open(node)?.set_len(0)?;
        copied.map(drop)
    }

    pub fn tail(&self, node: &str) -> String {
        let text = fs::read_to_string(self.path(node)).unwrap_or_default();
        let lines: Vec<_> = text.lines().collect();
        lines[lines.len().saturating_sub(TAIL_LINES)..].join("\n")
    }
}
