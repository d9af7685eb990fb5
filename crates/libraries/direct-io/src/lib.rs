//! I/O for caches and scratch files on a local disk: many small reads or writes in two system calls, and threads that give up on a late disk.
//!
//! Caches' files are to be opened with `O_DIRECT`. A sync of a log on the same file system would otherwise wait for their dirty pages.
//! Batches use Linux's AIO, since containers' default profiles refuse io_uring.

mod batches;
mod readers;
mod scratch;

pub use batches::{BATCH_BYTES_MAX, SECTOR_BYTES, read_each, write_all};
pub use readers::Readers;
pub use scratch::{MakeFile, ScratchFile};
