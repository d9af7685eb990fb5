//! Pushes that meet their own effects, which the copy hasn't seen.

use super::*;

const USERS: &str =
    "CREATE TABLE users (id TEXT COLLATE NOCASE PRIMARY KEY, n); INSERT INTO users VALUES ('a', 0), ('b', 0)";
const SAVE: &str = "INSERT INTO users VALUES ('a', 1) ON CONFLICT (id) DO UPDATE SET n = 1";
const CHILD: &str = "REFERENCES users ON DELETE CASCADE";

/// Each client runs the `writes`, pulls and pushes. The push must be refused for this `cause`, and commit nothing.
async fn is_refused_after_a_pull(schema: &str, writes: &[&str], cause: &str) {
    let (_cluster, api, shop) = open_shop().await;
    shop.run(&format!("{USERS}; {schema}")).await;
    for (n, mut replica) in (1..).zip(Replica::of_kinds(&api, "shop", &["turso"]).await) {
        replica.does(writes).await;
        shop.run(&format!("PRAGMA user_version = {n}")).await;
        replica.does(&["pull"]).await;
        replica.fails("push", cause).await;
        assert_eq!(shop.rows("SELECT * FROM users").await, json!([["a", 0], ["b", 0]]));
    }
}

#[tokio::test]
async fn a_replayed_save_deletes_no_child_that_has_a_removed_ones_rowid() {
    let schema = format!("CREATE TABLE visits (user {CHILD}); INSERT INTO visits VALUES ('b')");
    let writes = ["DELETE FROM users WHERE id = 'b'", "INSERT INTO visits VALUES ('a')", SAVE];
    is_refused_after_a_pull(&schema, &writes, "has children").await;
}

#[tokio::test]
async fn nor_one_that_a_trigger_has_made_again() {
    let schema = format!(
        "CREATE TABLE totals (user PRIMARY KEY {CHILD}); INSERT INTO totals VALUES ('a');
        CREATE TRIGGER t AFTER INSERT ON notes BEGIN DELETE FROM totals; INSERT INTO totals VALUES ('a'); END"
    );
    is_refused_after_a_pull(&schema, &["INSERT INTO notes VALUES (1, 'new')", SAVE], "has children").await;
}

#[tokio::test]
async fn a_key_comes_back_though_its_case_differs() {
    let save = "INSERT INTO users VALUES ('A', 1) ON CONFLICT (id) DO UPDATE SET id = excluded.id, n = 1";
    let child =
        format!("CREATE TABLE posts (id PRIMARY KEY, user {CHILD}); INSERT INTO posts VALUES (1, 'a')");
    is_refused_after_a_pull(&child, &[save], "has children").await;
    let log = "CREATE TRIGGER t AFTER INSERT ON users BEGIN INSERT INTO notes (text) VALUES (new.id); END";
    is_refused_after_a_pull(log, &[save], "by UPDATE").await;
}

/// Gives the server's answer to a `query` once a copy has pushed the `writes`, or nothing if that is refused.
async fn after_pushing(schema: &str, writes: &[&str], query: &str) -> Option<Value> {
    let (_cluster, api, shop) = open_shop().await;
    shop.run(&format!("{USERS}; {schema}")).await;
    let mut replica = Replica::of_python(&api, "turso").await;
    replica.does(writes).await;
    let refusal = replica.ask("push").await;
    if let Some(refusal) = refusal.as_str() {
        assert!(refusal.contains("nothing of this push was stored"), "{refusal}");
        return None;
    }
    Some(shop.value(query).await)
}

#[tokio::test]
async fn a_save_brings_back_no_value_whose_insert_a_trigger_has_skipped() {
    let skip = "CREATE TRIGGER t BEFORE INSERT ON users WHEN new.n = 'spam' BEGIN SELECT RAISE(IGNORE); END";
    let writes =
        ["INSERT INTO users VALUES ('c', 'spam'), ('d', 'spam')", "INSERT INTO users VALUES ('e', 1)"];
    assert_eq!(after_pushing(skip, &writes, "SELECT count(*) FROM users").await, Some(json!(3)));
    let skip = format!("ALTER TABLE users ADD text; {skip}");
    for (skipped, saved) in [('c', 'c'), ('c', 'C'), ('C', 'c')] {
        let writes = [
            &*format!("INSERT INTO users VALUES ('{skipped}', 'spam', 'skipped')"),
            &format!(
                "INSERT INTO users VALUES ('{saved}', 1, 'new') ON CONFLICT (id) DO UPDATE SET id = excluded.id, n = 1"
            ),
        ];
        let text = after_pushing(&skip, &writes, "SELECT text FROM users WHERE id = 'c'").await;
        assert_eq!(text, None, "{skipped}, then {saved}");
    }
}

/// The push has the same bytes as a Save that leaves the counter alone.
#[tokio::test]
#[should_panic(expected = "the counter wasn't reset")]
async fn an_upsert_resets_a_counter_to_the_value_that_the_copy_has() {
    let counts = "CREATE TRIGGER t AFTER INSERT ON notes BEGIN UPDATE users SET n = n + 1; END";
    let writes = [
        "INSERT INTO notes VALUES (1, 'new')",
        "INSERT INTO users VALUES ('a', 0) ON CONFLICT (id) DO UPDATE SET n = 0",
    ];
    let count = after_pushing(counts, &writes, "SELECT n FROM users WHERE id = 'a'").await;
    assert!(count.is_none_or(|it| it == 0), "the counter wasn't reset");
}

/// The push has the same bytes as that of a copy with its keys on, which only deletes the parent.
#[tokio::test]
#[should_panic(expected = "the update fired no trigger")]
async fn an_update_fires_its_trigger_though_an_action_has_set_the_same_value() {
    let schema = "CREATE TABLE posts (id PRIMARY KEY, user REFERENCES users ON DELETE SET NULL);
        INSERT INTO posts VALUES (1, 'a');
        CREATE TRIGGER t AFTER UPDATE ON posts BEGIN INSERT INTO notes (text) VALUES (new.id); END";
    let writes = ["DELETE FROM users WHERE id = 'a'", "UPDATE posts SET user = NULL WHERE id = 1"];
    let count = after_pushing(schema, &writes, COUNT).await;
    assert!(count.is_none_or(|it| it == 2), "the update fired no trigger");
}

#[tokio::test]
async fn a_triggers_replace_in_a_full_text_index_is_refused_with_its_cure() {
    let (_cluster, api, shop) = open_shop().await;
    let trigger = |body| format!("CREATE TRIGGER t AFTER UPDATE ON notes BEGIN {body}; END");
    let insert = "INTO words (rowid, text) VALUES (new.id, new.text)";
    shop.run(&format!(
        "INSERT INTO notes VALUES (1, 'old'); CREATE VIRTUAL TABLE words USING fts5(text);
        INSERT INTO words VALUES ('old'); {}",
        trigger(format!("REPLACE {insert}"))
    ))
    .await;
    let mut replica = Replica::of_python(&api, "turso").await;
    replica.does(&["UPDATE notes SET text = 'new'"]).await;
    replica.fails("push", "a DELETE and an INSERT").await;
    let cured = trigger(format!("DELETE FROM words WHERE rowid = new.id; INSERT {insert}"));
    shop.run(&format!("DROP TRIGGER t; {cured}")).await;
    replica.does(&["push"]).await;
    assert_eq!(shop.rows("SELECT text FROM words").await, json!([["new"]]));
}
