//! Open bugs whose cause is in a client. The server gets just what a correct program would send.

use super::*;

/// The driver sends no `BEGIN` before such a write.
#[tokio::test]
#[should_panic(expected = "it has committed alone")]
async fn pythons_first_write_can_be_rolled_back_however_it_begins() {
    let (_, python, _) = installed().await;
    let (_, rows) = run(python, ".venv/bin/python replace.py", "SELECT count(*) FROM hits").await;
    assert_eq!(rows, 0, "it has committed alone");
}

/// The client queues its `ROLLBACK` at the first failure, and other tasks' statements behind it. Its deprecated
/// `transaction()` shares its stream with whatever comes next.
#[tokio::test]
#[should_panic(expected = "the credit has committed alone")]
async fn serverless_commits_no_task_of_a_failed_transaction_on_a_shared_stream() {
    let (node, ..) = installed().await;
    let (said, sum) = run(node, "node tasks.js serverless-shared", "SELECT sum(n) FROM accounts").await;
    assert!(said.contains("CHECK constraint failed"), "{said}");
    assert_ne!(sum, 10, "the credit has committed alone");
    assert_eq!(sum, 0);
}

/// The wrapper puts off the client's `close` until a queued statement has left.
#[tokio::test]
#[should_panic(expected = "the credit has committed alone")]
async fn serverless_commits_no_task_of_a_failed_transaction_under_a_tracer() {
    let (node, ..) = installed().await;
    let (said, sum) = run(node, "node traced.js serverless", "SELECT sum(n) FROM accounts").await;
    assert!(said.contains("CHECK constraint failed"), "{said}");
    assert_ne!(sum, 10, "the credit has committed alone");
    assert_eq!(sum, 0);
}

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
