//! Carries a database's lost transactions from the compute that gives it up to the one that wakes it.
//!
//! That one may not even be running yet. Few databases leave with any, so the list has a key of its own.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidewell_core::{DatabaseId, Format, Term, Timestamp};
use tidewell_wire::catalog::LostStream;
use tidewell_wire::row::Row;

use crate::op::{Verdict, require};
use crate::table::load;
use crate::{Table, TableMut, keys};

/// Longer than a gateway holds a request that came soon after the loss.
const AGE_MAX: Duration = Duration::from_secs(60);

#[derive(Serialize, Deserialize)]
struct Record {
    term: Term,
    /// When the losses had the ages that they give.
    noted: Timestamp,
    losses: Vec<LostStream>,
}

impl Format for Record {
    const NAME: &'static str = "list of lost transactions";
    const MAGIC: [u8; 4] = *b"TWlt";
    const VERSION: u16 = 1;
}

/// Those that the next primary is to inherit.
pub fn losses(table: &impl Table, database: DatabaseId, now: Timestamp) -> Vec<LostStream> {
    let Some(Record { noted, losses, .. }) = load(table, &keys::losses(database)) else { return Vec::new() };
    let since = Duration::from_millis(now.0.saturating_sub(noted.0));
    let aged = losses.into_iter().map(|loss| LostStream { age: loss.age + since, ..loss });
    aged.filter(|loss| loss.age < AGE_MAX).collect()
}

pub(crate) fn note(
    table: &mut impl TableMut,
    now: Timestamp,
    row: &Row,
    term: Term,
    losses: Vec<LostStream>,
) -> Verdict {
    require(row.term <= term)?;
    let key = keys::losses(row.id);
    if losses.is_empty() {
        table.delete(&key);
    } else if load::<Record>(table, &key).is_none_or(|known| known.term != term) {
        table.put(&key, &Record { term, noted: now, losses }.encode());
    }
    Ok(())
}
