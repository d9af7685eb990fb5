//! Stores a [push](tidewell_hrana::push) whole and once, or not at all.
//!
//! A push looks like a batch, but it is a list of finished changes. So its foreign keys count only at its end, and its first
//! failure rolls it back. Each change runs at once and in order, with its triggers and actions, as an ordinary client's would.
//! Where its bytes could stand for statements that leave different rows, the push is refused. That goes by whether a trigger
//! exists, and never by what it would do.
//!
//! `repeats` finds what has run before, and `apply` runs the rest. Four modules each judge one ambiguous form: `upserts` an
//! insert that finds its key, `displaced` a write after a deletion, `lag` a change that meets the push's own effects, and
//! `rowids` a change by rowid. `triggers` says what belongs to the server, `unmuted` finds copies that run their own
//! triggers, and `garbled` clients' mistakes. See journal/decisions/clients/one-rule-for-pushes.md.

mod apply;
mod change;
mod displaced;
mod garbled;
mod lag;
mod notes;
mod piece;
mod pushing;
mod receipt;
mod refusal;
mod repeats;
mod rowids;
mod steps;
mod table;
mod triggers;
mod unmuted;
mod upserts;

pub use change::sql_of;
pub use piece::{Arrival, run_piece};
pub use pushing::Pushing;
pub use receipt::claim_marks;
pub use repeats::Pushers;
pub use steps::{Steps, Target};
