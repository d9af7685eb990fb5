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
    fleet.run("PRAGMA tidewell_allow_cascades").await;
    fleet.run("DELETE FROM boat WHERE id = 3").await;
    assert_eq!(fleet.rows("SELECT * FROM trip").await, json!([[1]]));
}

const FLEET: &str =
    "CREATE TABLE boat (id INTEGER PRIMARY KEY, name); CREATE TABLE trip (boat REFERENCES boat ON DELETE CASCADE);
    INSERT INTO boat (id) VALUES (1); INSERT INTO trip VALUES (1)";

#[tokio::test]
async fn no_tokens_guard_makes_room_for_anothers() {
    let cluster = start(&[]).await;
    let (api, mut tokens) = (cluster.api(), Vec::new());
    api.create("fleet").await.run(FLEET).await;
    for _ in 0..65 {
        let token = with_new_token(&api, "databases/fleet/tokens", json!({"access": "read_write"})).await;
        tokens.push(token.database("fleet"));
    }
    let (off, cure) = ("PRAGMA foreign_keys = OFF", "PRAGMA tidewell_allow_cascades = everyone");
    for token in &tokens[..64] {
        token.run(off).await;
    }
    assert!(refused(tokens[64].script(off).await, 200, "SQL_INPUT_ERROR").contains(cure));
    refused(tokens[64].script(cure).await, 200, "SQLITE_AUTH");
    refused(tokens[0].script("DELETE FROM boat").await, 200, "SQL_INPUT_ERROR");
    api.database("fleet").run(cure).await;
    tokens[64].run(off).await;
    tokens[0].run("DELETE FROM boat").await;
}

#[tokio::test]
async fn one_programs_keys_stay_off_when_another_with_its_token_turns_its_own_on() {
    let cluster = start(&[]).await;
    let (one, other) = (cluster.api().create("fleet").await, cluster.api().database("fleet"));
    one.run(FLEET).await;
    one.run("PRAGMA foreign_keys = OFF").await;
    other.run("PRAGMA foreign_keys = ON").await;
    _ = one.script("DELETE FROM boat").await;
    assert_eq!(one.rows("SELECT * FROM trip").await, json!([[1]]), "the cascade has run");
}

/// Runs a statement that must fail, on `db`, which `@libsql/client` has opened over a WebSocket with `options`.
async fn is_refused_on_a_socket(name: &str, options: &str, call: &str) {
    let cluster = start(&[]).await;
    cluster.api().create("fleet").await;
    let source = format!(
        r#"import {{ createClient }} from "@libsql/client";
        const url = `${{process.env.GATEWAY.replace("http", "ws")}}/db/fleet/`;
        const db = createClient({{ url, authToken: process.env.TOKEN, {options} }});
        await db.execute("SELECT 1").catch(() => {{}});
        console.log(await db.{call}.then(() => "ignored", () => "refused"));
        db.close();"#
    );
    let said = succeeds(&mut script(name, &source, &cluster).await).await;
    assert!(said.trim() == "refused", "the request was {said}");
}

/// A limit of the client, which never sends the key.
#[tokio::test]
#[should_panic(expected = "the request was ignored")]
async fn a_key_is_refused_on_a_socket() {
    is_refused_on_a_socket("socket-key.js", r#"remoteEncryptionKey: "a2V5""#, r#"execute("SELECT 1")"#).await;
}

/// A limit of the client. Until its `COMMIT`, this is a transaction that will go on to use the setting.
#[tokio::test]
#[should_panic(expected = "the request was ignored")]
async fn a_setting_that_is_alone_in_a_transaction_is_refused_on_a_socket() {
    let call = r#"transaction("deferred").then((tx) => tx.execute("PRAGMA query_only = ON").then(() => tx.commit()))"#;
    is_refused_on_a_socket("socket-transaction.js", "", call).await;
}

#[tokio::test]
async fn a_setting_that_is_alone_in_a_batch_is_refused_on_a_socket() {
    is_refused_on_a_socket("socket-batch.js", "", r#"batch(["PRAGMA query_only = ON"])"#).await;
}
