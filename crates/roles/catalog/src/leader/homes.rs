//! Keeps a database's homes informed, although the row gives them no duty, and finds one for a database that is to be warmed.

use std::sync::Arc;

use tidewell_catalog_state::{Entry, read};
use tidewell_core::{DatabaseId, NodeName};
use tidewell_wire::catalog::{Answer, CatalogError};
use tidewell_wire::fleet::Role;
use tidewell_wire::homes::Dismiss;
use tidewell_wire::page::Evict;

use super::{Desk, Leader};

impl Leader {
    pub fn find_home(&self, id: DatabaseId) -> Answer<Option<NodeName>> {
        let Desk { placer, fleet, .. } = &mut *self.desk.lock();
        let Some(entry) = self.member.state.read(|table| read::entry(table, id)) else { return Ok(None) };
        let known = entry.page_servers().find(|node| fleet.peer(node).is_some_and(|peer| peer.takes_work()));
        let home = known.cloned().or_else(|| placer.page_server(fleet, &entry));
        home.map(Some).ok_or_else(|| CatalogError::Unavailable("no page server is alive".into()))
    }

    pub(super) fn tell_home(self: &Arc<Self>, desk: &mut Desk, before: &Entry, after: &Entry) {
        let id = after.row.id;
        // An upload or a visit in the trash has filled that server's tier again.
        let visitor = before.row.page_server.as_ref();
        let visitor = visitor.filter(|_| after.is_trashed() && after.row.page_server.as_ref() != visitor);
        let is_erased = after.row.deleted && !before.row.deleted;
        if before.name().is_some() && after.name().is_none() || is_erased || visitor.is_some() {
            let everyone = || desk.fleet.peers().map(|peer| &peer.state.info.name).collect();
            let mut nodes =
                after.cached_on().zip(before.cached_on()).map_or_else(everyone, |it| &it.0 | &it.1);
            nodes.extend(visitor);
            let (node, peers) = (&self.member.node, nodes.into_iter().filter_map(|it| desk.fleet.peer(it)));
            for peer in peers.filter(|peer| peer.state.alive) {
                let (link, leisure) = (|| node.network.link_to(&peer.state.info), node.catalog.leisure());
                match peer.state.info.role {
                    Role::Page => _ = link().notify_within(leisure, &Dismiss(id)),
                    Role::Compute => drop(link().call(&Evict(id))),
                    _ => {}
                }
            }
        } else {
            let served_by = before.row.page_server.as_ref().filter(|_| after.row.page_server.is_none());
            let has_moved = !before.homes().eq(after.homes())
                || before.row.extras.has_foothold != after.row.extras.has_foothold;
            for home in before.homes().chain(after.homes()) {
                let is_told = after.row.extras.has_foothold || Some(home) == before.row.extras.home.as_ref();
                if has_moved || is_told && served_by.is_some_and(|server| server != home) {
                    self.tell(desk, home, [id]);
                }
            }
        }
    }
}
