//! The client of the object store: S3's calls, with retries and hedged reads.
//!
//! It knows nothing of what objects hold, and it neither caches nor queues: a call starts at once, and dropping its
//! future cancels it.

mod client;
mod congestion;
mod connect;
mod error;
mod guard;
mod http;

pub use client::{Client, Counters, Fetched, Listed, Part, Urgency};
pub use connect::Bucket;
pub use error::{Error, Result};
pub use guard::Guard;
