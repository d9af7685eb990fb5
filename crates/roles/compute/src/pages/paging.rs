//! What the pages of all databases share.

use std::sync::Arc;

use parking_lot::Mutex;

use super::cache::Cache;
use super::disk::Disk;
use super::fill::Fills;
use super::lateness::Lateness;
use crate::context::Context;

pub struct Paging {
    pub cache: Cache,
    pub(super) disk: Disk,
    pub(super) fills: Arc<Fills>,
    pub(super) lateness: Mutex<Lateness>,
}

impl Paging {
    pub fn new(Context { node, options, .. }: &Context) -> std::io::Result<Arc<Self>> {
        let (cache, limit) = (Cache::new(options.cache_mb() << 20), options.disk_cache_mb.map(|mb| mb << 20));
        Ok(Arc::new(Self {
            disk: Disk::new(node.args.data_dir.clone(), limit, cache.budget().clone(), &node.metrics)?,
            cache,
            fills: Arc::default(),
            lateness: Mutex::default(),
        }))
    }

    /// Keeps both caches within their limits, for ever.
    pub async fn run(&self) {
        tokio::join!(self.cache.run_clock(), self.disk.run());
    }
}
