//! Pushes of Turso's sync. The engine's tests have the rules for what one stores.

use std::cell::Cell;

use object_store::ObjectStoreExt;
use tidewell_hrana::push::{CREATE_MARKS, MARKS_TABLE, UNMARKED, WRITE_MARK};
use tidewell_hrana::{Batch, Stmt};

use super::*;

const PRICES: &str = "CREATE TABLE prices (id INTEGER PRIMARY KEY, n); INSERT INTO prices VALUES (1, 100)";
const ALL: &str = "SELECT * FROM prices";

/// Each has pushed a change, and hasn't pulled since.
async fn pushers(api: &Api) -> Vec<Replica> {
    let mut replicas = Replica::of_kinds(api, "shop", &["turso"]).await;
    for replica in &mut replicas {
        replica.does(&["UPDATE prices SET n = n - 1", "push"]).await;
    }
    assert_eq!(api.database("shop").rows(ALL).await, json!([[1, 98]]));
    replicas
}

#[tokio::test]
async fn a_push_undoes_no_restore_even_if_the_primary_goes_before_it_has_written_the_marks() {
    let (mut cluster, api, shop) = open_shop().await;
    let before = shop.run(PRICES).await;
    let size_bytes = api.show("shop").await["size_bytes"].clone();
    for limit in [Value::Null, size_bytes] {
        let mut replicas = pushers(&api).await;
        // That leaves no room for the marks' table.
        api.call("PATCH", "databases/shop", json!({"size_limit_bytes": limit})).await.unwrap();
        api.post("databases/shop/restore", json!({"position": before})).await;
        if !limit.is_null() {
            shop.script("SELECT * FROM turso_sync_last_change_id").await.unwrap_err();
            replicas[0].fails("push", "SQLITE_FULL").await;
            cluster.restart(&api.compute_of("shop").await).await;
            api.wait_until_healthy().await;
            api.suspend("shop").await;
            api.call("PATCH", "databases/shop", json!({"size_limit_bytes": null})).await.unwrap();
            replicas[0].does(&["pull"]).await;
        }
        for replica in &mut replicas {
            replica.does(&["sync"]).await;
            replica.catches_up(ALL, &json!([[1, 100]])).await;
        }
    }
}

async fn add_marks(shop: &Database, count: u32) {
    shop.run(CREATE_MARKS).await;
    shop.run(&format!(
        "INSERT INTO {MARKS_TABLE} SELECT 'copy-' || value, 0, 1 FROM generate_series(1, {count})"
    ))
    .await;
}

async fn limit_size(api: &Api, bytes: Value) {
    api.call("PATCH", "databases/shop", json!({"size_limit_bytes": bytes})).await.unwrap();
}

/// Gives the restore's position. A size limit keeps it from writing its 9,000 marks.
async fn cut_a_restore_short(api: &Api, shop: &Database) -> Option<u64> {
    let before = shop.run(PRICES).await;
    let size_bytes = api.show("shop").await["size_bytes"].clone();
    add_marks(shop, 9000).await;
    limit_size(api, size_bytes).await;
    api.post("databases/shop/restore", json!({"position": before})).await["position"].as_u64()
}

async fn expire(api: &Api, shop: &Database, position: Option<u64>) {
    api.call("PATCH", "databases/shop", json!({"history_ms": 0})).await.unwrap();
    eventually("the end of the history", async || {
        shop.run("UPDATE prices SET n = n + 1").await;
        api.suspend("shop").await;
        api.show("shop").await["oldest_position"].as_u64() > position
    })
    .await;
}

async fn a_copy_finds_every_mark(api: &Api, shop: &Database) {
    Replica::of_python(api, "turso").await.does(&["pull"]).await;
    assert_eq!(
        shop.value(&format!("SELECT count(pull_gen) FROM {MARKS_TABLE}")).await,
        9000,
        "a mark is lost"
    );
}

