//! A log node, as a deterministic state machine with no I/O.
//!
//! [`LogNode`] takes requests and the time, and gives [`Output`]s. What must reach the disk leaves as a
//! [`Batch`] of operations, and an acknowledgement is released by [`LogNode::synced`] and by nothing else.
//! The role runs it against files and sockets; the simulator runs the same code against byte vectors.
//!
//! | module | job |
//! | --- | --- |
//! | `frame` | the bytes in a file, and how to find the good ones among the bad |
//! | `files` | which file each record goes to, the space that takes, and which records stay in memory |
//! | `index` | where each of a segment's records is |
//! | `admission` | how fast each database may write |
//! | `stamps` | whether the disk has gone back |
//! | `node` | the writer's requests and seals; its children serve reads, give space back, and make up for missing records |

mod admission;
mod config;
mod files;
pub mod frame;
mod index;
mod node;
mod segment;
mod stamps;

pub use config::Config;
pub use files::{Batch, DiskOp, Extent, FileId};
pub use node::{Concern, Damage, DiskRead, Full, LogNode, Output, Stats};
pub use stamps::{StampTask, Stamps};
