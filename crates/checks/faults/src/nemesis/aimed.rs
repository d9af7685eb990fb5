//! Episodes that a run has only if it asks for them. Like the mixed ones, they are drawn from the seed alone.
//!
//! The rounds of a kind go through its variants in turn, the hardest first, so that a short run meets those.

use fastrand::Rng;
use serde_json::json;

use super::errands::Errand;
use super::outage::Outage;
use super::plan::{HEALTH_LAG_MS, Harm, Plan, Step, Victims};
use crate::lab::{Episode, every_node, nodes_of};

/// The catalog's witnesses have heard of a command by then.
const WITNESS_LAG_MS: u64 = 2000;
/// A call gives up waiting for the backup by then, and its client repeats it.
const BACKUP_WAIT_MS: u64 = 10_000;

/// The `kinds` take turns without end. The mixed episodes are those of `plan`, whatever comes between them.
pub fn schedule(kinds: &[Episode], mut plan: Plan, seed: u64) -> impl Iterator<Item = Vec<Step>> {
    let (mut rng, mut metered) = (Rng::with_seed(seed.rotate_left(48)), plan.clone());

    let turns = (0..).flat_map(move |round| kinds.iter().map(move |kind| (round, kind)));
    turns.map_while(move |(round, kind)| match kind {
        Episode::Mixed => plan.next(),
        Episode::LostGateways => Some(lost_gateways(round, &mut rng)),
        Episode::LostCatalogDisks => Some(lost_catalog_disks(round, &mut rng)),
        Episode::ForgetfulCatalog => Some(forgetful_catalog(round, &mut rng)),
        Episode::TroubledRebuild => Some(troubled_rebuild(round, &mut rng)),
        Episode::TwoOldLogDisks => {
            let lag = || Step::Wait { ms: HEALTH_LAG_MS };
            Some(vec![lag(), Step::PutBackTwoLogDisks, lag()])
        }
        Episode::OldBucket => Some(vec![wait(500..3000, &mut rng)]),
        Episode::BadTiers => Some(bad_tiers(&mut rng)),
        Episode::BadDiskCaches => Some(vec![Step::Errand {
            errand: Errand::OutgrowMemory,
            seed: rng.u64(..),
            meanwhile: Vec::new(),
        }]),
        Episode::Metered if round % 3 == 0 => Some(metered_crashes(&mut rng)),
        Episode::Metered => Some([vec![Step::Count { has_catalog: false }], metered.next()?].concat()),
        Episode::Moves => Some(moves(&mut rng)),
        Episode::Overloads => Some(overload(&mut rng)),
        Episode::CatalogOutages => {
            let harm = &[Harm::Kill, Harm::Pause][round % 2];
            Some(outage(harm, harm, false, &plan, &mut rng))
        }
        Episode::HungCatalogDisks => {
            Some(outage(&[Harm::StallDisk, Harm::FillDisk][round % 2], &Harm::Kill, false, &plan, &mut rng))
        }
        Episode::RestartsInOutages => {
            Some(outage(&Harm::Kill, &Harm::Restart, round % 2 == 0, &plan, &mut rng))
        }
        Episode::PowerCuts => Some(super::power_cuts::plan(round, &mut rng)),
        Episode::Upgrades => Some(super::upgrades::plan(round, &mut rng)),
        Episode::Zones => Some(super::zones::plan(&mut rng)),
        Episode::Gray => Some(gray(&mut rng)),
        Episode::Undeletions => Some(errand(Errand::Undelete, &mut rng)),
        Episode::Cancellations => Some(errand(Errand::Cancel, &mut rng)),
        Episode::DamagedObjects => Some(errand(Errand::DamageObjects, &mut rng)),
        Episode::EndingTokens => Some(errand(Errand::EndTokens, &mut rng)),
    })
}

fn bad_tiers(rng: &mut Rng) -> Vec<Step> {
    let servers = nodes_of(&["page"]);
    let mut steps = vec![wait(500..2000, rng)];
    steps.extend(servers.iter().copied().map(Step::SaveDisk));
    let mut harms = [Harm::FillDisk, Harm::StallDisk, Harm::CutPower];
    rng.shuffle(&mut harms);
    for harm in harms {
        steps.push(wait(500..3000, rng));
        steps.extend(servers.iter().map(|&node| Step::SpoilTier { node, seed: rng.u64(..) }));
        steps.extend([wait(0..2000, rng), Step::Harm(Victims::Nodes(servers.clone()), harm)]);
        steps.extend([wait(0..3000, rng), Step::Heal]);
    }
    steps
}

fn metered_crashes(rng: &mut Rng) -> Vec<Step> {
    let mut steps = vec![Step::Count { has_catalog: true }];
    for role in ["compute", "gateway"] {
        steps.extend([
            Step::Harm(Victims::Nodes(nodes_of(&[role])), Harm::Restart),
            wait(12_000..16_000, rng),
        ]);
    }
    steps
}