#[tokio::test]
async fn a_restore_that_is_cut_short_carries_any_number_of_marks() {
    let (_cluster, api, shop) = open_shop().await;
    cut_a_restore_short(&api, &shop).await;
    limit_size(&api, Value::Null).await;
    a_copy_finds_every_mark(&api, &shop).await;
}

#[tokio::test]
async fn a_restore_carries_marks_that_no_query_can_read() {
    let (_cluster, api, shop) = open_shop().await;
    let before = shop.run(PRICES).await;
    add_marks(&shop, 9000).await;
    shop.run(&format!("ALTER TABLE {MARKS_TABLE} RENAME change_id TO other")).await;
    api.post("databases/shop/restore", json!({"position": before})).await;
    a_copy_finds_every_mark(&api, &shop).await;
}

/// Showing an awake database would have them written, as a pull does. Plain SQL doesn't.
#[tokio::test]
async fn the_next_primary_writes_them_before_any_copy_comes() {
    let (_cluster, api, shop) = open_shop().await;
    cut_a_restore_short(&api, &shop).await;
    api.suspend("shop").await;
    limit_size(&api, Value::Null).await;
    eventually("the marks", async || shop.script(&format!("SELECT * FROM {MARKS_TABLE}")).await.is_ok())
        .await;
    assert_eq!(shop.value(&format!("SELECT count(pull_gen) FROM {MARKS_TABLE}")).await, 9000);
}

#[tokio::test]
async fn no_copy_without_a_mark_pushes_if_a_size_limit_has_kept_them_out_for_the_whole_history_window() {
    let (_cluster, api, shop) = open_shop().await;
    let mut early = Replica::of_python(&api, "turso").await;
    early.does(&["CREATE TABLE early (n)", "push"]).await;
    shop.run(&format!("INSERT INTO {MARKS_TABLE} VALUES ('app/phone', 0, 1)")).await;
    expire(&api, &shop, cut_a_restore_short(&api, &shop).await).await;
    limit_size(&api, Value::Null).await;
    // The restore has brought its mark back, and its later one may be among those lost.
    early.does(&["INSERT INTO notes VALUES (2, 'early')"]).await;
    early.fails("push", "pull_gen").await;
    let generation = format!("SELECT pull_gen FROM {MARKS_TABLE} WHERE client_id = 'app/phone'");
    assert_eq!(shop.value(&generation).await, i64::MAX, "a copy with a slash in its name isn't barred");
    let mut replica = Replica::of_python(&api, "turso").await;
    replica.does(&["INSERT INTO notes VALUES (1, 'mine')"]).await;
    replica.fails("push", "could not keep every copy's mark").await;
    shop.run(&format!("DELETE FROM {MARKS_TABLE} WHERE client_id = '{UNMARKED}'")).await;
    replica.does(&["push"]).await;
    assert_eq!(shop.value(COUNT).await, 1);
}

#[tokio::test]
async fn a_push_undoes_no_reset() {
    let cluster = start(&[]).await;
    let api = cluster.api();
    api.create("parent").await.run(PRICES).await;
    api.post("databases", json!({"name": "shop", "from": {"database": "parent"}})).await;
    let mut replicas = Vec::new();
    for _ in 0..2 {
        replicas.extend(pushers(&api).await);
        api.post("databases/shop/reset", Value::Null).await;
        for replica in &mut replicas {
            replica.fails("push", "pull_gen").await;
            replica.fails("pull", "START_AFRESH").await;
        }
        assert_eq!(api.database("shop").rows(ALL).await, json!([[1, 100]]));
        assert_eq!(api.get("databases/shop/diff").await["changes"], json!([]));
    }
}

