//! Finding out why a database is slow, and stopping what makes it so.

use serde_json::{Value, json};
use tidewell_testkit::{Api, Database, eventually};

use super::execute;
use crate::{start, succeeds};

const ENDLESS: &str =
    "WITH RECURSIVE n (i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n) SELECT count(*) FROM n";

async fn shop(api: &Api) -> Database {
    let shop = api.create("shop").await;
    let numbers = "WITH RECURSIVE n (i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n WHERE i < 100000)";
    shop.run(&format!(
        "CREATE TABLE t (a INTEGER PRIMARY KEY, b); {numbers} INSERT INTO t SELECT i, i FROM n"
    ))
    .await;
    shop
}

/// Waits for a stream in this state.
async fn running(api: &Api, state: &str) -> Value {
    let mut found = None;
    eventually("the statement is listed", async || {
        let list = api.get("databases/shop/running").await;
        found = list["running"].as_array().unwrap().iter().find(|it| it["state"] == state).cloned();
        found.is_some()
    })
    .await;
    found.unwrap()
}

async fn cancel(api: &Api, running: &Value) {
    let path = format!("databases/shop/running/{}", running["id"].as_str().unwrap());
    api.call("DELETE", &path, Value::Null).await.unwrap();
}

#[tokio::test]
async fn a_missing_index_shows_in_the_statements_even_after_a_suspend() {
    let cluster = start(&[]).await;
    let api = cluster.api();
    let shop = shop(&api).await;
    for key in 0..100 {
        shop.rows(&format!("SELECT a FROM t WHERE b = {key}")).await;
    }
    shop.rows("SELECT sum(b) FROM t WHERE a BETWEEN 11 AND 510").await;
    let find = async |start: &str| {
        let list = api.get("databases/shop/statements").await;
        list["statements"]
            .as_array()
            .unwrap()
            .iter()
            .find(|it| it["sql"].as_str().unwrap().starts_with(start))
            .cloned()
    };
    assert!((500..=501).contains(&find("SELECT sum").await.unwrap()["rows_read"].as_u64().unwrap()));
    api.suspend("shop").await;
    let scan = find("SELECT a FROM t WHERE b = ?").await.unwrap();
    assert_eq!((&scan["calls"], &scan["rows_read"]), (&100.into(), &10_000_000.into()));
    assert!(succeeds(&mut cluster.command(&["db", "statements", "shop"])).await.contains("WHERE b = ?"));
    assert_eq!(api.show("shop").await["state"], "idle");
}

#[tokio::test]
async fn the_holder_of_the_lock_and_those_who_wait_can_be_seen_and_cancelled() {
    let cluster = start(&[]).await;
    let api = cluster.api();
    let (shop, update) = (shop(&api).await, "UPDATE t SET b = 0 WHERE a = 1");
    let mut holder = shop.stream();
    holder.execute("BEGIN IMMEDIATE", &[]).await.unwrap();
    holder.execute("DELETE FROM t WHERE a = 7", &[]).await.unwrap();
    let (waited, ()) =
        tokio::join!(shop.execute(update, &[]), async { cancel(&api, &running(&api, "lock").await).await });
    assert_eq!(waited.unwrap_err().code, "SQLITE_INTERRUPT");

    let idle = running(&api, "idle").await;
    assert_eq!((&idle["sql"], &idle["holds_lock"]), (&"DELETE FROM t WHERE a = ?".into(), &true.into()));
    cancel(&api, &idle).await;
    assert_eq!(api.get("databases/shop/running").await["running"], serde_json::json!([]));
    shop.run(update).await;
    assert!(holder.execute("COMMIT", &[]).await.unwrap_err().message.contains("cancelled"));
    assert_eq!(shop.value("SELECT count(*) FROM t").await, 100_000);
}

#[tokio::test]
async fn nothing_that_was_sent_with_a_cancelled_begin_commits() {
    let cluster = start(&[]).await;
    let api = cluster.api();
    let shop = shop(&api).await;
    let (mut holder, mut waiter) = (shop.stream(), shop.stream());
    holder.rows("BEGIN IMMEDIATE").await;
    let sent = ["BEGIN IMMEDIATE", "DELETE FROM t WHERE a = 7"].map(execute);
    let (answer, ()) = tokio::join!(waiter.send(sent.into()), async {
        cancel(&api, &running(&api, "lock").await).await;
        holder.rows("ROLLBACK").await;
    });
    assert!(answer.is_err(), "the transaction began");
    assert_eq!(shop.value("SELECT count(*) FROM t").await, 100_000);
    // Some clients roll back what never began, and others don't.
    let mut careful = shop.stream();
    careful.baton = waiter.baton.clone();
    careful.rows("ROLLBACK").await;
    waiter.rows("DELETE FROM t WHERE a = 8").await;
    assert_eq!(shop.value("SELECT count(*) FROM t").await, 99_999);
}

