//! Answers where a database should run, and what its name has lately meant.

use std::time::Duration;

use tidewell_catalog_state::leader::Want;
use tidewell_catalog_state::{Entry, budgets, read};
use tidewell_core::{DatabaseId, NodeName, Timestamp};
use tidewell_wire::catalog::{Answer, CatalogError, Placement};
use tidewell_wire::fleet::Role;
use tidewell_wire::names::{Naming, Unnamed};
use tidewell_wire::row::Row;
use tokio::time::Instant;

use super::{Desk, Leader};
use crate::disk::Layers;

impl Leader {
    /// Gives the id instead, if the name's database is in the middle of its deletion.
    pub fn route(
        &self,
        name: &str,
        want: Want,
        gateway: Option<&NodeName>,
    ) -> Answer<Result<Option<Placement>, DatabaseId>> {
        self.require_one_meaning(name)?;
        let Some((entry, naming)) = self.named(|table| read::lookup(table, name)) else {
            return Ok(Ok(None));
        };
        let Entry { row, deleting, .. } = &entry;
        if *deleting {
            return Ok(Err(row.id));
        }
        if self.member.state.read(|table| read::crashes(table, Timestamp::now(), row)).set_aside.is_some() {
            return Err(CatalogError::SetAside);
        }
        match (row.damage(), gateway) {
            (Some(damage), _) => Err(CatalogError::Damaged(damage)),
            (_, Some(_)) if row.extras.halted_until.is_some() => {
                Err(CatalogError::Unavailable("the database is being reset".into()))
            }
            (_, Some(_)) if row.extras.next_name.is_some() => {
                Err(CatalogError::Unavailable("the database is being renamed".into()))
            }
            _ => Ok(Ok(Some(self.place((entry, naming), want, gateway)?))),
        }
    }

    /// Reads a row, and how long it has had its name. No change is noted between the two.
    pub(super) fn named(&self, find: impl FnOnce(&Layers) -> Option<Entry>) -> Option<(Entry, Naming)> {
        let recent = self.recent.read();
        let (at, entry) =
            self.member.state.read(|table| find(table).map(|it| (read::named_at(table, it.row.id), it)))?;
        let naming = recent.naming(entry.row.token_id(), at, Timestamp::now(), Instant::now());
        Some((entry, naming))
    }

    /// Only the choice of nodes is made at the desk.
    pub(super) fn place(
        &self,
        (entry, naming): (Entry, Naming),
        want: Want,
        gateway: Option<&NodeName>,
    ) -> Answer<Placement> {
        // An awake one may have a transaction to finish, and its compute refuses the rest.
        let would_start = match want {
            Want::Primary => entry.row.owner.is_none() && gateway.is_some(),
            Want::Replica => entry.row.replicas.is_empty() && gateway.is_some(),
            Want::AnotherReplica => true,
        };
        let moves = self.moves.read();
        let storage_room = self.member.state.read(|table| {
            let allowance = would_start.then(|| budgets::allowance(table, Timestamp::now(), &entry.row));
            if let Some(halt) = allowance.flatten().and_then(|it| it.halt) {
                return Err(CatalogError::Halted(halt));
            }
            read::admit_wake_beside(table, &entry, moves.kept_from(table, &entry))
                .map_err(|refusal| CatalogError::Quota(refusal.to_string()))?;
            Ok(read::storage_room(table, &entry.row))
        });
        drop(moves);
        let mut desk = self.desk.lock();
        if (want == Want::Primary || entry.row.extras.unsettled.is_some()) && gateway.is_some() {
            self.require_log_nodes(&desk, &entry.row)?;
        }
        let (storage_room, Desk { placer, fleet, .. }) = (storage_room?, &mut *desk);
        let none = |role| CatalogError::Unavailable(format!("no {role} is alive"));
        let compute = placer.compute(fleet, &entry, want, gateway).ok_or_else(|| none("compute"))?;
        let page_server = entry.row.page_server.clone().or_else(|| placer.page_server(fleet, &entry));
        drop(desk);
        let page_server = page_server.ok_or_else(|| none("page server"))?;
        Ok(Placement { row: entry.row, compute, page_server, storage_room, naming })
    }

    pub fn require_one_meaning(&self, name: &str) -> Answer<()> {
        let reason = self.member.state.read(|table| read::ambiguity(table, name));
        reason.map(CatalogError::AmbiguousHost).map_or(Ok(()), Err)
    }

    pub fn resolve(&self, name: &str) -> Option<(Row, Naming)> {
        self.named(|table| read::lookup(table, name)).map(|(entry, naming)| (entry.row, naming))
    }

    pub fn unnamed(&self, name: &str) -> Unnamed {
        let ids = self.recent.read().unnamed(name);
        let rows = self
            .member
            .state
            .read(|table| ids.iter().filter_map(|id| read::row_or_tombstone(table, *id)).collect());
        Unnamed { rows, ousted: self.ousted(&ids) }
    }

    pub fn all_ousted(&self) -> Vec<(NodeName, Duration)> {
        let ids = self.recent.read().deserted();
        let mut ousted = self.ousted(&ids);
        ousted.sort_unstable_by(|one, other| other.cmp(one));
        ousted.dedup_by(|next, longest| next.0 == longest.0);
        ousted
    }

    pub fn ousted(&self, ids: &[DatabaseId]) -> Vec<(NodeName, Duration)> {
        let computes = self.nodes(Role::Compute).into_iter().filter(|node| !node.is_removed());
        self.recent.read().ousted(ids, computes.map(|node| node.info.name), Instant::now())
    }
}
