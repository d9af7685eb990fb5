//! Lets a dump name a collation that we lack, as a file may.
//!
//! Nothing may be sorted by it. An index in another order would miss rows, once an export came to a program that has it.

use std::cell::Cell;

use anyhow::{Result, bail};
use rusqlite::Connection;

thread_local! {
    static USED: Cell<Option<String>> = const { Cell::new(None) };
}

pub fn stand_in(database: &Connection, name: &str) -> rusqlite::Result<()> {
    let owned = name.to_owned();
    database.create_collation(name, move |a, b| {
        USED.set(Some(owned.clone()));
        a.cmp(b)
    })
}

/// Due after each statement.
pub fn check_unused() -> Result<()> {
    let Some(name) = USED.take() else { return Ok(()) };
    bail!(
        "it compares values by the collation {name:.100}, which is absent, so import the database's file instead"
    )
}
