//! Takes writers' commands to the catalog. Wakes and suspends that are made together go in one call.

use std::sync::Arc;
use std::time::Duration;

use tidewell_wire::catalog::{Change, Command, Commands};
use tidewell_wire::fleet::{NodeState, Role};
use tidewell_writer::Input;

use crate::client::Shared;

pub const COMMANDS_A_CALL_MAX: usize = 64;
/// Databases that are suspended together each take a moment to get here.
const SUSPEND_PATIENCE: Duration = Duration::from_millis(1);

/// Roll-overs that no commit waits for, in the whole fleet. They keep the leader's queue for them busy, and short.
pub const TURNS: usize = 64;
const TURNS_A_COMPUTE_MIN: usize = 2;

pub struct Proposal {
    pub tag: u64,
    pub ticket: u64,
    pub command: Command,
}

impl Shared {
    pub fn propose(self: &Arc<Self>, proposal: Proposal) {
        let change = if let Command::Switch(switch) | Command::AnchoredSwitch(switch, _) = &proposal.command {
            Some(&switch.change)
        } else {
            None
        };
        match change {
            Some(Change::Wake { .. }) => self.proposals.push(proposal, Duration::ZERO),
            Some(Change::Suspend { .. }) => self.proposals.push(proposal, SUSPEND_PATIENCE),
            // The leader may keep a roll-over waiting, and a take-over must wait for nothing.
            Some(Change::Roll { .. } | Change::Rewind { .. }) | None => {
                let (shared, Proposal { tag, ticket, command }) = (self.clone(), proposal);
                tokio::spawn(async move {
                    let answer = shared.node.catalog.call(&command).await;
                    shared.step(tag, Input::Applied { ticket, answer });
                });
            }
        }
    }

    pub fn give_turn(self: &Arc<Self>, tag: u64) {
        let shared = self.clone();
        tokio::spawn(async move {
            let is_compute = |node: &&NodeState| node.info.role == Role::Compute && node.alive;
            let computes = shared.node.fleet().nodes.values().filter(is_compute).count();
            let share = computes.clamp(1, TURNS / TURNS_A_COMPUTE_MIN) as u32;
            let turn = shared.turns.clone().acquire_many_owned(share).await.expect("it is never closed");
            shared.step(tag, Input::Turn(Arc::new(turn)));
        });
    }

    pub async fn send_proposals(self: Arc<Self>) {
        loop {
            let batch = self.proposals.next().await;
            self.node.network.executor().spawn(self.clone().send(batch));
        }
    }

    async fn send(self: Arc<Self>, batch: Vec<Proposal>) {
        let (askers, commands): (Vec<_>, _) =
            batch.into_iter().map(|Proposal { tag, ticket, command }| ((tag, ticket), command)).unzip();
        let answers: Vec<_> = match self.node.catalog.call(&Commands(commands)).await {
            Ok(applied) => applied.into_iter().map(Ok).collect(),
            Err(error) => vec![Err(error); askers.len()],
        };
        assert_eq!(answers.len(), askers.len(), "every command has an answer");
        for ((tag, ticket), answer) in askers.into_iter().zip(answers) {
            self.step(tag, Input::Applied { ticket, answer });
        }
    }
}
