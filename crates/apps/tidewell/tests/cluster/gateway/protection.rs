//! A client's request for protection is honoured or refused.

use serde_json::json;

use super::{refused, script, with_new_token};
use crate::{start, succeeds};

#[tokio::test]
async fn a_real_clients_key_or_lone_pragma_is_never_ignored() {
    let cluster = start(&[]).await;
    succeeds(&mut script("protection.js", include_str!("protection.js"), &cluster).await).await;
}

#[tokio::test]
async fn no_action_runs_for_a_token_that_believes_foreign_keys_to_be_off() {
    let cluster = start(&[]).await;
    let api = cluster.api();
    let fleet = api.create("fleet").await;
    fleet
        .run(
            "CREATE TABLE boat (id INTEGER PRIMARY KEY, name); CREATE TABLE trip (boat REFERENCES boat ON DELETE CASCADE);
            INSERT INTO boat (id) VALUES (1), (2), (3); INSERT INTO trip VALUES (1), (2), (3)",
        )
        .await;
    let other = with_new_token(&api, "databases/fleet/tokens", json!({"access": "read_write"})).await;
    fleet.run("PRAGMA foreign_keys=OFF;").await;
    api.evict("fleet").await;
    for sql in ["DELETE FROM boat WHERE id = 1", "REPLACE INTO boat (id) VALUES (1)"] {
        assert!(refused(fleet.script(sql).await, 200, "SQL_INPUT_ERROR").contains("foreign_keys = ON"));
    }
    fleet.run("UPDATE boat SET name = 'Gull'; INSERT INTO boat (id) VALUES (4)").await;
    fleet.run("PRAGMA foreign_keys = OFF; DELETE FROM boat WHERE id = 1").await;
    other.database("fleet").run("PRAGMA foreign_keys = ON; DELETE FROM boat WHERE id = 2").await;
    cluster.kill(&api.compute_of("fleet").await).await;
    // A write that meets the death might be left in doubt.
    fleet.run("SELECT 1").await;
    refused(fleet.script("DELETE FROM boat WHERE id = 3").await, 200, "SQL_INPUT_ERROR");
    fleet.run("PRAGMA foreign_keys = ON").await;
    fleet.run("DELETE FROM boat WHERE id = 3").await;
    assert_eq!(fleet.rows("SELECT * FROM trip").await, json!([[1]]));
}
