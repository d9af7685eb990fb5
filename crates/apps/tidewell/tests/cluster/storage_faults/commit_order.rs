//! A commit's time, and the order in which readers come to see it.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use jiff::Timestamp;
use serde_json::json;
use tidewell_testkit::eventually;
use tokio::process::Command;

use super::fill;
use crate::start;

#[tokio::test]
async fn a_commit_that_waits_for_its_upload_is_dated_after_the_reads_that_missed_it() {
    // With so small a log, a few megabytes make a large transaction.
    let cluster = start(&["--log-disk-limit-mb", "16"]).await;
    let (api, store) = (cluster.api(), cluster.store());
    let shop = api.create("shop").await;
    shop.run("CREATE TABLE t (x)").await;
    store.set_faults(json!({"put_bytes_per_s": 100_000})).await;
    let before = store.total("bytes_in").await;
    let read_meanwhile = async {
        eventually("the upload has begun", async || store.total("bytes_in").await > before + 100_000).await;
        let missed_at = Timestamp::now();
        assert_eq!(shop.value("SELECT count(*) FROM t").await, 0);
        store.set_faults(json!({"put_bytes_per_s": null})).await;
        missed_at
    };
    let rows = fill(6000, "randomblob(1000)");
    let (position, missed_at) = tokio::join!(shop.run(&rows), read_meanwhile);
    let commit = api.get(&format!("databases/shop/commit?position={position}")).await;
    let committed_at: Timestamp = commit["committed_at"].as_str().unwrap().parse().unwrap();
    assert!(committed_at.as_millisecond() >= missed_at.as_millisecond(), "{committed_at}, {missed_at}");
}

/// The compute's background threads get only what a busy thread leaves of one core, and its requests run as usual.
#[tokio::test]
async fn a_primary_whose_background_threads_starve_shows_every_restore_that_its_replica_has_shown() {
    let cluster = start(&[]).await;
    let api = cluster.api();
    let shop = api.create("shop").await;
    let target = shop.run("CREATE TABLE t (x)").await;
    api.post("databases/shop/restore", json!({"position": target})).await;
    let replica = shop.replica(None);
    replica.rows("SELECT * FROM t").await;

    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let cores = status.lines().find_map(|line| line.strip_prefix("Cpus_allowed_list:")).unwrap();
    let core = cores.trim().rsplit([',', '-']).next().unwrap();
    let compute = cluster.node(&api.compute_of("shop").await);
    let threads = std::fs::read_dir(format!("/proc/{}/task", compute.pid)).unwrap().map(Result::unwrap);
    let is_background = |it: &std::fs::DirEntry| {
        std::fs::read_to_string(it.path().join("comm")).is_ok_and(|name| name.starts_with("tokio"))
    };
    for thread in threads.filter(is_background).map(|it| it.file_name()) {
        // One may have ended since.
        Command::new("taskset").args(["-cp", core]).arg(&thread).output().await.unwrap();
        Command::new("chrt").args(["--idle", "-p", "0"]).arg(&thread).output().await.unwrap();
    }
    let mut busy = Command::new("taskset");
    let _busy =
        busy.args(["-c", core, "sh", "-c", "while :; do :; done"]).kill_on_drop(true).spawn().unwrap();

    let (began, is_over) = (Instant::now(), AtomicBool::new(false));
    let restores = async {
        while began.elapsed() < Duration::from_secs(4) {
            _ = api.call("POST", "databases/shop/restore", json!({"position": target})).await;
        }
        is_over.store(true, Relaxed);
    };
    let reads = async {
        let mut newest = 0;
        while !is_over.load(Relaxed) {
            let Ok(shown) = replica.execute("SELECT * FROM t", &[]).await else { continue };
            let Ok(then) = shop.execute("SELECT * FROM t", &[]).await else { continue };
            assert!(then.position >= shown.position, "{} after {}", then.position, shown.position);
            newest = then.position;
        }
        newest
    };
    assert!(tokio::join!(restores, reads).1 > target);
}
