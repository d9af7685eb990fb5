//! Work that is cheap to ask for and long to do ends with its token.

use std::time::Duration;

use serde_json::{Value, json};
use tidewell_testkit::{Api, eventually};
use tokio::time::timeout;

use super::{cpu_ticks, granted};
use crate::start;

/// Revokes the token once the compute is at work on the requests, which would take many minutes.
async fn ends_with_its_token(settings: Value, requests: Vec<Value>) {
    let cluster = start(&["--computes", "1"]).await;
    let api = cluster.api();
    api.create("shop").await;
    api.call("PATCH", "databases/shop", settings).await.unwrap();
    let mut stream = granted(&api, "databases/shop/tokens", json!({"access": "read_write"}))
        .await
        .database("shop")
        .stream();
    let blank = json!({"type": "store_sql", "sql_id": 1, "sql": " ".repeat(1_000_000)});
    stream.send(vec![blank]).await.unwrap();
    let revoke = async {
        let before = cpu_ticks(&cluster, "compute-1");
        eventually("it is at work", async || cpu_ticks(&cluster, "compute-1") > before + 200).await;
        api.call("DELETE", "databases/shop/tokens", Value::Null).await.unwrap();
    };
    let (outcome, ()) = tokio::join!(timeout(Duration::from_secs(60), stream.send(requests)), revoke);
    assert_eq!(outcome.expect("it ran on").unwrap_err().status, 401);
    assert!(billed_ms(&api).await > 500);
}

async fn billed_ms(api: &Api) -> u64 {
    api.get("databases/shop/usage").await["cpu_ms"].as_u64().unwrap()
}

fn blank_scripts() -> Vec<Value> {
    vec![json!({"type": "sequence", "sql_id": 1}); 100_000]
}

#[tokio::test]
async fn a_stored_script_that_is_named_over_and_over_ends_with_its_token() {
    ends_with_its_token(json!({}), blank_scripts()).await;
}

#[tokio::test]
async fn a_look_for_the_commit_reads_a_stored_script_once() {
    let begin = json!({"type": "execute", "stmt": {"sql": "BEGIN"}});
    ends_with_its_token(json!({"concurrent_transactions": true}), [vec![begin], blank_scripts()].concat())
        .await;
}

#[tokio::test]
async fn a_used_baton_has_its_stored_scripts_read_once() {
    let cluster = start(&[]).await;
    let api = cluster.api();
    let mut stream = api.create("shop").await.stream();
    stream
        .send(vec![json!({"type": "store_sql", "sql_id": 1, "sql": "END;".repeat(250_000)})])
        .await
        .unwrap();
    stream.rows("BEGIN").await;
    stream.rows("CREATE TABLE t (x)").await;
    let used = stream.baton.clone();
    stream.rows("COMMIT").await;
    api.suspend("shop").await;
    stream.baton = used;
    let scripts = vec![json!({"type": "sequence", "sql_id": 1}); 3000];
    let outcome = timeout(Duration::from_secs(30), stream.send(scripts)).await.expect("it ran on");
    assert_eq!(outcome.unwrap_err().code, "OUTCOME_UNKNOWN");
}
