//! What survives the loss of the catalog's disks, and what a rebuild reports.

mod backlogs;
mod branches;
mod damaged_backups;
mod damaged_logs;
mod drills;
mod former_members;
mod headless_take_overs;
mod heads;
mod holds;
mod members;
mod names;
mod old_copies;
mod old_disks;
mod other_stores;
mod page_servers;
mod second_rebuilds;
mod stories;
mod unreadable_heads;

use object_store::ObjectStoreExt;
use object_store::path::Path as Key;
use serde_json::{Value, json};
use tidewell_testkit::{Api, Cluster, eventually};
use tokio::process::Child;

use crate::catalog::{BACKUP, keys, lose_the_catalog};
use crate::rebuilds::{restart_all, start_members, until_it_serves};

/// The keys of a backup that holds every change so far. A deletion waits for that, even one of nothing.
async fn backup(cluster: &Cluster) -> Vec<Key> {
    let api = cluster.api();
    eventually("the backup is whole", async || {
        api.call("DELETE", "databases/nothing", Value::Null).await.is_err_and(|it| it.status == 404)
    })
    .await;
    keys(&cluster.store().bucket(), BACKUP).await
}

/// Has the store fail every write under this prefix, or none.
pub async fn fail_writes(cluster: &Cluster, prefix: Option<&str>) {
    let faults = match prefix {
        Some(prefix) => json!({"put_error_rate": 1.0, "put_error_keys": prefix}),
        None => json!({"put_error_rate": 0.0}),
    };
    cluster.store().set_faults(faults).await;
}

/// Stops the page servers, and leaves them no copy from which to rescue a lost object.
async fn empty_tiers(cluster: &Cluster) {
    for name in cluster.names("page") {
        if cluster.is_running(&name) {
            cluster.kill(&name).await;
        }
        let tier = cluster.node(&name).data_dir.join("tier");
        tier.exists().then(|| std::fs::remove_dir_all(tier).unwrap());
    }
}

/// Flips a bit that far from the object's end. A second call mends it.
pub async fn flip(cluster: &Cluster, key: &Key, from_end: usize) {
    let bucket = cluster.store().bucket();
    let mut bytes = bucket.get(key).await.unwrap().bytes().await.unwrap().to_vec();
    let at = bytes.len() - from_end;
    bytes[at] ^= 1;
    bucket.put(key, bytes.into()).await.unwrap();
}

/// Then allows deletion, so that only the rebuild's own pins keep what they must. That is refused beside an orphan.
async fn rebuild(cluster: &mut Cluster, options: &[&str]) -> Vec<Child> {
    let members = rebuild_unaccepted(cluster, options).await;
    if cluster.api().get("rebuild").await["deletion_held"] == false {
        return members;
    }
    let accepted = cluster.api().call("POST", "rebuild/accept", json!({"allow_deletion": true})).await;
    // With too few log nodes it takes effect, but isn't acknowledged.
    assert!(
        accepted.as_ref().err().is_none_or(|it| it.status == 409 || it.outcome_unknown()),
        "{accepted:?}"
    );
    members
}

/// Starts the members on their empty folders, with a sound store and nodes that remember no rows.
async fn rebuild_unaccepted(cluster: &mut Cluster, options: &[&str]) -> Vec<Child> {
    for role in ["compute", "page"] {
        restart_all(cluster, role).await;
    }
    fail_writes(cluster, None).await;
    let members = start_members(cluster, options);
    until_it_serves(&cluster.api()).await;
    members
}

/// Loses every member's disk and all but that backup, and rebuilds the catalog.
async fn lose_and_rebuild(cluster: &mut Cluster, backup: &[Key]) -> Vec<Child> {
    lose_the_catalog(cluster, backup).await;
    rebuild(cluster, &[]).await
}

/// Lets the store lose what no database uses, after a rebuild that held it.
async fn allow_deletion(api: &Api) {
    api.post("rebuild/accept", json!({"allow_deletion": true})).await;
}

async fn id_of(api: &Api, name: &str) -> String {
    api.show(name).await["id"].as_str().unwrap().into()
}

async fn head_of(api: &Api, name: &str) -> Key {
    api.show(name).await["head"]["object"]["key"].as_str().unwrap().into()
}

/// The API with the token that this call makes.
async fn with_new_token(api: &Api, path: &str, body: Value) -> Api {
    api.with_token(api.post(path, body).await["token"].as_str().unwrap())
}

/// Makes a piece of the backup's log that holds nothing of worth, and gives its key.
async fn idle_piece(cluster: &Cluster) -> Key {
    let before = backup(cluster).await;
    cluster.api().create("filler").await;
    let mut pieces = backup(cluster).await;
    pieces.retain(|key| !before.contains(key));
    pieces.into_iter().max().unwrap()
}

#[track_caller]
fn reports(cluster: &Cluster, finding: &str) {
    let report = crate::rebuilds::report(cluster);
    assert!(report.contains(finding), "no {finding:?} in {report}");
}
