//! Embedded replicas and Turso's sync, under the published clients.

mod defects;
mod left_behind;
mod pushes;
mod shared_files;
mod triggers;

use std::path::PathBuf;

use futures::future::join_all;
use rusqlite::Connection;
use serde_json::{Value, json};
use tempfile::TempDir;
use tidewell_testkit::{Api, Cluster, Database, eventually};
use tokio::sync::OnceCell;

use super::{Application, install};
use crate::local_copies::end_generation;
use crate::{plain_rows, start};

const SCHEMA: &str =
    "CREATE TABLE notes (id INTEGER PRIMARY KEY, text TEXT); CREATE INDEX by_text ON notes (text)";
const NOTES: &str = "SELECT id, length(text), substr(text, -20) FROM notes ORDER BY id";
const LARGER_THAN_THE_OLD_WAL: &str = "CREATE TABLE large AS SELECT zeroblob(9000000) FROM (VALUES (1), (2))";
const COUNT: &str = "SELECT count(*) FROM notes";
/// The client runs a script locally if it has such a PRAGMA, and a connection's `executescript` would hide a refusal.
const LOCAL_SCRIPT: &str = "script PRAGMA journal_mode = WAL; INSERT INTO notes VALUES (-1, 'mine')";

async fn open_shop() -> (Cluster, Api, Database) {
    let cluster = start(&[]).await;
    let api = cluster.api();
    let shop = api.create("shop").await;
    shop.run(SCHEMA).await;
    (cluster, api, shop)
}

struct Replica {
    line: String,
    application: Application,
    folder: TempDir,
}

impl Replica {
    /// One for each client, with libSQL's first.
    async fn all(api: &Api, name: &'static str) -> Vec<Self> {
        Self::of_kinds(api, name, &["libsql", "turso"]).await
    }

    async fn of_kinds(api: &Api, name: &'static str, kinds: &[&str]) -> Vec<Self> {
        static INSTALLED: OnceCell<PathBuf> = OnceCell::const_new();
        let clients = INSTALLED.get_or_init(|| install("sync")).await.display();
        let programs = [
            format!("node {clients}/replica.js"),
            format!("{clients}/.venv/bin/python {clients}/replica.py"),
        ];
        let lines = kinds.iter().flat_map(|kind| programs.each_ref().map(|it| format!("{it} {kind}")));
        join_all(lines.map(async |line| {
            let folder = TempDir::new().unwrap();
            let application = Application::on_existing(api, name, "http", folder.path(), &line).await;
            Self { line, application, folder }
        }))
        .await
    }

    async fn of_python(api: &Api, kind: &str) -> Self {
        Self::of_kinds(api, "shop", &[kind]).await.pop().unwrap()
    }

    async fn does(&mut self, lines: &[&str]) {
        for line in lines {
            self.answers(line, &json!([])).await;
        }
    }

    /// Gives the rows, or an error's message.
    async fn ask(&mut self, line: &str) -> Value {
        self.application.say(line).await;
        let answer = self.application.hear().await.unwrap_or_else(|| panic!("{} ended at {line}", self.line));
        serde_json::from_str(&answer).unwrap()
    }

    async fn answers(&mut self, line: &str, rows: &Value) {
        assert_eq!(self.ask(line).await, *rows, "{}: {line}", self.line);
    }

    async fn fails(&mut self, line: &str, cause: &str) {
        let answer = self.ask(line).await;
        assert!(answer.as_str().is_some_and(|text| text.contains(cause)), "{}: {line}: {answer}", self.line);
    }

    /// Syncs, and holds both the client's answer and its file against the server's rows.
    async fn catches_up(&mut self, sql: &str, rows: &Value) {
        self.answers("sync", &json!([])).await;
        self.answers(sql, rows).await;
        let twin = TempDir::new().unwrap();
        for name in ["local.db", "local.db-wal"] {
            std::fs::copy(self.folder.path().join(name), twin.path().join(name)).unwrap();
        }
        let file = Connection::open(twin.path().join("local.db")).unwrap();
        assert_eq!(plain_rows(&file, "PRAGMA integrity_check"), json!([["ok"]]), "{}", self.line);
        assert_eq!(plain_rows(&file, sql), *rows, "{}", self.line);
    }
}

