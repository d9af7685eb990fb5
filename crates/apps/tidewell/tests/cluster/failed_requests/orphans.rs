//! A client that forgets its baton, behind a proxy whose URL the gateway doesn't know.

use super::*;

/// As `@tursodatabase/serverless` sends it.
async fn exec(client: &mut Client, sql: &str) -> String {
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

/// An open bug: only the compute that held the transaction knows of it.
#[tokio::test]
#[should_panic(expected = "it has committed alone")]
async fn a_new_streams_write_fails_after_such_a_clients_compute_has_died() {
    let (mut cluster, shop) = shop(&[]).await;
    let _lost = begun(&cluster.api()).await;
    cluster.restart("compute-1").await;
    cluster.api().wait_until_healthy().await;
    assert_eq!(stored(&shop).await, "");
    assert_ne!(exec(&mut Client::new(&cluster.api(), "v3"), CREDIT).await, OK, "it has committed alone");
}

/// An open bug: a stream that isn't in autocommit is never suspected.
#[tokio::test]
#[should_panic(expected = "it has committed alone")]
async fn a_new_streams_savepoint_fails_after_such_a_client_hangs_up() {
    let (cluster, shop) = shop(&[]).await;
    let api = cluster.api();
    let (lost, mut orphan) = (begun(&api).await, Client::new(&api, "v3"));
    exec(&mut orphan, "SAVEPOINT nested").await;
    write_through_a_hang_up(&api, &lost, &mut orphan).await;
    exec(&mut orphan, "RELEASE nested").await;
    assert_eq!(stored(&shop).await, "", "it has committed alone");
}
