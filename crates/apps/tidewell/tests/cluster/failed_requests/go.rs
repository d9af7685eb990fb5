//! The requests of libsql-client-go 9d5d30a over HTTP, as its source builds them. The driver itself isn't run.

use serde_json::{Value, json};

use super::*;

const BAD: &str = "INSERT INTO t VALUES ('bad')";

/// `Exec`. Gives the code of the first error, which is all that the program learns.
async fn exec(client: &mut Client, script: &[&str]) -> String {
    let stmt = |sql: &str| json!({"sql": sql, "want_rows": false});
    let succeeded = |step: usize| json!({"type": "ok", "step": step});
    let request = if let [sql] = script {
        json!({"type": "execute", "stmt": stmt(sql)})
    } else {
        let step = |(at, sql): (usize, &&str)| json!({"stmt": stmt(sql), "condition": at.checked_sub(1).map(succeeded)});
        let failed = json!({"type": "not", "cond": succeeded(script.len() - 1)});
        let rollback = json!({"stmt": stmt("ROLLBACK"), "condition": failed});
        let steps: Value = script.iter().enumerate().map(step).chain([rollback]).collect();
        json!({"type": "batch", "batch": {"steps": steps}})
    };
    let outcomes = codes(&client.send(json!([request])).await);
    assert!(client.baton.is_string(), "the driver gives up a stream that has no baton");
    outcomes.into_iter().find(|code| code != OK).unwrap_or(OK.into())
}

#[tokio::test]
async fn a_transaction_commits_with_its_scripts() {
    let (cluster, shop) = shop(&[]).await;
    let mut go = Client::new(&cluster.api(), "v2");
    for script in [&["BEGIN"][..], &[DEBIT, "SELECT 1"], &[BAD], &[CREDIT], &["COMMIT"]] {
        assert_eq!(exec(&mut go, script).await, if script == [BAD] { CONSTRAINT } else { OK });
    }
    assert_eq!(stored(&shop).await, "debit,credit");
}

#[tokio::test]
async fn nothing_of_a_transaction_commits_after_its_script_has_failed() {
    let (cluster, shop) = shop(&[]).await;
    for (before, script) in [
        (&["BEGIN", DEBIT][..], &["SELECT 1", BAD][..]),
        (&["BEGIN IMMEDIATE", DEBIT], &[BAD, "SELECT 1"]),
        (&["BEGIN", DEBIT], &[BAD, "COMMIT"]),
        (&["BEGIN", DEBIT], &["BEGIN", "SELECT 1", "COMMIT"]),
        (&["BEGIN", DEBIT], &["SELECT 1", "INSERT OR ROLLBACK INTO t VALUES ('bad')"]),
        (&[], &["BEGIN", DEBIT, BAD]),
    ] {
        let mut go = Client::new(&cluster.api(), "v2");
        for sql in before {
            assert_eq!(exec(&mut go, &[sql]).await, OK);
        }
        assert_ne!(exec(&mut go, script).await, OK);
        for rest in [&[CREDIT][..], &[CREDIT, CREDIT], &[CREDIT], &["COMMIT"]] {
            assert_eq!(exec(&mut go, rest).await, ABORTED, "{script:?}");
        }
        assert_eq!(stored(&shop).await, "");
    }
}

#[tokio::test]
async fn a_script_does_not_end_a_transaction_that_a_suspend_has_aborted() {
    let (cluster, shop) = shop(&[]).await;
    let mut go = Client::begun(&cluster.api(), "v2").await;
    cluster.api().suspend("shop").await;
    assert_eq!(exec(&mut go, &[CREDIT, CREDIT]).await, ABORTED);
    assert_eq!(exec(&mut go, &[CREDIT]).await, ABORTED);
    assert_eq!(exec(&mut go, &["ROLLBACK"]).await, OK);
    assert_eq!(exec(&mut go, &[DEBIT]).await, OK);
    assert_eq!(stored(&shop).await, "debit");
}

#[tokio::test]
async fn a_failed_script_that_held_its_whole_transaction_leaves_the_stream_free() {
    let (cluster, shop) = shop(&[]).await;
    let mut go = Client::new(&cluster.api(), "v2");
    assert_eq!(exec(&mut go, &["BEGIN", DEBIT, BAD, "COMMIT"]).await, CONSTRAINT);
    assert_eq!(exec(&mut go, &[BAD, DEBIT]).await, CONSTRAINT);
    assert_eq!(exec(&mut go, &[CREDIT]).await, OK);
    assert_eq!(stored(&shop).await, "credit");
}