#[tokio::test]
async fn a_reset_bars_any_number_of_copies() {
    let cluster = start(&[]).await;
    let api = cluster.api();
    api.create("parent").await.run(PRICES).await;
    api.post("databases", json!({"name": "shop", "from": {"database": "parent"}})).await;
    let (shop, mut replicas) = (api.database("shop"), pushers(&api).await);
    add_marks(&shop, 4097).await;
    let old = api.show("shop").await["id"].clone();
    limit_size(&api, json!(65_536)).await;
    let refusal = api.call("POST", "databases/shop/reset", Value::Null).await.unwrap_err();
    assert_eq!(api.show("shop").await["id"], old, "{refusal:?}");
    limit_size(&api, json!(1 << 20)).await;
    api.post("databases/shop/reset", Value::Null).await;
    api.call("DELETE", &format!("deleted/{}", old.as_str().unwrap()), Value::Null).await.unwrap();
    for replica in &mut replicas {
        replica.fails("push", "pull_gen").await;
    }
    assert_eq!(shop.rows(ALL).await, json!([[1, 100]]));
    pushers(&api).await;
}

#[tokio::test]
async fn no_copy_without_a_mark_pushes_if_an_outage_has_cut_a_reset_short() {
    let mut cluster = start(&["--node-option", "gateway=--hold-ms=5000"]).await;
    let api = cluster.api();
    api.create("parent").await.run(PRICES).await;
    api.post("databases", json!({"name": "shop", "from": {"database": "parent"}})).await;
    let (shop, mut replicas) = (api.database("shop"), pushers(&api).await);
    add_marks(&shop, 4097).await;
    let old = api.show("shop").await["id"].clone();
    for name in ["parent", "shop"] {
        api.evict(name).await;
    }
    for node in cluster.names("compute") {
        cluster.kill(&node).await;
    }
    api.call("POST", "databases/shop/reset", Value::Null).await.unwrap_err();
    for node in cluster.names("compute") {
        cluster.restart(&node).await;
    }
    api.wait_until_healthy().await;
    api.call("DELETE", &format!("deleted/{}", old.as_str().unwrap()), Value::Null).await.unwrap();
    for replica in &mut replicas {
        replica.fails("push", "could not keep every copy's mark").await;
    }
    assert_eq!(shop.rows(ALL).await, json!([[1, 100]]));
}

async fn lose_the_head(cluster: &Cluster, api: &Api) {
    api.evict("shop").await;
    let key = api.show("shop").await["head"]["object"]["key"].clone();
    cluster.store().bucket().delete(&key.as_str().unwrap().into()).await.unwrap();
}

async fn no_copy_pushes_and_no_table_shows_until_one_tries(api: &Api, replicas: &mut [Replica]) {
    let shop = api.database("shop");
    assert_eq!(shop.rows(ALL).await, json!([[1, 100]]));
    api.show("shop").await;
    shop.script(&format!("SELECT * FROM {MARKS_TABLE}")).await.unwrap_err();
    for replica in replicas {
        replica.fails("push", "could not keep every copy's mark").await;
    }
    assert_eq!(shop.rows(ALL).await, json!([[1, 100]]));
}

#[tokio::test]
async fn a_push_undoes_no_reset_of_a_damaged_branch() {
    let cluster = start(&[]).await;
    let api = cluster.api();
    api.create("parent").await.run(PRICES).await;
    api.post("databases", json!({"name": "shop", "from": {"database": "parent"}})).await;
    let mut replicas = pushers(&api).await;
    lose_the_head(&cluster, &api).await;
    api.post("databases/shop/reset", Value::Null).await;
    no_copy_pushes_and_no_table_shows_until_one_tries(&api, &mut replicas).await;
}

#[tokio::test]
async fn a_push_undoes_no_restore_from_a_damaged_schema() {
    let (cluster, api, shop) = open_shop().await;
    let before = shop.run(PRICES).await;
    api.evict("shop").await;
    let mut replicas = pushers(&api).await;
    // A schema that outgrows the head has pages in a pack of its own.
    let noise = shop.value("SELECT hex(randomblob(125000))").await;
    let view = |n| format!("CREATE VIEW wide_{n} AS SELECT '{}';", noise.as_str().unwrap());
    let bucket = cluster.store().bucket();
    api.evict("shop").await;
    let earlier = crate::catalog::keys(&bucket, "db").await;
    shop.run(&format!("BEGIN; {} COMMIT", String::from_iter((0..40).map(view)))).await;
    api.evict("shop").await;
    let head = api.show("shop").await["head"]["object"]["key"].clone();
    for key in crate::catalog::keys(&bucket, "db").await {
        if !earlier.contains(&key) && head != key.as_ref() {
            bucket.delete(&key).await.unwrap();
        }
    }
    assert_eq!(shop.script(ALL).await.unwrap_err().code, "DAMAGED");
    api.post("databases/shop/restore", json!({"position": before})).await;
    no_copy_pushes_and_no_table_shows_until_one_tries(&api, &mut replicas).await;
}

