//! Stores a [push](tidewell_hrana::push) whole and once, or not at all.
//!
//! A push looks like a batch, but it is a list of finished changes. So its foreign keys count only at its end, and its first
//! failure rolls it back. It leaves the rows that an ordinary client would leave by the same changes, or it stores nothing.
//!
//! `repeats` finds what has run before, and `apply` runs the rest. `actions` deals with children whose parents go,
//! `rowids` with tables that have no key, `triggers` with what those write, `displaced` with the rows that a `REPLACE`
//! removes, `unmuted` with copies that still run their triggers, and `garbled` with clients' mistakes.
//! A refused change comes again with every later push, so checks wait for the end if they can, where a further write may have
//! cured them. See journal/decisions/clients/pushes.md.

mod actions;
mod apply;
mod change;
mod displaced;
mod garbled;
mod keys;
mod notes;
mod piece;
mod pushing;
mod receipt;
mod refusal;
mod repeats;
mod rowids;
mod steps;
mod triggers;
mod unmuted;

pub use change::sql_of;
pub use piece::{Arrival, run_piece};
pub use pushing::Pushing;
pub use receipt::claim_marks;
pub use repeats::Pushers;
pub use steps::{Steps, Target};
