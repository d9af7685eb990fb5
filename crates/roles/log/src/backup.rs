//! The wait for the catalog's backup, after which the node needn't keep what it knew in the backup's place.

use std::time::Duration;

use tidewell_node::Node;
use tidewell_wire::catalog::Answer;
use tidewell_wire::fleet::Progress;
use tidewell_wire::rebuild::{AwaitBackup, ReadBackup, ReadEra};

const PAUSE: Duration = Duration::from_secs(1);

/// Returns once the backup has every change from before the call, and gives how far it reaches. A catalog of a later
/// era has taken those in, from this node or from others.
pub async fn caught_up(node: &Node) -> Progress {
    loop {
        if let Ok(Some(reach)) = ask(node).await {
            return reach;
        }
        tokio::time::sleep(PAUSE).await;
    }
}

async fn ask(node: &Node) -> Answer<Option<Progress>> {
    let era = node.catalog.call(&ReadEra).await?;
    if !node.catalog.call(&AwaitBackup { era }).await? {
        return Ok(None);
    }
    Ok(Some(node.catalog.call(&ReadBackup).await?.stored))
}
