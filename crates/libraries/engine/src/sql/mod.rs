//! What the engine knows of SQL itself. SQLite does all the parsing; this only finds where statements end, tells
//! their kinds apart, and decides what they may do.

pub mod allowed;
mod alter_column;
mod arguments;
mod ddl;
mod kind;
mod policy;
pub mod pragmas;
pub mod text;
mod tokens;

pub use alter_column::{AlterColumn, Definition, quoted};
pub use arguments::bind;
pub use ddl::{SavepointStep, TableChange, sets_foreign_keys};
pub use kind::{Kind, mentions_integrity_check, statements};
pub use policy::{Mode, Policy, Table};
pub use tokens::{Token, tokens};
