//! Transactions that fail to begin, fail to commit, or are rolled back by SQLite.

use serde_json::{Value, json};

use super::*;

const ROLLS_BACK: &str = "INSERT OR ROLLBACK INTO t VALUES ('bad')";

#[tokio::test]
async fn a_failed_commit_ends_the_transaction_of_a_client_that_cannot_ask() {
    let (cluster, shop) = shop(&[]).await;
    let mut knex = Client::begun(&cluster.api(), "v2").await;
    assert_eq!(knex.run(&[ORPHAN, "COMMIT"]).await, [OK, CONSTRAINT]);
    assert_eq!(knex.run(&["COMMIT"]).await, [ABORTED]);
    assert_eq!(knex.run(&[CREDIT]).await, [OK]);
    assert_eq!(stored(&shop).await, "credit");

    assert_eq!(knex.run(&["BEGIN CONCURRENT", "SELECT * FROM t", DEBIT]).await, [OK; 3]);
    shop.run("DELETE FROM t").await;
    assert_eq!(knex.run(&["COMMIT"]).await, ["SQLITE_BUSY"]);
    assert_eq!(knex.run(&["SELECT 1"]).await, [OK]);

    // One that can ask may mend the key, as in SQLite.
    let mut client = Client::begun(&cluster.api(), "v3").await;
    assert_eq!(client.run(&[ORPHAN, "COMMIT"]).await, [OK, CONSTRAINT]);
    assert_eq!(client.run(&["INSERT INTO parent VALUES (404)", "COMMIT"]).await, [OK; 2]);
    assert_eq!(stored(&shop).await, "debit");
}

#[tokio::test]
async fn a_rollback_succeeds_after_a_failed_commit() {
    let (cluster, _) = shop(&[]).await;
    let mut client = Client::begun(&cluster.api(), "v3").await;
    cluster.api().suspend("shop").await;
    assert_eq!(client.run(&["COMMIT"]).await, [ABORTED]);
    assert!(client.is_autocommit().await);
    assert_eq!(client.run(&["ROLLBACK"]).await, [OK]);
    assert_ne!(client.run(&["ROLLBACK"]).await, [OK]);
}

#[tokio::test]
async fn a_client_that_closes_with_its_commit_keeps_its_stream_until_it_rolls_back() {
    let (cluster, shop) = shop(&[]).await;
    let mut python = Client::begun(&cluster.api(), "v3").await;
    python.run(&[ORPHAN]).await;
    for code in [CONSTRAINT, ABORTED, ABORTED] {
        assert_eq!(python.send(leaving(&["COMMIT"])).await[0]["error"]["code"], code);
        assert_eq!(python.run(&[CREDIT]).await, [ABORTED]);
    }
    let results = python.send(leaving(&["ROLLBACK"])).await;
    assert_eq!((&results[1]["response"]["is_autocommit"], &python.baton), (&json!(true), &Value::Null));
    assert_eq!(stored(&shop).await, "");
}

#[tokio::test]
async fn a_stream_that_is_closing_claims_no_transaction() {
    let (cluster, _) = shop(&[]).await;
    for statements in [["BEGIN"], ["SAVEPOINT s"]] {
        let results = Client::new(&cluster.api(), "v3").send(leaving(&statements)).await;
        assert_eq!(
            (codes(&results)[0].as_str(), &results[1]["response"]["is_autocommit"]),
            ("SQL_INPUT_ERROR", &json!(true))
        );
    }
}

/// The Rust client decides whether a statement closes its stream when it prepares it.
#[tokio::test]
async fn a_statement_that_closes_its_stream_in_the_middle_of_a_transaction_fails() {
    let (cluster, shop) = shop(&[]).await;
    for sql in [DEBIT, "SELECT 1"] {
        let mut rust = Client::begun(&cluster.api(), "v3").await;
        assert_eq!(rust.send(leaving(&[sql])).await[0]["error"]["code"], "SQL_INPUT_ERROR");
        assert_eq!(codes(&rust.send(leaving(&[CREDIT])).await)[0], ABORTED);
        assert_eq!(codes(&rust.send(leaving(&["ROLLBACK"])).await), [OK; 3]);
    }
    assert_eq!(stored(&shop).await, "");
}

