//! Orders a database's overlapping transactions, so that they wait where they would have conflicted.
//!
//! Before each request, a transaction says what its statements will be told and will write: its [`Claim`]s. It then goes
//! *behind* each open transaction that it would spoil or be spoiled by, and then, if it adds rows, behind each that adds to the same table.
//! That last line is the *convoy*, which makes rowids commit in order. A transaction commits only once all those ahead of
//! it have ended. It waits sooner only if one of them will change what it is about to be told.
//!
//! Nobody goes behind a transaction that is behind it, so no cycle of waits can form. The order that was left out then
//! costs one of the two a conflict. To make that rare, each database learns what its transactions go on to do.
//!
//! All of this is advice. Nothing here fails a transaction or lets one commit: its replay decides that.
//! See journal/decisions/commits/claims.md.
//!
//! | modules | job |
//! | --- | --- |
//! | `ticket` | what a stream holds, and how it waits |
//! | `rowids` | gives out rowids in the convoy's order |
//! | `door` | makes a crowd of large transactions take turns |
//! | `order` | who is behind whom, and who must wait |
//! | `member` | one transaction |
//! | `habits`, `recent` | what transactions have gone on to do, and what they have lately written |
//! | `held` | one transaction's claims, indexed |
//! | `claim` | what a statement asks for |

mod claim;
mod door;
mod habits;
mod held;
mod member;
mod order;
mod recent;
mod rowids;
mod ticket;

pub use claim::{Claim, Columns, Key, Shape, Statement, Table, digest};
pub use member::{Aim, Step};
pub use ticket::{Claims, Ticket};
