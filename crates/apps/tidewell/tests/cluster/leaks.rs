//! Objects that no row accounts for are deleted in the end.

use futures::TryStreamExt;
use object_store::multipart::MultipartStore;
use object_store::{ObjectStore, ObjectStoreExt};
use serde_json::json;
use tidewell_testkit::{Cluster, eventually};

use crate::{sqlite_file, start};

async fn keys(cluster: &Cluster) -> Vec<String> {
    let objects = cluster.store().bucket().list(Some(&"db".into()));
    objects.map_ok(|object| object.location.to_string()).try_collect().await.unwrap()
}

#[tokio::test]
async fn an_upload_that_lands_after_a_deletion_goes_too() {
    let cluster = start(&["--page-servers", "1", "--node-option", "page=--grace-ms=250"]).await;
    let api = cluster.api();
    api.create("shop").await.run("CREATE TABLE t (pad)").await;
    api.suspend("shop").await;
    let late = keys(&cluster).await.pop().unwrap();
    api.erase("shop").await;
    let server = &cluster.names("page")[0];
    eventually("the deletion is over", async || {
        keys(&cluster).await.is_empty()
            && cluster.metric(server, "tidewell_page_databases").await == Some(0.0)
    })
    .await;
    cluster.store().bucket().put(&late.into(), "late".into()).await.unwrap();
    eventually("the late upload is deleted", async || keys(&cluster).await.is_empty()).await;
}

#[tokio::test]
async fn an_import_whose_gateway_dies_leaves_no_object_and_no_unfinished_upload() {
    let mut cluster = start(&["--node-option", "gateway=--abandon-ms=4000"]).await;
    let api = cluster.api();
    let file = sqlite_file("CREATE TABLE t (pad); INSERT INTO t VALUES (randomblob(12000000))");
    cluster.store().set_faults(json!({"put_bytes_per_s": 100_000})).await;
    let import = tokio::spawn(async move { api.import("shop", file).await.map(drop) });
    eventually("a multipart upload has begun", async || !keys(&cluster).await.is_empty()).await;
    let marker = keys(&cluster).await.remove(0);
    let (bucket, key) = (cluster.store().bucket(), marker.strip_suffix(".parts").unwrap());
    let upload = bucket.get(&marker.as_str().into()).await.unwrap().bytes().await.unwrap();
    let upload = String::from_utf8(upload.into()).unwrap();
    let goes_on = async || bucket.put_part(&key.into(), &upload, 9, "part".into()).await.is_ok();
    assert!(goes_on().await);

    let gateway = &cluster.names("gateway")[0];
    cluster.kill(gateway).await;
    import.await.unwrap().unwrap_err();
    cluster.store().set_faults(json!({"put_bytes_per_s": null})).await;
    eventually("its objects are deleted", async || keys(&cluster).await.is_empty()).await;
    assert!(!goes_on().await);
    cluster.restart(gateway).await;
    cluster.api().wait_until_healthy().await;
    assert_eq!(cluster.api().call("GET", "databases/shop", json!(null)).await.unwrap_err().status, 404);
}
