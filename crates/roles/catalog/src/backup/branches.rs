//! Holds the packs that branches use, whichever heads a rebuild has given their ancestors.
//!
//! A pin holds a position, and two heads may keep one position in different objects. So a pin gets a position only if the
//! head's snapshot there is seen to have the packs. Any other is [`Pin::UNPLACED`].

use tidewell_catalog_state::backup::pin_ancestor;
use tidewell_catalog_state::{TableMut, read};
use tidewell_core::{DatabaseId, Generation, Timestamp};
use tidewell_layer_format::Error;
use tidewell_layer_reader::Store;
use tidewell_layer_writer::{Candidate, Packs};
use tidewell_wire::row::Pin;

use super::insist;

/// Gives whether the ancestor has all the packs. It is pinned even if not, since it may have the rest.
pub async fn pin_packs(
    store: &Store,
    table: &mut impl TableMut,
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
pub async fn pin_again(store: &Store, table: &mut impl TableMut, now: Timestamp, ancestor: DatabaseId) {
    for (child, _) in read::branches(table, ancestor) {
        match read::borrowed(table, child).remove(&ancestor).flatten() {
            Some(lent) => {
                let signposts = read::row(table, child).and_then(|row| row.head?.signposts);
                pin_packs(store, table, now, [child, ancestor], &Packs::of_loan(&lent, signposts)).await;
            }
            None => pin_ancestor(table, now, child, ancestor, Pin::UNPLACED),
        }
    }
}
