//! The fault run's lab, on the kernel's machines.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::process::ExitStatus;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anyhow::Result;
use clap::Parser;
use futures::future::BoxFuture;
use tidewell::node::{Role, serve};
use tidewell_faults::lab::{self, LISTEN_PORT, Launch, NodeId, Signal, every_node, nodes_of};
use tidewell_kernel::{Machine, Program};
use tokio_util::sync::CancellationToken;

#[derive(Clone)]
pub struct Simulated {
    machines: Vec<Machine>,
    skews_clocks: bool,
}

impl Simulated {
    pub fn new(skews_clocks: bool) -> Self {
        let machine = |node| Machine::new([127, 0, 1, node as u8 + 1].into());
        Self { machines: every_node().into_iter().map(machine).collect(), skews_clocks }
    }

    fn each_link(&self, from: &[NodeId], to: &[NodeId], change: impl Fn(Machine, Machine)) {
        for from in from {
            to.iter().for_each(|to| change(self.machines[*from], self.machines[*to]));
        }
    }
}

impl lab::Machines for Simulated {
    fn ip(&self, node: NodeId) -> Ipv4Addr {
        self.machines[node].ip()
    }

    fn advertised(&self, node: NodeId) -> SocketAddr {
        (self.ip(node), LISTEN_PORT).into()
    }

    fn store_for(&self, _: NodeId) -> SocketAddr {
        self.advertised(nodes_of(&["store"])[0])
    }

    fn skews_clocks(&self) -> bool {
        self.skews_clocks
    }

    fn volume(&self, node: NodeId, root: PathBuf, _: bool) -> Result<Box<dyn lab::Volume>> {
        std::fs::create_dir(&root)?;
        self.machines[node].sync_disk();
        Ok(Box::new(Volume { machine: self.machines[node], root }))
    }

    fn start(
        &self,
        Launch { node, arguments, clock_ahead_s, log, .. }: Launch,
    ) -> BoxFuture<'_, Box<dyn lab::Process>> {
        let sigterm = Arc::<Sigterm>::default();
        let heard = sigterm.clone();
        let main = Arc::new(move || {
            let terminated = async {
                heard.is_caught.store(true, Relaxed);
                heard.sent.cancelled().await
            };
            let ended = serve(Role::parse_from(&arguments), terminated);
            ended.inspect_err(|error| eprintln!("error: {error:#}")).map_or(1, |()| 0)
        });
        let process =
            self.machines[node].start(Program { main, log: Some(log), clock_ahead_s: clock_ahead_s.into() });
        Box::pin(async move { Box::new(Process { process, sigterm }) as _ })
    }
}

impl lab::Network for Simulated {
    fn cut_one_way(&self, from: &[NodeId], to: &[NodeId]) {
        self.each_link(from, to, |from, to| from.set_cut(to, true))
    }

    fn join(&self, side: &[NodeId], other_side: &[NodeId]) {
        self.each_link(side, other_side, |one, other| {
            one.set_cut(other, false);
            other.set_cut(one, false)
        })
    }

    fn delay(&self, node: NodeId, ms: u64) {
        self.slow_links(&[node], &every_node(), ms, None);
        self.slow_links(&every_node(), &[node], ms, None);
    }

    fn slow_links(&self, from: &[NodeId], to: &[NodeId], ms: u64, bytes_per_s: Option<u64>) {
        self.each_link(from, to, |from, to| from.slow_link(to, Duration::from_millis(ms), bytes_per_s))
    }

    fn reset(&self, node: NodeId) {
        self.each_link(&[node], &every_node(), Machine::break_connections)
    }

    fn heal(&self) {
        self.machines.iter().for_each(|machine| machine.mend_links())
    }
}

#[derive(Default)]
struct Sigterm {
    is_caught: AtomicBool,
    sent: CancellationToken,
}

struct Process {
    process: tidewell_kernel::Process,
    sigterm: Arc<Sigterm>,
}

impl lab::Process for Process {
    fn signal(&mut self, signal: Signal) {
        match signal {
            Signal::SIGSTOP => self.process.pause(),
            Signal::SIGCONT => self.process.resume(),
            Signal::SIGTERM if self.sigterm.is_caught.load(Relaxed) => self.sigterm.sent.cancel(),
            _ => self.process.kill(signal as i32),
        }
    }

    fn status(&mut self) -> Option<ExitStatus> {
        self.process.status()
    }

    fn is_busy(&self) -> bool {
        false
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.process.kill(Signal::SIGKILL as i32)
    }
}

struct Volume {
    machine: Machine,
    root: PathBuf,
}

impl lab::Volume for Volume {
    fn root(&self) -> &Path {
        &self.root
    }

    fn stall(&self) -> Result<()> {
        self.machine.stall_disk();
        Ok(())
    }

    fn slow(&self, by: Duration) -> Result<()> {
        self.machine.slow_disk(by);
        Ok(())
    }

    fn garble(&self) -> Result<()> {
        self.machine.garble_disk();
        Ok(())
    }

    fn hold_syncs(&self) -> Result<()> {
        self.stall()
    }

    fn end_stall(&self) -> Result<()> {
        self.machine.hasten_disk();
        Ok(())
    }

    fn fill(&self) {
        self.machine.set_disk_full(true)
    }

    fn make_room(&self) -> Result<()> {
        self.machine.set_disk_full(false);
        Ok(())
    }

    fn sync(&self) -> Result<()> {
        self.machine.sync_disk();
        Ok(())
    }

    fn lose_power(&self, kill: &dyn Fn(), _: &Path) -> Result<usize> {
        Ok(self.machine.lose_power(kill))
    }

    fn close(&self) {}
}
