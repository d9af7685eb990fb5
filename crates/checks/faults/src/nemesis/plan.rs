//! The schedule of faults, drawn from the seed alone. No draw depends on a clock or on what the cluster does.
//!
//! An episode is up to four overlapping faults, sometimes after a flurry of short ones, or after an aimed one.
//! Any number of nodes may be killed, paused or cut off at once. The one limit is the documented one: a log or
//! catalog disk is lost only while all nodes are healthy, and so one at a time.

use fastrand::Rng;
use serde_json::{Value, json};

use super::errands::Errand;
use super::outage::Outage;
use crate::lab::{NodeId, every_node, nodes_of};

/// A dead node may be listed as healthy for this long, so an earlier list proves nothing.
pub const HEALTH_LAG_MS: u64 = 5000;
/// Past a gateway's hold and a writer's wait, and past the history that an awake database always keeps.
const LONG_FAULTS_S: [u64; 4] = [35, 35, 35, 150];
/// The roles on the commit path come up most.
const ROLES: [&str; 12] = [
    "log", "log", "log", "compute", "compute", "compute", "page", "page", "catalog", "catalog", "gateway",
    "store",
];

#[derive(Clone, Debug, PartialEq)]
pub enum Step {
    Wait {
        ms: u64,
    },
    SaveDisk(NodeId),
    /// The seed decides how.
    LoseDisk {
        node: NodeId,
        seed: u64,
    },
    /// Once all nodes are healthy, these lose their disks at one instant.
    LoseZone(Vec<NodeId>),
    SpoilTier {
        node: NodeId,
        seed: u64,
    },
    Harm(Victims, Harm),
    Store(Value),
    Drain(NodeId),
    /// Heavy writers, which go on through the steps that follow.
    Flood {
        ms: u64,
        seed: u64,
    },
    /// A compute is replaced with reads and writes in its hands.
    Zombie {
        seed: u64,
    },
    /// Clients count what they receive until the episode ends. With `has_catalog`, it harms only computes and gateways.
    Count {
        has_catalog: bool,
    },
    /// Each application commits once more.
    AwaitApplications,
    /// The steps around a loss of most catalog disks, in their order.
    HoldDefinitions,
    Revoke,
    /// Each acts on the database that the backup knows.
    EvictKnown,
    ReadKnown,
    CommitToKnown,
    LeaveTraces {
        seed: u64,
    },
    LoseCatalog {
        emptied: Vec<NodeId>,
        put_back: Vec<NodeId>,
    },
    FindTraces,
    PutBackTwoLogDisks,
    OutlastCatalog {
        outage: Outage,
        seconds: u64,
    },
    PutBackDisk(NodeId),
    /// An operator gives up the silent nodes.
    GoOn,
    /// A node is restarted on this release, unless it runs that or the upgrade is final.
    Roll {
        node: NodeId,
        older: bool,
        /// The time between SIGTERM and SIGKILL.
        grace_ms: u64,
    },
    /// The other steps go on beside it.
    Finalize {
        meanwhile: Vec<Step>,
    },
    /// Each database commits once more.
    AwaitCommits,
    /// It does so through each gateway that isn't one of these nodes.
    AwaitCommitsWithout(Vec<NodeId>),
    /// The other steps go on beside it.
    Errand {
        errand: Errand,
        seed: u64,
        meanwhile: Vec<Step>,
    },
    Heal,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Victims {
    Nodes(Vec<NodeId>),
    CatalogLeader,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Harm {
    Kill,
    Restart,
    Terminate,
    Pause,
    CutPower,
    FillDisk,
    StallDisk,
    Delay {
        ms: u64,
    },
    SlowDisk {
        ms: u64,
    },
    /// One way, between the victims and `others`.
    SlowLinks {
        others: Vec<NodeId>,
        outward: bool,
        ms: u64,
        bytes_per_s: Option<u64>,
    },
    BreakConnections {
        gaps_ms: [u64; 5],
    },
    /// Parts the victims and their `company` from those of `others` that are neither.
    Cut {
        company: Vec<NodeId>,
        others: Vec<NodeId>,
        outward: bool,
        both_ways: bool,
    },
}

/// An ending for an episode: a whole role loses power in full swing, since other losses seldom find a write under way.
pub fn tearing(episode: usize) -> [Step; 3] {
    let victims = Victims::Nodes(nodes_of(&[["log", "catalog"][episode % 2]]));
    [Step::Heal, Step::Wait { ms: 2000 }, Step::Harm(victims, Harm::CutPower)]
}

/// An endless list of episodes. The cluster is to be healed after each.
#[derive(Clone)]
pub struct Plan {
    rng: Rng,
    run_seconds: u64,
    has_volumes: bool,
    /// The waits since the last episode that lost a disk. Real time can only be longer.
    since_loss_ms: u64,
    steps: Vec<Step>,
}

impl Iterator for Plan {
    type Item = Vec<Step>;

    fn next(&mut self) -> Option<Vec<Step>> {
        let old = self.node_of(&["log", "catalog", "page"]);
        if self.rng.bool() {
            self.steps.push(Step::SaveDisk(old));
        }
        self.wait(200..1500);
        let losing = self.rng.u8(..6) > 0 && self.since_loss_ms > HEALTH_LAG_MS / 2;
        if losing {
            let rest = HEALTH_LAG_MS.saturating_sub(self.since_loss_ms);
            self.wait(rest..rest + 1);
            let node =
                if nodes_of(&["page"]).contains(&old) { self.node_of(&["log", "catalog"]) } else { old };
            self.steps.push(Step::LoseDisk { node, seed: self.rng.u64(..) });
            if self.rng.u8(..3) == 0 {
                self.false_starts(Victims::Nodes(vec![node]));
            }
        }
        match self.rng.u8(..20) {
            0..4 => self.flurry(),
            4 | 5 | 10 | 11 if !losing => self.steps.push(Step::Zombie { seed: self.rng.u64(..) }),
            6 | 7 => self.squeeze(),
            12 | 13 => {
                let victims = Victims::Nodes(nodes_of(&[self.pick(&ROLES)]));
                self.steps.push(Step::Harm(victims.clone(), Harm::Kill));
                self.false_starts(victims);
            }
            8 | 9 if self.has_volumes => self.lose_unwritten(),
            _ => {}
        }
        for _ in 0..self.rng.u8(1..5) {
            self.fault();
            let longest_ms = self.pick(&[30, 500, 2500, 4000]);
            self.wait(0..longest_ms);
        }
        // Now and then, outlast every time-out that a node has.
        let long_s = self.pick(&LONG_FAULTS_S);
        if self.rng.u8(..40) == 0 && long_s * 3 < self.run_seconds {
            self.wait(long_s * 1000..long_s * 1000 + 1);
        }
        if losing {
            self.since_loss_ms = 0;
        }
        Some(std::mem::take(&mut self.steps))
    }
}

impl Plan {
    pub fn new(seed: u64, run_seconds: u64, has_volumes: bool) -> Self {
        let rng = Rng::with_seed(!seed);
        Self { rng, run_seconds, has_volumes, since_loss_ms: HEALTH_LAG_MS, steps: Vec::new() }
    }

    /// A third of the run, within bounds. The shortest is two idle timeouts, and the longest is past every time-out.
    pub fn outage_seconds(&self) -> u64 {
        (self.run_seconds / 3).clamp(24, 600)
    }

    /// Many short faults, so that one lands in the middle of the hand-over that the last one began.
    fn flurry(&mut self) {
        for _ in 0..12 {
            self.fault();
            let longest_ms = self.pick(&[10, 100, 600]);
            self.wait(0..longest_ms);
            if self.rng.bool() {
                self.steps.push(Step::Heal);
            }
        }
    }

    /// Uploads fall behind heavy writers, so that the episode's faults meet full logs.
    fn squeeze(&mut self) {
        let throttle = match self.pick(&[0, 100_000, 1_000_000, 4_000_000]) {
            0 => json!({"put_error_rate": 1}),
            bytes => json!({"put_bytes_per_s": bytes}),
        };
        let ms = self.pick(&[3000, 6000, 14_000, 25_000]);
        self.steps.extend([Step::Store(throttle), Step::Flood { ms: ms + 3000, seed: self.rng.u64(..) }]);
        self.wait(ms..ms + 1);
    }

    /// Records wait for the disk, and then are gone with the computes that sent them. No answer may have shown one.
    fn lose_unwritten(&mut self) {
        let role = self.pick(&["log", "log", "log", "catalog"]);
        self.steps.push(Step::Harm(Victims::Nodes(nodes_of(&[role])), Harm::StallDisk));
        self.wait(50..900);
        self.steps.push(Step::Harm(Victims::Nodes(nodes_of(&[role, "compute"])), Harm::CutPower));
    }

    /// Nodes fail again and again while they are creating or recovering their files.
    fn false_starts(&mut self, victims: Victims) {
        for _ in 0..4 {
            let longest_ms = self.pick(&[15, 50, 300]);
            self.wait(0..longest_ms);
            let harm = if self.has_volumes { Harm::CutPower } else { Harm::Kill };
            self.steps.extend([harm, Harm::Restart].map(|harm| Step::Harm(victims.clone(), harm)));
        }
    }

    fn fault(&mut self) {
        let mut victims = self.victims();
        let harm = match self.rng.u8(..if self.has_volumes { 36 } else { 22 }) {
            0..3 => Harm::Kill,
            3..6 => Harm::Restart,
            6..9 => Harm::Pause,
            9..14 => self.partition(),
            14 => Harm::Delay { ms: self.pick(&[5, 50, 400]) },
            15 => Harm::BreakConnections { gaps_ms: [(); 5].map(|()| self.rng.u64(..200)) },
            16 | 17 => {
                let faults = [
                    json!({"put_error_rate": 1}),
                    json!({"put_error_rate": 1, "put_error_keys": format!("db/{:x}", self.rng.u8(..16))}),
                    json!({"error_rate": 0.4}),
                    json!({"latency_ms": [50, 1500]}),
                    json!({"put_bytes_per_s": 100_000}),
                    json!({"reads_per_s": 10, "writes_per_s": 5}),
                    json!({"error_rate": 1}),
                ];
                return self.steps.push(Step::Store(self.rng.choice(faults).unwrap()));
            }
            18 => {
                let node = self.node_of(&["page", "compute", "gateway"]);
                return self.steps.push(Step::LoseDisk { node, seed: self.rng.u64(..) });
            }
            19 => {
                let node = self.node_of(&["log", "page", "compute", "catalog"]);
                return self.steps.push(Step::Drain(node));
            }
            20 | 21 => Harm::Terminate,
            22..30 => {
                if self.rng.u8(..3) == 0 {
                    victims = Victims::Nodes(every_node());
                }
                Harm::CutPower
            }
            30..33 => Harm::FillDisk,
            33.. => Harm::StallDisk,
        };
        self.steps.push(Step::Harm(victims, harm));
    }

    /// Mostly one node; sometimes a few, a whole role, about half, or everything.
    fn victims(&mut self) -> Victims {
        Victims::Nodes(match self.rng.u8(..20) {
            0 => every_node(),
            1 | 2 => nodes_of(&[self.pick(&ROLES)]),
            3 => every_node().into_iter().filter(|_| self.rng.bool()).collect(),
            4..7 => vec![self.any_node(), self.any_node(), self.any_node()],
            7 | 8 => return Victims::CatalogLeader,
            _ => vec![self.any_node()],
        })
    }

    fn partition(&mut self) -> Harm {
        let (mut company, mut others) = (Vec::new(), every_node());
        match self.rng.u8(..5) {
            // A zombie needs a gateway that still sends to it.
            0 | 1 => {
                company = vec![self.node_of(&["gateway"]), self.node_of(&["compute"])];
                // Without the log it can't commit, but still gets pages, of its successor's making too.
                others = self
                    .rng
                    .choice([every_node(), nodes_of(&["catalog"]), nodes_of(&["catalog", "log"])])
                    .unwrap();
            }
            2 => others = nodes_of(&[self.pick(&ROLES)]),
            3 => others.retain(|_| self.rng.bool()),
            _ => {}
        }
        Harm::Cut { company, others, outward: self.rng.bool(), both_ways: self.rng.bool() }
    }

    fn wait(&mut self, ms: std::ops::Range<u64>) {
        let ms = self.rng.u64(ms);
        self.since_loss_ms += ms;
        self.steps.push(Step::Wait { ms });
    }

    fn any_node(&mut self) -> NodeId {
        let role = self.pick(&ROLES);
        self.node_of(&[role])
    }

    fn node_of(&mut self, roles: &[&str]) -> NodeId {
        self.pick(&nodes_of(roles))
    }

    fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        *self.rng.choice(choices).unwrap()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_seed_repeats_its_schedule() {
        let schedule = |seed| Plan::new(seed, 1800, true).take(200).collect::<Vec<_>>();
        assert_eq!(schedule(7), schedule(7));
        assert_ne!(schedule(7), schedule(8));
    }

    #[test]
    fn a_durable_disk_is_lost_only_once_the_last_loss_must_show() {
        let (durable, mut waited_ms, mut losses) = (nodes_of(&["log", "catalog"]), HEALTH_LAG_MS, 0);
        for episode in Plan::new(7, 1800, true).take(2000) {
            let (mut lost, mut harmed) = (false, false);
            for step in episode {
                match step {
                    Step::Wait { ms } => waited_ms += ms,
                    Step::SaveDisk(_) => {}
                    Step::LoseDisk { node, .. } if durable.contains(&node) => {
                        assert!(waited_ms >= HEALTH_LAG_MS && !lost && !harmed);
                        (lost, losses) = (true, losses + 1);
                    }
                    _ => harmed = true,
                }
            }
            waited_ms *= u64::from(!lost);
        }
        assert!(losses > 600, "only {losses} disks were lost");
    }
}
