//! A backup that has fallen further behind than Raft's log usually reaches.

use futures::{StreamExt, stream};
use serde_json::json;

use super::{backup, fail_writes, lose_and_rebuild, reports};
use crate::catalog::names;
use crate::start;

#[tokio::test]
async fn it_catches_up_in_bounded_pieces_with_no_new_base() {
    let mut cluster = start(&[]).await;
    let (api, before) = (cluster.api(), backup(&cluster).await);
    fail_writes(&cluster, Some("catalog/backup/")).await;
    // Their audit entries come to about 13 MB.
    let long = "x".repeat(256);
    let refused = async |_| {
        api.call("PATCH", &format!("databases/{long}"), json!({"unknown": long})).await.unwrap_err();
    };
    stream::iter(0..8000).for_each_concurrent(64, refused).await;
    fail_writes(&cluster, None).await;
    backup(&cluster).await;
    api.create("later").await;

    let after = backup(&cluster).await;
    let added = Vec::from_iter(after.iter().filter(|key| !before.contains(key)));
    assert!(added.iter().all(|key| key.as_ref().ends_with("-log")), "{added:?}");
    let mut sizes = Vec::new();
    for key in added {
        sizes.push(object_store::ObjectStoreExt::head(&cluster.store().bucket(), key).await.unwrap().size);
    }
    assert!(sizes.iter().sum::<u64>() > 10 << 20 && sizes.iter().all(|size| *size < 9 << 20), "{sizes:?}");
    let _members = lose_and_rebuild(&mut cluster, &after).await;
    assert_eq!(names(&api).await, ["later"]);
    reports(&cluster, "Findings: 0");
}
