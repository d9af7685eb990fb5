//! A client that forgets its baton, behind a proxy whose URL the gateway doesn't know.

use std::time::{Duration, Instant};

use tokio::task::JoinHandle;

use super::*;

const LONGER_THAN_THE_REFUSALS: Duration = Duration::from_secs(6);

/// As `@tursodatabase/serverless` sends it.
pub(super) async fn exec(client: &mut Client, sql: &str) -> String {
    codes(&client.send(json!([{"type": "sequence", "sql": sql}, {"type": "get_autocommit"}])).await).remove(0)
}

async fn begun(api: &Api) -> Client {
    let mut client = Client::new(api, "v3");
    assert_eq!(exec(&mut client, &format!("BEGIN; {DEBIT}")).await, OK);
    client
}

#[tokio::test]
async fn new_streams_commit_nothing_alone_for_a_moment_after_such_a_client_hangs_up() {
    let (cluster, shop) = shop(&[]).await;
    let api = cluster.api();
    let (lost, mut orphan) = (begun(&api).await, Client::new(&api, "v3"));
    assert_eq!(exec(&mut orphan, "SELECT 1").await, OK);
    assert_eq!(write_through_a_hang_up(&api, &lost, &mut orphan).await, ABORTED);
    assert_eq!(stored(&shop).await, "");

    // A transaction of its own goes ahead, and so does any other client.
    assert_eq!(exec(&mut Client::new(&api, "v3"), "BEGIN; INSERT INTO t VALUES ('own'); COMMIT").await, OK);
    let mut migration = Client::new(&api, "v3");
    for sql in ["PRAGMA foreign_keys = OFF; BEGIN", "INSERT INTO child VALUES (1)", "COMMIT"] {
        assert_eq!(exec(&mut migration, sql).await, OK);
    }
    shop.run("INSERT INTO t VALUES ('other')").await;
    eventually("the refusals end", async || exec(&mut orphan, CREDIT).await == OK).await;
    assert_eq!(stored(&shop).await, "own,other,credit");
}

/// Gives the code of a write that was waiting for the lock of `lost` when that hung up.
async fn write_through_a_hang_up(api: &Api, lost: &Client, client: &mut Client) -> String {
    let hangs_up = async {
        eventually("it waits for the lock", async || running(api).await.len() == 2).await;
        drop(lost::post(lost, "", CREDIT, 10).await);
    };
    tokio::join!(exec(client, CREDIT), hangs_up).0
}

/// The client asks that after any error.
#[tokio::test]
async fn asking_whether_a_transaction_is_open_does_not_end_the_refusals() {
    let (cluster, shop) = shop(&[]).await;
    let api = cluster.api();
    let (lost, mut orphan) = (begun(&api).await, Client::new(&api, "v3"));
    assert_eq!(exec(&mut orphan, "SELECT 1").await, OK);
    orphan.send(json!([{"type": "get_autocommit"}])).await;
    assert_eq!(write_through_a_hang_up(&api, &lost, &mut orphan).await, ABORTED);
    assert_eq!(stored(&shop).await, "");
}

#[tokio::test]
async fn a_stream_that_has_committed_is_not_refused_for_anothers_loss() {
    let (cluster, _) = shop(&[]).await;
    let api = cluster.api();
    let (mut lost, mut writer) = (Client::new(&api, "v3"), Client::new(&api, "v3"));
    assert_eq!([exec(&mut lost, "BEGIN").await, exec(&mut writer, CREDIT).await], [OK; 2]);
    assert_eq!(exec(&mut lost, DEBIT).await, OK);
    assert_eq!(write_through_a_hang_up(&api, &lost, &mut writer).await, OK);
}

#[tokio::test]
async fn a_new_streams_write_fails_if_such_a_clients_gateway_dies_while_it_waits() {
    let (cluster, _) = shop(&["--gateways", "2"]).await;
    let first = cluster.api();
    let second = Api::new(&cluster.manifest().gateways[1], &first.token);
    let _lost = begun(&first).await;
    let mut orphan = Client::new(&second, "v3");
    let dies = async {
        eventually("it waits for the lock", async || running(&second).await.len() == 2).await;
        cluster.kill("gateway-1").await;
    };
    assert_eq!(tokio::join!(exec(&mut orphan, CREDIT), dies).0, ABORTED);
}

#[tokio::test]
async fn a_transaction_that_its_own_client_ends_holds_no_new_stream_back() {
    let (cluster, shop) = shop(&[]).await;
    let api = cluster.api();
    for end in ["COMMIT", "ROLLBACK"] {
        let (mut client, mut other) = (begun(&api).await, Client::new(&api, "v3"));
        assert_eq!(<[_; 2]>::from(tokio::join!(exec(&mut other, CREDIT), exec(&mut client, end))), [OK; 2]);
    }
    begun(&api).await.send(json!([{"type": "close"}])).await;
    assert_eq!(exec(&mut Client::new(&api, "v3"), CREDIT).await, OK);
    assert_eq!(stored(&shop).await, "debit,credit,credit,credit");
}

