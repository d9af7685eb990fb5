//! The fault run: Tidewell's promises, checked from outside.
//!
//! A [`workload`] sends transactions and management calls through gateways, and keeps a [`record`] of each with
//! its answer. Meanwhile the [`nemesis`] harms the processes, links and disks of a [`lab`] cluster. Afterwards
//! [`check`] reads the record alone, and compares it with the promises and with a [`model`] of the data.
//!
//! The workload and the check need only gateway URLs, so they also serve on real machines, with faults from
//! elsewhere. Nothing here links to the code that it checks.

pub mod check;
pub mod client;
pub mod gaps;
pub mod lab;
pub mod library;
pub mod model;
pub mod nemesis;
mod patience;
mod promise;
pub mod record;
pub mod run;
pub mod scene;
mod statement;
pub mod workload;

pub use patience::{PATIENCE, REPLICA_LAG_MS, patiently, sleep_ms};
