//! What follows a `ROLLBACK` that is sent as `@tursodatabase/serverless` sends it.

use std::time::Duration;

use super::orphans::exec;
use super::*;

/// It gives a stream something to lose, so that its `ROLLBACK` leaves it open.
const SETTING: &str = "PRAGMA recursive_triggers = ON";

async fn rolled_back(api: &Api, begin: &str) -> Client {
    let mut client = Client::new(api, "v3");
    for sql in [begin, SETTING, DEBIT, "ROLLBACK"] {
        assert_eq!(exec(&mut client, sql).await, OK);
    }
    client
}

/// Whatever would wait for this then fails at once, so no test has to measure a wait.
async fn close(client: &Client) {
    client.clone().send(json!([{"type": "close"}])).await;
}

#[tokio::test]
async fn a_query_goes_ahead_and_the_write_behind_it_is_still_refused() {
    let (cluster, shop) = shop(&[]).await;
    let mut client = rolled_back(&cluster.api(), "BEGIN ").await;
    close(&client).await;
    for _ in 0..2 {
        assert_eq!(client.cursor(steps(&["SELECT 1"])).await[1]["type"], "row");
    }
    assert_eq!(exec(&mut client, CREDIT).await, ABORTED);
    assert_eq!(stored(&shop).await, "");
}

const KNOWN_URL: &[&str] = &["--node-option", "gateway=--public-url=http://127.0.0.1:1"];

/// Like `exec`, but keeps the path of a new `base_url`.
async fn follow(client: &mut Client, sql: &str) -> String {
    let requests = json!([{"type": "sequence", "sql": sql}, {"type": "get_autocommit"}]);
    let response = Api::send(client.request("pipeline", "requests", &requests)).await.unwrap();
    let mut answer: Value = response.json().await.unwrap();
    client.baton = answer["baton"].take();
    if let Some(url) = answer["base_url"].as_str() {
        client.path = format!("{}v3", url.split_once("/db/shop/").unwrap().1).leak();
    }
    codes(&answer["results"]).remove(0)
}

/// Runs `before`, forgets the baton as after a time-out, and runs `after`.
async fn with_a_loss(api: &Api, before: &[&str], after: &[&str]) -> Client {
    let mut client = Client::new(api, "v3");
    for sql in before {
        assert_eq!(follow(&mut client, sql).await, OK);
    }
    client.baton = Value::Null;
    for sql in after {
        assert_eq!(follow(&mut client, sql).await, OK);
    }
    client
}

#[tokio::test]
async fn the_rollback_closes_only_a_stream_that_was_opened_for_it_and_has_nothing_to_lose() {
    let (cluster, _) = shop(KNOWN_URL).await;
    for (statements, closes) in [
        (&["BEGIN ", DEBIT][..], true),
        (&["BEGIN IMMEDIATE", "PRAGMA defer_foreign_keys = ON", "CREATE TEMP TABLE own (v)"], true),
        (&["BEGIN", DEBIT], false),
        (&["SELECT 1", "BEGIN "], false),
        (&["BEGIN ", SETTING], false),
        (&["BEGIN ", DEBIT, "COMMIT; BEGIN"], false),
    ] {
        let mut client = Client::new(&cluster.api(), "v3");
        for sql in statements.iter().chain(&["ROLLBACK"]) {
            assert_eq!(follow(&mut client, sql).await, OK);
        }
        assert_eq!(client.baton.is_null(), closes, "{statements:?}");
        assert!(!closes || client.path == "v3", "{}", client.path);
    }
}

#[tokio::test]
async fn the_rollback_closes_its_stream_after_a_lost_baton_or_without_its_compute() {
    let (cluster, _) = shop(&[KNOWN_URL, &["--node-option", "gateway=--hold-ms=1000"]].concat()).await;
    let mut client = with_a_loss(&cluster.api(), &["BEGIN ", DEBIT], &["ROLLBACK"]).await;
    assert_eq!((&client.baton, client.path), (&Value::Null, "v3"));

    assert_eq!(follow(&mut client, "BEGIN ").await, OK);
    cluster.kill("compute-1").await;
    assert_eq!(follow(&mut client, "ROLLBACK").await, OK);
    assert_eq!((&client.baton, client.path), (&Value::Null, "v3"));
}

async fn is_locked(api: &Api) -> bool {
    running(api).await.iter().any(|stream| stream["holds_lock"] == true)
}

#[tokio::test]
async fn the_rollback_of_a_client_that_has_lost_its_baton_frees_its_lock() {
    let (cluster, _) = shop(KNOWN_URL).await;
    let api = cluster.api();
    let mut other = Client::new(&api, "v3");
    assert_eq!(follow(&mut other, "BEGIN ").await, OK);
    with_a_loss(&api, &["BEGIN ", DEBIT], &["ROLLBACK"]).await;
    assert!(!is_locked(&api).await);
    assert_eq!([follow(&mut other, CREDIT).await, follow(&mut other, "COMMIT").await], [OK; 2]);
}

