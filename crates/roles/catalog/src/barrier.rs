//! Linearizable reads. All the reads that wait share one round of confirmation that this member still leads.

use std::sync::Arc;

use openraft::ReadPolicy;
use tidewell_node::Node;
use tidewell_wire::catalog::{Answer, CatalogError};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep_until};

use crate::crowd::gap;
use crate::raft::{Raft, not_leader};

const WAITING_MAX: usize = 65_536;

pub struct Barrier(mpsc::Sender<oneshot::Sender<Answer<()>>>);

impl Barrier {
    pub fn start(raft: Raft, node: Arc<Node>) -> Self {
        let (sender, mut queue) = mpsc::channel::<oneshot::Sender<_>>(WAITING_MAX);
        tokio::spawn(async move {
            let mut round = Vec::new();
            // A read joins only a round that starts after it arrived.
            while queue.recv_many(&mut round, WAITING_MAX).await > 0 {
                let began = Instant::now();
                let confirmed = raft.ensure_linearizable(ReadPolicy::ReadIndex).await;
                let answer = confirmed.map(drop).map_err(|_| not_leader(&raft));
                round.drain(..).for_each(|read| drop(read.send(answer.clone())));
                let gap = gap(&node, began.elapsed());
                if began.elapsed() < gap {
                    sleep_until(began + gap).await;
                }
            }
        });
        Self(sender)
    }

    /// Returns once the state shows every command that was answered before this call.
    pub async fn pass(&self) -> Answer<()> {
        let (sender, answer) = oneshot::channel();
        self.0.try_send(sender).map_err(|_| CatalogError::Overloaded)?;
        answer.await.unwrap_or(Err(CatalogError::NotLeader { leader_address: None }))
    }
}
