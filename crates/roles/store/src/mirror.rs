//! Copies between stand-in stores that share a cluster's databases.
//!
//! A copy's source may be on another store. It is fetched once and kept under a key of its own, so that further
//! copies share its bytes. This relies on Tidewell never giving a key other contents. Mirrors are never deleted.

use std::collections::HashMap;
use std::sync::Arc;

use anyhow::Result;
use parking_lot::Mutex;
use tidewell_store_client::{Client, Error, Urgency};
use tokio::sync::OnceCell;

use crate::objects::{Condition, Objects};
use crate::s3::{INJECTED, NO_SUCH_KEY};
use crate::upload::Upload;

/// Every store fetches a popular source at once. A whole large object would then outlast its request, and start again.
const PIECE_BYTES: u64 = 8 << 20;

pub struct Mirror {
    /// Reaches whichever store holds a key.
    stores: Client,
    fetches: Mutex<HashMap<String, Arc<OnceCell<()>>>>,
}

impl Mirror {
    pub fn new(stores: Client) -> Self {
        Self { stores, fetches: Mutex::default() }
    }

    /// The key under which this store has the bytes of `source`, which starts with its bucket.
    pub(crate) async fn localize(self: &Arc<Self>, source: String, objects: &Arc<Objects>) -> Result<String> {
        if objects.get(&source)?.is_some() {
            return Ok(source);
        }
        let (mirror, objects) = (self.clone(), objects.clone());
        // In a task of its own, since a large fetch outlasts the request that started it.
        tokio::spawn(async move {
            let key = format!(".mirror/{source}");
            let fetch = mirror.fetches.lock().entry(key.clone()).or_default().clone();
            let fetched = fetch.get_or_try_init(|| mirror.fetch(&source, &key, &objects)).await.copied();
            mirror.fetches.lock().remove(&key);
            fetched.map(|()| key)
        })
        .await?
    }

    async fn fetch(&self, source: &str, key: &str, objects: &Objects) -> Result<()> {
        if objects.get(key)?.is_some() {
            return Ok(());
        }
        let refusal = |error| {
            if error == Error::Missing { NO_SUCH_KEY } else { INJECTED }
        };
        let (_bucket, path) = source.split_once('/').ok_or(NO_SUCH_KEY)?;
        let size = self.stores.head(path).await.map_err(refusal)?;
        let mut upload = Upload::start(objects, size)?;
        for start in (0..size).step_by(PIECE_BYTES as usize) {
            let piece =
                self.stores.get_range(path, start..size.min(start + PIECE_BYTES), Urgency::Background).await;
            upload = upload.append(piece.map_err(refusal)?.bytes).await?;
        }
        objects.apply(upload.into_change(key.into(), Condition::Any).await?).await?;
        Ok(())
    }
}
