//! A cluster in three zones on one machine, and the loss of one of them.

use anyhow::{Context, Result};
use nix::sys::signal::Signal;

use crate::{cluster::Node, scenarios::Bench};

const ZONES: [&str; 3] = ["a", "b", "c"];
/// Each role, its flag, and how many nodes it has in each zone. Two zones must hold a segment's three log nodes.
const ROLES: [(&str, &str, usize); 5] = [
    ("gateway", "--gateways", 1),
    ("compute", "--computes", 1),
    ("log", "--log-nodes", 2),
    ("page", "--page-servers", 1),
    ("catalog", "--catalog-nodes", 1),
];

/// Flags for `tidewell up`.
pub fn layout() -> String {
    let flags = ROLES.map(|(role, flag, each)| {
        let zones = ZONES.iter().cycle().zip(1..=each * ZONES.len());
        let options = zones.map(|(zone, number)| format!(" --node-option={role}-{number}=--zone={zone}"));
        format!("{flag} {}{}", each * ZONES.len(), String::from_iter(options))
    });
    flags.join(" ")
}

/// The zone is back once this is dropped: its paused nodes go on, and its dead ones are started again.
pub struct LostZone<'a> {
    bench: &'a Bench,
    paused: Vec<Node>,
}

impl<'a> LostZone<'a> {
    pub async fn of_the_leader(bench: &'a Bench, kills: bool) -> Result<Self> {
        let leader = bench.catalog_leader().await?;
        let zone = leader.zone().context("the catalog's leader has no zone")?;
        let mut nodes = bench.cluster.nodes()?;
        nodes.retain(|node| node.zone() == Some(zone));
        bench.say(format!("{} zone {zone}", if kills { "killing" } else { "pausing" }));
        // Otherwise `tidewell up` would start them again at once.
        bench.cluster.signal_supervisor(Signal::SIGSTOP)?;
        let lost = Self { bench, paused: if kills { Vec::new() } else { nodes.clone() } };
        nodes
            .iter()
            .try_for_each(|node| node.signal(if kills { Signal::SIGKILL } else { Signal::SIGSTOP }))?;
        Ok(lost)
    }
}

impl Drop for LostZone<'_> {
    fn drop(&mut self) {
        self.paused.iter().for_each(|node| _ = node.signal(Signal::SIGCONT));
        _ = self.bench.cluster.signal_supervisor(Signal::SIGCONT);
    }
}