/// Each step of that form names the one before it, which a piece may not have.
#[tokio::test]
async fn a_large_push_may_end_with_a_rollback_and_no_cursor_writes_a_mark() {
    let (_cluster, api, shop) = open_shop().await;
    let send = async |path: &str, count: i64, bytes: usize| {
        let note = |id: i64| {
            Stmt::new("INSERT INTO notes(id, text) VALUES (?,?)")
                .with_args([id.into(), "x".repeat(bytes).into()])
        };
        let mark = Stmt::new(WRITE_MARK).with_args(["me".into(), 0.into(), count.into()]);
        let steps = [Stmt::new(CREATE_MARKS)].into_iter().chain((0..count).map(note)).chain([mark]);
        let batch = Batch::transaction("BEGIN IMMEDIATE", steps);
        let body = if path == "cursor" {
            json!({"batch": batch})
        } else {
            json!({"requests": [{"batch": batch, "type": "batch"}]})
        };
        let answer = api.request("POST", &format!("/db/shop/v3/{path}")).json(&body).send().await.unwrap();
        answer.text().await.unwrap()
    };
    assert!(send("cursor", 1, 1).await.contains("is not a push"));
    let answer = send("pipeline", 40, 1 << 20).await;
    assert_eq!(shop.value(COUNT).await, 40, "{answer}");
}

#[tokio::test]
async fn a_push_that_is_too_large_for_one_request_is_stored_whole_or_not_at_all() {
    let (_cluster, api, shop) = open_shop().await;
    shop.run("CREATE TABLE files (id INTEGER PRIMARY KEY, name UNIQUE, bytes)").await;
    for mut replica in Replica::of_kinds(&api, "shop", &["turso"]).await {
        replica
            .does(&["INSERT INTO files SELECT value, value, zeroblob(100000) FROM generate_series(1, 260)"])
            .await;
        shop.run("INSERT INTO files VALUES (0, 250, NULL)").await;
        replica.fails("push", "UNIQUE").await;
        assert_eq!(shop.rows("DELETE FROM files RETURNING id").await, json!([[0]]));
        replica.does(&["push"]).await;
        assert_eq!(shop.value("SELECT sum(length(bytes)) FROM files").await, 26_000_000);
        shop.run("DELETE FROM files; VACUUM").await;
    }
}

#[tokio::test]
async fn a_push_stores_no_infinity_and_no_change_to_a_row_that_it_cannot_name() {
    let (_cluster, api, shop) = open_shop().await;
    shop.run(&format!("{PRICES}; CREATE TABLE keyless (n)")).await;
    for (n, mut replica) in (1..).zip(Replica::of_kinds(&api, "shop", &["turso"]).await) {
        replica.does(&["UPDATE prices SET n = -1e999"]).await;
        replica.fails("push", "an infinity in prices.n").await;
        replica.does(&[&format!("UPDATE prices SET n = {n}"), "push"]).await;
        assert_eq!(shop.rows(ALL).await, json!([[1, n]]));

        replica.does(&["INSERT INTO keyless VALUES (0)", "DELETE FROM keyless WHERE n = 0"]).await;
        shop.run("INSERT INTO keyless VALUES (1)").await;
        replica.fails("push", "needs a primary key").await;
        assert_eq!(shop.value("SELECT sum(n) FROM keyless").await, n);
    }
}

