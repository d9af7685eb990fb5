//! The rows of databases that were created while the catalog's backup was stalled.
//!
//! Until one is written, nothing else outside the catalog knows of it. A rebuild takes them in, and they are dropped once
//! a backup has caught up.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidewell_core::{DatabaseId, Format};
use tidewell_node::{Node, read_label, write_atomically};
use tidewell_wire::row::Row;
use tokio::sync::Notify;

use crate::backup;

/// About a megabyte.
const ROWS_MAX: usize = 10_000;

#[derive(Serialize, Deserialize)]
struct Stored(Vec<Row>);

impl Format for Stored {
    const NAME: &'static str = "list of creations";
    const MAGIC: [u8; 4] = *b"TWcn";
    const VERSION: u16 = 1;
}

pub struct Creations {
    path: PathBuf,
    /// Oldest first.
    rows: Mutex<Vec<Row>>,
    /// What the file is known to hold, so that callers who wait together share one write.
    saved: Arc<tokio::sync::Mutex<Option<Vec<DatabaseId>>>>,
    added: Notify,
}

impl Creations {
    pub fn start(node: Arc<Node>) -> io::Result<Arc<Self>> {
        let path = node.args.data_dir.join("creations");
        let rows = Mutex::new(read_label(&path)?.map_or_else(Vec::new, |Stored(rows)| rows));
        let creations = Arc::new(Self { path, rows, saved: Default::default(), added: Notify::new() });
        tokio::spawn(creations.clone().drop_backed_up(node));
        Ok(creations)
    }

    pub fn rows(&self) -> Vec<Row> {
        self.rows.lock().clone()
    }

    /// Returns once the row is on disk.
    pub async fn keep(self: Arc<Self>, row: Row) -> Result<(), String> {
        {
            let mut rows = self.rows.lock();
            if rows.len() >= ROWS_MAX {
                return Err(format!("it keeps {ROWS_MAX} creations already"));
            }
            rows.push(row);
        }
        self.added.notify_one();
        self.save().await.map_err(|error| error.to_string())
    }

    async fn save(&self) -> io::Result<()> {
        let mut saved = self.saved.clone().lock_owned().await;
        let (path, stored) = (self.path.clone(), Stored(self.rows()));
        let ids: Vec<_> = stored.0.iter().map(|row| row.id).collect();
        if saved.as_ref() == Some(&ids) {
            return Ok(());
        }
        // The lock goes with the write, which can't be cancelled, so that no older list lands after a newer one.
        let write = move || {
            *saved = None;
            write_atomically(&path, &stored.encode()).map(|()| *saved = Some(ids))
        };
        tokio::task::spawn_blocking(write).await?
    }

    async fn drop_backed_up(self: Arc<Self>, node: Arc<Node>) {
        loop {
            let count = self.rows.lock().len();
            if count == 0 {
                self.added.notified().await;
            } else {
                backup::caught_up(&node).await;
                self.rows.lock().drain(..count);
                self.save().await.inspect_err(|error| tracing::warn!(%error, "can't drop creations")).ok();
            }
        }
    }
}
