//! Confines a process to the files and system calls that it needs, as far as its kernel can.
//!
//! Both limits bind the calling thread and all that it starts, for good, even across an `exec`. So a process sets them
//! before it has a second thread. Neither looks at what is sent over the network.

mod calls;
mod files;

pub use calls::limit_calls;
pub use files::{Needs, limit_files};
