//! Keeps the nodes' processes: starts them, notices their deaths, starts them again and stops them.

use std::process::{Child, Command, ExitStatus, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;

use super::logs::Logs;
use crate::manifest::Manifest;

const RESTART_DELAY_MIN: Duration = Duration::from_millis(50);
const RESTART_DELAY_MAX: Duration = Duration::from_secs(2);
/// How long a node has between SIGTERM and SIGKILL.
const STOP_TIME: Duration = Duration::from_secs(5);

pub struct Supervisor<'a> {
    pub manifest: Manifest,
    logs: &'a Logs,
    /// One for each of the manifest's nodes.
    slots: Vec<Slot>,
}

struct Slot {
    child: Option<Child>,
    started: Instant,
    /// The least time from one start to the next. It grows while the node keeps dying young.
    delay: Duration,
}

pub struct Death {
    pub name: String,
    pub status: ExitStatus,
}

impl<'a> Supervisor<'a> {
    pub fn start(manifest: Manifest, logs: &'a Logs) -> Result<Self> {
        let mut supervisor = Self { manifest, logs, slots: Vec::new() };
        for index in 0..supervisor.manifest.nodes.len() {
            let child = Some(supervisor.spawn(index)?);
            supervisor.slots.push(Slot { child, started: Instant::now(), delay: RESTART_DELAY_MIN });
        }
        Ok(supervisor)
    }

    fn spawn(&mut self, index: usize) -> Result<Child> {
        let node = &mut self.manifest.nodes[index];
        let log = self.logs.open(&node.name)?;
        let mut command = Command::new(&node.command[0]);
        command.args(&node.command[1..]).env(crate::PARENT_VARIABLE, std::process::id().to_string());
        // The operator's shell may hold the admin's token, or keys to the store.
        let is_withheld =
            |name: &str| name == "TIDEWELL_TOKEN" || node.role == "log" && name.starts_with("AWS_");
        for (name, _) in std::env::vars_os().filter(|(name, _)| name.to_str().is_some_and(is_withheld)) {
            command.env_remove(name);
        }
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        let child = command.spawn().with_context(|| format!("can't start {}", node.name))?;
        node.pid = child.id();
        Ok(child)
    }

    /// The nodes that have ended since the last call.
    pub fn reap(&mut self) -> Vec<Death> {
        let mut deaths = Vec::new();
        for index in 0..self.slots.len() {
            let slot = &mut self.slots[index];
            let Some(Ok(Some(status))) = slot.child.as_mut().map(Child::try_wait) else { continue };
            slot.child = None;
            let young = slot.started.elapsed() < RESTART_DELAY_MAX;
            slot.delay = if young { RESTART_DELAY_MAX.min(slot.delay * 2) } else { RESTART_DELAY_MIN };
            deaths.push(Death { name: self.manifest.nodes[index].name.clone(), status });
        }
        deaths
    }

    /// When a dead node is next due to start.
    pub fn next_restart(&self) -> Option<Instant> {
        self.slots.iter().filter(|slot| slot.child.is_none()).map(|slot| slot.started + slot.delay).min()
    }

    pub fn restart_due(&mut self) {
        for index in 0..self.slots.len() {
            let slot = &self.slots[index];
            if slot.child.is_none() && slot.started.elapsed() >= slot.delay {
                let child = self.spawn(index).inspect_err(|error| say!("{error:#}")).ok();
                self.slots[index] = Slot { child, started: Instant::now(), ..self.slots[index] };
            }
        }
    }
}

impl Drop for Supervisor<'_> {
    fn drop(&mut self) {
        let mut children: Vec<Child> = self.slots.drain(..).filter_map(|slot| slot.child).collect();
        for child in &children {
            // A paused node has to run to hear that it should end.
            for signal in [Signal::SIGTERM, Signal::SIGCONT] {
                let _ = kill(Pid::from_raw(child.id() as i32), signal);
            }
        }
        let deadline = Instant::now() + STOP_TIME;
        for child in &mut children {
            while matches!(child.try_wait(), Ok(None)) && Instant::now() < deadline {
                std::thread::sleep(Duration::from_millis(5));
            }
            let _ = child.kill();
            let _ = child.wait();
        }
    }
}