async fn all_catch_up(replicas: &mut [Replica], api: &Api, sql: &str) {
    let rows = api.database("shop").rows(sql).await;
    join_all(replicas.iter_mut().map(|replica| replica.catches_up(sql, &rows))).await;
}

fn add_notes(count: u32, bytes: u32) -> String {
    format!(
        "INSERT INTO notes (text) WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT {count}) \
         SELECT hex(randomblob({bytes} / 2)) FROM n"
    )
}

#[tokio::test]
async fn every_client_keeps_its_copy_through_kills_pauses_and_restores() {
    let mut cluster = start(&[]).await;
    let api = cluster.api();
    let shop = api.create("shop").await;
    let mut replicas = Replica::all(&api, "shop").await;
    all_catch_up(&mut replicas, &api, "SELECT 1").await;
    shop.run(SCHEMA).await;
    let early = shop.run(&add_notes(50, 3000)).await;
    all_catch_up(&mut replicas, &api, NOTES).await;

    for (id, replica) in (1000..).zip(&mut replicas) {
        replica.answers(&format!("INSERT INTO notes VALUES ({id}, 'mine')"), &json!([])).await;
        replica.catches_up(&format!("SELECT text FROM notes WHERE id = {id}"), &json!([["mine"]])).await;
    }
    assert_eq!(shop.value("SELECT count(*) FROM notes WHERE text = 'mine'").await, 4);

    for (role, is_killed) in
        [("compute", true), ("page_server", false), ("compute", false), ("page_server", true)]
    {
        for _ in 0..40 {
            eventually("a commit", async || shop.script(&add_notes(1, 200)).await.is_ok()).await;
        }
        let (rows, node) =
            (shop.rows(NOTES).await, api.show("shop").await[role].as_str().unwrap().to_owned());
        if is_killed {
            cluster.kill(&node).await
        } else {
            cluster.pause(&node)
        }
        join_all(replicas.iter_mut().map(|replica| replica.catches_up(NOTES, &rows))).await;
        if is_killed {
            cluster.restart(&node).await
        } else {
            cluster.resume(&node)
        }
        api.wait_until_healthy().await;
    }

    for sql in [&*add_notes(1500, 4000), "DELETE FROM notes WHERE id % 7 > 0", "VACUUM"] {
        shop.run(sql).await;
        let rows = shop.rows(NOTES).await;
        api.evict("shop").await;
        join_all(replicas.iter_mut().map(|replica| replica.catches_up(NOTES, &rows))).await;
    }
    api.post("databases/shop/restore", json!({"position": early})).await;
    let rows = shop.rows(NOTES).await;
    cluster.restart("gateway-1").await;
    api.wait_until_healthy().await;
    join_all(replicas.iter_mut().map(|replica| replica.catches_up(NOTES, &rows))).await;
}

#[tokio::test]
async fn an_offline_copys_timer_follows_a_busy_writer_and_its_own_writes_are_refused() {
    let (_cluster, api, shop) = open_shop().await;
    // JavaScript's package starts no timer in this mode.
    let mut replica = Replica::of_python(&api, "offline").await;
    for commits in [1, 1, 150, 1, 1] {
        for _ in 0..commits {
            shop.run(&add_notes(1, 20)).await;
        }
        let rows = shop.rows(NOTES).await;
        eventually("the timer's pull", async || replica.ask(NOTES).await == rows).await;
    }
    replica.answers("UPDATE notes SET text = 'mine' WHERE id = 1", &json!([])).await;
    replica.fails("sync", "takes no frames").await;
}

