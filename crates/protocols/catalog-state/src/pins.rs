//! Pins, which hold a database's history or uploads against deletion.
//!
//! A branch pins its parent and every ancestor that the parent pins, until it has said which of them it
//! [borrows from](crate::loans). [Siblings](crate::siblings) share their pins.
//! The catalog drops the other kinds itself once they are spent, so that a holder that dies leaks nothing.

use tidewell_core::DatabaseId;

use crate::table::collect;
use crate::{Table, keys};

pub(crate) fn ancestors(table: &impl Table, branch: DatabaseId) -> Vec<DatabaseId> {
    collect(table, &keys::ancestors_of(branch), |key, _| keys::last_id(key))
}
