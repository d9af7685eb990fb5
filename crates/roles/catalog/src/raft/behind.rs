//! Finds out, before any vote, that the members together may lack what the catalog once committed.
//!
//! An entry is committed on a majority, so it can be gone only if a majority has restarted since. If a majority has
//! come back empty, the catalog counts as behind, since no witness can vouch for its very last entries. If their disks
//! may merely be old, the other members and the [witnesses](super::witnesses) decide.
//!
//! Every member that answers records the finding before the one that made it takes part in Raft. Those are a majority,
//! and each passes it on with its votes. So whoever leads next knows, and rebuilds the catalog before it answers anything.

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidewell_core::{ClusterId, Format};
use tidewell_node::{read_label, write_atomically};
use tidewell_wire::fleet::Progress;
use tokio::sync::watch;
use tokio::task::spawn_blocking;

use super::gate::Gate;
use super::peers::Told;
use super::witnesses;
use crate::entries::Membership;

/// What a member can say of all that it has ever acknowledged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Memory {
    /// It started empty, and hasn't caught up.
    Lost,
    /// It started on a disk that may be old, and hasn't passed the gate.
    Unproven,
    Whole,
}

pub enum Verdict {
    Sound,
    Behind(String),
    /// Another catalog has been rebuilt on the store.
    Supplanted,
    /// Too few witnesses answer.
    Unknown,
}

/// A member's memory, and where its log ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recall {
    pub memory: Memory,
    pub index: u64,
}

/// The best memory in the worst majority, and the longest log in the worst majority of restarted members. An entry
/// that was committed on that one has nothing better to speak for it. `recalls` has every voter.
pub fn weakest_majority(members: &Membership, recalls: &BTreeMap<String, Recall>) -> Recall {
    fn best_of_worst<T: Ord + Copy>(
        members: &Membership,
        recalls: &BTreeMap<String, Recall>,
        grade: impl Fn(Recall) -> T,
    ) -> Option<T> {
        let majorities = members.get_joint_config().iter().map(|voters| {
            let seats = voters.iter().filter_map(|id| members.get_node(id));
            let mut grades: Vec<_> = seats.map(|seat| grade(recalls[&seat.name])).collect();
            grades.sort();
            grades[grades.len() / 2]
        });
        majorities.min()
    }
    let by_length = best_of_worst(members, recalls, |it| (it.memory == Memory::Whole, it.index));
    Recall {
        memory: best_of_worst(members, recalls, |it| it.memory).unwrap_or(Memory::Whole),
        index: by_length.map_or(0, |(_, index)| index),
    }
}

/// Judges a catalog by its weakest majority, whose logs end at `held`. Some member has applied up to `applied`.
///
/// Every majority has a member that acknowledged each committed entry. So one whose logs all end before such an entry
/// has forgotten, and may have forgotten later entries that no other member has.
pub async fn judge(
    gate: &Gate,
    memory: Memory,
    held: Progress,
    applied: u64,
    cluster: Option<ClusterId>,
) -> Verdict {
    match memory {
        Memory::Whole => Verdict::Sound,
        Memory::Lost => Verdict::Behind("most of its members have lost their disks".into()),
        Memory::Unproven if applied > held.index => {
            Verdict::Behind("most of its members lack changes that another has applied".into())
        }
        Memory::Unproven => witnesses::ask(gate, cluster, held).await,
    }
}

#[derive(Serialize, Deserialize)]
struct Finding {
    era: u64,
}

impl Format for Finding {
    const NAME: &'static str = "finding that the catalog is behind";
    const MAGIC: [u8; 4] = *b"TWbe";
    const VERSION: u16 = 1;
}

/// The latest era in which the catalog was found to be behind. A rebuild starts a later one.
#[derive(Clone)]
pub struct Behind {
    path: Arc<Mutex<PathBuf>>,
    era: watch::Sender<Option<u64>>,
    /// Where the log ended when most members last restarted.
    restarted_at: Arc<Mutex<Option<u64>>>,
}