/// SQLAlchemy's driver has an older libSQL, which counts even the frames that end no commit.
#[tokio::test]
async fn an_older_client_goes_on_following() {
    let (_cluster, api, shop) = open_shop().await;
    let mut replica = Replica::of_python(&api, "experimental").await;
    for commits in [1; 70].into_iter().chain([150, 1]) {
        for _ in 0..commits {
            shop.run(&add_notes(1, 20)).await;
        }
        replica.catches_up(NOTES, &shop.rows(NOTES).await).await;
    }
}

/// Its WAL holds only 16 MB.
#[tokio::test]
async fn an_older_client_starts_on_a_large_database_and_follows_more_than_its_wal_holds() {
    let (_cluster, api, shop) = open_shop().await;
    Replica::of_python(&api, "libsql").await.does(&["sync"]).await;
    shop.run(LARGER_THAN_THE_OLD_WAL).await;
    let mut replica = Replica::of_python(&api, "experimental").await;
    for _ in 0..6 {
        shop.run(&add_notes(40, 40_000)).await;
        replica.does(&["sync"]).await;
    }
    shop.run(&add_notes(40, 40_000)).await;
    replica.catches_up(NOTES, &shop.rows(NOTES).await).await;
}

#[tokio::test]
#[should_panic(expected = "the pull isn't shown")]
async fn python_shows_a_pull_beside_a_cursor_that_has_given_its_only_row() {
    let (_cluster, api, shop) = open_shop().await;
    let mut replica = Replica::of_python(&api, "libsql").await;
    replica.catches_up(NOTES, &json!([])).await;
    replica.answers("hold SELECT count(*) FROM notes", &json!([[0]])).await;
    shop.run(&add_notes(1, 20)).await;
    replica.answers("sync", &json!([])).await;
    assert_eq!(replica.ask("SELECT count(*) FROM notes").await, json!([[1]]), "the pull isn't shown");
}

async fn die_before_saving_the_count(has_later_token: bool) {
    let (_cluster, api, shop) = open_shop().await;
    let (mut replica, mut revived) =
        tokio::join!(Replica::of_python(&api, "libsql"), Replica::of_python(&api, "libsql"));
    for names in [&["local.db-info"][..], &["local.db", "local.db-wal"]] {
        replica.answers("sync", &json!([])).await;
        for name in names {
            std::fs::copy(replica.folder.path().join(name), revived.folder.path().join(name)).unwrap();
        }
        shop.run(&add_notes(1, 20)).await;
    }
    if has_later_token {
        revived.application =
            Application::on_existing(&api, "shop", "http", revived.folder.path(), &revived.line).await;
    }
    revived.catches_up(NOTES, &shop.rows(NOTES).await).await;
}

#[tokio::test]
async fn a_replica_that_died_before_it_saved_its_count_pulls_again() {
    die_before_saving_the_count(false).await;
}

/// That token may not be sent the frames that the file has.
#[tokio::test]
#[should_panic(expected = "WAL frame insert conflict")]
async fn a_replica_that_died_before_it_saved_its_count_pulls_with_a_later_token() {
    die_before_saving_the_count(true).await;
}

#[tokio::test]
async fn a_local_write_fails_the_next_sync_even_at_a_generations_end() {
    let (_cluster, api, shop) = open_shop().await;
    for ends_at in [None, Some("sync"), Some(LOCAL_SCRIPT)] {
        let mut replica = Replica::of_python(&api, "libsql").await;
        for line in ["script INSERT INTO notes (text) VALUES ('mine')", "sync", LOCAL_SCRIPT] {
            if ends_at == Some(line) {
                end_generation(&api).await;
            }
            replica.does(&[line]).await;
        }
        replica.answers("SELECT text FROM notes WHERE id < 0", &json!([["mine"]])).await;
        shop.run(&add_notes(1, 20)).await;
        replica.fails("sync", "WAL frame insert conflict").await;
    }
}

