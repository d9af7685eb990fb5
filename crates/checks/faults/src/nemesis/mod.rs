//! Carries out a [`Plan`] of faults. After each episode everything heals, and the cluster must turn healthy and
//! commit to every database.

mod aimed;
mod catalog;
mod disk_caches;
mod errands;
mod meter;
mod old_disks;
mod outage;
mod plan;
mod power_cuts;
mod upgrades;
mod zombie;
mod zones;

use std::sync::Arc;
use std::time::{Duration, Instant};

use fastrand::Rng;
use plan::{Harm, Plan, Step, Victims};
use serde_json::Value;

use crate::lab::{Lab, NodeId, nodes_of};
use crate::promise::Promise;
use crate::workload::{Database, Operator, Workload};
use crate::{patiently, sleep_ms};

pub use crate::lab::Episode;
pub use crate::lab::zones;

const DRAIN_WAIT: Duration = Duration::from_secs(5);

pub struct Nemesis<'a> {
    lab: &'a Lab,
    workload: &'a Workload,
    drained: Vec<NodeId>,
    operator: Operator,
    /// Made for this episode.
    databases: Vec<Arc<Database>>,
    traces: Option<catalog::Traces>,
    is_finalized: bool,
    count: Option<meter::Count>,
}

impl<'a> Nemesis<'a> {
    pub fn new(lab: &'a Lab, workload: &'a Workload) -> Self {
        let operator = Operator::new(lab.session.clone(), 600_000, 1000);
        Self {
            lab,
            workload,
            drained: Vec::new(),
            operator,
            databases: Vec::new(),
            traces: None,
            is_finalized: false,
            count: None,
        }
    }

    /// Leaves the cluster healed. Returns false if it didn't recover.
    pub async fn run(&mut self, seed: u64, seconds: u64) -> bool {
        let (end, options) = (Instant::now() + Duration::from_secs(seconds), &self.lab.options);
        let plan = Plan::new(seed, seconds, options.power_loss);
        let mut drawn =
            aimed::schedule(&options.episodes, plan, seed).enumerate().skip(options.first_episode).peekable();
        let mut ending = options.episodes.contains(&Episode::Upgrades).then(|| upgrades::ending(seed));
        // An upgrade's ending comes by the clock, so it shares the number of the episode that follows.
        let episodes = std::iter::from_fn(|| {
            match ending.take_if(|_| Instant::now() + Duration::from_secs(seconds) / 3 >= end) {
                Some(steps) => Some((drawn.peek()?.0, steps)),
                None => drawn.next().filter(|_| Instant::now() < end),
            }
        });
        for (number, steps) in episodes {
            self.note(format!("episode {number}"));
            let tearing = options.torn_writes.then(|| plan::tearing(number)).into_iter().flatten();
            for step in steps.into_iter().chain(tearing).chain([Step::Heal]) {
                if self.take(step.clone(), end).await.is_none() {
                    self.traces = None;
                    self.lab.heal().await;
                    self.lab.session.record.broken(0, Promise::Progress, format!("{step:?} didn't succeed"));
                    return false;
                }
            }
            self.end_drains().await;
            if !(self.lab.require_health().await && self.workload.require_progress().await) {
                return false;
            }
            if let Some(count) = self.count.take()
                && count.compare(self.lab).await.is_none()
            {
                self.lab.session.record.broken(0, Promise::Progress, "the meter couldn't be read".into());
            }
            self.lab.session.audit_all(&self.databases).await;
            for database in std::mem::take(&mut self.databases) {
                self.operator.delete(&database).await;
            }
        }
        true
    }

