//! The catalog's state machine, and the decisions of its leader. Neither does I/O or reads a clock.
//!
//! The state is one ordered [`Table`] of bytes: redb in the catalog role, a `BTreeMap` in tests. [`apply`]
//! runs one [`Op`] on it, [`read`] answers questions about it, and [`leader`] decides who is dead, where work goes
//! and what each row needs. An op names what it replaces, so a repeated or late copy of it changes nothing.

pub mod absentees;
mod ahead;
mod audit;
pub mod backup;
pub mod budgets;
pub mod changes;
mod crashes;
mod ends;
mod entry;
mod hold;
mod machine;
mod musts;
mod records;
mod verdict;

mod homes;
mod hosts;
pub mod hours;
mod identity;
mod keyring;
mod keys;
pub mod leader;
mod ledger;
mod loans;
mod migrations;
mod names;
mod namesakes;
mod nodes;
mod op;
mod pauses;
mod pins;

mod quota;
pub mod read;
mod rewinds;

mod secrets;
mod siblings;
mod spent;
mod stamps;
pub mod stops;
mod table;
pub mod terms;
mod trash;
mod version;
pub mod zones;

pub use ahead::likely_keys;
pub use audit::{AUDIT_QUEUE_LENGTH, archive};
pub use entry::{Entry, duties, duties_beyond};
pub use homes::Housing;
pub use keys::{Duty, is_dense};
pub use records::{Backup, NodeRecord};

pub use machine::apply;
pub use op::{Op, Outcome, RowChange};
pub use table::{MemoryTable, Table, TableMut};
