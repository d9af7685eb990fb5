//! What the pages of all databases share.

use std::sync::Arc;

use parking_lot::Mutex;

use super::cache::Cache;
use super::lateness::Lateness;

pub struct Paging {
    pub cache: Cache,
    pub(super) lateness: Mutex<Lateness>,
}

impl Paging {
    pub fn new(cache_bytes: usize) -> Arc<Self> {
        Arc::new(Self { cache: Cache::new(cache_bytes), lateness: Mutex::default() })
    }
}
