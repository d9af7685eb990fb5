//! Bad bytes, bad answers and slowness from scratch disks and the store.

mod cache_disk;
mod checked_commits;
mod commit_order;
mod lost_objects;
mod missed_leaves;
mod page_memory;
mod replaced_server;
mod scratch;
mod space;

use futures::TryStreamExt;
use object_store::{ObjectMeta, ObjectStore};
use tidewell_testkit::Cluster;

async fn id_of(cluster: &Cluster, name: &str) -> String {
    cluster.api().show(name).await["id"].as_str().unwrap().into()
}

/// The largest first.
async fn objects(cluster: &Cluster, id: &str) -> Vec<ObjectMeta> {
    let listing = cluster.store().bucket().list(Some(&format!("db/{id}").into()));
    let mut objects: Vec<_> = listing.try_collect().await.unwrap();
    objects.sort_by_key(|object| std::cmp::Reverse(object.size));
    objects
}

async fn stored_bytes(cluster: &Cluster, id: &str) -> u64 {
    objects(cluster, id).await.iter().map(|object| object.size).sum()
}

/// A file whose table `t (x)` has so many rows of 1,000 random bytes.
fn random_file(rows: u64) -> Vec<u8> {
    crate::sqlite_file(&format!("CREATE TABLE t (x); {}", fill(rows, "randomblob(1000)")))
}

/// Inserts so many rows of this value into `t`.
fn fill(rows: u64, value: &str) -> String {
    format!(
        "WITH RECURSIVE n (i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n WHERE i < {rows})
         INSERT INTO t SELECT {value} FROM n"
    )
}
