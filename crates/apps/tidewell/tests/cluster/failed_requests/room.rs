//! Requests of many statements, which need room on their compute.

use super::*;

#[tokio::test]
async fn a_large_request_that_commits_and_waits_for_the_lock_again_leaves_room_for_its_next_holder() {
    let (cluster, shop) = shop(&["--node-option=compute=--buffer-mb=2"]).await;
    let api = cluster.api();
    // Each is all of a share.
    let rows = [CREDIT; 2100];
    let again = [&["COMMIT", "BEGIN IMMEDIATE"], &rows[..], &["COMMIT"]].concat();
    let (mut first, mut second) = (Client::begun(&api, "v3").await, Client::new(&api, "v3"));
    let outcomes = tokio::join!(
        async {
            eventually("the second waits", async || running(&api).await.len() == 2).await;
            first.run(&again).await
        },
        async {
            second.run(&["BEGIN IMMEDIATE"]).await;
            second.run(&[&rows[..], &["COMMIT"]].concat()).await
        },
    );
    assert_eq!([outcomes.0.last().unwrap(), outcomes.1.last().unwrap()], [OK; 2]);
    assert_eq!(shop.value("SELECT count(*) FROM t").await, 1 + 2 * 2100);
}