/// Nothing shows that a transaction was open, not even a gateway.
#[tokio::test]
async fn a_new_streams_write_fails_after_such_a_clients_compute_has_died() {
    let (mut cluster, shop) = shop(&[]).await;
    let api = cluster.api();
    let _lost = begun(&api).await;
    cluster.restart("compute-1").await;
    eventually("it is taken over", async || shop.script("SELECT 1").await.is_ok()).await;
    let mut orphan = Client::new(&api, "v3");
    assert_eq!(exec(&mut orphan, CREDIT).await, ABORTED);
    assert_eq!(Client::new(&api, "v3").run(&["INSERT INTO t VALUES ('other')"]).await, [OK]);
    eventually("the refusals end", async || exec(&mut orphan, CREDIT).await == OK).await;
    assert_eq!(stored(&shop).await, "other,credit");
}

#[tokio::test]
async fn a_new_streams_savepoint_fails_after_such_a_client_hangs_up() {
    let (cluster, shop) = shop(&[]).await;
    let api = cluster.api();
    let (lost, mut orphan) = (begun(&api).await, Client::new(&api, "v3"));
    assert_eq!(exec(&mut orphan, "SAVEPOINT nested").await, OK);
    write_through_a_hang_up(&api, &lost, &mut orphan).await;
    // It is judged by when it began, however long it takes.
    tokio::time::sleep(LONGER_THAN_THE_REFUSALS).await;
    assert_eq!(exec(&mut orphan, "RELEASE nested").await, ABORTED);
    assert_eq!(stored(&shop).await, "");

    for sql in ["ROLLBACK", "SAVEPOINT own", CREDIT, "RELEASE own"] {
        assert_eq!(exec(&mut orphan, sql).await, OK, "{sql}");
    }
    assert_eq!(stored(&shop).await, "credit");
}

#[tokio::test]
async fn a_savepoint_that_commits_nothing_does_not_end_the_refusals() {
    let (cluster, shop) = shop(&[]).await;
    let api = cluster.api();
    let (lost, mut orphan) = (begun(&api).await, Client::new(&api, "v3"));
    for sql in ["SAVEPOINT a", "BEGIN", "RELEASE a", "SAVEPOINT", "SAVEPOINT b", "ROLLBACK"] {
        exec(&mut orphan, sql).await;
    }
    assert_eq!(write_through_a_hang_up(&api, &lost, &mut orphan).await, ABORTED);
    assert_eq!(stored(&shop).await, "");
}

#[tokio::test]
async fn a_savepoint_that_began_before_the_lost_transaction_commits() {
    let (cluster, shop) = shop(&[]).await;
    let api = cluster.api();
    let mut writer = Client::new(&api, "v3");
    assert_eq!(exec(&mut writer, "SAVEPOINT own").await, OK);
    assert_eq!(write_through_a_hang_up(&api, &begun(&api).await, &mut writer).await, OK);
    assert_eq!(exec(&mut writer, "RELEASE own").await, OK);
    assert_eq!(stored(&shop).await, "credit");
}

/// The client's time-out comes while the gateway holds its request.
#[tokio::test]
async fn a_new_streams_write_fails_if_such_a_client_hangs_up_after_a_suspend() {
    let (cluster, shop) = shop(&[]).await;
    let api = cluster.api();
    let lost = begun(&api).await;
    api.suspend("shop").await;
    let write = async || exec(&mut Client::new(&api, "v3"), "INSERT INTO parent VALUES (NULL)").await;
    eventually("the suspend's own refusals end", async || write().await == OK).await;
    api.suspend("shop").await;
    eventually("the compute hears of it", async || {
        cluster.pause("compute-1");
        let request = lost.request("pipeline", "requests", &json!([execute(CREDIT)]));
        request.timeout(Duration::from_millis(300)).send().await.unwrap_err();
        cluster.resume("compute-1");
        write().await == ABORTED
    })
    .await;
    assert_eq!(stored(&shop).await, "");
}

#[tokio::test]
async fn a_short_idle_timeout_does_not_end_the_refusals() {
    let (cluster, shop) = shop(&[]).await;
    let api = cluster.api();
    let (lost, mut orphan) = (begun(&api).await, Client::new(&api, "v3"));
    api.call("PATCH", "databases/shop", json!({"idle_timeout_ms": 50})).await.unwrap();
    let before = Instant::now();
    assert_eq!(write_through_a_hang_up(&api, &lost, &mut orphan).await, ABORTED);
    eventually("it sleeps", async || api.show("shop").await["state"] == "idle").await;
    assert!(before.elapsed() > Duration::from_millis(4_900), "{:?}", before.elapsed());
    assert_eq!(stored(&shop).await, "");
}

#[tokio::test]
async fn a_new_streams_write_fails_after_a_drain_until_such_a_client_comes_back() {
    let cluster = start(&["--computes", "2"]).await;
    let (api, shop) = (cluster.api(), cluster.api().create("shop").await);
    shop.run("CREATE TABLE t (v)").await;
    let (compute, mut lost) = (api.compute_of("shop").await, begun(&api).await);
    api.post(&format!("nodes/{compute}/drain"), json!({})).await;
    eventually("it leaves", async || api.show("shop").await["compute"] != *compute).await;
    assert_eq!(exec(&mut Client::new(&api, "v3"), CREDIT).await, ABORTED);
    assert_eq!(exec(&mut lost, "ROLLBACK").await, OK);
    assert_eq!(exec(&mut Client::new(&api, "v3"), CREDIT).await, OK);
    assert_eq!(stored(&shop).await, "credit");
}