fn moves(rng: &mut Rng) -> Vec<Step> {
    let away = ["compute", "compute", "page", "log"].map(|role| rng.choice(nodes_of(&[role])).unwrap());
    let mut steps = vec![wait(500..1500, rng), Step::Harm(Victims::Nodes(away.into()), Harm::Kill)];
    steps.extend([wait(1000..2000, rng), Step::Heal, wait(1000..3000, rng)]);
    steps.extend(mishaps(rng));
    steps.push(wait(2000..4000, rng));
    steps
}

fn overload(rng: &mut Rng) -> Vec<Step> {
    let mut meanwhile = vec![wait(5000..7000, rng)];
    for compute in nodes_of(&["compute"]).repeat(2) {
        meanwhile.extend([Step::Harm(Victims::Nodes(vec![compute]), Harm::Restart), wait(500..2500, rng)]);
    }
    vec![Step::Errand { errand: Errand::Overload, seed: rng.u64(..), meanwhile }]
}

fn lost_gateways(round: usize, rng: &mut Rng) -> Vec<Step> {
    let gateways = nodes_of(&["gateway"]);
    let mut steps = Vec::new();
    // A gateway that stays away loses its clients' rollbacks too.
    for (turn, harm) in [Harm::Kill, Harm::Kill, Harm::Restart, Harm::Terminate].into_iter().enumerate() {
        let victims = if turn == 0 { gateways.clone() } else { vec![gateways[(round + turn) % 2]] };
        steps.extend([Step::AwaitApplications, wait(0..500, rng), Step::Harm(Victims::Nodes(victims), harm)]);
        steps.extend([wait(300..1500, rng), Step::Heal]);
    }
    steps.push(Step::AwaitApplications);
    steps
}

fn lost_catalog_disks(round: usize, rng: &mut Rng) -> Vec<Step> {
    let mut members = nodes_of(&["catalog"]);
    rng.shuffle(&mut members);
    let [survivor, one, other] = members[..] else { unreachable!("the catalog has three members") };
    let mut steps = vec![Step::HoldDefinitions, Step::SaveDisk(one), Step::SaveDisk(other)];
    steps.push(wait(WITNESS_LAG_MS..WITNESS_LAG_MS + 1000, rng));
    let cut = Harm::Cut { company: Vec::new(), others: members, outward: true, both_ways: true };
    let harm = [Harm::Kill, cut, Harm::Pause][round % 3].clone();
    steps.push(Step::Harm(Victims::Nodes(vec![survivor]), harm));
    steps.extend(unseen_work(round.is_multiple_of(2), rng));
    steps.extend((round % 4 == 2).then_some(Step::Wait { ms: BACKUP_WAIT_MS }));
    let (emptied, put_back) = match round % 5 {
        0 | 3 => (vec![one, other], Vec::new()),
        1 | 4 => (Vec::new(), vec![one, other]),
        _ => (vec![one], vec![other]),
    };
    steps.push(Step::LoseCatalog { emptied, put_back });
    steps.extend(ending());
    steps
}

fn forgetful_catalog(round: usize, rng: &mut Rng) -> Vec<Step> {
    let harm = |nodes, harm| Step::Harm(Victims::Nodes(nodes), harm);
    let mut members = nodes_of(&["catalog"]);
    rng.shuffle(&mut members);
    let [survivor, one, other] = members[..] else { unreachable!("the catalog has three members") };
    let others = nodes_of(&["store", "log"]);
    let mut steps = vec![Step::HoldDefinitions, Step::EvictKnown, harm(vec![survivor], Harm::Pause)];
    steps.extend([
        wait(WITNESS_LAG_MS..WITNESS_LAG_MS + 1000, rng),
        Step::SaveDisk(one),
        Step::SaveDisk(other),
    ]);
    steps.push(harm(
        members.clone(),
        Harm::Cut { company: Vec::new(), others, outward: true, both_ways: true },
    ));
    steps.push(Step::ReadKnown);
    // The load's own wakes, commits and uploads meanwhile are forgotten too.
    steps.extend((round % 3 == 2).then(|| wait(0..400, rng)));
    steps.push(Step::LoseCatalog { emptied: Vec::new(), put_back: vec![one, other] });
    steps.push(harm(vec![survivor], Harm::Kill));
    // A page server would give the wake away, and so would the answers that the cut has held up.
    steps.extend(round.is_multiple_of(2).then(|| harm(nodes_of(&["page"]), Harm::Kill)));
    steps.extend([
        harm(members, Harm::BreakConnections { gaps_ms: [0; 5] }),
        Step::Heal,
        Step::CommitToKnown,
    ]);
    steps.push(harm(nodes_of(&["compute"]), Harm::Kill));
    steps.extend(ending());
    steps
}

