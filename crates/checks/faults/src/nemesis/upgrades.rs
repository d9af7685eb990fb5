//! Two releases side by side. Each episode leaves the cluster mixed, so that the other kinds meet it so.

use std::time::Instant;

use fastrand::Rng;
use serde_json::Value;

use super::Nemesis;
use super::aimed::{mishaps, wait};
use super::plan::Step;
use crate::lab::{NodeId, every_node};
use crate::{patiently, sleep_ms};

/// Rolls nodes twice, each time while others fail.
pub fn plan(round: usize, rng: &mut Rng) -> Vec<Step> {
    let mut steps = vec![wait(1000..3000, rng)];
    for turn in 0..2 {
        // At first every role is split, and then each node changes sides, so that half of them go back.
        let is_older = |node: NodeId| if round == 0 { node % 2 == turn } else { rng.bool() };
        let releases: Vec<_> = every_node().into_iter().map(is_older).collect();
        steps.extend(rolls_among_mishaps(&releases, rng));
        steps.push(Step::AwaitCommits);
    }
    steps
}

pub fn ending(seed: u64) -> Vec<Step> {
    let rng = &mut Rng::with_seed(seed.rotate_left(40));
    let mut steps = rolls_among_mishaps(&vec![false; every_node().len()], rng);
    steps.push(Step::Finalize { meanwhile: mishaps(rng) });
    steps
}

fn rolls_among_mishaps(are_older: &[bool], rng: &mut Rng) -> Vec<Step> {
    let mut steps = mishaps(rng);
    for (node, &older) in are_older.iter().enumerate() {
        let (at, grace_ms) = (rng.usize(..steps.len()), rng.choice([0, 50, 500]).unwrap());
        steps.splice(at..at, [Step::Roll { node, older, grace_ms }, wait(0..300, rng)]);
    }
    steps
}

impl Nemesis<'_> {
    pub(super) async fn roll(&self, id: NodeId, older: bool, grace_ms: u64) {
        let node = &self.lab.nodes[id];
        if node.is_older() != older && !self.is_finalized {
            self.note(format!("roll {} {}", node.name, if older { "back" } else { "forward" }));
            self.lab.terminate(id);
            sleep_ms(grace_ms).await;
            node.install(older);
            self.lab.restart(id).await;
        }
    }

    /// Gives `None` unless a later version comes into use.
    pub(super) async fn finalize(&mut self, meanwhile: Vec<Step>, end: Instant) -> Option<()> {
        let client = &self.lab.session.client;
        self.lab.require_health().await.then_some(())?;
        let before = patiently(|| async { client.call("GET", "upgrade", Value::Null).await.ok() }).await?;
        self.note(format!("finalize the upgrade from version {}", before["cluster_version"]));
        self.is_finalized = true;
        let finalize = patiently(|| async {
            let now = client.call("POST", "upgrade/finalize", Value::Null).await.ok()?;
            (now["cluster_version"].as_u64() > before["cluster_version"].as_u64()).then_some(())
        });
        let (finalized, taken) = tokio::join!(finalize, self.take_all(meanwhile, end));
        finalized.and(taken)
    }
}
