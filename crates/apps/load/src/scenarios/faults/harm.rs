//! The faults, and how each is made on one machine.

use std::{
    process::{Command, Stdio},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use nix::sys::signal::Signal;
use tidewell_relay::{Line, NodeId};

use self::{Harm::*, Who::*};
use crate::{
    cluster::{Node, Process, rig::Rig},
    scenarios::Bench,
};

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Case {
    None,
    /// A page server is cut from the store
    PageStore,
    /// A compute is cut from one page server
    ComputePage,
    /// A compute is cut from two log nodes
    ComputeLogs,
    /// The gateways are cut from one compute
    GatewayCompute,
    /// The gateways are cut from the catalog's leader
    GatewayLeader,
    /// A compute is cut from every catalog member
    ComputeCatalog,
    /// The catalog's leader is cut from every compute
    LeaderComputes,
    /// A compute sends with 100 ms of delay and 2% loss
    ComputeSlow,
    /// So does the catalog's leader
    LeaderSlow,
    /// A page server is capped at 30 Mbit/s
    PageCapped,
    /// A page server is cut from everything
    PageIsolated,
    /// Each sync of the leader's disk takes 450 ms, as at 20 operations a second. It needs strace
    LeaderDisk,
    GatewayKilled,
    GatewayPaused,
    ComputeKilled,
    ComputePaused,
    LogKilled,
    LogPaused,
    PageKilled,
    PagePaused,
    LeaderKilled,
    LeaderPaused,
    /// One way: what a compute sends to the gateways is lost
    ComputeToGateways,
    /// One way: what a page server sends to the computes is lost
    PageToComputes,
    /// One way: what a compute sends to two log nodes is lost
    ComputeToLogs,
    /// One way: what the other members send to the catalog's leader is lost
    FollowersToLeader,
    /// At once: page-store, compute-logs and gateway-leader
    ThreeCuts,
    /// At once: page-paused, compute-killed and leader-killed
    ThreeDeaths,
}

#[derive(Clone, Copy)]
enum Who {
    /// So many of a role.
    First(usize, &'static str),
    All(&'static str),
    Leader,
    Everyone,
}

#[derive(Clone, Copy)]
enum Harm {
    Kill(Who),
    Pause(Who),
    Cut(Who, Who),
    CutOneWay(Who, Who),
    Impair(Who, Line),
    SlowDisk(Who),
}

const SLOW: Line = Line { delay: Duration::from_millis(100), loss: 0.02, bytes_per_s: None };
const CAPPED: Line = Line { delay: Duration::ZERO, loss: 0.0, bytes_per_s: Some(30e6 / 8.0) };
const SLOW_SYNC: &str = "inject=fsync,fdatasync:delay_exit=450ms";

impl Case {
    fn harms(self) -> Vec<Harm> {
        let [gateway, compute, log, page] = ["gateway", "compute", "log", "page"].map(|role| First(1, role));
        let together = |cases: [Self; 3]| cases.into_iter().flat_map(Self::harms).collect();
        vec![match self {
            Self::None => return Vec::new(),
            Self::PageStore => Cut(page, All("store")),
            Self::ComputePage => Cut(compute, page),
            Self::ComputeLogs => Cut(compute, First(2, "log")),
            Self::GatewayCompute => Cut(All("gateway"), compute),
            Self::GatewayLeader => Cut(All("gateway"), Leader),
            Self::ComputeCatalog => Cut(compute, All("catalog")),
            Self::LeaderComputes => Cut(Leader, All("compute")),
            Self::ComputeSlow => Impair(compute, SLOW),
            Self::LeaderSlow => Impair(Leader, SLOW),
            Self::PageCapped => Impair(page, CAPPED),
            Self::PageIsolated => Cut(page, Everyone),
            Self::LeaderDisk => SlowDisk(Leader),
            Self::GatewayKilled => Kill(gateway),
            Self::GatewayPaused => Pause(gateway),
            Self::ComputeKilled => Kill(compute),
            Self::ComputePaused => Pause(compute),
            Self::LogKilled => Kill(log),
            Self::LogPaused => Pause(log),
            Self::PageKilled => Kill(page),
            Self::PagePaused => Pause(page),
            Self::LeaderKilled => Kill(Leader),
            Self::LeaderPaused => Pause(Leader),
            Self::ComputeToGateways => CutOneWay(compute, All("gateway")),
            Self::PageToComputes => CutOneWay(page, All("compute")),
            Self::ComputeToLogs => CutOneWay(compute, First(2, "log")),
            Self::FollowersToLeader => CutOneWay(All("catalog"), Leader),
            Self::ThreeCuts => return together([Self::PageStore, Self::ComputeLogs, Self::GatewayLeader]),
            Self::ThreeDeaths => {
                return together([Self::PagePaused, Self::ComputeKilled, Self::LeaderKilled]);
            }
        }]
    }
}

/// One case's victims. Dropping it ends every fault but a death.
pub struct Strike<'a> {
    rig: &'a Rig,
    nodes: Vec<Node>,
    leader: String,
    paused: Vec<NodeId>,
    tracers: Vec<Process>,
}

impl<'a> Strike<'a> {
    pub async fn aim(bench: &Bench, rig: &'a Rig) -> Result<Self> {
        let leader = bench.catalog_leader().await?.name;
        Ok(Self { rig, nodes: rig.nodes(), leader, paused: Vec::new(), tracers: Vec::new() })
    }

    fn find(&self, who: Who) -> Vec<NodeId> {
        let is_meant = |node: &Node| match who {
            First(_, role) | All(role) => node.role == role,
            Leader => node.name == self.leader,
            Everyone => true,
        };
        let found = (0..self.nodes.len()).filter(|id| is_meant(&self.nodes[*id]));
        found.take(if let First(count, _) = who { count } else { usize::MAX }).collect()
    }

    pub fn make(&mut self, case: Case) -> Result<()> {
        let network = &self.rig.network;
        for harm in case.harms() {
            match harm {
                Kill(who) => self.find(who).into_iter().for_each(|id| self.rig.kill(id)),
                Pause(who) => {
                    self.paused.extend(self.find(who));
                    self.paused.iter().try_for_each(|id| self.nodes[*id].signal(Signal::SIGSTOP))?;
                }
                Cut(side, other_side) => network.cut(&self.find(side), &self.find(other_side)),
                CutOneWay(from, to) => network.cut_one_way(&self.find(from), &self.find(to)),
                Impair(who, line) => self.find(who).into_iter().for_each(|id| network.impair(id, line)),
                SlowDisk(who) => {
                    let mut strace = Command::new("strace");
                    strace.args(["-qqf", "-o", "/dev/null", "-e", "trace=fsync,fdatasync", "-e", SLOW_SYNC]);
                    strace.args(
                        self.find(who).into_iter().map(|id| format!("--attach={}", self.nodes[id].pid)),
                    );
                    let tracer = strace.stdin(Stdio::null()).spawn().context("a slow disk needs strace")?;
                    self.tracers.push(Process(tracer, Signal::SIGTERM));
                }
            }
        }
        Ok(())
    }

    pub fn end(mut self) -> Result<()> {
        for tracer in &mut self.tracers {
            ensure!(tracer.0.try_wait()?.is_none(), "strace couldn't slow the disk");
        }
        self.rig.revive()
    }
}

impl Drop for Strike<'_> {
    fn drop(&mut self) {
        self.rig.network.heal();
        self.paused.iter().for_each(|id| drop(self.nodes[*id].signal(Signal::SIGCONT)));
    }
}
