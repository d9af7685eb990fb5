//! The simulator's share of CI.

use tidewell_log_sim::{Mark, run, run_all};

#[test]
fn thousands_of_seeds_keep_the_promises_and_reach_every_rare_branch() {
    let report = run_all(0..3000, std::thread::available_parallelism().unwrap().get());
    let missed: Vec<_> = Mark::ALL.iter().zip(&report.marks).filter(|(_, runs)| **runs == 0).collect();
    assert!(missed.is_empty(), "never reached: {missed:?}");
}

#[test]
fn a_seed_replays_exactly() {
    for seed in 0..20 {
        assert_eq!(run(seed, false), run(seed, false));
        assert_ne!(run(seed, false).fingerprint, run(seed + 1, false).fingerprint);
    }
}
