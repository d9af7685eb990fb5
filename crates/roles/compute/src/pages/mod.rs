//! A database's pages: their versions, the shared caches in memory and on disk, and reads from its page server.

mod ahead;
mod budget;
mod cache;
mod disk;
mod fetch;
mod fetching;
mod fill;
mod gather;
mod lateness;
mod meter;
mod opening;
mod outage;
mod paging;
mod reader;
mod resident;
pub mod server;
mod shelf;
mod stand_in;
mod trail;
mod trust;
mod versions;
mod vouching;

pub use cache::Cache;
pub use meter::Meter;
pub use paging::Paging;
pub use reader::Pages;
pub use versions::Snapshot;
