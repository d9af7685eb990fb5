//! Getting a request to the compute that holds its database, through wakes and fail-overs.
//!
//! `routes` remembers where databases are and merges lookups. `admission` queues or refuses wakes,
//! and `peeks` finds out which requests are wakes.
//! `peers` makes calls and notices a compute that has stopped answering. `deliver` joins them, and holds
//! the rules for trying again. `second_try` sends a late wake to another compute. `outlook` keeps what a write
//! needs in order to be sent again.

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
