//! A number in the store that only rises. Each value is an empty object, so a late request can't lower it.

use tidewell_store_client::{Client, Result};

/// Zero until it has been raised.
pub async fn read(store: &Client, folder: &str) -> Result<u64> {
    let keys = store.list(folder).await?;
    Ok(keys.iter().filter_map(|key| key[folder.len()..].parse().ok()).max().unwrap_or(0))
}

/// Gives the new value.
pub async fn raise(store: &Client, folder: &str) -> Result<u64> {
    let number = read(store, folder).await? + 1;
    store.put(&format!("{folder}{number:06}"), Vec::new()).await?;
    Ok(number)
}