#[tokio::test]
async fn each_change_is_stored_once_while_computes_and_the_gateway_are_killed() {
    let (mut cluster, api, shop) = open_shop().await;
    shop.run("CREATE TABLE ledger (note INTEGER)").await;
    shop.run("CREATE TRIGGER t AFTER INSERT ON notes BEGIN INSERT INTO ledger VALUES (new.text); END").await;
    let (mut replicas, rounds) = (Replica::of_kinds(&api, "shop", &["turso"]).await, Cell::new(Some(0)));
    all_catch_up(&mut replicas, &api, NOTES).await;
    let writers = join_all(replicas.iter_mut().zip(1..).map(async |(replica, id)| {
        let mut written = 0;
        while rounds.get().is_some() {
            replica.does(&[&format!("INSERT INTO notes VALUES ({written}{id}, {id})")]).await;
            let is_pushed = replica.ask("push").await.is_array();
            rounds.update(|rounds| rounds.map(|rounds| rounds + u32::from(is_pushed)));
            written += 1;
        }
        eventually("a push", async || replica.ask("push").await.is_array()).await;
        [id, written]
    }));
    let faults = async {
        for is_compute in [true, false, true] {
            rounds.set(Some(0));
            eventually("some pushes", async || rounds.get() > Some(10)).await;
            cluster
                .restart(&if is_compute { api.compute_of("shop").await } else { "gateway-1".into() })
                .await;
            api.wait_until_healthy().await;
        }
        rounds.set(None);
    };
    let written = json!(tokio::join!(writers, faults).0);
    assert_eq!(shop.rows("SELECT note, count(*) FROM ledger GROUP BY 1").await, written);
}

#[tokio::test]
async fn a_replaced_parent_is_stored_once_the_copy_has_said_whose_its_children_are() {
    let (_cluster, api, shop) = open_shop().await;
    shop.run(&format!(
        "{PRICES}; CREATE TABLE offers (id TEXT PRIMARY KEY, price REFERENCES prices ON DELETE CASCADE);
        CREATE TABLE labels (price INTEGER PRIMARY KEY REFERENCES prices ON DELETE CASCADE, text);
        INSERT INTO offers VALUES ('a', 1); INSERT INTO labels VALUES (1, 'b')"
    ))
    .await;
    for (n, mut replica) in (1..).zip(Replica::of_kinds(&api, "shop", &["turso"]).await) {
        replica.does(&[&format!("INSERT OR REPLACE INTO prices VALUES (1, {n})")]).await;
        // Another client's child is in doubt too.
        shop.run(&format!("INSERT INTO offers VALUES ({n}, 1)")).await;
        for (advice, cure) in [
            ("UPDATE", &["UPDATE offers SET price = 1"][..]),
            ("pull first", &["pull", "UPDATE offers SET price = 1"]),
            ("REPLACE INTO", &["REPLACE INTO labels VALUES (1, 'b')"]),
        ] {
            replica.fails("push", advice).await;
            replica.does(cure).await;
        }
        replica.does(&["push"]).await;
        assert_eq!(
            shop.rows("SELECT n, count(*), text FROM prices, offers, labels").await,
            json!([[n, n + 1, "b"]])
        );
    }
}

async fn copy_with(api: &Api, token: &str) -> Replica {
    let line = format!("env DATABASE_TOKEN={token} {}", Replica::of_python(api, "turso").await.line);
    let folder = TempDir::new().unwrap();
    let application = Application::on_existing(api, "shop", "http", folder.path(), &line).await;
    Replica { line, application, folder }
}

/// A copy that has pushed a note, and whose token opens any database of the name.
async fn admins_copy(api: &Api) -> Replica {
    let mut replica = copy_with(api, &api.token).await;
    replica.does(&["INSERT INTO notes VALUES (1, 'mine')", "push"]).await;
    replica
}

