//! The simulator's share of CI.

use std::process::Command;

fn simulate(arguments: &[&str]) -> String {
    let output = Command::new(env!("CARGO_BIN_EXE_tidewell-sim")).args(arguments).output().unwrap();
    let text = String::from_utf8_lossy(&output.stdout).into_owned();
    assert!(output.status.success(), "{text}{}", String::from_utf8_lossy(&output.stderr));
    text
}

#[test]
fn fixed_seeds_keep_the_promises() {
    assert!(simulate(&["--seeds=24", "--jobs=4"]).starts_with("24 seeds kept every promise"));
}

#[test]
fn undeleting_cancelling_damaged_objects_and_ending_tokens_keep_the_promises() {
    for episode in ["undeletions", "cancellations", "damaged-objects", "ending-tokens"] {
        assert!(
            simulate(&["--seeds=4", "--jobs=4", "--episodes", episode])
                .starts_with("4 seeds kept every promise")
        );
    }
}

#[test]
fn damaged_old_and_full_tiers_keep_the_promises() {
    let output =
        simulate(&["--seeds=4", "--jobs=4", "--episodes=bad-tiers", "--node-option=page=--disk-cache-mb=1"]);
    assert!(output.starts_with("4 seeds kept every promise"));
}

#[test]
fn damaged_full_and_stalled_disk_caches_keep_the_promises() {
    let output =
        simulate(&["--seeds=2", "--jobs=2", "--episodes=bad-disk-caches", "--seconds=1", "--rate=4"]);
    assert!(output.starts_with("2 seeds kept every promise"));
}

#[test]
fn moves_for_balance_keep_the_promises() {
    let output = simulate(&["--seeds=4", "--jobs=4", "--episodes=moves", "--rate=60"]);
    assert!(output.starts_with("4 seeds kept every promise"));
}

#[test]
fn crowds_on_one_database_keep_the_promises() {
    let threads = "--node-option=compute=--threads=3";
    let output = simulate(&["--seeds=4", "--jobs=4", "--surges=crowds", "--seconds=8", threads]);
    assert!(output.starts_with("4 seeds kept every promise"));
}

#[test]
fn tenants_tokens_migrations_and_resets_keep_the_promises() {
    assert!(
        simulate(&["--seeds=4", "--jobs=4", "--surges=tokens"]).starts_with("4 seeds kept every promise")
    );
}

#[test]
fn two_old_log_disks_lose_no_commit_unseen() {
    let output = simulate(&["--seeds=2", "--jobs=2", "--episodes=two-old-log-disks"]);
    assert!(output.starts_with("2 seeds kept every promise"));
}

#[test]
fn going_on_after_power_cuts_keeps_the_promises() {
    let output = simulate(&["--seeds=8", "--jobs=4", "--episodes=power-cuts"]);
    assert!(output.starts_with("8 seeds kept every promise"));
}

#[test]
fn awake_databases_outlast_hung_catalog_disks_and_restarts_in_an_outage() {
    for episode in ["hung-catalog-disks", "restarts-in-outages"] {
        let output = simulate(&["--seeds=2", "--jobs=2", "--rate=4", "--episodes", episode]);
        assert!(output.starts_with("2 seeds kept every promise"));
    }
}

#[test]
fn lost_zones_keep_the_promises() {
    let output = simulate(&["--seeds=8", "--jobs=4", "--episodes=zones"]);
    assert!(output.starts_with("8 seeds kept every promise"));
}

#[test]
fn a_forgetful_catalog_keeps_the_promises() {
    let output = simulate(&["--seeds=4", "--jobs=4", "--episodes=forgetful-catalog"]);
    assert!(output.starts_with("4 seeds kept every promise"));
}

#[test]
fn a_rebuild_from_an_old_bucket_keeps_the_promises() {
    let output = simulate(&["--seeds=4", "--jobs=4", "--episodes=old-bucket,mixed"]);
    assert!(output.starts_with("4 seeds kept every promise"));
}

#[test]
fn fixed_seeds_keep_the_promises_with_detours_everywhere() {
    let output = simulate(&["--from=100", "--seeds=12", "--jobs=4", "--detours-everywhere"]);
    assert!(output.starts_with("12 seeds kept every promise"));
}

#[test]
fn a_seed_repeats_exactly() {
    simulate(&["--from=24", "--seeds=4", "--jobs=2", "--twice", "--episodes=gray,mixed"]);
    let replay = |seed| {
        let output = simulate(&["--replay", seed]);
        let (printed, dir) = output.trim().rsplit_once("the record and the logs are in ").unwrap();
        let read = |file| std::fs::read_to_string(format!("{dir}/{file}")).unwrap();
        let run = [printed.to_owned(), read("record.jsonl"), read("logs/compute-1.log")];
        std::fs::remove_dir_all(dir).unwrap();
        run
    };
    let [one, other] = ["1", "2"].map(replay);
    assert!(one[0].contains("fingerprint") && one[1].len() > 10_000 && one[1] != other[1]);
    assert!(replay("1") == one && replay("2") == other);
}

#[test]
fn every_weakening_still_finds_its_rule() {
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/teeth.py");
    assert!(std::process::Command::new("python3").args([script, "--check"]).status().unwrap().success());
}

#[test]
fn the_meter_agrees_with_its_clients_count_through_crashes_and_mixed_faults() {
    let output = simulate(&["--seeds=2", "--jobs=2", "--episodes=metered", "--seconds=70", "--rate=4"]);
    assert!(output.starts_with("2 seeds kept every promise"));
}
