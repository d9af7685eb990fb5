//! Open bugs whose cause is in a client, which docs/clients.md lists. The server gets just what a correct program would send.

use super::*;

/// SQLAlchemy sends no `ROLLBACK` after a failed `Connection.commit()`.
#[tokio::test]
#[should_panic(expected = "the pool has kept an aborted stream")]
async fn sqlalchemys_pool_works_after_a_failed_commit() {
    let (_, python, _) = installed().await;
    let (said, cards) = run(python, ".venv/bin/python pool.py", "SELECT count(*) FROM cards").await;
    assert_eq!(cards, 0);
    assert!(!said.contains("TRANSACTION_ABORTED"), "the pool has kept an aborted stream: {said}");
    assert_eq!(said, "ok");
}

/// The client queues its `ROLLBACK` at the first failure, and other tasks' statements behind it. Its deprecated
/// `transaction()` shares its stream with whatever comes next.
#[tokio::test]
#[should_panic(expected = "the credit has committed alone")]
async fn serverless_commits_no_task_of_a_failed_transaction_on_a_shared_stream() {
    let (said, total) = run(&installed().await.0, "node tasks.js serverless-shared used", TOTAL).await;
    assert!(said.contains("CHECK constraint failed"), "{said}");
    assert_eq!(total, 0, "the credit has committed alone");
}

/// Up to the write, it sends just what the tasks of a failed `transactionAsync` do.
#[tokio::test]
#[should_panic(expected = "its write was refused")]
async fn serverless_writes_on_after_rolling_back_its_connections_first_transaction() {
    assert_eq!(in_node("rollback", HITS).await.1, 1, "its write was refused");
}

/// Without a mode, the driver sends a script.
#[tokio::test]
#[should_panic(expected = "the debit has committed alone")]
async fn a_serverless_batch_commits_whole_or_not_at_all() {
    assert_eq!(in_node("batch", TOTAL).await.1, 0, "the debit has committed alone");
}

/// It drops the names, and sends the values in the order of their keys.
#[tokio::test]
#[should_panic(expected = "they were swapped")]
async fn serverless_compat_binds_arguments_by_their_names() {
    assert_eq!(in_node("names", TOTAL).await.1, 5, "they were swapped");
}

/// It makes a `Number` of the right digits.
#[tokio::test]
#[should_panic(expected = "it was rounded")]
async fn serverless_reads_a_large_integer_whole() {
    assert_eq!(in_node("integer", HITS).await.0, "9007199254740993", "it was rounded");
}

/// A script is printed again like any statement, but never described.
#[tokio::test]
#[should_panic(expected = "the wrong rows were deleted")]
async fn pythons_script_keeps_the_order_of_a_limit() {
    assert_eq!(
        in_python("script_limit", "SELECT sum(id) FROM accounts").await.1,
        1,
        "the wrong rows were deleted"
    );
}

/// The driver drops the error that it is given.
#[tokio::test]
#[should_panic(expected = "the error was hidden")]
async fn pythons_script_reports_its_error() {
    assert_eq!(in_python("script_error", HITS).await.0, "failed", "the error was hidden");
}

/// The driver prints `IS NOT DISTINCT FROM NOT` as `IS NOT`.
#[tokio::test]
#[should_panic(expected = "a false condition held")]
async fn pythons_script_keeps_the_meaning_of_a_comparison() {
    assert_eq!(in_python("script_comparison", HITS).await.1, 0, "a false condition held");
}

/// The driver loses the error as it looks ahead, and sends the other statements.
#[tokio::test]
#[should_panic(expected = "it was skipped in silence")]
async fn pythons_script_reports_a_later_statement_that_its_driver_cannot_parse() {
    assert_eq!(in_python("script_typo", HITS).await.0, "failed", "it was skipped in silence");
}

/// The driver adds up the counts that it is given.
#[tokio::test]
#[should_panic(expected = "it counts earlier statements")]
async fn pythons_rowcount_is_that_of_the_last_statement() {
    assert_eq!(in_python("rowcount", HITS).await.0, "0", "it counts earlier statements");
}

/// The cursor remembers that its last query has ended.
#[tokio::test]
#[should_panic(expected = "rows are missing")]
async fn pythons_fetchmany_reads_a_second_query() {
    assert_eq!(in_python("fetchmany", HITS).await.0, "2", "rows are missing");
}

/// After a network error, the driver knows of no transaction, and sends nothing.
#[tokio::test]
#[should_panic(expected = "the commit has stored nothing")]
async fn turso_serverless_reports_no_commit_of_a_transaction_that_it_has_lost() {
    let (said, hits) = in_python("lost_commit", HITS).await;
    assert_eq!(said == "committed", hits == 1, "the commit has stored nothing");
}

/// The driver never reads that attribute.
#[tokio::test]
#[should_panic(expected = "the write was rolled back")]
async fn turso_serverless_commits_each_write_under_autocommit() {
    assert_eq!(in_python("autocommit", HITS).await.1, 1, "the write was rolled back");
}

/// The driver keeps both on its connection, and ignores those of a statement that has rows.
#[tokio::test]
#[should_panic(expected = "they are another statement's")]
async fn pythons_cursor_has_the_count_and_the_rowid_of_its_own_statement() {
    assert_eq!(in_python("returning", HITS).await.0, "0 2 1", "they are another statement's");
}

/// It is sent as any other batch.
#[tokio::test]
#[should_panic(expected = "it has cascaded")]
async fn serverless_compat_migrates_with_foreign_keys_off() {
    assert_eq!(in_node("migrate", "SELECT count(*) FROM tags").await.1, 1, "it has cascaded");
}

/// It opens a stream just as another connection would.
#[tokio::test]
#[should_panic(expected = "it has cascaded")]
async fn a_serverless_transaction_has_its_connections_settings() {
    assert_eq!(in_node("inherited", "SELECT count(*) FROM tags").await.1, 1, "it has cascaded");
}

/// It sends just what a connection does that ends its own transaction, and then writes.
#[tokio::test]
#[should_panic(expected = "it has committed alone")]
async fn serverless_compat_commits_no_write_of_a_transaction_after_a_rollback_statement() {
    assert_eq!(in_node("ended", HITS).await.1, 0, "it has committed alone");
}

/// That `fetch` wraps the body in a second stream, which nobody reads.
#[tokio::test]
#[should_panic(expected = "it hangs")]
async fn the_fetch_that_knexs_driver_asks_for_reads_a_large_answer() {
    assert_eq!(in_node("large", HITS).await.0, "ok");
}

/// The driver keeps its one stream, which is closed for good.
#[tokio::test]
#[should_panic(expected = "it stays broken")]
async fn knex_reconnects_after_a_network_error() {
    let mut matrix = Matrix::start(|name| name == "knex-http").await;
    let (tenant, write) = (&mut matrix.tenants[0], "write INSERT INTO hits VALUES (1)");
    tenant.network.loses_one.store(true, Relaxed);
    assert_ne!(tenant.order(write).await, "ok");
    assert_eq!(tenant.order(write).await, "ok", "it stays broken");
}

/// Unlike `query` and `prepare`, it never sends its original text.
#[tokio::test]
#[should_panic(expected = "the second was dropped")]
async fn rusts_execute_runs_or_refuses_a_second_statement() {
    let mut matrix = Matrix::start(|name| name == "rust").await;
    let tenant = &mut matrix.tenants[0];
    let said = tenant.order("write DELETE FROM hits; INSERT INTO hits VALUES (1)").await;
    assert_eq!(said == "ok", tenant.own(HITS).await[0][0] == 1, "the second was dropped");
}
