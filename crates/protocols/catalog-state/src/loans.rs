//! Which of an ancestor's objects a branch uses.
//!
//! An intended branch pins every ancestor that its parent pins. It lists what it uses as it is created, and whenever that has
//! shrunk, which it alone can do. An ancestor that lends it nothing is unpinned, so a branch's pins don't grow with its
//! depth. A deleted ancestor is *trimmed*: it keeps the listed objects, and no others.

use serde::{Deserialize, Serialize};
use tidewell_core::{DatabaseId, Format, Lent, PinId};
use tidewell_wire::catalog::{Borrowed, Remains};

use crate::entry::Grave;
use crate::pins::ancestors;
use crate::table::load;
use crate::{Table, TableMut, keys, records, siblings};

#[derive(Serialize, Deserialize)]
struct StoredLoan(Lent);

impl Format for StoredLoan {
    const NAME: &'static str = "loan";
    const MAGIC: [u8; 4] = *b"TWln";
    const VERSION: u16 = 1;
}

pub(crate) fn loan(table: &impl Table, owner: DatabaseId, pin: PinId) -> Option<Lent> {
    load(table, &keys::loan(owner, pin)).map(|StoredLoan(lent)| lent)
}

pub(crate) fn put(table: &mut impl TableMut, owner: DatabaseId, pin: PinId, lent: Lent) {
    table.put(&keys::loan(owner, pin), &StoredLoan(lent).encode());
}

pub fn borrowed(table: &impl Table, branch: DatabaseId) -> Borrowed {
    let lent_by = |owner| (owner, loan(table, owner, siblings::pin_id(table, branch, owner)));
    ancestors(table, branch).into_iter().map(lent_by).collect()
}

pub fn remains(table: &impl Table, database: DatabaseId) -> Option<Remains> {
    let entry = records::entry(table, database).filter(|entry| entry.pinned)?;
    let mut lent = records::pins(table, database).into_iter().map(|pin| loan(table, database, pin.id));
    let lent = lent.try_fold(Lent::new(), |mut all, lent| {
        all.extend(lent?);
        Some(all)
    });
    Some(Remains {
        changes: if let Some(Grave::Untrimmed(changes)) = entry.grave { changes } else { 0 },
        lent,
    })
}