#[tokio::test]
async fn a_runaway_is_the_busiest_and_a_cancel_or_a_suspend_ends_it() {
    let cluster = start(&[]).await;
    let api = cluster.api();
    let shop = shop(&api).await;
    let mut stream = shop.stream();
    stream.execute("BEGIN", &[]).await.unwrap();
    stream.execute("DELETE FROM t WHERE a = 7", &[]).await.unwrap();
    let (ran, ()) = tokio::join!(stream.execute(ENDLESS, &[]), async {
        let runaway = running(&api, "running").await;
        assert_eq!(api.get("busiest").await["databases"][0]["name"], "shop");
        cancel(&api, &runaway).await;
    });
    assert_eq!(ran.unwrap_err().code, "SQLITE_INTERRUPT");
    assert_eq!(stream.execute("COMMIT", &[]).await.unwrap_err().code, "TRANSACTION_ABORTED");

    let (ran, ()) = tokio::join!(shop.execute(ENDLESS, &[]), async {
        let cpu_ms = async || api.get("databases/shop/usage").await["cpu_ms"].as_f64().unwrap();
        let before = cpu_ms().await;
        eventually("it has run for a while", async || cpu_ms().await > before + 700.0).await;
        api.suspend("shop").await;
    });
    assert!(ran.unwrap_err().message.contains("suspended"));
}

#[tokio::test]
async fn a_slow_wake_can_be_found_by_its_id_with_its_reads_of_the_store() {
    let cluster = start(&[]).await;
    let api = cluster.api();
    shop(&api).await;
    api.evict("shop").await;
    cluster.store().set_faults(json!({"latency_ms": [1200, 1200]})).await;
    let stmt = json!({"sql": "SELECT b FROM t WHERE a = 50000"});
    let request = reqwest::Client::new().post(format!("{}/db/shop/v3/pipeline", api.url));
    let request = request.json(&json!({"requests": [{"type": "execute", "stmt": stmt}]}));
    let refusal = request.try_clone().unwrap().send().await.unwrap();
    assert_eq!((refusal.status().as_u16(), refusal.headers()["tidewell-request-id"].len()), (401, 16));
    let answer = Api::send(request.bearer_auth(&api.token)).await.unwrap();
    let id = answer.headers()["tidewell-request-id"].to_str().unwrap();

    let mut slow = None;
    eventually("the request is listed", async || {
        let list = api.get("databases/shop/slow").await;
        slow = list["requests"].as_array().unwrap().iter().find(|it| it["id"] == id).cloned();
        slow.is_some()
    })
    .await;
    let slow = slow.unwrap();
    assert!(slow["outcome"] == "answered" && slow["compute"].is_string(), "{slow}");
    assert!(slow["store_reads"][0]["store_ms"].as_f64().unwrap() >= 1200.0, "{slow}");
    assert!(succeeds(&mut cluster.command(&["db", "slow", "shop", id])).await.contains("demand"));
}

#[tokio::test]
async fn concurrent_transactions_are_suggested_where_clients_hold_up_writers() {
    let cluster = start(&[]).await;
    let shop = cluster.api().create("shop").await;
    shop.run("CREATE TABLE t (a)").await;
    let is_suggested = async || {
        succeeds(&mut cluster.command(&["db", "slow", "shop"])).await.contains("concurrent_transactions")
    };
    assert!(!is_suggested().await);
    let distant_client = async || {
        let mut stream = shop.stream();
        for sql in ["BEGIN IMMEDIATE", "INSERT INTO t VALUES (1)", "COMMIT"] {
            tokio::time::sleep(std::time::Duration::from_millis(20)).await;
            stream.rows(sql).await;
        }
    };
    eventually("the setting is suggested", async || {
        futures::future::join_all((0..10).map(|_| distant_client())).await;
        is_suggested().await
    })
    .await;
    succeeds(&mut cluster.command(&["db", "configure", "shop", "--concurrent-transactions", "true"])).await;
    assert!(!is_suggested().await);
}
