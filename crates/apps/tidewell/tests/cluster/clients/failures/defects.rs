//! Defects whose cause is in a client, which docs/clients.md lists. The server gets just what a correct program would send.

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
