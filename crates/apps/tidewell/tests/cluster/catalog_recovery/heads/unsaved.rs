//! The store has lost heads that the catalog's backup lacks, of more databases than a log node keeps notes of.

use futures::{StreamExt, stream};
use object_store::ObjectStoreExt;
use object_store::path::Path as Key;
use tidewell_testkit::{Cluster, eventually};
use tokio::process::Child;

use crate::catalog::{BACKUP, keys, lose_the_catalog};
use crate::catalog_recovery::{backup, fail_writes, id_of, rebuild, reports};
use crate::log_disks::log_files;
use crate::rebuilds::{STAY_AWAKE, add, create, kill_all, report, restart_all};
use crate::start;

/// The smallest log has notes of 256.
const DATABASES: usize = 280;

async fn for_each_database(act: impl AsyncFn(&str)) {
    let act = &act;
    let act_on = |number| async move { act(&format!("db-{number}")).await };
    stream::iter(0..DATABASES).for_each_concurrent(8, act_on).await;
}

/// Each database has been written and uploaded while the backup was stalled. Gives that backup too.
async fn with_many_unsaved_heads() -> (Cluster, Vec<Key>) {
    let cluster = start(&[&STAY_AWAKE[..], &["--log-nodes", "3", "--log-disk-limit-mb", "4"]].concat()).await;
    let api = cluster.api();
    for_each_database(async |name| drop(api.create(name).await)).await;
    let saved = backup(&cluster).await;
    fail_writes(&cluster, Some(BACKUP)).await;
    for_each_database(async |name| {
        api.database(name).run("CREATE TABLE t (x)").await;
        api.suspend(name).await;
    })
    .await;
    (cluster, saved)
}

/// The log nodes have dropped the records of all but so many databases.
async fn until_the_log_holds(cluster: &Cluster, databases_max: usize) {
    for name in cluster.names("log") {
        eventually("the log is trimmed", async || {
            cluster
                .metric(&name, "tidewell_log_databases")
                .await
                .is_some_and(|it| it as usize <= databases_max)
        })
        .await;
    }
}

/// Leaves the log nodes with nothing but their notes.
async fn restart_the_empty_log(cluster: &mut Cluster) {
    until_the_log_holds(cluster, 0).await;
    let has_no_files = |name: &String| log_files(&cluster.node(name).data_dir).is_empty();
    eventually("the log's files have gone", async || cluster.names("log").iter().all(has_no_files)).await;
    restart_all(cluster, "log").await;
    cluster.api().wait_until_healthy().await;
}

async fn lose_every_head_and_rebuild(cluster: &mut Cluster, saved: &[Key]) -> Vec<Child> {
    lose_the_catalog(cluster, saved).await;
    kill_all(cluster, "page").await;
    let bucket = cluster.store().bucket();
    for key in keys(&bucket, "db").await {
        bucket.delete(&key).await.unwrap();
    }
    let members = rebuild(cluster, &[]).await;
    cluster.api().wait_until_healthy().await;
    members
}

#[tokio::test]
async fn while_the_backup_is_stalled_the_log_is_trimmed_and_a_rebuild_names_each_database_that_has_lost_its_head()
 {
    let (mut cluster, saved) = with_many_unsaved_heads().await;
    restart_the_empty_log(&mut cluster).await;
    let _members = lose_every_head_and_rebuild(&mut cluster, &saved).await;

    let report = report(&cluster);
    for number in 0..DATABASES {
        let says = |what| report.contains(&format!("Database db-{number} {what} lost commits"));
        assert!(says("has") || says("may have"), "db-{number} is not in {report}");
    }
    // Only those whose notes are overwritten are in doubt.
    assert!(report.matches(" has lost commits").count() >= 256, "{report}");
}

#[tokio::test]
async fn the_log_is_trimmed_once_the_backup_has_the_uploads_and_the_loss_of_those_pieces_is_reported() {
    let (mut cluster, saved) = with_many_unsaved_heads().await;
    fail_writes(&cluster, None).await;
    restart_the_empty_log(&mut cluster).await;

    let _members = lose_every_head_and_rebuild(&mut cluster, &saved).await;
    reports(&cluster, "The backup lacks uploads of which the log nodes have no notes left");
}

#[tokio::test]
async fn a_database_whose_note_was_replaced_is_named_if_its_head_and_those_pieces_are_lost() {
    let options = ["--log-nodes", "3", "--log-disk-limit-mb", "4"];
    let mut cluster = start(&[&STAY_AWAKE[..], &options].concat()).await;
    let (api, bucket) = (cluster.api(), cluster.store().bucket());
    create(&api, "shop").await;
    api.evict("shop").await;
    let id = id_of(&api, "shop").await;
    let (saved, objects) = (backup(&cluster).await, keys(&bucket, &format!("db/{id}")).await);
    add(&api, "shop", 2).await;
    api.evict("shop").await;
    until_the_log_holds(&cluster, 0).await;
    // Twice as many as there are notes, so that even a log node that misses some replaces that of `shop`.
    for round in 0..2 {
        for_each_database(async |name| {
            let name = format!("{name}-{round}");
            create(&api, &name).await;
            api.suspend(&name).await;
        })
        .await;
    }
    restart_the_empty_log(&mut cluster).await;
    lose_the_catalog(&cluster, &saved).await;
    kill_all(&cluster, "page").await;
    for key in keys(&bucket, &format!("db/{id}")).await.iter().filter(|key| !objects.contains(key)) {
        bucket.delete(key).await.unwrap();
    }

    let _members = rebuild(&mut cluster, &[]).await;
    reports(&cluster, "commits may be lost unseen");
    assert_eq!(api.show("shop").await["position"], 2, "it lacks its last commit");
    assert!(report(&cluster).contains("Database shop "), "the report doesn't name it");
}
