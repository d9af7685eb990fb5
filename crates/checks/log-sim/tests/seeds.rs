//! The simulator's share of CI.

use tidewell_log_sim::{
    FORGETFUL_SEEDS_FROM, HAND_OVER_SEEDS_FROM, HARSH_SEEDS_FROM, LATE_ZONES_SEEDS_FROM, MOVES_SEEDS_FROM,
    Mark, OLD_DISKS_SEEDS_FROM, ZONES_SEEDS_FROM, run, run_all,
};

#[test]
fn thousands_of_seeds_keep_the_promises_and_reach_every_rare_branch() {
    let threads = std::thread::available_parallelism().unwrap().get();
    let report = run_all(0..3000, threads)
        .merge(run_all(OLD_DISKS_SEEDS_FROM..OLD_DISKS_SEEDS_FROM + 500, threads))
        .merge(run_all(MOVES_SEEDS_FROM..MOVES_SEEDS_FROM + 500, threads))
        .merge(run_all(HAND_OVER_SEEDS_FROM..HAND_OVER_SEEDS_FROM + 500, threads))
        .merge(run_all(FORGETFUL_SEEDS_FROM..FORGETFUL_SEEDS_FROM + 500, threads))
        .merge(run_all(ZONES_SEEDS_FROM..ZONES_SEEDS_FROM + 1000, threads));
    let missed: Vec<_> = Mark::ALL.iter().zip(&report.marks).filter(|(_, runs)| **runs == 0).collect();
    assert!(missed.is_empty(), "never reached: {missed:?}");
}

#[test]
fn slow_disks_slow_records_and_aimed_damage_break_no_promise() {
    let seeds = HARSH_SEEDS_FROM..HARSH_SEEDS_FROM + 1500;
    assert_eq!(run_all(seeds, std::thread::available_parallelism().unwrap().get()).runs, 1500);
}

#[test]
fn zones_that_are_named_late_bind_every_later_commit() {
    let seeds = LATE_ZONES_SEEDS_FROM..LATE_ZONES_SEEDS_FROM + 1000;
    assert_eq!(run_all(seeds, std::thread::available_parallelism().unwrap().get()).runs, 1000);
}

#[test]
fn they_bind_a_take_over_that_has_yet_to_hear_of_the_fleet() {
    assert_eq!(run(LATE_ZONES_SEEDS_FROM + 8848, false).runs, 1);
}

/// Three busy databases share three nodes whose syncs take 1.9 s, and whose queues are always full.
#[test]
fn writers_grow_patient_with_nodes_that_are_too_busy_to_take_their_records() {
    assert_eq!(run(HARSH_SEEDS_FROM + 25_810, false).runs, 1);
}

/// Two nodes miss the `Closed` of two segments that a take-over has filled, and have no room for a third.
#[test]
fn a_take_over_gets_back_the_room_of_segments_that_it_has_given_up() {
    assert_eq!(run(HARSH_SEEDS_FROM + 39_138, false).runs, 1);
}

#[test]
fn a_seed_replays_exactly() {
    for seed in (0..20).chain(HARSH_SEEDS_FROM..HARSH_SEEDS_FROM + 10) {
        assert_eq!(run(seed, false), run(seed, false));
        assert_ne!(run(seed, false).fingerprint, run(seed + 1, false).fingerprint);
    }
}
