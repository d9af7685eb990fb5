//! Places the leaves that have split off others, without reading their parents.
//!
//! Random keys split a leaf under nearly every lowest interior page of their index. Placing those pages anew would take
//! their images, which the store gives only with all their leaves. But a parent's difference writes its new children's
//! numbers, and its new count of children. If the two agree with the size of its group, it needn't be read.
//!
//! A leaf that this misplaces leaves two groups' sizes wrong, so their leaders are read when they next gain a child.

use std::collections::{BTreeMap, BTreeSet};

use tidewell_core::diff::{Origin, Pieces};
use tidewell_core::{FormatError, PageNo, TreeShape};
use tidewell_layer_format::{Byte, Directory, Entry, GroupKey, Manifest};

/// The leaders that have changed only by their leaves' splits, each with the leaves that join its group.
pub(crate) type Splits = BTreeMap<PageNo, BTreeSet<PageNo>>;

fn literals(steps: &[u8], page: PageNo, page_bytes: usize) -> impl Iterator<Item = &[u8]> {
    Pieces::new(steps, page, page_bytes).map_while(Result::ok).filter_map(|piece| match piece.origin {
        Origin::Literal(bytes) => Some(bytes),
        Origin::Copy(..) => None,
    })
}

/// Each run of a difference's own bytes that could be a page's number. A range leaves out the zeros that it would start with.
pub(crate) fn numbers_written(steps: &[u8], page: PageNo, page_bytes: usize) -> impl Iterator<Item = PageNo> {
    let roll = |number: &mut u32, &byte: &u8| {
        *number = *number << 8 | u32::from(byte);
        Some(PageNo(*number))
    };
    literals(steps, page, page_bytes).flat_map(move |bytes| bytes.iter().scan(0, roll).skip(1))
}

pub(crate) struct Evidence<'a> {
    pub base: &'a Manifest,
    pub shape: TreeShape,
    /// It has the sheets of the changed pages and of their sources.
    pub before: &'a Directory,
    pub page_count: u32,
    pub is_image: &'a dyn Fn(PageNo) -> bool,
}

impl Evidence<'_> {
    /// The leaves that a page has gained, if it is a leader whose difference shows that it is otherwise as it was.
    pub fn leaves_gained(
        &self,
        page: PageNo,
        change: &Entry,
    ) -> Result<Option<BTreeSet<PageNo>>, FormatError> {
        let Self { base, shape, before, page_count, is_image } = *self;
        let (size, group, kind) = (before.size, GroupKey(page.0), shape.kind_offset(page));
        // Appends land in the wake set's pages, which take no request.
        if !before.leads_subtree(page) || base.carries(page) {
            return Ok(None);
        }
        let change = change.expanded(size)?;
        let is_added = |it: &PageNo| it.0 > base.outline.page_count;
        let is_stranger = |it: &PageNo| is_added(it) || before.home(*it) != group;
        let is_still_interior = match change.byte_at(page, kind, size)? {
            Byte::Known(kind) => shape.interior_kinds.contains(&kind),
            Byte::Copied(source, from) => (source, from) == (page, kind),
        };
        if !is_still_interior || change.sources(page, size)?.iter().any(is_stranger) {
            return Ok(None);
        }
        let low_byte = kind + usize::from(shape.count_offset) + 1;
        let gained = match change.byte_at(page, low_byte, size)? {
            // Its last child has no cell, and it is a member itself.
            Byte::Known(cells) => cells.wrapping_add(2).wrapping_sub(base.table.members(group) as u8).into(),
            Byte::Copied(source, from) if (source, from) == (page, low_byte) => 0,
            Byte::Copied(..) => return Ok(None),
        };
        let is_new = |it: &PageNo| it.0 <= page_count && (is_added(it) || is_image(*it) && is_stranger(it));
        let mut leaves: BTreeSet<_> =
            numbers_written(&change.bytes, page, size.bytes()).filter(is_new).collect();
        if leaves.len() < gained {
            // A number that replaces one near it, at the end of the file, is written without its upper half.
            let halves = literals(&change.bytes, page, size.bytes()).filter_map(|it| it.try_into().ok());
            let last_with = |half| page_count.checked_sub((page_count as u16).wrapping_sub(half).into());
            leaves.extend(halves.map(u16::from_be_bytes).filter_map(last_with).map(PageNo).filter(is_added));
        }
        Ok((leaves.len() == gained).then_some(leaves))
    }
}
