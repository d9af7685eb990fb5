//! The leader's decisions. None is replicated, and a wrong one costs only time.
//!
//! [`Liveness`] says who is dead or has bad links, [`Placer`] where work goes, and [`chores`] what a row needs given those two.
//! Chores follow from the row as it is, not from the event that made it so, so a new leader needs no hand-over.
//! [`Balancer`] says which busy databases should move.

mod awaited;
mod balancer;
mod blame;
mod choice;
mod chores;
mod housing;
mod liveness;
mod outlook;
mod placer;
mod versions;

pub use awaited::{awaited, giving_up};
pub use balancer::{Balancer, Move, Workers};
pub use choice::Reason;
pub use chores::{Chore, chores, copy_target, has_last_copy, lost_by, short_segment, still_commits};
pub use housing::housing;
pub use liveness::{Liveness, Peer, Probe, Standing, Tick};
pub use placer::{Placer, Want};

/// Kept in order of name. It is hashed too, since a placement or a review looks up dozens of names under the leader's lock.
type ByName<T> = indexmap::IndexMap<tidewell_core::NodeName, T, rustc_hash::FxBuildHasher>;

/// Adds the node in its place if it is missing.
fn slot<'a, T>(all: &'a mut ByName<T>, name: &tidewell_core::NodeName, new: impl FnOnce() -> T) -> &'a mut T {
    let index = all.get_index_of(name).unwrap_or_else(|| all.insert_sorted(name.clone(), new()).0);
    &mut all[index]
}
