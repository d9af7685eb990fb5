//! Pins that branches share.
//!
//! Branches that hold the same position of an ancestor, and borrow the same objects, have one pin and one loan between
//! them. So nothing that reads a template's pins costs more as it gains branches. The pin's id is a hash of what it holds,
//! and the pin goes with its last branch.
//!
//! A branch that wasn't begun with `BeginBranch` has pins of its own, under its own id. So the commands in an older log
//! have the same effects when they are applied again.

use std::ops::ControlFlow;

use tidewell_core::{DatabaseId, PinId, Position};
use tidewell_wire::row::{Pin, PinPurpose};

use crate::records::{self, StoredPin};
use crate::table::{collect, load};
use crate::{Table, keys};

pub(crate) fn shared_pin(table: &impl Table, branch: DatabaseId, ancestor: DatabaseId) -> Option<PinId> {
    let id = table.get(&keys::ancestor(branch, ancestor))?;
    Some(PinId(u128::from_be_bytes(id.try_into().ok()?)))
}

pub(crate) fn shares(table: &impl Table, branch: DatabaseId, ancestor: DatabaseId) -> bool {
    shared_pin(table, branch, ancestor).is_some()
}

pub(crate) fn pin_id(table: &impl Table, branch: DatabaseId, ancestor: DatabaseId) -> PinId {
    shared_pin(table, branch, ancestor).unwrap_or(PinId(branch.0))
}

/// The position of an ancestor that a branch holds.
pub(crate) fn held(table: &impl Table, branch: DatabaseId, ancestor: DatabaseId) -> Option<Position> {
    load::<StoredPin>(table, &keys::pin(ancestor, pin_id(table, branch, ancestor)))?.0.held()
}

/// Every branch that pins an ancestor, and the position that it holds.
pub fn branches(table: &impl Table, ancestor: DatabaseId) -> Vec<(DatabaseId, Position)> {
    let holders = |pin: Pin| match pin.purpose {
        PinPurpose::Branch { position, child } => vec![(child, position)],
        PinPurpose::Siblings { position } => {
            collect(table, &keys::siblings(ancestor, pin.id), |key, _| (keys::last_id(key), position))
        }
        _ => Vec::new(),
    };
    records::pins(table, ancestor).into_iter().flat_map(holders).collect()
}

/// Whether any of a shared pin's branches passes a test.
pub(crate) fn any(
    table: &impl Table,
    (ancestor, pin): (DatabaseId, PinId),
    test: impl Fn(DatabaseId) -> bool,
) -> bool {
    let (prefix, mut is_found) = (keys::siblings(ancestor, pin), false);
    table.scan(&prefix, |key, _| {
        let is_sibling = key.starts_with(&prefix);
        is_found = is_sibling && test(keys::last_id(key));
        if is_sibling && !is_found { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
    });
    is_found
}
