//! Chooses the two page servers that keep a database's foothold: its home, and a second home in another zone.
//!
//! A server that is only down or drained stays in its place, so that a restart moves nothing. It is replaced once it is
//! retired, or has *departed*: a page server has reported that it has been out of service for long.

use std::collections::BTreeSet;

use tidewell_core::{NodeName, checksum};
use tidewell_wire::fleet::{NodeInfo, Role};
use tidewell_wire::ring::Stretch;

use super::Liveness;
use crate::{Entry, Housing};

/// A second home is one of about so many of the home's neighbours, which share its wakes when it is lost.
const NEIGHBOURS: usize = 8;

/// What would give the row both of its homes, unless it has them or no page server takes work.
pub fn housing(entry: &Entry, fleet: &Liveness, departed: &BTreeSet<NodeName>) -> Option<Housing> {
    let (extras, ring) = (&entry.row.extras, fleet.ring(Role::Page));
    let draw = checksum(&entry.row.id.0.to_le_bytes());
    let placed = |name: &Option<NodeName>| {
        let state = &fleet.peer(name.as_ref()?)?.state;
        (!state.is_retired() && !departed.contains(&state.info.name)).then_some(&state.info)
    };
    let working = |name: &NodeName| fleet.peer(name).filter(|it| it.takes_work()).map(|it| &it.state.info);
    let home = placed(&extras.home).or_else(|| {
        let others = ring.from_point(Stretch::WHOLE, draw.into());
        extras.second_home.iter().chain(&entry.last_page_server).chain(others).find_map(working)
    })?;

    let distance = |other: &NodeInfo| (other.zone != home.zone, other.machine != home.machine);
    let farthest = ring.nodes().iter().filter_map(working).map(distance).max().unwrap_or_default();
    let is_apart = |other: &&NodeInfo| distance(other) >= farthest.max((false, true));
    let second = placed(&extras.second_home).filter(is_apart).or_else(|| {
        let near = ring.stretch_of(|name| *name == home.name).unwrap_or(Stretch::WHOLE);
        ring.widths_from(NEIGHBOURS).find_map(|width| {
            let pool = Vec::from_iter(ring.around(near, width).filter_map(working).filter(is_apart));
            pool.get(((draw >> 16) as usize).checked_rem(pool.len())?).copied()
        })
    });

    let housing = Housing {
        evicted_at: extras.evicted_at,
        from: extras.home.clone(),
        home: home.name.clone(),
        second_home: second.map(|it| it.name.clone()),
    };
    let is_so = extras.has_foothold
        && housing.from.as_ref() == Some(&home.name)
        && housing.second_home == extras.second_home;
    (!is_so).then_some(housing)
}