#[tokio::test]
async fn a_push_reaches_no_database_that_has_taken_a_renamed_ones_name() {
    let (_cluster, api, shop) = open_shop().await;
    let mut replica = admins_copy(&api).await;
    api.post("databases/shop/rename", json!({"name": "old"})).await;
    api.create("next").await.run(SCHEMA).await;
    api.post("databases/next/rename", json!({"name": "shop"})).await;
    Replica::of_python(&api, "turso").await.does(&["INSERT INTO notes VALUES (2, 'new')", "push"]).await;
    replica.fails("push", "START_AFRESH").await;
    api.call("DELETE", "databases/old", Value::Null).await.unwrap();
    replica.fails("push", "START_AFRESH").await;
    assert_eq!(shop.value(COUNT).await, 1);
}

#[tokio::test]
async fn a_push_reaches_no_database_that_was_made_from_its_own() {
    let (_cluster, api, shop) = open_shop().await;
    let mut replica = admins_copy(&api).await;
    api.post("databases", json!({"name": "earlier", "from": {"database": "shop"}})).await;
    replica.does(&["DELETE FROM notes WHERE id = 1", "push"]).await;
    api.call("DELETE", "databases/shop", Value::Null).await.unwrap();
    api.post("databases/earlier/rename", json!({"name": "shop"})).await;
    replica.fails("push", "another database").await;
    assert_eq!(shop.value(COUNT).await, 1);
}

#[tokio::test]
async fn nor_one_that_was_made_after_a_restore_to_before_the_copys_first_push() {
    let (_cluster, api, shop) = open_shop().await;
    let before = shop.run(PRICES).await;
    let mut replica = admins_copy(&api).await;
    api.post("databases/shop/restore", json!({"position": before})).await;
    api.post("databases", json!({"name": "earlier", "from": {"database": "shop"}})).await;
    replica.does(&["INSERT INTO notes VALUES (2, 'bad')", "push"]).await;
    assert_eq!(shop.value(COUNT).await, 1);
    api.call("DELETE", "databases/shop", Value::Null).await.unwrap();
    api.post("databases/earlier/rename", json!({"name": "shop"})).await;
    replica.fails("push", "another database").await;
    assert_eq!(shop.value(COUNT).await, 0);
}

/// Release 0.2.0 wrote marks with no receipt, as Turso does.
#[tokio::test]
#[should_panic(expected = "the old database's write is back")]
async fn nor_one_whose_mark_has_no_receipt() {
    let (_cluster, api, shop) = open_shop().await;
    let mut replica = admins_copy(&api).await;
    shop.run(&format!("DELETE FROM {MARKS_TABLE} WHERE pull_gen IS NULL")).await;
    api.post("databases", json!({"name": "earlier", "from": {"database": "shop"}})).await;
    replica.does(&["INSERT INTO notes VALUES (2, 'bad')", "push"]).await;
    api.call("DELETE", "databases/shop", Value::Null).await.unwrap();
    api.post("databases/earlier/rename", json!({"name": "shop"})).await;
    replica.ask("push").await;
    assert_eq!(shop.value(COUNT).await, 1, "the old database's write is back");
}

/// Only the catalog and the store can tell it from the earlier database's copy.
#[tokio::test]
#[should_panic(expected = "503")]
async fn a_first_push_needs_no_catalog_even_if_a_namesake_has_been_pushed_to() {
    let (cluster, api, _) = open_shop().await;
    admins_copy(&api).await;
    api.call("DELETE", "databases/shop", Value::Null).await.unwrap();
    api.create("shop").await.run(SCHEMA).await;
    let mut replica = Replica::of_python(&api, "turso").await;
    replica.does(&["INSERT INTO notes VALUES (1, 'new')"]).await;
    for node in cluster.names("catalog") {
        cluster.kill(&node).await;
    }
    replica.does(&["push"]).await;
}

#[tokio::test]
async fn a_first_push_needs_no_catalog_unless_a_namesake_has_been_pushed_to() {
    let (cluster, api, shop) = open_shop().await;
    api.call("DELETE", "databases/shop", Value::Null).await.unwrap();
    api.create("shop").await.run(SCHEMA).await;
    let mut replicas = Replica::of_kinds(&api, "shop", &["turso"]).await;
    for (id, replica) in (1..).zip(&mut replicas) {
        replica.does(&[&format!("INSERT INTO notes VALUES ({id}, 'mine')")]).await;
    }
    for node in cluster.names("catalog") {
        cluster.kill(&node).await;
    }
    for replica in &mut replicas {
        replica.does(&["push"]).await;
    }
    assert_eq!(shop.value(COUNT).await, 2);
}