    /// Gives `None` if the step needs something of the cluster, and didn't get it.
    async fn take(&mut self, step: Step, end: Instant) -> Option<()> {
        let lab = self.lab;
        match step {
            Step::Wait { ms } => {
                if ms > 30_000 {
                    self.note("leave it so".into());
                }
                // Past the end of the run, only the long faults are cut short.
                sleep_ms(ms.min(end.saturating_duration_since(Instant::now()).as_millis() as u64 + 5000))
                    .await
            }
            Step::SaveDisk(node) => lab.save_disk(node).await,
            Step::LoseDisk { node, seed } => {
                if !nodes_of(&["log", "catalog"]).contains(&node) || lab.require_health().await {
                    self.lose_disk(node, &mut Rng::with_seed(seed)).await;
                }
            }
            Step::LoseZone(nodes) => {
                lab.require_health().await.then_some(())?;
                self.note(format!("give {} empty disks", lab.names(&nodes)));
                for node in nodes {
                    lab.wipe(node);
                    lab.forget_saved_disk(node);
                }
            }
            Step::SpoilTier { node, seed } => {
                let how = lab.spoil_tier(node, &mut Rng::with_seed(seed));
                self.note(format!("{how} of {}", lab.nodes[node].name));
                lab.start_node(node).await;
            }
            Step::Harm(Victims::Nodes(victims), harm) => self.harm(victims, harm).await,
            Step::Harm(Victims::CatalogLeader, harm) => {
                let members = lab.role("catalog");
                self.harm(vec![lab.leader_among(&members).await.unwrap_or(members[0])], harm).await
            }
            Step::Store(fault) => {
                self.note(format!("store {fault}"));
                lab.store_faults(fault).await;
            }
            Step::Drain(node) => {
                self.note(format!("drain {}", lab.nodes[node].name));
                self.drained.push(node);
                let path = format!("nodes/{}/drain", lab.nodes[node].present_name());
                let _ = tokio::time::timeout(DRAIN_WAIT, lab.session.client.call("POST", &path, Value::Null))
                    .await;
            }
            Step::Flood { ms, seed } => {
                self.note(format!("flood for {ms} ms"));
                self.workload.flood(Duration::from_millis(ms), Rng::with_seed(seed));
            }
            Step::Zombie { seed } => _ = self.make_zombie(Rng::with_seed(seed)).await,
            Step::AwaitApplications => self.workload.require_applications().await.then_some(())?,
            Step::HoldDefinitions => self.hold_definitions().await?,
            Step::Count { has_catalog } => self.count = Some(meter::Count::begin(lab, has_catalog).await?),
            Step::Revoke => self.revoke().await?,
            Step::EvictKnown => self.evict_known().await?,
            Step::ReadKnown => self.read_known().await?,
            Step::CommitToKnown => self.commit_to_known().await?,
            Step::LeaveTraces { seed } => self.leave_traces(Rng::with_seed(seed)).await?,
            Step::LoseCatalog { emptied, put_back } => self.lose_catalog(&emptied, &put_back)?,
            Step::FindTraces => self.find_traces().await?,
            Step::PutBackTwoLogDisks => self.put_back_two_log_disks().await?,
            Step::OutlastCatalog { outage, seconds } => self.outlast_catalog(outage, seconds).await?,
            Step::PutBackDisk(node) => {
                self.note(format!("give {} an old disk", lab.nodes[node].name));
                lab.put_back_disk(node)
            }
            Step::GoOn => {
                self.note("go on without the silent nodes".into());
                patiently(|| async {
                    lab.session.client.call("POST", "nodes/go-on", Value::Null).await.ok()
                })
                .await?;
            }
            Step::AwaitCommits => self.workload.require_progress().await.then_some(())?,
            Step::AwaitCommitsWithout(away) => {
                for (index, gateway) in nodes_of(&["gateway"]).iter().enumerate() {
                    if !away.contains(gateway) {
                        self.workload.require_progress_in(&lab.session.through(index)).await.then_some(())?;
                    }
                }
            }
            Step::Errand { errand, seed, meanwhile } => {
                self.note(format!("errand {errand:?}"));
                let errand = errand.run(lab, self.workload, Rng::with_seed(seed));
                let (database, taken) = tokio::join!(errand, self.take_all(meanwhile, end));
                self.databases.extend(database);
                taken?
            }
            Step::Roll { node, older, grace_ms } => self.roll(node, older, grace_ms).await,
            Step::Finalize { meanwhile } => self.finalize(meanwhile, end).await?,
            Step::Heal => {
                self.note("heal".into());
                lab.heal().await;
            }
        }
        Some(())
    }

    async fn take_all(&mut self, steps: Vec<Step>, end: Instant) -> Option<()> {
        for step in steps {
            Box::pin(self.take(step, end)).await?;
        }
        Some(())
    }

