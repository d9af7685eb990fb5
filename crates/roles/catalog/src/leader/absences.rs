//! What the leader makes of the [roll call](crate::raft::roll).

use tidewell_catalog_state::leader::{Probe, awaited};
use tidewell_wire::catalog::{Answer, CatalogError};
use tidewell_wire::fleet::Role;
use tidewell_wire::row::Row;
use tidewell_wire::version::Version;

use super::reviews::Scan;
use super::{Desk, Leader};

impl Leader {
    pub(super) fn heed_roll(&self, desk: &mut Desk) {
        desk.fleet.may_go_by_anchor = self.member.node.versions().may_use(Version::RELEASE_0_4);
        let roll = &self.member.gate.roll;
        let doubted = desk.fleet.peers().filter(|peer| !peer.judged || !peer.state.alive);
        for (info, is_judged) in doubted.map(|it| (it.state.info.clone(), it.judged)).collect::<Vec<_>>() {
            let name = &info.name;
            // A new leader needn't sit out the silence that it has already counted as a member.
            if !is_judged
                && roll.is_missing(name.as_str())
                && desk.fleet.probed(name, info.incarnation, Probe::Refused)
            {
                self.died(desk, name);
            }
            if info.role == Role::Log && desk.fleet.set_given_up(name, roll.is_given_up(name.as_str())) {
                self.scan_node(desk, name, Scan::LogNodes);
                self.heed_change(desk, name);
            }
        }
    }

    /// Refuses a request that would only be held in vain.
    pub(super) fn require_log_nodes(&self, desk: &Desk, row: &Row) -> Answer<()> {
        let Some(awaited) = awaited(row, &desk.fleet) else { return Ok(()) };
        if !awaited.nodes.iter().all(|name| self.member.gate.roll.is_lasting(name.as_str())) {
            return Ok(());
        }
        let whom = awaited.advice();
        Err(CatalogError::Awaits(format!("the database can't start yet: the take-over waits for {whom}")))
    }
}
