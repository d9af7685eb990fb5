//! One round of the restart gate's questions, which must account for every voter.
//!
//! An entry is on a majority of the disks. So the gate can pass over silent voters, as long as they and the bad disks
//! are no majority. It allows for one disk that is old unnoticed: five members can spare one, and three can spare none.
//! A voter that is [given up](super::roll) counts as that bad disk itself.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::join_all;

use super::absence;
use super::behind::{Memory, Recall};
use super::gate::Gate;
use super::holdings::Holdings;
use super::peers::Told;
use super::pledges::Pledge;
use super::stall::Absentees;
use crate::entries::{LogId, Seat};

#[derive(Default)]
pub(super) struct Round {
    /// The highest of each thing among the others.
    pub others: Holdings,
    /// The same, counting this member's own.
    pub all: Holdings,
    /// What `others` was merged from.
    parts: Vec<Holdings>,
    /// Who answered, by the address that was dialed.
    pub answered: BTreeMap<String, Seat>,
    /// The addresses of the voters that didn't, and that nothing else accounts for.
    pub missing: Vec<String>,
    pub told: Told,
    /// A voter is excused with no pledge, which calls for a [leap](super::leap).
    pub passes_over: bool,
}

impl Round {
    /// Asks the members on the command line, and every voter of the newest membership that anyone knows.
    pub async fn ask(gate: &Gate, own: Holdings) -> Self {
        let me = gate.seat();
        let listed: Vec<_> = gate.node.args.catalog.iter().filter(|at| **at != me.address).cloned().collect();
        let told = Told { leap: gate.leap.get().copied(), ..gate.behind.told() };
        let mut round = Self { told, ..Self::default() };
        let (mut asked, mut excused, mut pledges) = (BTreeSet::new(), BTreeSet::new(), Vec::new());
        loop {
            round.all = round.others.clone().merge(own.clone());
            let is_silent = |(id, voter): &(u64, &Seat)| {
                !excused.contains(id)
                    && round.answered.values().chain([&me]).all(|seat| seat.name != voter.name)
            };
            let silent: Vec<_> =
                round.all.voters().filter(is_silent).map(|(id, seat)| (id, seat.clone())).collect();
            round.missing = match round.all.membership.log_id() {
                Some(_) => silent.iter().map(|(_, voter)| gate.directory.address(voter)).collect(),
                None => {
                    listed.iter().filter(|address| !round.answered.contains_key(*address)).cloned().collect()
                }
            };
            // Only while it knows no voter, since the directory also has members that were retired.
            let introduced =
                if round.all.membership.log_id().is_none() { gate.directory.addresses() } else { Vec::new() };
            let introduced = introduced.iter().filter(|address| **address != me.address);
            let to_ask = listed
                .iter()
                .chain(&round.missing)
                .chain(introduced)
                .filter(|address| asked.insert((*address).clone()));
            let to_ask: Vec<_> = to_ask.cloned().collect();
            if !to_ask.is_empty() {
                let ask = async |address: &String| {
                    let ask = gate.ask(address, round.told);
                    match silent.iter().find(|(_, voter)| gate.directory.address(voter) == *address) {
                        Some((_, voter)) => gate.roll.unless_missing(&voter.name, ask).await,
                        None => ask.await,
                    }
                };
                let replies = join_all(to_ask.iter().map(ask)).await;
                for (address, reply) in to_ask.into_iter().zip(replies).filter_map(|(at, it)| Some((at, it?)))
                {
                    // An empty member gets answers from any cluster, and must not mix them.
                    if round
                        .others
                        .cluster
                        .zip(reply.holdings.cluster)
                        .is_none_or(|(one, other)| one == other)
                    {
                        round.answered.insert(address, reply.seat);
                        round.add(reply.holdings);
                        pledges.extend(reply.held);
                    }
                }
                continue;
            }
            let has_majority = 2 * (silent.len() + excused.len()) < round.all.voters().count();
            let absent: BTreeSet<_> = silent.iter().map(|(id, _)| *id).chain(excused.clone()).collect();
            let before = excused.len();
            for (id, voter) in silent.iter().filter(|_| has_majority) {
                if round.excuse(gate, *id, voter, &absent, &pledges).await {
                    excused.insert(*id);
                }
            }
            if excused.len() == before {
                let names: Vec<_> = silent.into_iter().map(|(_, voter)| voter.name).collect();
                gate.stall.note_silence((!has_majority && !names.is_empty()).then(|| names.clone()));
                let seats = absent.iter().filter_map(|id| round.all.membership.get_node(id));
                gate.stall.note_absentees(Absentees {
                    silent: seats.cloned().collect(),
                    awaited: if has_majority { names } else { Vec::new() },
                    can_give_up: round.can_spare(&absent, 0),
                });
                return round;
            }
        }
    }

