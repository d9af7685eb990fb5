//! The cluster's id, and the emptying of a table that is to be rebuilt.

use serde::{Deserialize, Serialize};
use tidewell_core::{ClusterId, Format};

use crate::table::{collect_from, load};
use crate::verdict::{Verdict, require};
use crate::{Table, TableMut, keys, records};

/// As many as the disk takes in one flush.
const CLEAR_KEYS: usize = 4096;

#[derive(Serialize, Deserialize)]
struct StoredCluster(ClusterId);

impl Format for StoredCluster {
    const NAME: &'static str = "cluster id";
    const MAGIC: [u8; 4] = *b"TWci";
    const VERSION: u16 = 1;
}

/// Absent until just after the catalog is founded.
pub fn cluster(table: &impl Table) -> Option<ClusterId> {
    load(table, keys::CLUSTER).map(|StoredCluster(cluster)| cluster)
}

pub fn is_empty(table: &impl Table) -> bool {
    collect_from(table, b"", b"", 1, |_, _| ()).is_empty()
}

pub(crate) fn identify(table: &mut impl TableMut, id: ClusterId) -> Verdict {
    require(cluster(table).is_none_or(|known| known == id))?;
    table.put(keys::CLUSTER, &StoredCluster(id).encode());
    Ok(())
}

pub(crate) fn clear(table: &mut impl TableMut, era: Option<u64>) -> Verdict {
    require(records::backup(table).is_none_or(|backup| Some(backup.era) == era))?;
    table.delete(keys::BACKUP);
    for key in collect_from(table, b"", b"", CLEAR_KEYS, |key, _| key.to_vec()) {
        table.delete(&key);
    }
    Ok(())
}
