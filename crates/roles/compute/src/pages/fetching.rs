//! The pages that are on their way from a page server.

use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tidewell_core::{PageNo, Position, ReadClass};
use tidewell_wire::compute::ComputeError;
use tokio::sync::SetOnce;

/// A page, and the committed position to read it at.
pub type Version = (PageNo, Position);

pub type Fetching = FxHashMap<Version, Arc<Fetch>>;

#[derive(Default)]
pub struct Fetch {
    pub image: SetOnce<Result<Bytes, ComputeError>>,
    /// The most urgent class in which it has been asked for.
    pub class: Mutex<Option<ReadClass>>,
    /// The pages that came with it, and that the cache turned down.
    pub onward: Mutex<Vec<(Version, Bytes)>>,
}

/// A fetch is listed until it ends, and ends only under the list's lock.
pub fn end(fetching: &mut Fetching, version: Version, fetch: &Fetch, outcome: Result<Bytes, ComputeError>) {
    fetch.image.set(outcome).expect("a fetch ends once");
    fetching.remove(&version);
    if fetching.is_empty() {
        fetching.shrink_to(16);
    }
}