    fn add(&mut self, held: Holdings) {
        self.others = std::mem::take(&mut self.others).merge(held.clone());
        self.parts.push(held);
    }

    /// What this member's log must reach before it stands.
    pub fn floor(&self) -> Option<LogId> {
        self.all.floor_among(&self.parts)
    }

    /// Whether every majority has a member that answers from a sound disk, if at least `bad_disks` are not.
    fn can_spare(&self, absent: &BTreeSet<u64>, bad_disks: usize) -> bool {
        let Holdings { membership, recalls, .. } = &self.all;
        let is_empty = |id: &&u64| {
            let recall = membership.get_node(id).and_then(|seat| recalls.get(&seat.name));
            recall.is_some_and(|it| it.memory == Memory::Lost)
        };
        membership.get_joint_config().iter().all(|voters| {
            let empty = voters.difference(absent).filter(is_empty).count();
            voters.intersection(absent).count() + empty.max(bad_disks) <= voters.len() / 2
        })
    }

    /// Accounts for one of the `absent` voters, if pledges speak for it, its disk is declared lost, or it can be spared.
    async fn excuse(
        &mut self,
        gate: &Gate,
        id: u64,
        Seat { name, .. }: &Seat,
        absent: &BTreeSet<u64>,
        pledges: &[Pledge],
    ) -> bool {
        let bad_disks = usize::from(!gate.roll.is_given_up(name));
        let is_due = gate.roll.is_given_up(name) || gate.roll.is_missing(name);
        let memory = match self.pledges_for(gate, id, pledges).await {
            _ if gate.stall.is_member_lost(name) => Memory::Lost,
            None if is_due && self.can_spare(absent, bad_disks) => Memory::Unproven,
            None => return false,
            Some(pledges) => {
                let spoken =
                    pledges.into_iter().map(|it| Holdings { recalls: BTreeMap::new(), ..it.held.clone() });
                spoken.for_each(|held| self.add(held));
                Memory::Whole
            }
        };
        self.passes_over |= memory != Memory::Whole;
        // Whatever a member that lagged lacks, this one may have helped to commit.
        let index = self.all.last_log.map_or(0, |last| last.index);
        self.others.recalls.insert(name.clone(), Recall { memory, index });
        true
    }

    /// For each restarted member, a pledge in force that parts it from `silent`.
    async fn pledges_for<'a>(
        &self,
        gate: &Gate,
        silent: u64,
        pledges: &'a [Pledge],
    ) -> Option<Vec<&'a Pledge>> {
        let has_restarted =
            |seat: &Seat| self.all.recalls.get(&seat.name).is_some_and(|it| it.memory < Memory::Whole);
        let mut found = Vec::new();
        'members: for (id, _) in self.all.voters().filter(|(id, seat)| *id != silent && has_restarted(seat)) {
            for pledge in
                pledges.iter().filter(|it| it.parts(id, silent) && it.held.history() == self.all.history())
            {
                if absence::is_in_force(gate, pledge).await {
                    found.push(pledge);
                    continue 'members;
                }
            }
            return None;
        }
        Some(found).filter(|found| !found.is_empty())
    }
}
