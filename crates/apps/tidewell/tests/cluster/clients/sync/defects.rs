//! What libSQL's clients get wrong without asking the server.

use super::*;

#[tokio::test]
#[should_panic(expected = "the script neither ran nor failed")]
async fn pythons_script_with_a_local_pragma_runs_or_fails() {
    let (_cluster, api, shop) = open_shop().await;
    let answer = Replica::of_python(&api, "libsql").await.ask(LOCAL_SCRIPT).await;
    let has_run = shop.value(COUNT).await == 1;
    assert!(has_run || answer.is_string(), "the script neither ran nor failed");
}

#[tokio::test]
#[should_panic(expected = "the write succeeded, and is lost")]
async fn an_offline_write_fails_at_once_or_reaches_the_server() {
    let (_cluster, api, shop) = open_shop().await;
    let mut replica = Replica::of_python(&api, "offline").await;
    eventually("the timer's pull", async || replica.ask(COUNT).await == json!([[0]])).await;
    if !replica
        .ask("INSERT INTO notes VALUES (1, 'mine')")
        .await
        .as_str()
        .is_some_and(|it| it.contains("readonly"))
    {
        replica.ask("sync").await;
        assert_eq!(shop.value(COUNT).await, 1, "the write succeeded, and is lost");
    }
}

#[tokio::test]
#[should_panic(expected = "the timer never pulled")]
async fn javascripts_offline_copy_pulls_on_its_timer() {
    let (_cluster, api, shop) = open_shop().await;
    let mut replicas = Replica::of_kinds(&api, "shop", &["offline"]).await;
    replicas[0].does(&["sync"]).await;
    // Python's timer, of the same interval, serves as the clock.
    for count in 1..40 {
        shop.run(&add_notes(1, 20)).await;
        eventually("Python's pull", async || replicas[1].ask(COUNT).await == json!([[count]])).await;
    }
    assert_ne!(replicas[0].ask(COUNT).await, json!([[0]]), "the timer never pulled");
}

#[tokio::test]
#[should_panic(expected = "wal_insert_frame failed")]
async fn an_older_client_takes_a_commit_that_is_larger_than_its_wal() {
    let (_cluster, api, shop) = open_shop().await;
    let mut replica = Replica::of_python(&api, "experimental").await;
    replica.does(&["sync"]).await;
    shop.run(LARGER_THAN_THE_OLD_WAL).await;
    replica.does(&["sync"]).await;
}

#[tokio::test]
#[should_panic(expected = "wal_insert_frame failed")]
async fn an_older_client_takes_every_page_of_a_database_that_is_larger_than_its_wal() {
    let (_cluster, api, shop) = open_shop().await;
    let before = shop.run(LARGER_THAN_THE_OLD_WAL).await;
    let mut replica = Replica::of_python(&api, "experimental").await;
    shop.run(&add_notes(1, 20)).await;
    assert!(replica.ask("sync").await.is_array(), "it follows a small commit");
    api.post("databases/shop/restore", json!({"position": before})).await;
    replica.does(&["sync"]).await;
}

async fn pull_without_a_gateway(kind: &str) {
    let (cluster, api, _) = open_shop().await;
    let mut replica = Replica::of_python(&api, kind).await;
    replica.does(&["sync"]).await;
    cluster.kill("gateway-1").await;
    assert!(replica.ask("sync").await.is_string(), "the pull succeeded");
}

#[tokio::test]
async fn a_pull_fails_if_it_reaches_no_gateway() {
    pull_without_a_gateway("libsql").await;
}

#[tokio::test]
#[should_panic(expected = "the pull succeeded")]
async fn an_offline_copys_pull_fails_if_it_reaches_no_gateway() {
    pull_without_a_gateway("offline").await;
}

#[tokio::test]
#[should_panic(expected = "a write that failed has committed")]
async fn a_write_is_not_called_failed_because_the_pull_after_it_was() {
    let (_cluster, api, _) = open_shop().await;
    api.post("databases", json!({"name": "branch", "from": {"database": "shop"}})).await;
    let mut replica = Replica::of_kinds(&api, "branch", &["libsql"]).await.remove(0);
    replica.does(&["sync"]).await;
    api.post("databases/branch/reset", Value::Null).await;
    if replica.ask("INSERT INTO notes VALUES (1, 'mine')").await.is_string() {
        assert_eq!(api.database("branch").value(COUNT).await, 0, "a write that failed has committed");
    }
}

#[tokio::test]
async fn a_new_replica_has_every_commit_before_its_first_sync() {
    let (_cluster, api, shop) = open_shop().await;
    Replica::of_python(&api, "libsql").await.does(&["sync"]).await;
    let mut replica = Replica::of_python(&api, "libsql").await;
    // A token gets only the newest pages until the second of its issue has ended.
    tokio::time::sleep(std::time::Duration::from_millis(1500)).await;
    while shop.run(&add_notes(1, 20)).await < 70 {}
    assert_eq!(replica.ask(COUNT).await, shop.rows(COUNT).await, "the new replica is stale");
}

#[tokio::test]
#[should_panic(expected = "0 arguments")]
async fn javascripts_write_keeps_its_named_arguments() {
    let (_cluster, api, shop) = open_shop().await;
    let mut replica = Replica::of_kinds(&api, "shop", &["libsql"]).await.remove(0);
    replica.answers("SELECT :text", &json!([["named"]])).await;
    replica.does(&["INSERT INTO notes (text) VALUES (:text)"]).await;
    assert_eq!(shop.value("SELECT text FROM notes").await, "named");
}
