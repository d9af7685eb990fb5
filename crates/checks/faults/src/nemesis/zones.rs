//! The nodes are in three zones, and whole zones fail. No loss of one may need an operator.

use fastrand::Rng;

use super::aimed::wait;
use super::plan::{HEALTH_LAG_MS, Harm, Step, Victims};
use crate::lab::{every_node, zones};

pub(super) fn plan(rng: &mut Rng) -> Vec<Step> {
    let zones = zones();
    let harm = |zone: usize, harm| Step::Harm(Victims::Nodes(zones[zone].clone()), harm);
    let cut = Harm::Cut { company: Vec::new(), others: every_node(), outward: true, both_ways: true };
    let outage = rng.choice([Harm::Kill, Harm::Pause, cut]).unwrap();
    // Without the first zone, too few log nodes are left for a wake.
    let (away, other) = (rng.usize(1..3), rng.usize(..3));
    let mut steps = vec![wait(500..2000, rng), harm(other, Harm::Pause), wait(20..300, rng), Step::Heal];
    if rng.u8(..4) > 0 {
        // A gateway in that zone can only hold a request, and refuse it.
        let commits = Step::AwaitCommitsWithout(zones[away].clone());
        steps.extend([harm(away, outage), wait(0..3000, rng), commits, Step::Heal]);
        steps.push(Step::Wait { ms: HEALTH_LAG_MS });
    }
    steps.extend([Step::LoseZone(zones[other].clone()), wait(0..3000, rng), Step::Heal]);
    steps.push(Step::Wait { ms: HEALTH_LAG_MS });
    steps
}