/// Sends it as a new connection's first request, which is also the one that wakes the database.
async fn write_anew(api: &Api) -> String {
    exec(&mut Client::new(api, "v3"), CREDIT).await
}

#[tokio::test]
async fn a_new_streams_write_fails_after_the_only_compute_has_let_go_and_restarted() {
    let (mut cluster, shop) = shop(&[]).await;
    let api = cluster.api();
    let _lost = begun(&api).await;
    api.suspend("shop").await;
    cluster.restart("compute-1").await;
    eventually("it wakes", async || shop.script("SELECT 1").await.is_ok()).await;
    assert_eq!(write_anew(&api).await, ABORTED);
}

#[tokio::test]
async fn a_new_streams_write_fails_after_a_take_over_and_a_suspend() {
    let (mut cluster, shop) = shop(&[]).await;
    let api = cluster.api();
    let _lost = begun(&api).await;
    cluster.restart("compute-1").await;
    eventually("it is taken over", async || shop.script("SELECT 1").await.is_ok()).await;
    api.suspend("shop").await;
    assert_eq!(write_anew(&api).await, ABORTED);

    // Refusals that have run their course don't come back.
    eventually("the refusals end", async || write_anew(&api).await == OK).await;
    api.suspend("shop").await;
    assert_eq!(write_anew(&api).await, OK);
}

#[tokio::test]
async fn a_new_streams_write_fails_though_it_is_held_for_a_compute_that_starts_late() {
    let (mut cluster, shop) = shop(&["--node-option", "gateway=--hold-ms=60000"]).await;
    let api = cluster.api();
    let _lost = begun(&api).await;
    api.suspend("shop").await;
    cluster.terminate("compute-1").await;
    let starts_late = async {
        tokio::time::sleep(LONGER_THAN_THE_REFUSALS).await;
        cluster.add_node("compute-2", "compute-1").await;
    };
    assert_eq!(tokio::join!(write_anew(&api), starts_late).0, ABORTED);
    assert_eq!(stored(&shop).await, "");
}

/// Returns once it runs. It holds up a suspend for seconds.
async fn endless_query(api: &Api) -> JoinHandle<()> {
    let request = Client::new(api, "v3").request("pipeline", "requests", &json!([execute(ENDLESS)]));
    let query = tokio::spawn(async { drop(request.send().await) });
    eventually("the query runs", async || running(api).await.len() == 1).await;
    query
}

#[tokio::test]
async fn a_new_streams_write_fails_though_a_long_query_holds_up_the_suspend() {
    let (cluster, shop) = shop(&[]).await;
    let api = cluster.api();
    let _query = endless_query(&api).await;
    drop(lost::post(&begun(&api).await, "", CREDIT, 10).await);
    until_the_lock_is_free(&api).await;
    api.suspend("shop").await;
    assert_eq!(write_anew(&api).await, ABORTED);
    assert_eq!(stored(&shop).await, "");
}

#[tokio::test]
async fn a_new_streams_write_fails_after_a_suspend_and_the_death_of_the_catalogs_leader() {
    let (cluster, _) = shop(&[]).await;
    let api = cluster.api();
    api.wait_until_healthy().await;
    let _lost = begun(&api).await;
    api.suspend("shop").await;
    cluster.kill(&cluster.catalog_leader().await).await;
    assert_eq!(write_anew(&api).await, ABORTED);
}

#[tokio::test]
async fn a_new_streams_write_fails_after_a_suspend_and_a_restart_of_the_whole_catalog() {
    let (mut cluster, shop) = shop(&[]).await;
    let api = cluster.api();
    let _lost = begun(&api).await;
    api.suspend("shop").await;
    for member in cluster.names("catalog") {
        cluster.restart(&member).await;
    }
    eventually("it wakes", async || shop.script("SELECT 1").await.is_ok()).await;
    assert_eq!(write_anew(&api).await, ABORTED);
}

#[tokio::test]
async fn a_new_streams_write_fails_after_a_suspend_that_had_to_wait_for_the_catalog() {
    let (mut cluster, shop) = shop(&[]).await;
    let api = cluster.api();
    let (query, _lost) = (endless_query(&api).await, begun(&api).await);
    let suspend = Api::send(api.request("POST", "/api/v1/databases/shop/suspend").json(&json!({})));
    let _suspend = tokio::spawn(suspend);
    until_the_lock_is_free(&api).await;
    for member in cluster.names("catalog") {
        cluster.kill(&member).await;
    }
    query.await.unwrap();
    tokio::time::sleep(LONGER_THAN_THE_REFUSALS).await;
    for member in cluster.names("catalog") {
        cluster.restart(&member).await;
    }
    eventually("it wakes", async || shop.script("SELECT 1").await.is_ok()).await;
    assert_eq!(write_anew(&api).await, ABORTED);
}
