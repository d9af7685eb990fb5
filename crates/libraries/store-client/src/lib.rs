//! The client of the object store: S3's calls, with retries and hedged reads.
//!
//! It knows nothing of what objects hold, and it neither caches nor queues: a call starts at once, and dropping its
//! future cancels it. A call ends only when the store fails or falls silent, so callers need no time-out of their own.
//!
//! [`Client`] makes each call as attempts on a `backend`, which is `s3` over `http`, or `memory` in tests. `pace`
//! decides whether and when an attempt is sent, and `read` races a read's copies. `docs/store-client.md` has the rules.

mod backend;
mod check;
mod client;
mod clock;
mod error;
mod fetched;
mod guard;
mod http;
mod memory;
mod pace;
mod read;
mod s3;

pub use backend::Part;
pub use check::CheckError;
pub use client::Client;
pub use error::{Error, Result};
pub use fetched::{Fetched, Urgency};
pub use guard::Guard;
pub use pace::{Counters, Line, Stall};
pub use s3::{Bucket, Encryption, KeyProvider, Keys, Style, fixed_keys};
