//! The state machines that write and follow a database's log.
//!
//! A [`Writer`] wakes or takes over a database, commits its records on two of three log nodes, confirms its reads,
//! rolls over to a new segment when a node fails, and suspends it. A [`Follower`] reads committed records in order.
//!
//! Neither does I/O, reads a clock or draws on a global generator. [`Input`]s and the time go in, and [`Output`]s
//! and a deadline come out, so the simulator runs the code that ships. Time only decides when to try again.

mod audit;
mod dropped;
mod end;
mod follower;
mod machine;
mod opening;
mod patience;
mod placement;
mod recovery;
mod replication;
mod search;
mod survey;
mod tail;
mod witnessing;
mod writer;
mod zones;

pub use end::End;
pub use follower::{Followed, Follower};
pub use machine::{Context, Input, Machine, Output, Parties, Turn};
pub use writer::{Start, Status, Writer};
