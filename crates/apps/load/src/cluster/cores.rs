//! Keeps the nodes on some cores, and the stand-in store and this program on the others.

use std::{collections::BTreeSet, str::FromStr};

use anyhow::{Context, Result, ensure};
use nix::{
    errno::Errno,
    sched::{CpuSet, sched_getaffinity, sched_setaffinity},
    unistd::Pid,
};

const THIS_THREAD: Pid = Pid::from_raw(0);

#[derive(Clone, Debug, PartialEq)]
pub struct Cores(BTreeSet<usize>);

impl FromStr for Cores {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let mut cores = BTreeSet::new();
        for part in text.split(',') {
            let (first, last) = part.split_once('-').unwrap_or((part, part));
            let (first, last): (usize, usize) = (first.trim().parse()?, last.trim().parse()?);
            ensure!(first <= last && last < CpuSet::count(), "write cores as 0-3 or 0,2,8-9");
            cores.extend(first..=last);
        }
        Ok(Self(cores))
    }
}

impl Cores {
    pub fn count(&self) -> usize {
        self.0.len()
    }

    /// The cores that this program may use, less these.
    pub fn others(&self) -> Result<Self> {
        let allowed = sched_getaffinity(THIS_THREAD)?;
        let is_other = |core: &usize| allowed.is_set(*core) == Ok(true) && !self.0.contains(core);
        let others = Self((0..CpuSet::count()).filter(is_other).collect());
        ensure!(others.count() > 0, "--node-cores leaves no core for the store and the generator");
        Ok(others)
    }

    fn pin_thread(&self, thread: Pid) -> nix::Result<()> {
        let mut set = CpuSet::new();
        self.0.iter().try_for_each(|core| set.set(*core))?;
        sched_setaffinity(thread, &set)
    }

    /// Moves every thread of a process here.
    pub fn pin(&self, pid: i32) -> Result<()> {
        for thread in std::fs::read_dir(format!("/proc/{pid}/task"))? {
            match self.pin_thread(Pid::from_raw(thread?.file_name().to_string_lossy().parse()?)) {
                Err(Errno::ESRCH) => {} // It has ended meanwhile.
                pinned => pinned?,
            }
        }
        Ok(())
    }

    /// A process that `start` spawns has only these cores from its first moment, and so sizes its pools for them.
    pub fn inherited_by<T>(&self, start: impl FnOnce() -> T) -> Result<T> {
        let before = sched_getaffinity(THIS_THREAD)?;
        self.pin_thread(THIS_THREAD).context("this machine has none of --node-cores")?;
        let present = sched_getaffinity(THIS_THREAD)?;
        let absent = self.0.iter().find(|core| present.is_set(**core) != Ok(true));
        let started = absent.is_none().then(start);
        sched_setaffinity(THIS_THREAD, &before)?;
        started.with_context(|| format!("this machine has no core {}", absent.unwrap_or(&0)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_child_has_only_the_cores_that_it_was_given() {
        let all = Cores(BTreeSet::new()).others().unwrap();
        let first = all.0.first().unwrap();
        let cores: Cores = format!("{first}-{first}").parse().unwrap();
        let status = || std::process::Command::new("cat").arg("/proc/self/status").output().unwrap();
        let status = String::from_utf8(cores.inherited_by(status).unwrap().stdout).unwrap();
        assert!(status.contains(&format!("Cpus_allowed_list:\t{first}\n")), "{status}");
        assert_eq!(Cores(BTreeSet::new()).others().unwrap(), all);
    }
}
