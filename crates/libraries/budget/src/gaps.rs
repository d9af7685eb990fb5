//! Keeps new rows out of the gaps that reserved rowids have left.
//!
//! SQLite gives a new row its table's highest rowid plus one. Once the rows above a gap are deleted, it would fill the gap,
//! where a reader that polls with `WHERE id > ?` no longer looks. So no new row goes below the first one that followed its
//! table's last gap. The rowids from there on have no gap, so the reader misses no more rows than it would in SQLite.
//!
//! Nothing of this is stored, so it lasts only while the database is awake and has the same schema.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{Acquire, Release};

use parking_lot::Mutex;

/// The epoch and the schema's counter, for which a root names a table.
type Schema = (u64, [u8; 4]);

/// One database's.
#[derive(Default)]
pub struct Gaps {
    /// Spares most inserts the lock.
    has_any: AtomicBool,
    lowest_by_root: Mutex<(Schema, BTreeMap<u32, i64>)>,
}

impl Gaps {
    /// Due under the write lock, with the rowid that follows each table's last gap.
    pub fn note(&self, schema: Schema, above: BTreeMap<u32, i64>) {
        if !above.is_empty() {
            let (known_for, lowest) = &mut *self.lowest_by_root.lock();
            if std::mem::replace(known_for, schema) != schema {
                lowest.clear();
            }
            lowest.extend(above);
            self.has_any.store(true, Release);
        }
    }

    #[inline]
    pub fn lowest_rowid(&self, schema: Schema, root: u32) -> Option<i64> {
        self.has_any.load(Acquire).then_some(())?;
        let (known_for, lowest) = &*self.lowest_by_root.lock();
        lowest.get(&root).copied().filter(|_| *known_for == schema)
    }
}
