//! Finds the compute that holds a database, for [`crate::deliver`] to get a request there.
//!
//! `routes` remembers where databases are and merges lookups. `admission` queues or refuses wakes,
//! and `peeks` finds out which requests are wakes.
//! `peers` makes calls and notices a compute that has stopped answering. `outlook` keeps what a write needs in order to
//! be sent again.

mod admission;
mod backoff;
mod computes;
mod destination;
mod outlook;
mod peeks;
mod peers;
pub mod routes;

pub use backoff::Backoff;
pub use destination::{DATABASE_ID, Destination, Meant};
pub use peers::{Peers, Pending};
pub use routes::Routes;
