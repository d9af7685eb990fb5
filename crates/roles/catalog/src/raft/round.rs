//! One round of the restart gate's questions, which must account for every voter.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::join_all;

use super::behind::{Memory, Recall};
use super::gate::Gate;
use super::holdings::Holdings;
use super::peers::Told;
use super::pledges::Pledge;
use super::{LogId, Seat, absence};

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
    /// Whether a voter counts as lost on the operator's word.
    pub has_given_up: bool,
    /// The silent voters that pledges speak for.
    pub spoken_for: BTreeSet<u64>,
    /// Those of the pledges that were only on disks.
    pub from_disks: Vec<Pledge>,
    /// The pledges that members hold in memory.
    pledges: Vec<Pledge>,
    /// Those that each has found on its disk, by its name.
    found: BTreeMap<String, Vec<Pledge>>,
}

impl Round {
    /// Asks the members on the command line, and every voter of the newest membership that anyone knows.
    pub async fn ask(gate: &Gate, own: Holdings) -> Self {
        let me = gate.seat();
        let listed: Vec<_> = gate.node.args.catalog.iter().filter(|at| **at != me.address).cloned().collect();
        let told = Told { behind: gate.behind.era(), restarted_at: gate.behind.restarted_at() };
        let mut round = Self { told, ..Self::default() };
        round.pledges = gate.pledges.lock().held();
        round.found.insert(me.name.clone(), gate.pledges.lock().found());
        let (mut asked, mut excused) = (BTreeSet::new(), BTreeSet::new());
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
                let replies = join_all(to_ask.iter().map(|address| gate.ask(address, round.told))).await;
                for (address, reply) in to_ask.into_iter().zip(replies).filter_map(|(at, it)| Some((at, it?)))
                {
                    // An empty member gets answers from any cluster, and must not mix them.
                    if round
                        .others
                        .cluster
                        .zip(reply.holdings.cluster)
                        .is_none_or(|(one, other)| one == other)
                    {
                        round.found.insert(reply.seat.name.clone(), reply.found);
                        round.answered.insert(address, reply.seat);
                        round.add(reply.holdings);
                        round.pledges.extend(reply.held.into_iter().chain(reply.pledge));
                    }
                }
                continue;
            }
            let has_majority = 2 * (silent.len() + excused.len()) < round.all.voters().count();
            let before = excused.len();
            for (id, voter) in silent.iter().filter(|_| has_majority) {
                if round.excuse(gate, *id, voter).await {
                    excused.insert(*id);
                }
            }
            if excused.len() == before {
                let names: Vec<_> = silent.into_iter().map(|(_, voter)| voter.name).collect();
                gate.stall.note_silence((!has_majority && !names.is_empty()).then(|| names.clone()));
                gate.stall.note_awaited(if has_majority { names } else { Vec::new() });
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

    /// Accounts for a silent voter, if pledges or the operator speak for it.
    async fn excuse(&mut self, gate: &Gate, id: u64, voter: &Seat) -> bool {
        let memory = match self.pledges_for(gate, id).await {
            _ if gate.stall.is_given_up(&voter.name) => Memory::Lost,
            None => return false,
            Some((in_memory, from_disks)) => {
                for pledge in in_memory.iter().chain(&from_disks) {
                    self.add(Holdings { recalls: BTreeMap::new(), ..pledge.held.clone() });
                }
                self.from_disks.extend(from_disks);
                self.spoken_for.insert(id);
                Memory::Whole
            }
        };
        self.has_given_up |= memory == Memory::Lost;
        self.others.recalls.insert(voter.name.clone(), Recall { memory, index: 0 });
        true
    }

    /// For each restarted member, a pledge in force that parts it from `silent`: those in memory, and those from disks.
    async fn pledges_for(&self, gate: &Gate, silent: u64) -> Option<(Vec<Pledge>, Vec<Pledge>)> {
        let has_restarted =
            |seat: &Seat| self.all.recalls.get(&seat.name).is_some_and(|it| it.memory < Memory::Whole);
        let (mut in_memory, mut from_disks) = (Vec::new(), Vec::new());
        'members: for (id, _) in self.all.voters().filter(|(id, seat)| *id != silent && has_restarted(seat)) {
            let speaks = |it: &&Pledge| it.parts(id, silent) && it.held.history() == self.all.history();
            for pledge in self.pledges.iter().filter(speaks) {
                if absence::is_in_force(gate, pledge).await {
                    in_memory.push(pledge.clone());
                    continue 'members;
                }
            }
            let copies = self.found_by_all(id).filter(|copies| copies.iter().all(|it| speaks(&it)))?;
            if !absence::is_in_force(gate, copies.first()?).await {
                return None;
            }
            from_disks.extend(copies);
        }
        (!in_memory.is_empty() || !from_disks.is_empty()).then_some((in_memory, from_disks))
    }

    /// The copies of a member's pledge, if each other voter that answered has found the same on its disk.
    fn found_by_all(&self, maker: u64) -> Option<Vec<Pledge>> {
        let others = self.all.voters().filter(|(id, _)| *id != maker);
        let disks = others.filter_map(|(_, seat)| self.found.get(&seat.name));
        let copies: Vec<_> =
            disks.map(|found| found.iter().find(|it| it.by == maker).cloned()).collect::<Option<_>>()?;
        copies.iter().all(|copy| copy.is_like(&copies[0])).then_some(copies)
    }
}
