//! What the pages of all databases share.

use std::sync::Arc;

use parking_lot::Mutex;
use tidewell_layer_reader::GroupRoom;
use tokio::sync::Semaphore;

use super::cache::Cache;
use super::disk::Disk;
use super::lateness::Lateness;
use super::{fill, opening};
use crate::context::Context;

pub struct Paging {
    pub cache: Cache,
    pub(super) disk: Disk,
    pub(super) fill_calls: Semaphore,
    /// For the groups that are being [opened](opening).
    pub(super) opening_room: GroupRoom,
    pub(super) lateness: Mutex<Lateness>,
}

impl Paging {
    pub fn new(Context { node, options, pools, .. }: &Context) -> std::io::Result<Arc<Self>> {
        let (cache, limit) = (Cache::new(pools.cache_bytes), options.disk_cache_mb.map(|mb| mb << 20));
        Ok(Arc::new(Self {
            disk: Disk::new(node.args.data_dir.clone(), limit, cache.budget().clone(), &node.metrics)?,
            cache,
            fill_calls: Semaphore::new(fill::calls_max(pools.cache_bytes)),
            opening_room: GroupRoom::new(opening::OPENING_BYTES_MAX),
            lateness: Mutex::default(),
        }))
    }

    /// Keeps both caches within their limits from now on.
    pub fn start(self: &Arc<Self>) {
        let (of_memory, of_disk) = (self.clone(), self.clone());
        tokio::spawn(async move { of_memory.cache.run_clock().await });
        tokio::spawn(async move { of_disk.disk.run().await });
    }
}
