//! Holds the packs that branches use, whichever heads a rebuild has given their ancestors.
//!
//! A pin holds a position, and two heads may keep one position in different objects. So a pin gets a position only if the
//! head's snapshot there is seen to have the packs. Any other is [`Pin::UNPLACED`].

use std::collections::BTreeSet;

use tidewell_catalog_state::backup::{make_due, pin_ancestor};
use tidewell_catalog_state::{MemoryTable, read};
use tidewell_core::{DatabaseId, Generation, Timestamp};
use tidewell_layer_format::Error;
use tidewell_layer_reader::Store;
use tidewell_layer_writer::{Candidate, Packs};
use tidewell_wire::row::{Pin, PinPurpose};

use super::insist;
use super::salvage::has_unknown_head;

/// The most pins that one rebuild makes for databases whose ancestors are unknown, since it holds them all in memory.
pub const BLIND_PINS_MAX: usize = 1_000_000;
/// An id that is dated further ahead than this is a random one, of an earlier release.
const AHEAD_MS_MAX: u64 = 24 * 60 * 60 * 1000;

/// Gives whether the ancestor has all the packs. It is pinned even if not, since it may have the rest.
pub async fn pin_packs(
    store: &Store,
    table: &mut MemoryTable,
    now: Timestamp,
    [child, ancestor]: [DatabaseId; 2],
    packs: &Packs,
) -> bool {
    let Some(row) = read::row(table, ancestor) else { return false };
    // A deleted one may have been trimmed of its head.
    let head = row.head.as_ref().filter(|_| !row.deleted);
    let place = || async {
        let found = Candidate::find(store, ancestor, head, Generation(u64::MAX)).await?;
        let (position, is_intact) = match found.heads.first() {
            Some(head) => (head.position_using(packs).await?, head.is_intact),
            None => (None, false),
        };
        let has_all = position.is_some() && is_intact || packs.are_in(store, ancestor).await?;
        Ok::<_, Error>((position.unwrap_or(Pin::UNPLACED), has_all))
    };
    let (position, has_all) = insist("read a branch's ancestor", place).await;
    pin_ancestor(table, now, child, ancestor, position);
    has_all
}

/// Places the pins that the backup has on an ancestor, by their loans. A loan may list more than its branch still uses.
pub async fn pin_again(store: &Store, table: &mut MemoryTable, now: Timestamp, ancestor: DatabaseId) {
    for pin in read::pins(table, ancestor) {
        let PinPurpose::Branch { child, .. } = pin.purpose else { continue };
        match read::borrowed(table, child).remove(&ancestor).flatten() {
            Some(lent) => {
                let signposts = read::row(table, child).and_then(|row| row.head?.signposts);
                pin_packs(store, table, now, [child, ancestor], &Packs::of_loan(&lent, signposts)).await;
            }
            None => pin_ancestor(table, now, child, ancestor, Pin::UNPLACED),
        }
    }
}

/// Pins all that a database may be a branch of, among those that are `stored`, if there is `room` for so many pins. A
/// page server gives back those that it doesn't use, once it can read its head.
pub fn pin_all_older(
    table: &mut MemoryTable,
    now: Timestamp,
    child: DatabaseId,
    stored: &BTreeSet<DatabaseId>,
    room: &mut usize,
) -> bool {
    // Two databases that pinned each other could never be erased.
    let latest = Timestamp(Timestamp::now().0 + AHEAD_MS_MAX);
    let birth = |id: DatabaseId| Some(id.time()).filter(|time| *time <= latest);
    let pinned = read::borrowed(table, child);
    let older = stored.iter().copied().filter(|id| birth(*id) < birth(child) && !pinned.contains_key(id));
    let older = Vec::from_iter(older.take(*room + 1));
    let Some(left) = room.checked_sub(older.len()) else { return false };
    *room = left;
    older.into_iter().for_each(|ancestor| pin_ancestor(table, now, child, ancestor, Pin::UNPLACED));
    if read::row(table, child).is_some_and(|row| !has_unknown_head(&row)) {
        make_due(table, now, child);
    }
    true
}