#[tokio::test]
async fn a_write_through_a_replica_from_before_a_reset_says_that_it_has_run() {
    let cluster = start(&[]).await;
    let api = cluster.api();
    api.create("parent").await.run(SCHEMA).await;
    api.post("databases", json!({"name": "shop", "from": {"database": "parent"}})).await;
    let mut replicas = Replica::of_kinds(&api, "shop", &["libsql"]).await;
    all_catch_up(&mut replicas, &api, NOTES).await;
    api.post("databases/shop/reset", Value::Null).await;
    let shop = api.database("shop");
    for replica in &mut replicas {
        replica.fails("INSERT INTO notes (text) VALUES ('mine')", "has already run it").await;
        // JavaScript's has committed, and Python's was to follow a BEGIN.
        assert_eq!(shop.value("SELECT count(*) FROM notes").await, 1);
    }

    let file = std::fs::read(replicas[0].folder.path().join("local.db")).unwrap();
    Api::send(api.request("PUT", "/api/v1/databases/saved/file?closed=true").body(file)).await.unwrap();
    api.database("saved").run(&add_notes(1, 20)).await;
}

#[tokio::test]
async fn an_open_connection_sees_a_schema_whose_version_has_come_again() {
    let cluster = start(&[]).await;
    let api = cluster.api();
    let shop = api.create("shop").await;
    let before = shop.run(SCHEMA).await;
    shop.run("CREATE TABLE pair (a, b); INSERT INTO pair (a, b) VALUES (1, 2)").await;
    let mut replicas = Replica::all(&api, "shop").await;
    all_catch_up(&mut replicas, &api, "SELECT a, b FROM pair").await;
    api.post("databases/shop/restore", json!({"position": before})).await;
    shop.run("CREATE TABLE pair (a, b, c); INSERT INTO pair VALUES (1, 2, 3)").await;
    all_catch_up(&mut replicas, &api, "SELECT * FROM pair").await;
}

#[tokio::test]
async fn what_a_local_engine_cannot_run_fails_and_so_does_a_revoked_token() {
    let cluster = start(&[]).await;
    let api = cluster.api();
    let shop = api.create("shop").await;
    shop.run("CREATE TABLE docs (id INTEGER PRIMARY KEY, v F32_BLOB(2), text)").await;
    shop.run("INSERT INTO docs (v) VALUES (vector('[1,2]')), (NULL), (vector('[2,1]'))").await;
    let mut replicas = Replica::all(&api, "shop").await;
    all_catch_up(&mut replicas, &api, "SELECT count(*) FROM docs").await;
    for replica in &mut replicas {
        replica.fails("SELECT tidewell_position()", "no such function").await;
    }
    shop.run("CREATE INDEX near ON docs (libsql_vector_idx(v))").await;
    let nearest = "SELECT id FROM docs WHERE v NOT NULL ORDER BY vector_distance_cos(v, vector('[2,1]'))";
    for replica in &mut replicas {
        match replica.line.ends_with("libsql") {
            true => replica.answers("sync", &json!([])).await,
            false => replica.fails("sync", "the index near, on libsql_vector_idx").await,
        }
        replica.answers("SELECT count(*) FROM docs", &json!([[3]])).await;
        replica.answers(nearest, &json!([[3], [1]])).await;
        replica.fails("SELECT id FROM vector_top_k('near', vector('[1,2]'), 1)", "vector").await;
    }
    shop.run("INSERT INTO docs (v) VALUES (NULL); DROP INDEX near").await;
    shop.run("CREATE VIRTUAL TABLE words USING fts5(a)").await;
    all_catch_up(&mut replicas, &api, "SELECT count(*) FROM docs").await;
    join_all(replicas[2..].iter_mut().map(|replica| replica.fails("SELECT * FROM words", "_only"))).await;
    api.call("DELETE", "databases/shop/tokens", Value::Null).await.unwrap();
    for replica in &mut replicas {
        replica.fails("sync", "revoked").await;
    }
}
