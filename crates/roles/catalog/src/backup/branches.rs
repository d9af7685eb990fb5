//! Holds the packs that branches use, whichever heads a rebuild has given their ancestors.
//!
//! A pin holds a position, and two heads may keep one position in different objects. So a pin gets a position only if the
//! head's snapshot there is seen to have the packs. Any other is [`Pin::UNPLACED`].

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, stream};
use tidewell_catalog_state::backup::pin_ancestor;
use tidewell_catalog_state::{TableMut, read};
use tidewell_core::{DatabaseId, Generation, Position, Timestamp};
use tidewell_layer_format::Error;
use tidewell_layer_reader::Store;
use tidewell_layer_writer::{Candidate, Packs};
use tidewell_wire::row::{Pin, Row};

use crate::retry::insist;

const PLACINGS_IN_FLIGHT: usize = 64;
/// How many branches' loans are in memory at once.
const LOANS_AT_ONCE: usize = 4096;

/// Pins each branch's packs of an ancestor. Gives the branches whose ancestor lacks some. It is pinned even then, since it
/// may have the rest. Siblings that use the same packs share one look at the store.
pub async fn pin_packs(
    store: &Store,
    table: &mut impl TableMut,
    now: Timestamp,
    used: &[([DatabaseId; 2], &Packs)],
) -> BTreeSet<DatabaseId> {
    let distinct = BTreeSet::from_iter(used.iter().map(|&([_, ancestor], packs)| (ancestor, packs)));
    let placings = distinct.into_iter().filter_map(|(ancestor, packs)| {
        let row = read::row(table, ancestor)?;
        Some(async move { ((ancestor, packs), Box::pin(place(store, &row, packs)).await) })
    });
    let placings = Vec::from_iter(placings);
    let places: BTreeMap<_, _> = stream::iter(placings).buffer_unordered(PLACINGS_IN_FLIGHT).collect().await;
    let mut lacking = BTreeSet::new();
    for &([child, ancestor], packs) in used {
        let place = places.get(&(ancestor, packs));
        place.inspect(|(position, _)| pin_ancestor(table, now, child, ancestor, *position));
        lacking.extend(place.is_none_or(|(_, has_all)| !has_all).then_some(child));
    }
    lacking
}

/// The position that holds these packs of a row's, and whether it has them all.
async fn place(store: &Store, row: &Row, packs: &Packs) -> (Position, bool) {
    // A deleted one may have been trimmed of its head.
    let head = row.head.as_ref().filter(|_| !row.deleted);
    let place = || async {
        let found = Candidate::find(store, row.id, head, Generation(u64::MAX)).await?;
        let (position, is_intact) = match found.heads.first() {
            Some(head) => (head.position_using(packs).await?, head.is_intact),
            None => (None, false),
        };
        let has_all = position.is_some() && is_intact || packs.are_in(store, row.id).await?;
        Ok::<_, Error>((position.unwrap_or(Pin::UNPLACED), has_all))
    };
    insist("read a branch's ancestor", place).await
}

/// Places the pins that the backup has on an ancestor, by their loans. A loan may list more than its branch still uses.
pub async fn pin_again(store: &Store, table: &mut impl TableMut, now: Timestamp, ancestor: DatabaseId) {
    for branches in read::branches(table, ancestor).chunks(LOANS_AT_ONCE) {
        let mut loans = Vec::new();
        for &(child, _) in branches {
            match read::borrowed(table, child).remove(&ancestor).flatten() {
                Some(lent) => {
                    let signposts = read::row(table, child).and_then(|row| row.head?.signposts);
                    loans.push((child, Packs::of_loan(&lent, signposts)));
                }
                None => pin_ancestor(table, now, child, ancestor, Pin::UNPLACED),
            }
        }
        let used = Vec::from_iter(loans.iter().map(|(child, packs)| ([*child, ancestor], packs)));
        pin_packs(store, table, now, &used).await;
    }
}