#[tokio::test]
#[should_panic(expected = "it has kept the lock")]
async fn the_rollback_of_a_client_that_has_lost_its_baton_frees_its_lock_though_the_url_is_unknown() {
    let (cluster, _) = shop(&[]).await;
    let mut client = with_a_loss(&cluster.api(), &["BEGIN ", DEBIT], &[]).await;
    follow(&mut client, "ROLLBACK").await;
    assert!(!is_locked(&cluster.api()).await, "it has kept the lock");
}

#[tokio::test]
async fn a_write_is_refused_behind_the_rollback_of_a_client_that_has_lost_its_baton() {
    let (cluster, shop) = shop(KNOWN_URL).await;
    for after in [&[SETTING, "SELECT 1", "ROLLBACK"][..], &[SETTING, "ROLLBACK"]] {
        let mut client = with_a_loss(&cluster.api(), &["BEGIN "], after).await;
        close(&client).await;
        assert_eq!(follow(&mut client, CREDIT).await, ABORTED);
    }
    assert_eq!(stored(&shop).await, "");
}

#[tokio::test]
async fn a_write_goes_ahead_after_a_lost_transaction_that_had_no_stream_of_its_own() {
    let (cluster, _) = shop(KNOWN_URL).await;
    for before in [&["BEGIN"][..], &["SELECT 1", "BEGIN "]] {
        let mut client = with_a_loss(&cluster.api(), before, &["ROLLBACK"]).await;
        close(&client).await;
        assert_eq!(follow(&mut client, CREDIT).await, OK);
    }
}

#[tokio::test]
async fn a_write_is_refused_if_the_baton_is_lost_behind_the_rollback() {
    let (cluster, shop) = shop(KNOWN_URL).await;
    for after in [&[][..], &["SELECT 1"]] {
        let mut client = with_a_loss(&cluster.api(), &["BEGIN ", SETTING, DEBIT, "ROLLBACK"], after).await;
        assert_eq!(follow(&mut client, CREDIT).await, UNKNOWN);
    }
    assert_eq!(stored(&shop).await, "");
}

#[tokio::test]
#[should_panic(expected = "the straggler committed")]
async fn a_write_is_refused_if_the_baton_is_lost_behind_the_rollback_and_the_url_is_unknown() {
    let (cluster, shop) = shop(&[]).await;
    let mut client = with_a_loss(&cluster.api(), &["BEGIN ", SETTING, DEBIT, "ROLLBACK"], &[]).await;
    follow(&mut client, CREDIT).await;
    assert_eq!(stored(&shop).await, "", "the straggler committed");
}

#[tokio::test]
#[should_panic(expected = "the straggler committed")]
async fn a_write_is_refused_behind_the_rollback_though_the_close_is_late() {
    let (cluster, shop) = shop(&[]).await;
    exec(&mut rolled_back(&cluster.api(), "BEGIN ").await, CREDIT).await;
    assert_eq!(stored(&shop).await, "", "the straggler committed");
}

#[tokio::test]
async fn a_client_that_keeps_its_baton_and_its_stream_after_the_rollback_writes_and_loses_its_mark() {
    let (cluster, _) = shop(KNOWN_URL).await;
    let mut client = Client::new(&cluster.api(), "v3");
    for sql in ["BEGIN ", SETTING, DEBIT, "ROLLBACK", CREDIT] {
        assert_eq!(follow(&mut client, sql).await, OK);
    }
    assert_eq!(client.path, "v3");
}

#[tokio::test]
async fn a_write_goes_ahead_if_the_program_wrote_its_own_begin() {
    let (cluster, _) = shop(&[]).await;
    let mut client = rolled_back(&cluster.api(), "BEGIN").await;
    close(&client).await;
    assert_eq!(exec(&mut client, CREDIT).await, OK);
}

/// It would otherwise commit after the writes that its client has sent since.
#[tokio::test]
async fn a_write_is_dropped_if_its_client_gives_up_while_it_waits() {
    let (cluster, shop) = shop(&[]).await;
    let mut client = rolled_back(&cluster.api(), "BEGIN ").await;
    let request = client.request("pipeline", "requests", &json!([execute(DEBIT)]));
    assert!(request.timeout(Duration::from_millis(100)).send().await.unwrap_err().is_timeout());
    // This one waits as long, and began later.
    assert_eq!(exec(&mut client, CREDIT).await, OK);
    assert_eq!(stored(&shop).await, "credit");
}
