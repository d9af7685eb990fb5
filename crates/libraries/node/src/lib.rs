//! What every node has: identity, logs, metrics, heartbeats, and clients for the catalog and the store.
//!
//! A role calls [`Node::start`], builds its state and its `Router`, calls [`Node::serve`], and reports itself
//! ready through [`Node::report`] once it has recovered.

mod args;
mod bucket;
mod catalog;
mod clock;
mod credentials;
mod disk;
mod heartbeat;
mod late_uploads;
pub mod metrics;
mod node;
mod store;
mod view;

pub use args::{NodeArgs, StoreArgs};
pub use catalog::Catalog;
pub use credentials::Credentials;
pub use disk::{create_atomically, write_atomically};
pub use late_uploads::Uploading;
pub use node::Node;
