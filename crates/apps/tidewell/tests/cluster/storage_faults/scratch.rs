//! A compute's disk gives back other bytes than it took, or is replaced while the compute runs.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use serde_json::json;
use tidewell_testkit::{Cluster, Stream, eventually};

use super::fill;
use crate::start;

const SORT: &str = "WITH RECURSIVE n (i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n WHERE i < 30000)
        SELECT count(*) FROM (SELECT randomblob(1000) AS x FROM n ORDER BY x LIMIT -1 OFFSET 1)";
const VALUE: &str = "printf('%.1000c', 'v')";

/// Changes one bit of a value in each nameless file that the database's compute holds open.
async fn flip_a_bit(cluster: &Cluster, name: &str) {
    let compute = cluster.node(&cluster.api().compute_of(name).await);
    let (folder, mut flipped) = (compute.data_dir.canonicalize().unwrap(), 0);
    for link in fs::read_dir(format!("/proc/{}/fd", compute.pid)).unwrap().map(|it| it.unwrap().path()) {
        let target = fs::read_link(&link).unwrap_or_default();
        if target.starts_with(&folder) && target.to_string_lossy().ends_with("(deleted)") {
            let (file, mut bytes) = (File::options().read(true).write(true).open(link).unwrap(), [0; 20_000]);
            file.read_exact_at(&mut bytes, 8 << 20).unwrap();
            if let Some(at) = bytes.windows(900).position(|run| run == [b'v'; 900]) {
                file.write_all_at(b"w", (8 << 20) + at as u64 + 450).unwrap();
                flipped += 1;
            }
        }
    }
    assert!(flipped > 0, "no scratch file holds the rows");
}

/// One of the statements must fail, and the table then be as it was.
async fn assert_lost(cluster: &Cluster, mut stream: Stream, statements: &[&str], rows: u64) {
    let mut outcomes = Vec::new();
    for sql in statements {
        outcomes.push(stream.execute(sql, &[]).await.map(drop).map_err(|failure| failure.code));
    }
    assert!(outcomes.iter().all(Result::is_err), "{outcomes:?}");
    cluster.api().evict("shop").await;
    let counts = format!("SELECT count(*), count(*) FILTER (WHERE x <> {VALUE}) FROM t");
    assert_eq!(cluster.api().database("shop").rows(&counts).await, json!([[rows, 0]]));
}

#[tokio::test]
async fn a_transaction_whose_spilled_pages_are_damaged_does_not_commit() {
    let cluster = start(&[]).await;
    let shop = cluster.api().create("shop").await;
    shop.run("CREATE TABLE t (x)").await;
    let mut stream = shop.stream();
    stream.rows("BEGIN IMMEDIATE").await;
    stream.rows(&fill(140_000, VALUE)).await;
    flip_a_bit(&cluster, "shop").await;
    assert_lost(&cluster, stream, &["COMMIT"], 0).await;
}

#[tokio::test]
async fn a_damaged_journal_ends_the_transaction_that_rolls_back_to_it() {
    let cluster = start(&[]).await;
    let shop = cluster.api().create("shop").await;
    shop.run(&format!("CREATE TABLE u (x); CREATE TABLE t (x); {}", fill(25_000, VALUE))).await;
    let mut stream = shop.stream();
    let update = "UPDATE t SET x = printf('%.1000c', 'n')";
    for sql in ["BEGIN IMMEDIATE", "INSERT INTO u VALUES (1)", "SAVEPOINT s", update] {
        stream.rows(sql).await;
    }
    flip_a_bit(&cluster, "shop").await;
    assert_lost(&cluster, stream, &["ROLLBACK TO s", "COMMIT"], 25_000).await;
}

#[tokio::test]
async fn a_compute_whose_folder_is_emptied_still_sorts_on_disk() {
    let cluster = start(&[]).await;
    let shop = cluster.api().create("shop").await;
    shop.run("CREATE TABLE t (x)").await;
    let folder = cluster.node(&cluster.api().compute_of("shop").await).data_dir;
    fs::remove_dir_all(&folder).unwrap();
    fs::create_dir(&folder).unwrap();
    assert_eq!(shop.value(SORT).await, 29_999);
    let mut stream = shop.stream();
    stream.rows("CREATE TEMP TABLE t (x)").await;
    stream.rows(&fill(30_000, VALUE)).await;
    flip_a_bit(&cluster, "shop").await;
    assert!(
        stream.execute("SELECT sum(length(x)) FROM t", &[]).await.is_err(),
        "the rows aren't in the folder"
    );
}

#[tokio::test]
async fn a_compute_waits_only_once_for_a_paused_helper_and_logs_why_its_sorts_fail() {
    let cluster = start(&[]).await;
    let shop = cluster.api().create("shop").await;
    shop.run("CREATE TABLE t (x)").await;
    let compute = cluster.node(&cluster.api().compute_of("shop").await);
    if cluster.metric(&compute.name, "tidewell_files_confined").await != Some(1.0) {
        return eprintln!("this kernel has no Landlock, so no node asks its helper");
    }
    fs::remove_dir_all(&compute.data_dir).unwrap();
    fs::create_dir(&compute.data_dir).unwrap();
    let helper = fs::read_to_string(format!("/proc/{0}/task/{0}/children", compute.pid)).unwrap();
    let helper = Pid::from_raw(helper.trim().parse().unwrap());
    kill(helper, Signal::SIGSTOP).unwrap();
    let mut outcomes = Vec::new();
    for _ in 0..3 {
        outcomes.push(shop.execute(SORT, &[]).await.map(drop).map_err(|failure| failure.code));
    }
    kill(helper, Signal::SIGCONT).unwrap();
    assert_eq!(outcomes, vec![Err("SQLITE_FULL".into()); 3]);
    eventually("it sorts again", async || shop.execute(SORT, &[]).await.is_ok()).await;
    let waits = || cluster.log(&compute.name).matches("its helper gives no answer").count();
    eventually("it has logged the cause", async || waits() > 0).await;
    assert_eq!(waits(), 1);
}
