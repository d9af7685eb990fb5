//! Runs the log's writers and followers over the network.
//!
//! Each is a state machine behind a mutex, stepped by whoever has news for it: a caller, a connection's reader or
//! the process's one timer. None has a task of its own.

mod batcher;
mod cell;
mod client;
mod follower;
mod proposals;
mod receipts;
mod reserved;
mod timers;
mod untold;
mod witnesses;
mod writer;

pub use batcher::Batcher;
pub use client::LogClient;
pub use follower::Follower;
pub use tidewell_writer::{End, Followed};
pub use writer::Writer;
