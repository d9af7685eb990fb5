//! Two log disks go back to before commits that only they had, and the computes' disks are emptied.

use std::fs;
use std::path::{Path, PathBuf};

use tidewell_testkit::{Cluster, eventually};

use crate::log_disks::{holds_rows, insert, restart_after, unuploaded};

const TWO: [&str; 2] = ["log-1", "log-2"];

fn read_folder(folder: &Path) -> Vec<(PathBuf, Vec<u8>)> {
    let paths = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    paths.map(|path| (path.clone(), fs::read(path).unwrap())).collect()
}

async fn put_back(cluster: &Cluster, node: &str, copy: &[(PathBuf, Vec<u8>)]) {
    cluster.wipe(node).await;
    fs::create_dir_all(cluster.node(node).data_dir).unwrap();
    copy.iter().for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
}

#[tokio::test]
async fn two_old_disks_stop_their_database_until_a_right_one_returns() {
    let (mut cluster, database) = unuploaded(&[]).await;
    let copies = TWO.map(|node| {
        cluster.pause(node);
        let copy = read_folder(&cluster.node(node).data_dir);
        cluster.resume(node);
        copy
    });
    cluster.kill("log-3").await;
    let mut rows = 0;
    for node in TWO {
        let stamps = async || cluster.metric(node, "tidewell_log_stamps_total").await.unwrap();
        // The first may be the one that the copy has.
        let enough = stamps().await + 2.0;
        while stamps().await < enough {
            insert(&database, rows..rows + 1).await;
            rows += 1;
        }
    }

    let mut right = Vec::new();
    restart_after(&mut cluster, async |cluster| {
        right = read_folder(&cluster.node(TWO[0]).data_dir);
        for (node, copy) in TWO.into_iter().zip(&copies) {
            put_back(cluster, node, copy).await;
        }
        for compute in cluster.names("compute") {
            cluster.wipe(&compute).await;
        }
    })
    .await;
    let refusal = async || database.execute("SELECT 1", &[]).await.expect_err("it served an old state");
    eventually("it says why", async || refusal().await.message.contains("a commit may be missing")).await;
    for node in TWO {
        assert_eq!(cluster.metric(node, "tidewell_log_old_disks_total").await, Some(1.0));
    }

    cluster.kill(TWO[0]).await;
    put_back(&cluster, TWO[0], &right).await;
    cluster.restart(TWO[0]).await;
    holds_rows(&cluster, &database, rows).await;
}
