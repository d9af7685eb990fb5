//! Has a deleted database's keys listed once more, if this process may have added one after their last listing.
//!
//! No delay of that listing is long enough for a process that was frozen or cut off. But such a process knows what it
//! was uploading, so whoever has uploaded looks at the row afterwards. While there is one, a listing is still to come.

use std::time::Duration;

use tidewell_core::{DatabaseId, Generation};
use tidewell_wire::catalog::Command;
use tokio::time::sleep;

use crate::Catalog;

const PAUSE: Duration = Duration::from_secs(1);
/// For a request that was abandoned on its way to the store.
const LANDING_MS: u64 = 5000;

fn look_again(database: DatabaseId, again_ms: u64) -> Command {
    Command::Purge { database, generation: Generation(0), again_ms }
}

/// To be dropped once no more objects are sent for its database.
pub struct Uploading(Catalog, DatabaseId);

impl Drop for Uploading {
    fn drop(&mut self) {
        self.0.uploads_ended(self.1);
    }
}

impl Catalog {
    pub fn uploading(&self, database: DatabaseId) -> Uploading {
        Uploading(self.clone(), database)
    }

    /// Has a page server delete the objects of a database that was being made. The catalog refuses if it was made after
    /// all, and otherwise never makes it. Returns at once: if this is lost, its intention lapses by itself.
    pub fn give_up(&self, database: DatabaseId) {
        let catalog = self.clone();
        tokio::spawn(async move { catalog.call(&look_again(database, LANDING_MS)).await });
    }

    /// Returns at once.
    pub fn uploads_ended(&self, database: DatabaseId) {
        let catalog = self.at_leisure();
        tokio::spawn(async move { catalog.list_again(database, LANDING_MS).await });
    }

    /// If the database was erased and its last listing is over, has another made after this long. The catalog does
    /// nothing for an id that it doesn't know to have been erased.
    pub async fn list_again(&self, database: DatabaseId, after_ms: u64) {
        loop {
            match self.row(database).await {
                // The listing that is under way may be the last.
                Ok(Some(row)) if row.deleted && row.page_server.is_some() => {}
                Ok(Some(_)) => break,
                Ok(None) if self.call(&look_again(database, after_ms)).await.is_ok() => break,
                Ok(None) | Err(_) => {}
            }
            sleep(PAUSE).await;
        }
    }
}
