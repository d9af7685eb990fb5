//! Copies of Turso's sync get triggers that write nothing, and the server fires the real ones.

use tidewell_wire::version::Version;

use super::*;

const LOG: &str = "SELECT what FROM log ORDER BY what";
const QUEUE: &str = "CREATE TABLE workers (id TEXT PRIMARY KEY); CREATE TABLE jobs (id TEXT PRIMARY KEY);
    INSERT INTO jobs VALUES ('a'), ('b');
    CREATE TRIGGER takes BEFORE INSERT ON workers BEGIN DELETE FROM jobs WHERE id = (SELECT min(id) FROM jobs); END";

async fn add_log(shop: &Database) {
    shop.run("CREATE TABLE log (what)").await;
    shop.run("CREATE TRIGGER logs AFTER INSERT ON notes BEGIN INSERT INTO log VALUES (new.id); END").await;
}

/// Runs 40 programs from that seed on, and gives how many were stored whole.
async fn run_random_programs(generator: &str, first: u32) -> u32 {
    let (_cluster, api, _) = open_shop().await;
    let Replica { line, folder, .. } = Replica::of_python(&api, "turso").await;
    let line = line.replace("replica.py turso", &format!("{generator} {first} {}", first + 40));
    let mut application = Application::on_existing(&api, "shop", "http", folder.path(), &line).await;
    let mut stored = 0;
    for _ in 0..40 {
        let outcome = application.hear().await.unwrap();
        assert!(outcome == "\"stored\"" || outcome == "\"refused\"", "{outcome}");
        stored += u32::from(outcome.contains("stored"));
    }
    stored
}

#[tokio::test]
async fn random_programs_leave_stock_sqlites_rows_or_nothing() {
    let stored = run_random_programs("random_pushes.py", 0).await;
    assert!(stored >= 20, "only {stored} programs were stored");
}

#[tokio::test]
async fn so_do_random_programs_that_replace_rows() {
    let stored = run_random_programs("random_pushes.py", 1000).await;
    assert!(stored >= 5, "only {stored} programs were stored");
}

#[tokio::test]
async fn and_those_of_two_copies_beside_guards_changes_of_keys_and_migrations() {
    let stored = run_random_programs("guarded_pushes.py", 0).await;
    assert!(stored >= 10, "only {stored} programs were stored");
}

/// The pull would delete the row, skip its insert, and leave a plain deletion to push.
#[tokio::test]
async fn a_trigger_that_skips_inserts_deletes_no_row_whose_upsert_a_pull_replays() {
    let (_cluster, api, shop) = open_shop().await;
    shop.run("INSERT INTO notes VALUES (1, 'old')").await;
    shop.run(
        "CREATE TRIGGER t BEFORE INSERT ON notes WHEN new.text = 'saved' BEGIN SELECT RAISE(IGNORE); END",
    )
    .await;
    for (n, mut replica) in (1..).zip(Replica::of_kinds(&api, "shop", &["turso"]).await) {
        replica.does(&["INSERT INTO notes VALUES (1, 'new') ON CONFLICT DO UPDATE SET text = 'saved'"]).await;
        shop.run(&format!("PRAGMA user_version = {n}")).await;
        replica.does(&["pull"]).await;
        replica.fails("push", "by UPDATE").await;
        assert_eq!(shop.value(COUNT).await, 1);
    }
}

