//! This project's own packages, in the uses that no server can tell from a correct program.

use super::*;

/// Each application makes one transfer and two hits, and tries much else.
const OUTCOME: &str = "SELECT group_concat(n) || ' ' || (SELECT count(*) FROM hits) FROM accounts";

#[tokio::test]
async fn the_javascript_package_commits_whole_or_not_at_all() {
    let (node, ..) = installed().await;
    assert_eq!(run(node, "node tidewell.js", OUTCOME).await, ("ok".into(), "-10,10 2".into()));
}

#[tokio::test]
async fn it_does_so_where_node_only_warns_of_unhandled_rejections() {
    for mode in ["warn", "warn-with-error-code"] {
        let (node, ..) = installed().await;
        let command = format!("node --unhandled-rejections={mode} only-warned.js");
        assert_eq!(run(node, &command, OUTCOME).await, ("ok".into(), "0,0 0".into()));
    }
}

#[tokio::test]
async fn the_javascript_package_sends_no_task_of_a_failed_transaction() {
    let (node, ..) = installed().await;
    let (said, sum) = run(node, "node traced.js tidewell", "SELECT sum(n) FROM accounts").await;
    assert!(said.contains("CHECK constraint failed"), "{said}");
    assert_eq!(sum, 0, "the credit has committed alone");
}

#[tokio::test]
async fn the_python_package_rolls_back_a_first_write_however_it_begins() {
    let (_, python, _) = installed().await;
    let outcome = run(python, ".venv/bin/python with_tidewell.py", OUTCOME).await;
    assert_eq!(outcome, ("ok".into(), "-10,10 2".into()));
}

#[tokio::test]
async fn the_javascript_package_commits_nothing_of_a_task_that_throws_unawaited() {
    assert_eq!(in_node("task", TOTAL).await.1, 0, "the debit has committed alone");
}

#[tokio::test]
async fn anothers_uncaught_error_fails_no_transaction() {
    assert_eq!(in_node("bystander", TOTAL).await.1, -10);
}

/// An open bug. Until the commit, such a task does just what one that ends well does.
#[tokio::test]
#[should_panic(expected = "the debit has committed alone")]
async fn the_javascript_package_commits_nothing_of_a_task_that_throws_after_its_block() {
    assert_eq!(in_node("lateTask", TOTAL).await.1, 0, "the debit has committed alone");
}
