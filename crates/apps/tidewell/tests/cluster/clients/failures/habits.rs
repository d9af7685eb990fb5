//! Plain programs whose clients would split a transaction, if the server didn't know their ways.

use super::*;

/// The client queues its `ROLLBACK` at the first failure, and other tasks' statements behind it.
#[tokio::test]
async fn serverless_commits_no_task_of_a_transaction_that_has_failed() {
    let (node, ..) = installed().await;
    let (said, total) = run(node, "node tasks.js serverless", TOTAL).await;
    assert!(said.contains("CHECK constraint failed"), "{said}");
    assert_eq!(total, 0, "a credit has committed alone");
}

#[tokio::test]
async fn serverless_commits_no_task_of_a_transaction_that_has_failed_though_its_close_is_late() {
    let (node, ..) = installed().await;
    let (said, total) = run(node, "node late-close.js serverless", TOTAL).await;
    assert!(said.contains("CHECK constraint failed"), "{said}");
    assert_eq!(total, 0, "a credit has committed alone");
}

/// The wrapper puts off the client's `close` until a queued statement has left.
#[tokio::test]
async fn serverless_commits_no_task_of_a_failed_transaction_under_a_tracer() {
    let (node, ..) = installed().await;
    let (said, total) = run(node, "node traced.js serverless", TOTAL).await;
    assert!(said.contains("CHECK constraint failed"), "{said}");
    assert_eq!(total, 0, "a credit has committed alone");
}

/// Up to its first write, it sends just what the failed tasks do.
#[tokio::test]
async fn serverless_is_told_how_to_write_on_after_rolling_back_its_connections_first_transaction() {
    let (node, ..) = installed().await;
    let (said, hits) = run(node, "node after-rollback.js", "SELECT count(*) FROM hits").await;
    assert!(said.contains("Write in a new transaction, or reconnect"), "{said}");
    assert_eq!(hits, 2);
}

/// The client knows of no transaction by then, and so wraps the batch in one.
#[tokio::test]
async fn serverless_commits_no_batch_of_a_transaction_that_has_timed_out() {
    let (node, ..) = installed().await;
    let (said, total) = run(node, "node timed-out.js", TOTAL).await;
    assert_eq!(total, 0, "the credit has committed alone");
    assert_eq!(said, "TIMEOUT OUTCOME_UNKNOWN");
}

#[tokio::test]
async fn python_hears_that_its_script_was_lost_before_the_rest_can_commit() {
    let (_, python, _) = installed().await;
    let (said, total) = run(python, ".venv/bin/python savepoint.py", TOTAL).await;
    assert_eq!(total, 0, "the credit has committed alone");
    assert!(said.contains("it left a SAVEPOINT open"), "{said}");
}

/// Its driver never reconnects.
#[tokio::test]
async fn knex_keeps_its_socket_after_a_statement_that_is_too_large() {
    let mut matrix = Matrix::start(|name| name == "knex-websocket").await;
    let tenant = &mut matrix.tenants[0];
    let refusal = tenant.order(&format!("write INSERT INTO hits VALUES ('{}')", "x".repeat(33 << 20))).await;
    assert_eq!(tenant.order("write INSERT INTO hits VALUES (1)").await, "ok");
    assert!(refusal.contains("the message is over"));
}

#[tokio::test]
async fn libsql_client_is_told_of_a_transaction_that_it_begins_or_ends_unawares() {
    let (node, ..) = installed().await;
    assert_eq!(run(node, "node lone-begin.js", TOTAL).await, ("ok".into(), 0.into()));
}

#[tokio::test]
async fn a_lone_begin_fails_on_a_socket_however_late_its_close_arrives() {
    let (node, ..) = installed().await;
    assert_eq!(run(node, "node slow-close.js", TOTAL).await.0, "SQL_INPUT_ERROR");
}

#[tokio::test]
async fn python_makes_no_write_that_its_driver_would_commit_at_once() {
    assert_eq!(in_python("replace", HITS).await, ("ok".into(), 0.into()));
}

#[tokio::test]
async fn python_stores_no_integer_that_its_driver_has_rounded() {
    let stored = "SELECT group_concat(id) FROM notes";
    assert_eq!(in_python("integer", stored).await, ("ok".into(), "9007199254740993".into()));
}

#[tokio::test]
async fn python_runs_no_statement_that_its_driver_would_change() {
    let outcome = in_python("reprinted", "SELECT count(*) FROM accounts").await;
    assert_eq!(outcome, ("ok".into(), 2.into()));
}

#[tokio::test]
async fn the_serverless_drivers_keep_their_settings_through_a_network_error() {
    let (node, python) = tokio::join!(in_node("setting", HITS), in_python("setting", HITS));
    assert_eq!([node.1, python.1], [0, 0], "it has written under query_only");
}

/// An open bug. Nothing tells whether the lost request has inserted a row.
#[tokio::test]
#[should_panic(expected = "it was forgotten")]
async fn serverless_keeps_its_last_rowid_through_a_network_error() {
    assert_eq!(in_node("rowid", "SELECT sum(n) FROM hits").await.1, 7, "it was forgotten");
}

#[tokio::test]
async fn serverless_gives_no_earlier_rowid_after_a_lost_answer() {
    assert_eq!(in_node("older", "SELECT count(*) FROM hits WHERE n = 7").await, ("2".into(), 0.into()));
}

#[tokio::test]
async fn serverless_keeps_its_wish_for_foreign_keys_through_a_network_error() {
    assert_eq!(in_node("keys", "SELECT count(*) FROM tags").await, ("ok".into(), 0.into()));
}