#[tokio::test]
async fn a_copy_keeps_only_what_raises_errors_and_an_embedded_replica_keeps_all() {
    let (_cluster, api, shop) = open_shop().await;
    let mut replicas = Replica::all(&api, "shop").await;
    all_catch_up(&mut replicas, &api, COUNT).await;
    let long = "é".repeat(6000);
    for sql in [
        "CREATE TABLE log (what)",
        "CREATE VIRTUAL TABLE \"wörds\" USING fts5(text)",
        &format!(
            "CREATE TRIGGER mixed BEFORE INSERT ON notes WHEN new.id > 0 BEGIN
                INSERT INTO log SELECT new.id WHERE '{long};' NOTNULL;
                SELECT RAISE(ABORT, 'not; that') WHERE new.text = 'bad'; INSERT INTO \"wörds\" VALUES (new.text);
                SELECT RAISE(ABORT, 'unlogged') WHERE changes() = 0 OR NOT EXISTS (SELECT 1 FROM log WHERE what = new.id); END"
        ),
        "CREATE TRIGGER keep BEFORE DELETE ON notes BEGIN
            UPDATE notes SET text = 'gone' WHERE id = old.id; SELECT RAISE(IGNORE); END",
    ] {
        shop.run(sql).await;
    }
    all_catch_up(&mut replicas, &api, COUNT).await;
    for (id, replica) in (1..).zip(&mut replicas[2..]) {
        let before = replica.ask(LOG).await;
        replica.fails("INSERT INTO notes VALUES (9, 'bad')", "not; that").await;
        replica.does(&[&format!("INSERT INTO notes VALUES ({id}, 'word')")]).await;
        replica.answers(LOG, &before).await;
        replica.fails("SELECT * FROM \"wörds\"", "_only").await;
        // A pull replays the write, which must fire nothing either.
        shop.run(&format!("PRAGMA user_version = {id}")).await;
        replica.does(&["pull", "push", &format!("DELETE FROM notes WHERE id = {id}"), "push"]).await;
    }
    let state = "SELECT id, text, (SELECT count(*) FROM log WHERE what = id) FROM notes";
    assert_eq!(shop.rows(state).await, json!([[1, "gone", 1], [2, "gone", 1]]));
    all_catch_up(&mut replicas, &api, state).await;
    replicas[0].answers("SELECT count(*) FROM \"wörds\"('word')", &json!([[2]])).await;
}

#[tokio::test]
async fn only_an_older_copy_that_may_rely_on_its_triggers_starts_afresh() {
    let roles = ["catalog", "log", "page", "compute", "gateway"];
    let older = roles.map(|role| format!("--node-option={role}=--newest-version=8"));
    let mut cluster = start(&older.each_ref().map(String::as_str)).await;
    let api = cluster.api();
    let mut all = Vec::new();
    for (name, has_triggers, is_pushed_to) in
        [("both", true, true), ("plain", false, true), ("read", true, false)]
    {
        let database = api.create(name).await;
        database.run(SCHEMA).await;
        database.run("INSERT INTO notes VALUES (9, 'old')").await;
        if has_triggers {
            add_log(&database).await;
        }
        let mut replicas = Replica::of_kinds(&api, name, &["turso"]).await;
        for replica in &mut replicas {
            replica.does(&["pull"]).await;
            if is_pushed_to {
                replica.does(&["UPDATE notes SET text = 'new'", "sync"]).await;
            }
        }
        all.push(replicas);
    }
    let queue = api.create("queue").await;
    queue.run(QUEUE).await;
    let mut never_pushed = Replica::of_kinds(&api, "queue", &["turso"]).await;
    for replica in &mut never_pushed {
        replica.does(&["pull"]).await;
    }
    let [both, plain, read] = &mut all[..] else { unreachable!() };
    // Until the upgrade is final, a copy runs its own triggers.
    both[0].does(&["INSERT INTO notes VALUES (1, 'mine')"]).await;
    both[0].answers(LOG, &json!([[1]])).await;
    for node in Vec::from_iter(roles.iter().flat_map(|role| cluster.names(role))) {
        cluster.restart_with(&node, &[&format!("--newest-version={}", Version::NEWEST)]).await;
        api.wait_until_healthy().await;
    }
    let finalize = async || api.call("POST", "upgrade/finalize", json!({})).await.unwrap_or_default();
    eventually("the upgrade is final", async || finalize().await["cluster_version"] == Version::NEWEST.0)
        .await;
    eventually("the gateway knows that", async || both[1].ask("pull").await.is_string()).await;
    both[1].fails("pull", "fire only on the server").await;
    both[0].fails("push", "belongs to the server").await;
    for replica in &mut never_pushed {
        replica.does(&["INSERT INTO workers VALUES ('w')"]).await;
        replica.fails("push", "made twice").await;
    }
    for replica in plain {
        replica.does(&["UPDATE notes SET text = 'newer'", "sync"]).await;
    }
    for replica in &mut *read {
        replica.does(&["pull"]).await;
    }
    for (id, replica) in (1..).zip(&mut *read) {
        replica.does(&[&format!("INSERT INTO notes VALUES ({id}, 'mine')"), "sync"]).await;
    }
    read[1].answers(LOG, &json!([[1], [2]])).await;
}
