//! Finds the pieces that a restore makes a database depend on anew, and reads them before the restore commits.
//!
//! A snapshot goes on listing the blocks of pages that are free, or that later records have replaced. So a listed block may be
//! garbled while every row can be read. Two rules follow:
//!
//! - A restore reads each block that the present state isn't known to use wholly, since its rows may come back from there.
//! - Damage refuses it only if the target has a page in use there, and the present state isn't known to have the same damage.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::try_join_all;
use tidewell_core::{PageNo, Suspect};
use tidewell_layer_format::{Error, Extent, GroupKey, Result, Sheet};
use tidewell_layer_reader::{Reader, Shelf, View};

use crate::audit::{Audit, pieces};

/// How many of its group's pages a state reads from a block.
#[derive(Clone, Copy, PartialEq)]
enum Use {
    All,
    Some,
    None,
}

/// The pieces of a target whose damage doesn't refuse a restore.
pub(crate) struct Excused(BTreeSet<Extent>);

impl Excused {
    pub fn covers(&self, error: &Error) -> bool {
        error.suspect().filter(|_| error.is_damage()).is_some_and(|suspect| {
            let is_there = |piece: &Extent| suspect.piece.is_none_or(|(offset, _)| offset == piece.offset);
            self.0.iter().any(|piece| piece.object == suspect.into() && is_there(piece))
        })
    }
}

/// `present` is the state that the restore would replace, unless damage keeps that from being loaded.
pub(crate) async fn read(
    shelf: &Shelf,
    present: Result<View>,
    target: &View,
    suspects: &BTreeSet<Suspect>,
) -> Result<Excused> {
    let uses_of_present = async {
        let present = present?;
        let (reader, changed) =
            unless_damaged(present.differences().await)?.unwrap_or((present.reader.clone(), BTreeSet::new()));
        // A rehearsal shows that it is getting on by its handle's reads.
        let present = View { reader: Reader { store: shelf.store.clone(), ..present.reader }, ..present };
        uses(&reader, &free_pages(&present, &reader).await?, &changed).await
    };
    let present = unless_damaged(uses_of_present.await)?.unwrap_or_default();
    let (reader, _) = target.differences().await?;
    reader.load_parts().await?;
    let is_no_worse = |piece: &Extent| match present.get(piece) {
        Some(Use::All) => true,
        Some(Use::Some) => suspects.iter().any(|&suspect| piece.object == suspect.into()),
        Some(Use::None) | None => false,
    };
    let (mut excused, mut returning): (BTreeSet<_>, BTreeSet<_>) =
        pieces(&reader.snapshot).into_iter().partition(is_no_worse);
    let mut audit = Audit::default();
    if unless_damaged(audit.read(shelf, returning.iter().copied()).await)?.is_some() {
        return Ok(Excused(excused));
    }
    let uses = uses(&reader, &free_pages(target, &reader).await?, &BTreeSet::new()).await?;
    excused.extend(returning.extract_if(.., |piece| uses.get(piece) == Some(&Use::None)));
    let mut outcome = audit.read(shelf, returning).await;
    // A suspect would stop the database, which a refused restore must leave as it was.
    let unused = Excused(present.into_iter().filter(|it| it.1 == Use::None).map(|it| it.0).collect());
    if outcome.as_ref().is_err_and(|error| unused.covers(error))
        && let Err(Error::Damaged { suspect, .. }) = &mut outcome
    {
        *suspect = None;
    }
    outcome.map(|()| Excused(excused))
}

fn unless_damaged<T>(outcome: Result<T>) -> Result<Option<T>> {
    match outcome {
        Err(error) if error.is_damage() => Ok(None),
        outcome => outcome.map(Some),
    }
}

/// The pages that a state does without.
#[derive(Default)]
struct Free {
    pages: BTreeSet<PageNo>,
    /// The page at which damage has cut the free list short, and how many free pages are unknown for that.
    cut: Option<(PageNo, usize)>,
    /// Damage hides some or all of the free list.
    is_partial: bool,
}

/// The pages of the snapshot under a view that lie past the view's end or on its free list.
async fn free_pages(view: &View, under: &Reader) -> Result<Free> {
    let outline = &under.snapshot.outline;
    let mut free = Free::default();
    let read = async |page: PageNo| match (1..=view.page_count()).contains(&page.0) {
        true => unless_damaged(view.read(page).await),
        false => Ok(None),
    };
    let numbers = |bytes: &[u8]| Vec::from_iter(bytes.as_chunks().0.iter().map(|&it| u32::from_be_bytes(it)));
    // Page 1 has the number of the list's first page, and then the count of all free pages.
    let first = read(PageNo(1)).await?;
    free.is_partial = first.is_none() && view.page_count() > 0;
    if let Some((shape, first)) = outline.shape.and_then(|shape| shape.overflow).zip(first)
        && let [mut next, all, ..] = numbers(&first[shape.free_list_offset.into()..])[..]
    {
        while next != 0 && free.pages.insert(PageNo(next)) {
            let Some(list) = read(PageNo(next)).await? else {
                free.cut = Some((PageNo(next), (all as usize).saturating_sub(free.pages.len())));
                free.is_partial = true;
                break;
            };
            // Each page of the list has the next one's number, a count, and so many free pages' numbers.
            let list = numbers(&list);
            free.pages.extend(list[2..].iter().take(list[1] as usize).copied().map(PageNo));
            next = list[0];
        }
    }
    free.pages.extend((view.page_count() + 1..=outline.page_count).map(PageNo));
    Ok(free)
}

/// Each piece of a snapshot, with its use by a state that has freed some pages, and has changed others.
/// A block is left out if damage to the free list or to the directory hides its use.
async fn uses(reader: &Reader, free: &Free, changed: &BTreeSet<PageNo>) -> Result<BTreeMap<Extent, Use>> {
    reader.load_parts().await?;
    let snapshot = &reader.snapshot;
    let unused = || {
        free.pages.union(changed).copied().filter(|page| (1..=snapshot.outline.page_count).contains(&page.0))
    };
    let sheet = async |number| match snapshot.sheet_extent(number) {
        Some(extent) => unless_damaged(reader.sheet(extent).await).map(|sheet| (number, sheet)),
        None => Ok((number, Some(Sheet::blank().into()))),
    };
    let numbers: BTreeSet<_> = unused().map(Sheet::number).collect();
    let sheets = BTreeMap::from_iter(try_join_all(numbers.into_iter().map(sheet)).await?);
    // A change may be stored as a difference from the block's page, so only free pages count.
    let mut counts = BTreeMap::<GroupKey, usize>::new();
    for page in unused() {
        if let Some(sheet) = &sheets[&Sheet::number(page)] {
            // The unknown pages were probably freed along with the one that lists them, so they count for its group.
            let unknown = free.cut.filter(|cut| cut.0 == page).map_or(0, |cut| cut.1);
            *counts.entry(sheet.home(page, reader.size())).or_default() +=
                usize::from(free.pages.contains(&page)) + unknown;
        }
    }
    let is_whole = !free.is_partial && sheets.values().all(Option::is_some);
    let use_of = |group| match counts.get(&group) {
        Some(&count) if count >= snapshot.table.members(group) => Some(Use::None),
        Some(_) => is_whole.then_some(Use::Some),
        None => is_whole.then_some(Use::All),
    };
    let blocks =
        snapshot.table.rows().filter_map(|row| Some((snapshot.layer(row).extent, use_of(row.group)?)));
    Ok(blocks.chain(snapshot.sheet_extents().into_values().map(|sheet| (sheet, Use::All))).collect())
}
