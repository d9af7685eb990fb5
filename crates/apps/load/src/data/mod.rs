//! Databases whose right answers are known without a second copy of them.

pub mod dataset;
pub mod events;
pub mod field;
pub mod fill;
pub mod ledger;
pub mod schema;
pub mod stream;
pub mod tree;
