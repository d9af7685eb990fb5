//! A power cut from which a log node, a catalog member or both don't return. Every database must commit without them.
//!
//! They are dead, or else run on where nothing reaches them. Five members need no operator for a member, and one of
//! the other four may have an old disk.

use fastrand::Rng;

use super::aimed::wait;
use super::plan::{HEALTH_LAG_MS, Harm, Step, Victims};
use crate::lab::{NodeId, every_node, nodes_of};

pub(super) fn plan(round: usize, rng: &mut Rng) -> Vec<Step> {
    let harm = |nodes: &[NodeId], harm| Step::Harm(Victims::Nodes(nodes.into()), harm);
    let [members, logs, computes] = ["catalog", "log", "compute"].map(|role| {
        let mut nodes = nodes_of(&[role]);
        rng.shuffle(&mut nodes);
        nodes
    });
    let has_spare = members.len() == 5;
    let missing = match if round == 0 { rng.u8(..2) } else { rng.u8(..3) } {
        1 if has_spare || round > 0 => vec![members[0]],
        2 => vec![logs[0]],
        _ => vec![members[0], logs[0], computes[0]],
    };
    let rest: Vec<_> = every_node().into_iter().filter(|node| !missing.contains(node)).collect();
    let old = (has_spare && rng.bool()).then_some(members[1]);

    let mut steps = vec![wait(1000..3000, rng)];
    steps.extend(old.map(Step::SaveDisk));
    // So that the last commands and commits have no copy to spare.
    let lagging = [&members[members.len() / 2 + 1..], &logs[1..2]];
    steps.extend(lagging.into_iter().filter(|_| rng.bool()).map(|nodes| harm(nodes, Harm::Pause)));
    steps.push(wait(0..rng.choice([300, 2500]).unwrap(), rng));
    let cut = Harm::Cut { company: Vec::new(), others: every_node(), outward: true, both_ways: true };
    steps.extend(match rng.u8(..3) {
        0 => vec![harm(&every_node(), Harm::CutPower)],
        1 => vec![harm(&every_node(), Harm::CutPower), harm(&missing, cut)],
        _ => vec![harm(&missing, cut), harm(&rest, Harm::CutPower)],
    });
    steps.extend(old.map(Step::PutBackDisk));
    steps.extend([harm(&rest, Harm::Restart), wait(0..rng.choice([1000, 8000]).unwrap(), rng)]);
    steps.extend((!has_spare || missing.contains(&logs[0])).then_some(Step::GoOn));
    steps.extend([Step::AwaitCommits, Step::Heal, Step::Wait { ms: HEALTH_LAG_MS }]);
    steps
}
