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
}

impl Round {
    /// Asks the members on the command line, and every voter of the newest membership that anyone knows.
    pub async fn ask(gate: &Gate, own: Holdings) -> Self {
        let me = gate.seat();
        let listed: Vec<_> = gate.node.args.catalog.iter().filter(|at| **at != me.address).cloned().collect();
        let told = Told { behind: gate.behind.era(), restarted_at: gate.behind.restarted_at() };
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
                        round.answered.insert(address, reply.seat);
                        round.add(reply.holdings);
                        pledges.extend(reply.held);
                    }
                }
                continue;
            }
            let has_majority = 2 * (silent.len() + excused.len()) < round.all.voters().count();
            let before = excused.len();
            for (id, voter) in silent.iter().filter(|_| has_majority) {
                if round.excuse(gate, *id, voter, &pledges).await {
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
    async fn excuse(&mut self, gate: &Gate, id: u64, voter: &Seat, pledges: &[Pledge]) -> bool {
        let memory = match self.pledges_for(gate, id, pledges).await {
            _ if gate.stall.is_given_up(&voter.name) => Memory::Lost,
            None => return false,
            Some(pledges) => {
                let spoken =
                    pledges.into_iter().map(|it| Holdings { recalls: BTreeMap::new(), ..it.held.clone() });
                spoken.for_each(|held| self.add(held));
                Memory::Whole
            }
        };
        self.has_given_up |= memory == Memory::Lost;
        self.others.recalls.insert(voter.name.clone(), Recall { memory, index: 0 });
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
