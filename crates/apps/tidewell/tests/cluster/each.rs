//! Migrations and queries on each database, from the command line and under scoped tokens.

use serde_json::{Value, json};
use tidewell_testkit::{Api, Cluster, eventually};

use crate::{fails, start, succeeds};

const TABLES: &str = "CREATE TABLE users (id INTEGER PRIMARY KEY, name); INSERT INTO users VALUES (1, 'ann');
    CREATE TABLE posts (user PRIMARY KEY REFERENCES users ON DELETE CASCADE); INSERT INTO posts VALUES (1)";
/// As drizzle-kit writes it, and an editor on Windows saves it.
const REBUILD: &str = "\u{feff}PRAGMA foreign_keys=OFF;--> statement-breakpoint\r
CREATE TABLE `__new_users` (id INTEGER PRIMARY KEY, name NOT NULL);--> statement-breakpoint\r
INSERT INTO `__new_users` SELECT id, name || '!' FROM `users`;--> statement-breakpoint\r
DROP TABLE `users`;--> statement-breakpoint\r
ALTER TABLE `__new_users` RENAME TO `users`;--> statement-breakpoint\r
PRAGMA foreign_keys=ON;";

async fn granted(api: &Api, path: &str, body: Value) -> Api {
    api.with_token(api.post(path, body).await["token"].as_str().unwrap())
}

async fn team(cluster: &Cluster, name: &str) -> Api {
    let team = granted(&cluster.api(), "teams", json!({"name": name})).await;
    for name in ["t-1", "t-2", "t-3", "other"] {
        team.post("databases", json!({"name": name, "concurrent_transactions": name == "t-3"})).await;
        team.database(name).run(TABLES).await;
    }
    team
}

#[tokio::test]
async fn a_migration_stops_at_a_failure_and_is_resumed() {
    let (cluster, folder) = (start(&[]).await, tempfile::tempdir().unwrap());
    let (red, blue) = tokio::join!(team(&cluster, "red"), team(&cluster, "blue"));
    let each = |words: &[&str]| cluster.command(&[&["each", "--team", "red"], words].concat());
    let names = async || {
        let printed = succeeds(&mut each(&["query", "--prefix=", "SELECT name FROM users JOIN posts"])).await;
        let mut lines = Vec::from_iter(printed.lines());
        lines.sort_unstable();
        lines.join(" ").replace('\t', "=")
    };
    let file = folder.path().join("0001_names.sql");
    let migrate = ["migrate", file.to_str().unwrap(), "--prefix", "t-"];
    std::fs::write(&file, "DROP TABLE posts; DROP TABLE absent").unwrap();
    fails(&mut each(&migrate), "has stopped").await;
    assert!(
        succeeds(&mut each(&["show", "0001_names"]))
            .await
            .ends_with("t-1: statement 2: no such table: absent\n")
    );

    std::fs::write(&file, REBUILD).unwrap();
    red.database("t-1").run("UPDATE users SET name = NULL").await;
    fails(each(&migrate).args(["--failures-max", "2"]), "has stopped").await;
    assert_eq!(names().await, "database=name other=ann t-1=null t-2=ann! t-3=ann!");
    red.database("t-1").run("UPDATE users SET name = 'bob'").await;
    succeeds(&mut each(&["resume", "0001_names"])).await;
    succeeds(&mut each(&migrate)).await;
    assert_eq!(names().await, "database=name other=ann t-1=bob! t-2=ann! t-3=ann!");
    assert_eq!(blue.database("t-2").value("SELECT name FROM users").await, "ann");

    std::fs::write(&file, "DROP TABLE posts").unwrap();
    fails(&mut each(&migrate), "another script").await;
    fails(&mut each(&["query", "--group=default", "DELETE FROM posts"]), "must be one query").await;
    fails(&mut each(&["query", "--group=default", "SELECT absent"]), "failed on 4 of").await;
    fails(&mut each(&["query", "--group=absent", "SELECT 1"]), "no database has").await;
    let log = red.get("audit").await.to_string();
    assert!(["/migrations\"", "/resume", "/queries"].iter().all(|path| log.contains(path)), "{log}");
}

