//! The cluster's marker in the store: `catalog/marker/ID`, or `catalog/marker/cluster` from before clusters had ids.
//!
//! It says whose store this is, and that a catalog has existed, so that members whose disks are all empty don't start
//! a new one. A catalog serves nothing until its marker is written.

use serde::{Deserialize, Serialize};
use tidewell_core::{ClusterId, Format, Timestamp};
use tidewell_store_client::{Client, Result};

use crate::retry::insist;

const FOLDER: &str = "catalog/marker/";

#[derive(Serialize, Deserialize)]
struct Marker {
    founded: Timestamp,
}

impl Format for Marker {
    const NAME: &'static str = "cluster marker";
    const MAGIC: [u8; 4] = *b"TWmk";
    const VERSION: u16 = 1;
}

async fn ids(store: &Client) -> Result<Vec<Option<ClusterId>>> {
    Ok(store.list(FOLDER).await?.iter().map(|key| key[FOLDER.len()..].parse().ok()).collect())
}

/// Whether the store has the marker of this cluster or, without an id, of any.
pub async fn exists(store: &Client, cluster: Option<ClusterId>) -> Result<bool> {
    Ok(ids(store).await?.iter().any(|id| cluster.is_none() || *id == cluster))
}

/// Gives the id in the store's marker, which it first writes if there is none.
pub async fn ensure(store: &Client) -> ClusterId {
    if let Some(id) =
        insist("look for the cluster's marker", || ids(store)).await.into_iter().flatten().next()
    {
        return id;
    }
    let id = ClusterId::random();
    let (key, marker) = (format!("{FOLDER}{id}"), Marker { founded: Timestamp::now() }.encode());
    insist("write the cluster's marker", || store.put(&key, vec![marker.clone().into()])).await;
    id
}
