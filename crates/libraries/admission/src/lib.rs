//! Queues long statements for the CPU, and refuses requests once a queue stands.
//!
//! A request runs its first millisecond at once, so short ones pass long ones and touch nothing that threads share.
//! After that it needs one of a few *seats*, which teams get in turn. So requests finish one after another, where
//! sharing the threads equally would make them all late together.
//!
//! A backlog of work can form in three places, and each has a [`Backlog`](backlog::Backlog) that decides when to refuse:
//!
//! | where requests wait | how the wait is known | who is refused |
//! | --- | --- | --- |
//! | for the CPU, once they have started | from their number, and the pace at which they leave or their measured waits | the newcomers of a team whose share wouldn't reach them soon |
//! | for a write lock whose holders need the CPU | likewise | that database's new writers |
//! | to be started at all, in a flood of short ones | from the time of their arrival | those that have waited long |
//!
//! A transaction's long statements can't be refused, so while they make up the backlog its short `BEGIN` is.
//!
//! Waits for pages, for the log or for a client that holds a lock are no backlog, and refuse nobody.
//!
//! Invariants:
//!
//! - A request is turned away only before it has asked to commit, and its work is then dropped. So it never commits.
//! - A request that is [`Standing::Continues`] is never turned away.
//! - A seat is given back at every wait, and is taken back from a holder that is stuck. So nothing waits in a circle.
//!
//! `backlog`, `waits` and `schedule` decide, from the times that they are given. `gate` adds the clocks and the lock, and
//! `request` follows one request. See journal/decisions/operations/overload.md.

mod backlog;
mod gate;
mod request;
mod schedule;
mod waits;

pub use crate::gate::{Gate, Strain, Tenant};
pub use crate::request::{Denial, Pass, Runner, Standing, keep, leave_open, wait_for_lock, wait_in_line};