#[tokio::test]
async fn a_migration_keeps_to_its_tokens_reach_and_ends_with_it() {
    let cluster = start(&[]).await;
    let (red, blue) = tokio::join!(team(&cluster, "red"), team(&cluster, "blue"));
    let scoped = async |prefix| {
        granted(&red, "tokens", json!({"name": prefix, "access": "manage", "prefix": prefix})).await
    };
    let (own, other) = (scoped("t-").await, scoped("other").await);
    for (api, selection) in [
        (&own, json!({"prefix": "t"})),
        (&own, json!({"group": "default"})),
        (&blue, json!({"prefix": "t-", "team": "red"})),
    ] {
        let mut body = selection;
        body["sql"] = "SELECT 1".into();
        assert_eq!(api.call("POST", "queries", body.clone()).await.unwrap_err().status, 403);
        body["name"] = "one".into();
        assert_eq!(api.call("POST", "migrations", body).await.unwrap_err().status, 403);
    }
    // The quota holds up the first database for as long as the test needs.
    let quota = async |body| cluster.api().call("PUT", "teams/red/quota", body).await.unwrap();
    red.suspend("t-1").await;
    quota(json!({"awake": 0})).await;
    own.post("migrations", json!({"name": "one", "prefix": "t-", "sql": "DELETE FROM posts"})).await;
    for api in [&other, &blue] {
        assert_eq!(api.get("migrations").await["migrations"], json!([]));
        assert_eq!(api.call("POST", "migrations/one/stop", Value::Null).await.unwrap_err().status, 404);
    }
    assert_eq!(red.post("migrations/one/stop", Value::Null).await["state"], "stopped");
    other.post("migrations", json!({"name": "one", "prefix": "other", "sql": "DELETE FROM posts"})).await;
    other.post("migrations/one/stop", Value::Null).await;
    assert_eq!(own.post("migrations/one/resume", Value::Null).await["prefix"], "t-");
    red.call("DELETE", "tokens/t-", Value::Null).await.unwrap();
    quota(json!({"awake": null})).await;
    eventually("it stops", async || {
        red.get("migrations/one").await["reason"] == "the token has been revoked"
    })
    .await;
    assert_eq!(red.database("t-1").value("SELECT count(*) FROM posts").await, 1);
}

/// Gives its status once it has ended.
async fn migrate(api: &Api, name: &str, sql: &str) -> Value {
    api.post("migrations", json!({"name": name, "prefix": "", "sql": sql})).await;
    let path = format!("migrations/{name}");
    eventually("it ends", async || api.get(&path).await["state"] != "running").await;
    api.get(&path).await
}

#[tokio::test]
async fn a_script_breaks_no_foreign_key_where_it_has_them_on() {
    let cluster = start(&[]).await;
    let api = cluster.api();
    api.create("shop").await.run(TABLES).await;
    let orphan = "INSERT INTO posts VALUES (9)";
    // drizzle-kit turns keys off only for a file's first rebuild.
    let second = |id| {
        format!(
            "{REBUILD} CREATE TABLE new (id INTEGER PRIMARY KEY, name); INSERT INTO new SELECT {id}, name FROM users;
            DROP TABLE users; ALTER TABLE new RENAME TO Users"
        )
    };
    for sql in [
        format!("{REBUILD} {orphan}"),
        format!("PRAGMA defer_foreign_keys = ON; {orphan}; {REBUILD}"),
        second("id + 1"),
        second("id").replace("SELECT id, name FROM users", "VALUES (1, 'mallory')"),
        format!("PRAGMA defer_foreign_keys = ON; {orphan}; PRAGMA defer_foreign_keys = OFF"),
    ] {
        let status = migrate(&api, "one", &sql).await;
        assert_eq!(status["failures"][0]["code"], "SQLITE_CONSTRAINT", "{status}");
        assert!(status.to_string().contains("FOREIGN KEY constraint failed"), "{status}");
    }
    assert_eq!(migrate(&api, "one", &second("id")).await["state"], "done");
    assert_eq!(
        api.database("shop").rows("SELECT name FROM posts LEFT JOIN users ON id = user").await,
        json!([["ann!"]])
    );
}

#[tokio::test]
async fn each_statement_has_the_keys_that_its_script_asked_for() {
    let cluster = start(&[]).await;
    let (api, index) = (cluster.api(), "CREATE UNIQUE INDEX one ON products (code)");
    let shop = api.create("shop").await;
    shop.run(&format!(
        "{TABLES}; CREATE TABLE products (code); {index}; INSERT INTO products VALUES ('a');
        CREATE TABLE orders (product REFERENCES products (code)); INSERT INTO orders VALUES ('a')"
    ))
    .await;
    let script = format!(
        "INSERT INTO users VALUES (2, 'bo'); INSERT INTO posts VALUES (2); {REBUILD}
        CREATE TABLE __new_products (code); INSERT INTO __new_products SELECT * FROM products; DROP TABLE products;
        ALTER TABLE __new_products RENAME TO products; {index}; DELETE FROM users WHERE id = 1"
    );
    assert_eq!(migrate(&api, "one", &script).await["state"], "done");
    assert_eq!(shop.rows("SELECT * FROM posts, orders").await, json!([[2, "a"]]));
}

#[tokio::test]
async fn a_tool_that_drops_unknown_tables_gets_no_script_applied_twice() {
    let cluster = start(&[]).await;
    let (api, script) = (cluster.api(), "UPDATE t SET n = n + 1");
    let shop = api.create("shop").await;
    shop.run("CREATE TABLE t AS SELECT 0 AS n; DROP TABLE IF EXISTS _tidewell_migrations").await;
    migrate(&api, "one", script).await;
    for sql in ["DROP TABLE `_tidewell_migrations`", "ALTER TABLE main._Tidewell_migrations RENAME TO plans"]
    {
        assert!(shop.script(sql).await.unwrap_err().message.contains("tablesFilter"));
    }
    shop.run("VACUUM").await;
    assert_eq!(migrate(&api, "one", script).await["state"], "done");
    assert_eq!(shop.value("SELECT n FROM t").await, 1);
    shop.run("DELETE FROM _tidewell_migrations; DROP TABLE _tidewell_migrations").await;
}
