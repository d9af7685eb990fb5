//! What the engine knows of SQL itself. SQLite does all the parsing; this only finds where statements end, tells
//! their kinds apart, and decides what they may do.

pub mod allowed;
mod alter_column;
mod arguments;
mod copying;
mod ddl;
mod insert;
mod kind;
pub mod optimizers;
mod policy;
pub mod pragmas;
pub mod reals;
mod reprinted;
pub mod text;
mod tokens;

pub use alter_column::{AlterColumn, Definition, quoted};
pub use arguments::bind;
pub use copying::{Copying, Term, inserted_table};
pub use ddl::{SavepointStep, TableChange, TableName};
pub use insert::{Columns, Insert, ROWID_FUNCTION};
pub use kind::{Kind, deletes_or_drops, is_plain_begin, no_statement, only_statement, statements};
pub use policy::{Mode, Policy, Table, Write};
pub use reprinted::{check_reprinted, check_reprinting};
pub use tokens::{Token, Tokens, comment_refusal, tokens};
