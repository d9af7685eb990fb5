//! Pushes of Turso's sync. The engine's tests have the rules for what one stores.

mod lag;
mod marks;
mod namesakes;

use std::cell::Cell;

use object_store::ObjectStoreExt;
use tidewell_hrana::push::{CREATE_MARKS, MARKS_TABLE, UNMARKED, WRITE_MARK};
use tidewell_hrana::{Batch, Stmt};

use super::*;

const PRICES: &str = "CREATE TABLE prices (id INTEGER PRIMARY KEY, n); INSERT INTO prices VALUES (1, 100)";
const ALL: &str = "SELECT * FROM prices";

async fn copy_with(api: &Api, token: &str) -> Replica {
    let line = format!("env DATABASE_TOKEN={token} {}", Replica::of_python(api, "turso").await.line);
    let folder = TempDir::new().unwrap();
    let application = Application::on_existing(api, "shop", "http", folder.path(), &line).await;
    Replica { line, application, folder }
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

/// Each step of that form names the one before it, which a piece may not have.
#[tokio::test]
async fn a_large_push_may_end_with_a_rollback_and_no_cursor_writes_a_mark() {
    let (_cluster, api, shop) = open_shop().await;
    let token = api.post("databases/shop/tokens", json!({"access": "read_write"})).await;
    let api = api.with_token(token["token"].as_str().unwrap());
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
async fn a_replaced_parent_that_has_children_stores_nothing() {
    let (_cluster, api, shop) = open_shop().await;
    shop.run(&format!(
        "{PRICES}; CREATE TABLE offers (id TEXT PRIMARY KEY, price REFERENCES prices ON DELETE CASCADE)"
    ))
    .await;
    for (n, mut replica) in (1..).zip(Replica::of_kinds(&api, "shop", &["turso"]).await) {
        replica.does(&[&format!("INSERT OR REPLACE INTO prices VALUES (1, {n})")]).await;
        // Another client's child is in doubt too.
        shop.run(&format!("INSERT INTO offers VALUES ({n}, 1)")).await;
        replica.fails("push", "Save a parent by UPDATE").await;
        replica.does(&["pull", "UPDATE offers SET price = 1"]).await;
        replica.fails("push", "has children").await;
        assert_eq!(shop.rows("SELECT n, count(*) FROM prices, offers").await, json!([[100, n]]));
    }
}

async fn open_teams_shop() -> (Cluster, Api, Database) {
    let cluster = start(&[]).await;
    let admin = cluster.api();
    let api = admin.with_token(admin.post("teams", json!({"name": "red"})).await["token"].as_str().unwrap());
    let shop = api.create("shop").await;
    shop.run(SCHEMA).await;
    (cluster, api, shop)
}

#[tokio::test]
async fn a_teams_token_and_the_admins_pull_and_push_nothing() {
    for (_cluster, api, shop) in [open_teams_shop().await, open_shop().await] {
        let mut replica = copy_with(&api, &api.token).await;
        replica.does(&["sync", "INSERT INTO notes VALUES (1, 'mine')"]).await;
        replica.fails("push", "tidewell db token").await;
        assert_eq!(shop.value(COUNT).await, 0);
    }
}

#[tokio::test]
async fn an_upsert_that_a_pull_has_replayed_erases_no_new_column() {
    let (_cluster, api, shop) = open_shop().await;
    shop.run(PRICES).await;
    for (n, mut replica) in (1..).zip(Replica::of_kinds(&api, "shop", &["turso"]).await) {
        replica
            .does(&[&format!("INSERT INTO prices (id, n) VALUES (1, {n}) ON CONFLICT DO UPDATE SET n = {n}")])
            .await;
        shop.run(&format!("ALTER TABLE prices ADD c{n} DEFAULT 5; UPDATE prices SET c{n} = 7")).await;
        replica.does(&["pull"]).await;
        replica.fails("push", &format!("puts c{n} back to its default")).await;
        assert_eq!(shop.value(&format!("SELECT c{n} FROM prices")).await, 7);
        shop.run(&format!("UPDATE prices SET c{n} = 5")).await;
        replica.does(&["push"]).await;
        assert_eq!(shop.value("SELECT n FROM prices").await, n);
    }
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
async fn so_does_one_whose_last_column_has_given_way_to_a_like_one() {
    let (_cluster, api, shop) = open_shop().await;
    shop.run("CREATE TABLE users (id PRIMARY KEY, fax TEXT)").await;
    let mut replica = Replica::of_python(&api, "turso").await;
    replica.does(&["INSERT INTO users VALUES (1, '555')"]).await;
    shop.run("ALTER TABLE users DROP fax; ALTER TABLE users ADD motto TEXT").await;
    replica.fails("pull", "moved the columns of users").await;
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
