//! What one database's SQL may use of a process: threads, CPU time, memory and temporary space.
//!
//! A [`Budget`] holds the accounts, and a [`Config`] the limits. Blocking work runs on a [`fiber`], which charges it to its
//! budget, makes it share its thread, and lets it wait for a future. Nothing here knows SQLite.

mod allowance;
mod budget;
mod config;
pub mod fiber;
mod gaps;
mod keepers;
mod meter;
pub mod spill;
mod stopwatch;

pub use allowance::{Allowance, QUERIES_A_PERIOD, Reach};
pub use budget::{Budget, Reservation, Teams, process_memory_bytes};
pub use config::Config;
pub use keepers::{Changes, Keepers};
pub use meter::{Predictor, PrefetchMeter};
pub use stopwatch::Stopwatch;