    async fn harm(&self, victims: Vec<NodeId>, harm: Harm) {
        let (lab, names) = (self.lab, self.lab.names(&victims));
        let each = |note: String, act: &dyn Fn(NodeId)| {
            self.note(note);
            victims.iter().copied().for_each(act);
        };
        match harm {
            Harm::Kill => each(format!("kill {names}"), &|node| lab.kill(node)),
            Harm::Terminate => each(format!("terminate {names}"), &|node| lab.terminate(node)),
            Harm::Pause => each(format!("pause {names}"), &|node| lab.pause(node)),
            Harm::FillDisk => each(format!("fill the disk of {names}"), &|node| lab.fill_disk(node)),
            Harm::StallDisk => each(format!("stall the disk of {names}"), &|node| lab.stall_disk(node)),
            Harm::Delay { ms } => {
                each(format!("delay {names} by up to {ms} ms"), &|node| lab.network.delay(node, ms))
            }
            Harm::SlowDisk { ms } => each(format!("slow the disk of {names} by {ms} ms"), &|node| {
                lab.slow_disk(node, Duration::from_millis(ms))
            }),
            Harm::SlowLinks { others, outward, ms, bytes_per_s } => {
                let (from, to) = if outward { (victims, others) } else { (others, victims) };
                let rate = bytes_per_s.map_or(String::new(), |rate| format!(", to {rate} bytes a second"));
                self.note(format!("slow {} -> {} by up to {ms} ms{rate}", lab.names(&from), lab.names(&to)));
                lab.network.slow_links(&from, &to, ms, bytes_per_s)
            }
            Harm::Restart => {
                each(format!("restart {names}"), &|node| lab.kill(node));
                for node in victims {
                    lab.start_node(node).await;
                }
            }
            Harm::CutPower => {
                self.note(format!("cut the power of {names}"));
                tokio::task::block_in_place(|| lab.cut_power(&victims));
            }
            Harm::BreakConnections { gaps_ms } => {
                self.note(format!("break the connections of {names}, five times"));
                for ms in gaps_ms {
                    victims.iter().for_each(|node| lab.network.reset(*node));
                    sleep_ms(ms).await;
                }
            }
            Harm::Cut { company, others, outward, both_ways } => {
                self.cut([victims, company].concat(), others, outward, both_ways)
            }
        }
    }

    fn cut(&self, side: Vec<NodeId>, mut others: Vec<NodeId>, outward: bool, both_ways: bool) {
        let lab = self.lab;
        // A node may be parted from the rest of its role, and a role from itself.
        if others.iter().any(|other| !side.contains(other)) {
            others.retain(|other| !side.contains(other));
        }
        let (from, to) = if outward { (side, others) } else { (others, side) };
        self.note(format!(
            "cut {} {} {}",
            lab.names(&from),
            if both_ways { "<->" } else { "->" },
            lab.names(&to)
        ));
        if both_ways { lab.network.cut(&from, &to) } else { lab.network.cut_one_way(&from, &to) }
    }

    async fn lose_disk(&self, id: NodeId, rng: &mut Rng) {
        let node = &self.lab.nodes[id];
        let (how, retire, restart) = (rng.u8(..3), rng.bool(), rng.u8(..4) > 0);
        if how == 0 && ["log", "page"].contains(&node.role) {
            self.note(format!("damage the disk of {}", node.name));
            self.lab.damage_disk(id, rng);
        } else if how < 2 && self.lab.has_saved_disk(id) {
            self.note(format!("give {} an old disk", node.name));
            self.lab.put_back_disk(id);
        } else if ["log", "catalog"].contains(&node.role) && retire {
            self.note(format!("destroy and retire the disk of {}", node.name));
            self.lab.wipe(id);
            self.lab.forget_saved_disk(id);
            let path = format!("nodes/{}/retire", node.present_name());
            patiently(|| async { self.lab.session.client.call("POST", &path, Value::Null).await.ok() }).await;
            if node.role == "catalog" {
                node.rename();
            }
        } else {
            self.note(format!("give {} an empty disk", node.name));
            self.lab.wipe(id);
        }
        if restart {
            self.lab.start_node(id).await;
        }
    }

    async fn end_drains(&mut self) {
        for node in std::mem::take(&mut self.drained) {
            let path = format!("nodes/{}/drain", self.lab.nodes[node].present_name());
            patiently(|| async { self.lab.session.client.call("DELETE", &path, Value::Null).await.ok() })
                .await;
        }
    }

    fn note(&self, text: String) {
        self.lab.session.record.note(text);
    }
}
