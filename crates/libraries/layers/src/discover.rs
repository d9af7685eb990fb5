//! Finds heads in the store with no catalog row to name them, for rebuilding a lost catalog.

use tidewell_core::{DatabaseId, Format, Generation, HeadRef, ObjectRef, PinId, Position, checksum};

use crate::head::Root;
use crate::object::{ObjectId, upload_pin};
use crate::{Error, Head, Point, Result, Store};

/// The prefix of every database's objects.
pub const ROOT: &str = "db/";

fn database_of(key: &str) -> Option<DatabaseId> {
    key.strip_prefix(ROOT)?.split_once('/')?.0.parse().ok()
}

/// The database that a head or a pack belongs to, and the generation that wrote it.
pub fn written_by(key: &str) -> Option<(DatabaseId, Generation)> {
    let database = database_of(key)?;
    Some((database, ObjectId::parse(database, key)?.generation))
}

/// The database and the pin that a large transaction's object belongs to.
pub fn uploaded_under(key: &str) -> Option<(DatabaseId, PinId)> {
    let database = database_of(key)?;
    Some((database, upload_pin(database, key)?))
}

/// The root that starts at `at`, and where the part that a reference covers ends.
fn root_at(bytes: &[u8], at: usize) -> Option<(Root, usize)> {
    let (root, rest) = Root::decode_first(bytes.get(at..).filter(|it| it.starts_with(&Root::MAGIC))?).ok()?;
    // Its length follows it.
    Some((root, bytes.len() - rest.len() + size_of::<u32>()))
}

impl Head {
    /// The reference to the object at `key`, if it is a head whose records and snapshot are all there.
    pub async fn discover(
        store: &Store,
        database: DatabaseId,
        key: &str,
        floor: Position,
    ) -> Result<Option<HeadRef>> {
        let check = async {
            let bytes = store.get(key).await?;
            let is_own = |(root, end): &(Root, usize)| {
                Some(root.id) == ObjectId::parse(database, key)
                    && end + root.ledger_length as usize == bytes.len()
            };
            let Some((root, end)) = (0..bytes.len()).rev().filter_map(|at| root_at(&bytes, at)).find(is_own)
            else {
                return Ok(None);
            };
            let Point { position, page_count, .. } = root.epoch.end();
            let object =
                ObjectRef { key: key.to_owned(), length: end as u64, checksum: checksum(&bytes[..end]) };
            let due = Some(HeadRef::DUE_AT_ONCE);
            let mut reference = HeadRef {
                object,
                position,
                floor,
                page_count,
                stored_bytes: 0,
                due,
                signposts: root.signposts,
            };
            let head = Self::open(store, database, &reference).await?;
            head.view(position).await?;
            reference.stored_bytes = head.ledger().await?.needed_bytes() + bytes.len() as u64;
            Ok(Some(reference))
        };
        match check.await {
            Err(Error::Missing(_) | Error::Damaged { .. }) => Ok(None),
            found => found,
        }
    }

    /// Whether `later` gives up a pack that a branch made from `earlier`, at one of these positions, would use.
    ///
    /// If `earlier` is gone, then its successor was recorded, and every head since has known of its branches.
    pub async fn is_undercut(
        store: &Store,
        database: DatabaseId,
        [earlier, later]: [&HeadRef; 2],
        branches: &[Position],
    ) -> Result<bool> {
        let check = async {
            let earlier = Self::open(store, database, earlier).await?;
            let ledger = Self::open(store, database, later).await?.whole_ledger().await?;
            for &position in branches {
                let reader = earlier.shelf.reader(earlier.epoch_at(position).await?.snapshot).await?;
                if reader.snapshot.own_packs().any(|pack| !ledger.needs(pack.id)) {
                    return Ok(true);
                }
            }
            Ok(false)
        };
        match check.await {
            Err(Error::Missing(_) | Error::Damaged { .. } | Error::OutsideHistory { .. }) => Ok(false),
            found => found,
        }
    }
}
