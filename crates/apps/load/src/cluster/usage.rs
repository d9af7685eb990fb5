//! What local processes use, by role, from /proc and from their folders.

use std::{collections::BTreeMap, fs, os::unix::fs::MetadataExt, path::Path, time::Duration};

use nix::{
    time::{ClockId, clock_getcpuclockid},
    unistd::Pid,
};

use super::Node;

/// An amount for each role but the store, which stands in for a service that the operator doesn't run.
#[derive(Default)]
pub struct ByRole(pub BTreeMap<String, f64>);

impl ByRole {
    pub fn measure(nodes: &[Node], amount: impl Fn(&Node) -> f64) -> Self {
        let mut roles = BTreeMap::new();
        for node in nodes.iter().filter(|node| node.role != "store") {
            *roles.entry(node.role.clone()).or_default() += amount(node);
        }
        Self(roles)
    }

    pub fn total(&self) -> f64 {
        self.0.values().sum()
    }

    pub fn since(mut self, earlier: &Self) -> Self {
        self.0.iter_mut().for_each(|(role, amount)| *amount -= earlier.0.get(role).unwrap_or(&0.0));
        self
    }

    pub fn scaled(&self, factor: f64) -> Self {
        Self(self.0.iter().map(|(role, amount)| (role.clone(), amount * factor)).collect())
    }

    pub fn report(&self, report: &crate::Report, group: &str) {
        if !self.0.is_empty() {
            report.figure(group, "all", self.total());
        }
        self.0.iter().for_each(|(role, amount)| report.figure(group, role, *amount));
    }
}

fn proc_file(pid: i32, name: &str) -> String {
    // A process that has just died uses nothing.
    fs::read_to_string(format!("/proc/{pid}/{name}")).unwrap_or_default()
}

/// The numbers of /proc/PID/stat that follow the process's name and state.
fn stat(pid: i32) -> Vec<f64> {
    let stat = proc_file(pid, "stat");
    stat.rsplit(')')
        .next()
        .unwrap_or_default()
        .split_whitespace()
        .filter_map(|field| field.parse().ok())
        .collect()
}

pub fn parent(pid: i32) -> i32 {
    stat(pid).first().map_or(0, |parent| *parent as i32)
}

/// User and system time of a process and of the children that it has reaped.
pub fn cpu_s(pid: i32) -> f64 {
    const TICKS_PER_S: f64 = 100.0; // Fixed in Linux's interface.
    let own = clock_getcpuclockid(Pid::from_raw(pid)).and_then(ClockId::now).map(Duration::from);
    own.unwrap_or_default().as_secs_f64() + stat(pid).iter().skip(12).take(2).sum::<f64>() / TICKS_PER_S
}

pub fn memory_bytes(pid: i32) -> f64 {
    status_bytes(pid, "VmRSS:")
}

pub fn peak_memory_bytes(pid: i32) -> f64 {
    status_bytes(pid, "VmHWM:")
}

fn status_bytes(pid: i32, field: &str) -> f64 {
    let status = proc_file(pid, "status");
    let kib = status.lines().find_map(|line| line.strip_prefix(field)?.split_whitespace().next());
    kib.and_then(|kib| kib.parse().ok()).unwrap_or(0.0) * 1024.0
}

pub fn open_files(pid: i32) -> f64 {
    fs::read_dir(format!("/proc/{pid}/fd")).map_or(0, Iterator::count) as f64
}

/// Allocated bytes under a folder.
pub fn disk_bytes(path: &Path) -> f64 {
    let entries = fs::read_dir(path).into_iter().flatten().flatten();
    entries
        .filter_map(|entry| Some((entry.metadata().ok()?, entry.path())))
        .map(|(file, path)| if file.is_dir() { disk_bytes(&path) } else { file.blocks() as f64 * 512.0 })
        .sum()
}