#[tokio::test]
async fn a_script_fails_if_its_stream_closes_over_its_savepoint() {
    let (cluster, shop) = shop(&[]).await;
    for (statements, failure) in [
        (&["SAVEPOINT a", DEBIT][..], Some("SQL_INPUT_ERROR")),
        (&["BEGIN", DEBIT], Some("SQL_INPUT_ERROR")),
        (&["SAVEPOINT a", "SAVEPOINT b", DEBIT, "RELEASE b"], Some("SQL_INPUT_ERROR")),
        (&["SAVEPOINT a", "INSERT INTO t VALUES ('bad')"], Some(CONSTRAINT)),
        (&["SAVEPOINT a", CREDIT, "RELEASE a"], None),
    ] {
        let mut codes = codes(&Client::new(&cluster.api(), "v3").send(leaving(statements)).await);
        codes.retain(|code| code != OK);
        codes.dedup();
        assert_eq!(codes, failure.as_slice(), "{statements:?}");
    }
    assert_eq!(stored(&shop).await, "credit");
}

#[tokio::test]
async fn nothing_commits_alone_after_sqlite_has_rolled_back() {
    let (cluster, shop) = shop(&[]).await;
    let api = cluster.api();
    let probe = json!({"condition": {"type": "is_autocommit"}, "stmt": {"sql": "SELECT 1"}});
    for (path, request) in [
        ("v2", execute(ROLLS_BACK)),
        ("v3", batch(&[ROLLS_BACK])),
        ("v3", json!({"type": "sequence", "sql": ROLLS_BACK})),
        ("v3", steps(&[&format!("{ROLLS_BACK} RETURNING v")])),
        ("v3", json!({"steps": [{"stmt": {"sql": ROLLS_BACK}}, probe]})),
    ] {
        let mut client = Client::begun(&api, path).await;
        if request["type"].is_null() {
            client.cursor(request.clone()).await;
        } else {
            client.send(json!([request])).await;
        }
        assert_eq!(client.run(&[CREDIT, "ROLLBACK", "SELECT 1"]).await, [ABORTED, OK, OK], "{request}");
    }
    assert_eq!(stored(&shop).await, "");

    // A client that can ask is told, and loses only what it had sent already.
    let mut client = Client::begun(&api, "v3").await;
    assert_eq!(client.run(&[ROLLS_BACK, DEBIT]).await, [CONSTRAINT, ABORTED]);
    assert!(client.is_autocommit().await);
    assert_eq!(client.clone().run(&["ROLLBACK"]).await, [OK]);
    assert_eq!(client.clone().run(&["COMMIT"]).await, [ABORTED]);
    assert_eq!(client.run(&[CREDIT]).await, [OK]);
    assert_eq!(stored(&shop).await, "credit");
}

#[tokio::test]
async fn a_batch_whose_begin_fails_writes_nothing_up_to_its_commit() {
    let (cluster, shop) = shop(&[]).await;
    let mut client = Client::new(&cluster.api(), "v3");
    let results = client.send(json!([batch(&["BEGIN SOON", DEBIT, "COMMIT", CREDIT])])).await;
    assert_eq!(codes(&results)[1..], [ABORTED, ABORTED, OK]);
    assert_eq!(stored(&shop).await, "credit");
}

#[tokio::test]
async fn a_stream_fails_once_and_carries_on_when_its_name_has_passed_to_another_database() {
    let (cluster, _) = shop(&[]).await;
    let api = cluster.api();
    let (mut idle, mut writer) = (Client::new(&api, "v3"), Client::begun(&api, "v3").await);
    assert_eq!(idle.run(&["PRAGMA query_only = ON"]).await, [OK]);
    let mut closing = idle.clone();
    api.delete("shop").await;
    let shop = api.create("shop").await;
    shop.run("CREATE TABLE t (v)").await;

    assert_eq!(idle.run(&["SELECT 1"]).await, ["STREAM_EXPIRED"]);
    assert_eq!(idle.run(&["SELECT 1", CREDIT]).await, [OK, "SQLITE_READONLY"]);
    assert_eq!(codes(&closing.send(leaving(&[CREDIT])).await)[0], "STREAM_EXPIRED");
    assert_eq!(closing.baton, Value::Null);
    assert_eq!(writer.run(&[CREDIT]).await, ["STREAM_EXPIRED"]);
    assert_ne!(writer.run(&[CREDIT]).await, [OK]);
    assert_eq!(writer.run(&["ROLLBACK"]).await, [OK]);
    assert_eq!(writer.run(&[DEBIT]).await, [OK]);
    assert_eq!(stored(&shop).await, "debit");
}