impl Behind {
    pub fn load(folder: &Path) -> io::Result<Self> {
        let path = folder.join("behind");
        let era = watch::Sender::new(read_label(&path)?.map(|Finding { era }| era));
        Ok(Self { path: Arc::new(Mutex::new(path)), era, restarted_at: Arc::default() })
    }

    pub fn restarted_at(&self) -> Option<u64> {
        *self.restarted_at.lock()
    }

    pub fn note_restart(&self, index: Option<u64>) {
        let mut known = self.restarted_at.lock();
        *known = index.max(*known);
    }

    pub fn era(&self) -> Option<u64> {
        *self.era.borrow()
    }

    pub fn is_in(&self, era: u64) -> bool {
        self.era() >= Some(era)
    }

    pub async fn until_in(&self, era: u64) {
        self.era.subscribe().wait_for(|behind| *behind >= Some(era)).await.ok();
    }

    pub(super) fn told(&self) -> Told {
        Told { behind: self.era(), restarted_at: self.restarted_at(), leap: None }
    }

    pub(super) async fn learn(&self, told: Told) -> io::Result<()> {
        self.note_restart(told.restarted_at);
        self.record(told.behind).await
    }

    /// Returns once the finding is on disk.
    pub async fn record(&self, era: Option<u64>) -> io::Result<()> {
        let (Some(era), behind) = (era.filter(|era| !self.is_in(*era)), self.clone()) else { return Ok(()) };
        let write = move || {
            let path = behind.path.lock();
            if !behind.is_in(era) {
                write_atomically(&path, &Finding { era }.encode())?;
                behind.era.send_replace(Some(era));
            }
            Ok(())
        };
        spawn_blocking(write).await?
    }
}

#[cfg(test)]
mod tests {
    use super::Memory::{Lost, Unproven, Whole};
    use super::*;
    use crate::entries::Seat;

    fn weakest(configs: &[&[u64]], memories: &[Memory]) -> Memory {
        judged(configs, &memories.iter().map(|&memory| (memory, 0)).collect::<Vec<_>>()).memory
    }

    fn judged(configs: &[&[u64]], memories: &[(Memory, u64)]) -> Recall {
        let seat = |id: u64| (id, Seat { name: id.to_string(), ..Seat::default() });
        let seats: BTreeMap<_, _> = (0..memories.len() as u64).map(seat).collect();
        let memories = seats
            .values()
            .map(|seat| seat.name.clone())
            .zip(memories.iter().map(|&(memory, index)| Recall { memory, index }))
            .collect();
        let configs = configs.iter().map(|voters| voters.iter().copied().collect()).collect();
        weakest_majority(
            &Membership::new(None, openraft::Membership::new(configs, seats).unwrap()),
            &memories,
        )
    }

    #[test]
    fn a_survivors_log_says_nothing_for_the_majority_that_restarted() {
        assert_eq!(judged(&[&[0, 1, 2]], &[(Unproven, 5), (Whole, 9), (Unproven, 4)]).index, 5);
        assert_eq!(judged(&[&[0, 1, 2]], &[(Unproven, 9), (Whole, 1), (Lost, 0)]).index, 9);
        assert_eq!(judged(&[&[0, 1, 2]], &[(Unproven, 9), (Unproven, 8), (Unproven, 3)]).index, 8);
    }

    #[test]
    fn only_a_majority_of_voters_can_forget_an_entry() {
        assert_eq!(weakest(&[&[0, 1, 2]], &[Lost, Whole, Whole]), Whole);
        assert_eq!(weakest(&[&[0, 1, 2]], &[Lost, Whole, Unproven]), Unproven);
        assert_eq!(weakest(&[&[0, 1, 2]], &[Lost, Whole, Lost]), Lost);
        assert_eq!(weakest(&[&[0, 1, 2]], &[Lost, Whole, Whole, Lost]), Whole, "a learner doesn't count");
        assert_eq!(weakest(&[&[0, 1, 2, 3]], &[Lost, Whole, Whole, Lost]), Whole);
        assert_eq!(weakest(&[&[0, 1, 2, 3], &[0, 1, 3]], &[Lost, Whole, Whole, Lost]), Lost);
        assert_eq!(weakest(&[&[0]], &[Unproven]), Unproven);
    }
}