fn troubled_rebuild(round: usize, rng: &mut Rng) -> Vec<Step> {
    let members = nodes_of(&["catalog"]);
    let mut steps = vec![Step::HoldDefinitions];
    steps.extend(unseen_work(round % 3 != 2, rng));
    steps.push(Step::LoseCatalog { emptied: members.clone(), put_back: Vec::new() });
    if round.is_multiple_of(2) {
        steps.push(Step::Harm(Victims::Nodes(nodes_of(&["compute"])), Harm::Restart));
    }
    // A slow store draws the rebuild out, so that each outage finds it at another step.
    steps.push(Step::Store(json!({"put_error_rate": 0, "latency_ms": [20, 200]})));
    steps.push(Step::Harm(Victims::Nodes(members.clone()), Harm::Restart));
    for _ in 0..3 {
        let error_rate = rng.choice([1.0, 1.0, 0.7]).unwrap();
        steps.extend([wait(100..1200, rng), Step::Store(json!({"error_rate": error_rate}))]);
        steps.extend([wait(1000..5000, rng), Step::Store(json!({"error_rate": 0.01}))]);
        if round % 4 == 3 {
            steps.push(Step::Harm(Victims::Nodes(vec![*rng.choice(&members).unwrap()]), Harm::Restart));
        }
    }
    steps.extend(ending());
    steps
}

fn gray(rng: &mut Rng) -> Vec<Step> {
    let mut steps = vec![wait(200..1500, rng)];
    for _ in 0..rng.u8(1..6) {
        let victim = rng.choice(every_node()).unwrap();
        let share = rng.choice([0.1, 0.3, 0.6]).unwrap();
        let others = every_node().into_iter().filter(|other| *other != victim && rng.f64() < share).collect();
        let outward = rng.bool();
        let harm = match rng.u8(..8) {
            0..3 => Harm::Cut { company: Vec::new(), others, outward, both_ways: rng.bool() },
            3 | 4 => {
                let (ms, bytes_per_s) =
                    rng.choice([(100, None), (1500, None), (5, Some(20_000)), (5, Some(500_000))]).unwrap();
                Harm::SlowLinks { others, outward, ms, bytes_per_s }
            }
            5 | 6 => Harm::SlowDisk { ms: rng.choice([30, 300, 3000]).unwrap() },
            _ => Harm::Restart,
        };
        steps.extend([Step::Harm(Victims::Nodes(vec![victim]), harm), wait(0..2000, rng)]);
    }
    steps.push(wait(1000..8000, rng));
    steps
}

/// The store is spared, so that an object which is put back stays so.
fn errand(errand: Errand, rng: &mut Rng) -> Vec<Step> {
    let meanwhile = mishaps(rng);
    vec![Step::Errand { errand, seed: rng.u64(..), meanwhile }]
}

/// Up to four nodes fail, and then all is healed.
pub(super) fn mishaps(rng: &mut Rng) -> Vec<Step> {
    let nodes = nodes_of(&["catalog", "log", "page", "compute", "gateway"]);
    let mut meanwhile = Vec::new();
    for _ in 0..rng.u8(..5) {
        let cut = Harm::Cut {
            company: Vec::new(),
            others: every_node(),
            outward: rng.bool(),
            both_ways: rng.bool(),
        };
        let harms = [Harm::Kill, Harm::Restart, Harm::Terminate, Harm::Pause, Harm::Delay { ms: 50 }, cut];
        let harm = Step::Harm(Victims::Nodes(vec![*rng.choice(&nodes).unwrap()]), rng.choice(harms).unwrap());
        meanwhile.extend([wait(0..700, rng), harm]);
    }
    meanwhile.extend([wait(0..2500, rng), Step::Heal]);
    meanwhile
}

/// Commits, wakes and revocations that the disks which remain won't know of, nor perhaps the backup.
fn unseen_work(backup_behind: bool, rng: &mut Rng) -> Vec<Step> {
    let refusal = Step::Store(json!({"put_error_rate": 1, "put_error_keys": "catalog/backup/"}));
    let mut steps = vec![Step::Revoke];
    steps.extend(backup_behind.then_some(refusal));
    steps.extend([Step::LeaveTraces { seed: rng.u64(..) }, wait(WITNESS_LAG_MS..WITNESS_LAG_MS + 2000, rng)]);
    steps
}

/// The next episode may lose a disk, which it may do only once this loss must show in the list of nodes.
fn ending() -> [Step; 3] {
    [Step::Heal, Step::FindTraces, Step::Wait { ms: HEALTH_LAG_MS }]
}

pub(super) fn wait(ms: std::ops::Range<u64>, rng: &mut Rng) -> Step {
    Step::Wait { ms: rng.u64(ms) }
}

fn outage(members: &Harm, server: &Harm, has_every_server: bool, plan: &Plan, rng: &mut Rng) -> Vec<Step> {
    let outage = Outage { members: members.clone(), server: server.clone(), has_every_server };
    vec![wait(500..2000, rng), Step::OutlastCatalog { outage, seconds: plan.outage_seconds() }]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn other_kinds_leave_a_seeds_mixed_episodes_as_they_are() {
        let plan = || Plan::new(7, 1800, true);
        assert!(schedule(&[Episode::Mixed], plan(), 7).take(50).eq(plan().take(50)));
        let kinds = <Episode as clap::ValueEnum>::value_variants();
        assert!(schedule(kinds, plan(), 7).step_by(kinds.len()).take(50).eq(plan().take(50)));
    }
}