/// The new database has no mark to stop the copy.
async fn push_after_deleting(path: &str) {
    let (_cluster, api, shop) = open_shop().await;
    let mut replica = admins_copy(&api).await;
    api.call("DELETE", path, Value::Null).await.unwrap();
    api.create("shop").await.run(SCHEMA).await;
    replica.ask("push").await;
    assert_eq!(shop.value(COUNT).await, 0, "the old database's write is back");
    replica.fails("push", "START_AFRESH").await;
    Replica::of_python(&api, "turso").await.does(&["INSERT INTO notes VALUES (2, 'new')", "push"]).await;
}

#[tokio::test]
async fn a_push_reaches_no_later_database_of_the_name() {
    push_after_deleting("databases/shop").await;
}

/// Nothing is left to tell it from a new copy's first push.
#[tokio::test]
#[should_panic(expected = "the old database's write is back")]
async fn a_push_reaches_no_later_database_of_an_erased_ones_name() {
    push_after_deleting("databases/shop?erase=true").await;
}

#[tokio::test]
async fn a_teams_token_pulls_and_pushes_nothing() {
    let cluster = start(&[]).await;
    let admin = cluster.api();
    let api =
        Api::new(&admin.url, admin.post("teams", json!({"name": "red"})).await["token"].as_str().unwrap());
    let shop = api.create("shop").await;
    shop.run(SCHEMA).await;
    let mut replica = copy_with(&api, &api.token).await;
    replica.does(&["sync", "INSERT INTO notes VALUES (1, 'mine')"]).await;
    replica.fails("push", "tidewell db token").await;
    assert_eq!(shop.value(COUNT).await, 0);
}

#[tokio::test]
async fn a_writer_pushes_and_starts_afresh_after_a_migration_that_moves_columns() {
    let (_cluster, api, shop) = open_shop().await;
    shop.run(
        "CREATE TABLE users (id PRIMARY KEY, fax, phone, email); INSERT INTO users VALUES (1, 'f', 'p', 'e')",
    )
    .await;
    let token = api.post("databases/shop/tokens", json!({"access": "read_only"})).await;
    let mut reader = copy_with(&api, token["token"].as_str().unwrap()).await;
    let mut writers = Replica::of_kinds(&api, "shop", &["turso"]).await;
    shop.run("ALTER TABLE users ADD age").await;
    for replica in writers.iter_mut().chain([&mut reader]) {
        replica.does(&["pull"]).await;
    }
    shop.run("ALTER TABLE users RENAME fax TO telex").await;
    for writer in &mut writers {
        writer.does(&["pull", "UPDATE users SET phone = '555'"]).await;
    }
    shop.run("ALTER TABLE users DROP telex").await;
    for writer in &mut writers {
        writer.fails("pull", "moved the columns of users").await;
        writer.does(&["push"]).await;
    }
    reader.does(&["pull"]).await;
    reader.answers("SELECT * FROM users", &json!([[1, "555", "e", null]])).await;
}

#[tokio::test]
async fn so_does_one_that_returns_from_behind_the_history_window() {
    let (_cluster, api, shop) = open_shop().await;
    shop.run(&format!("{PRICES}; CREATE TABLE users (id PRIMARY KEY, fax, phone)")).await;
    let mut replica = Replica::of_python(&api, "turso").await;
    replica.does(&["pull"]).await;
    expire(&api, &shop, Some(shop.run("ALTER TABLE users ADD age; CREATE TABLE more (n)").await)).await;
    replica.does(&["pull"]).await;
    expire(&api, &shop, Some(shop.run("ALTER TABLE users DROP fax").await)).await;
    replica.fails("pull", "moved the columns of users").await;
}
