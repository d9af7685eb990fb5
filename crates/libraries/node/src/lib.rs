//! What every node has: identity, logs, metrics, heartbeats, and clients for the catalog and the store.
//!
//! A role calls [`Node::start`], builds its state and its `Router`, calls [`Node::serve`], and reports itself
//! ready through [`Node::report`] once it has recovered.

mod args;
mod atlas;
mod catalog;
mod clock;
mod confinement;
mod cpu;
mod credentials;
mod disk;
mod errands;
mod heartbeat;
mod helper;
mod identity;
mod joined;
mod key_renewal;
mod late_uploads;
mod link_state;
mod links;
mod logs;
pub mod metrics;
mod name;
mod node;
mod notes;
mod read_leases;
mod remembered;
mod restart;
mod rosters;
mod stamp;
mod start;
mod store;
mod store_access;
mod store_check;
mod store_keys;
mod supervision;
mod team_epochs;
mod timekeeping;
mod version;
mod view;
mod witness;

pub use args::NodeArgs;
pub use catalog::{Catalog, Delivered};
pub use confinement::{bequest, confine};
pub use credentials::{Credentials, RoleCredentials, RotationStep, StoreAccess, StoreKeys, TokenSecret};
pub use disk::{create_atomically, read_label, write_atomically, write_in_place};
pub use errands::help;
pub use helper::{HELPER_COMMAND, nameless_file, read_named_file};
pub use late_uploads::Uploading;
pub use logs::{flush_log, refuse};
pub use node::Node;
pub use read_leases::ask_or_outwait;
pub use restart::{is_disk_fault, recover_from, start_again};
pub use store::StoreArgs;
pub use store_check::{CHECK_FOLDER, probe_key};
pub use team_epochs::{TEAM_LEASE, TeamEpochs, TeamReading};
pub use version::recorded_version;
