//! Finds the rows that each commit has changed, by comparing a database's trees before and after it.
//!
//! Nothing but the database's history is read, so no kind of statement can be missed. A commit's record says which pages
//! [lead to its changes](tidewell_core::Touched), and the comparison steps over all others. Without that word, as for a
//! `VACUUM`, a restore or a transaction too large for the log, it reads both trees whole.
//!
//! | modules | job |
//! | --- | --- |
//! | `shape` | writes some of a table's rows as Electric's messages |
//! | `filter` | has SQLite test a row against a condition |
//! | `rows` | keeps one table's changes, for all its shapes |
//! | `json`, `extent` | writes changes as clients get them, and bounds a shape's bytes |
//! | `read` | goes through commits and their tables, and stops at a place from which any reader can go on |
//! | `compare` | the rows in which two trees differ |
//! | `schema` | the tables at a position |
//! | `definitions` | what SQLite has made of their SQL |
//! | `table`, `walk` | a table's columns and key, and a way through one tree |
//! | `scratch` | a connection that works out values as the database does |
//! | `pages`, `value` | pages at each position, and the values in records |
//! | `children` | finds a few pages among an interior page's children |
//! | `history` | what is read, and how that fails |

mod children;
mod compare;
mod definitions;
mod extent;
mod filter;
mod history;
mod json;
mod pages;
mod read;
mod rows;
mod schema;
mod scratch;
mod shape;
mod table;
mod value;
mod walk;

pub use definitions::Definitions;
pub use history::{Error, History};
pub use json::Transactions;
pub use pages::Known;
pub use read::{Change, Place, Sink, Wanted, read};
pub use rows::Rows;
pub use scratch::Conventions;
pub use shape::{Messages, Selection, Shape, identifiers};
pub use table::{Row, Table};
pub use value::Value;
