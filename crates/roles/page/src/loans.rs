//! Keeps what branches hold of their ancestors down to what they can read.

use std::sync::Arc;
use std::time::Duration;

use anyhow::ensure;
use tidewell_core::{DatabaseId, Loans};
use tidewell_layer_reader::Head;
use tidewell_layer_writer::loans;
use tidewell_wire::catalog::{Borrowed, Command, ReadBorrowed};
use tidewell_wire::rebuild::{AwaitBackup, ReadEra};
use tokio::time::{Instant, sleep_until};

use crate::server::Server;

/// How often a busy branch is looked at.
pub const GIVE_BACK_EVERY: Duration = Duration::from_secs(300);

/// Tells the catalog what a branch no longer uses. It may outlast the branch's visit, whose head stays due until a
/// visit finds that it has succeeded. Gives whether the database borrows anything.
pub async fn give_back(server: Arc<Server>, branch: DatabaseId) -> anyhow::Result<bool> {
    let catalog = server.node.catalog.at_leisure();
    let borrowed = catalog.call(&ReadBorrowed(branch)).await?;
    if borrowed.is_empty() {
        return Ok(false);
    }
    let era = catalog.call(&ReadEra).await?;
    let Some(head) = catalog.row(branch).await?.filter(|row| !row.deleted).and_then(|row| row.head) else {
        return Ok(false);
    };
    // Reads of an earlier head may be under way, as they may of the branch's own garbage.
    let ripe = Instant::now() + Duration::from_millis(server.options.grace_ms);
    let store = server.store.with_own_cache().background();
    let loans = loans(&Head::open(&store, branch, &head).await?).await?;
    drop(store);
    if exceed(&borrowed, &loans) {
        sleep_until(ripe).await;
        // A rebuild could otherwise go back to a head that uses more.
        ensure!(catalog.call(&AwaitBackup { era }).await?, "the catalog has been rebuilt");
        catalog.call(&Command::BorrowOnly { branch, loans }).await?.verdict?;
    }
    Ok(true)
}

/// Whether the catalog holds more for a branch than it uses.
pub fn exceed(borrowed: &Borrowed, used: &Loans) -> bool {
    borrowed.iter().any(|(owner, lent)| {
        lent.as_ref()
            .zip(used.get(owner))
            .is_none_or(|(lent, used)| lent.keys().any(|it| !used.contains_key(it)))
    })
}
