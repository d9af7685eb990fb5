//! What Tidewell knows of SQL without SQLite, which does all the parsing.
//!
//! This finds where statements end, tells their kinds apart, and says what a request would do to a transaction. Every role
//! that must know whether a request writes or commits asks here. [`SessionState`] is what a stream carries between requests.

mod alter_column;
mod copying;
mod ddl;
mod failed_dump;
pub mod guess;
mod insert;
mod kind;
mod muting;
mod new_functions;
pub mod optimizers;
pub mod pragmas;
mod reprinted;
mod rows;
mod state;
mod tokens;
mod verbs;
mod work;

pub use alter_column::{AlterColumn, Definition, quoted};
pub use copying::{Copying, Term, inserted_table};
pub use ddl::Table;
pub use ddl::{SavepointStep, TableChange, TableName};
pub use failed_dump::failed_dump_refusal;
pub use insert::{Columns, Insert, ROWID_FUNCTION};
pub use kind::{Kind, deletes_or_drops, is_plain_begin, no_statement, only_statement, statements};
pub use muting::{Trigger, hide_virtual_table};
pub use new_functions::{NEW_FUNCTIONS, TooNew, too_new};
pub use reprinted::{check_reprinted, check_reprinting};
pub use rows::Rows;
pub use state::{Counters, SessionState};
pub use tokens::{Token, Tokens, comment_refusal, tokens};
pub use verbs::{begins_with_lock, may_begin, may_commit, script_verb, verb};
pub use work::{Place, Text, Work};
