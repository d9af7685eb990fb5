//! The commands, as a user types them.

use std::fs;

use serde_json::{Value, json};
use tidewell_testkit::Cluster;

use crate::{fails, sqlite_file, start, succeeds};

async fn words(cluster: &Cluster, command: &str) -> String {
    succeeds(&mut cluster.command(&command.split(' ').collect::<Vec<_>>())).await
}

async fn as_json(cluster: &Cluster, command: &str) -> Value {
    serde_json::from_str(&words(cluster, &format!("{command} --json")).await).unwrap()
}

#[tokio::test]
async fn the_line_that_up_prints_works_when_pasted() {
    let cluster = start(&[]).await;
    let log = cluster.dir().join("logs/up.log");
    let line = || {
        fs::read_to_string(&log).unwrap().lines().find(|line| line.contains("db create")).map(String::from)
    };
    tidewell_testkit::eventually("the line is printed", async || line().is_some()).await;
    let printed = succeeds(tokio::process::Command::new("sh").args(["-c", &line().unwrap()])).await;
    assert!(printed.contains("/db/hello/") && printed.contains("awake"), "{printed}");
}

#[tokio::test]
async fn a_cluster_is_found_by_folder_or_by_url() {
    let cluster = start(&[]).await;
    let manifest = cluster.manifest();
    let list = || {
        let mut command = cluster.command(&["nodes", "list"]);
        command.env_remove("TIDEWELL_DIR").current_dir("/");
        command
    };
    assert!(succeeds(list().current_dir(cluster.dir().join("logs"))).await.contains("log-4"));
    succeeds(
        list().args(["--url", &format!("{}/", manifest.url)]).env("TIDEWELL_TOKEN", manifest.admin_token),
    )
    .await;
    fails(list().args(["--url", &manifest.url]), "TIDEWELL_TOKEN").await;
    fails(list().args(["--url", &manifest.url]).env("TIDEWELL_TOKEN", "guess"), "token").await;
    let pasted = format!("{}/db/shop/", manifest.url);
    fails(list().args(["--url", &pasted]).env("TIDEWELL_TOKEN", "guess"), "one database's URL").await;
    fails(&mut cluster.command(&["sql", "SELECT 1"]), "name comes first").await;
    succeeds(list().arg("--dir").arg(cluster.dir()).env("TIDEWELL_URL", "not a URL")).await;
    fails(&mut list(), "tidewell up").await;
    cluster.kill("gateway-1").await;
    fails(&mut cluster.command(&["db", "list"]), "can't reach").await;
}

#[tokio::test]
async fn a_database_is_managed_from_creation_to_deletion() {
    let cluster = start(&[]).await;
    let api = cluster.api();
    assert_eq!(
        as_json(&cluster, "db create shop --idle-timeout-ms 600000").await["url"],
        api.database("shop").url()
    );
    api.database("shop").run("CREATE TABLE t (n); INSERT INTO t VALUES (1); INSERT INTO t VALUES (2)").await;
    assert_eq!(as_json(&cluster, "db show shop").await["state"], "active");

    words(&cluster, "db configure shop --history-ms 7200000").await;
    words(&cluster, "db branch shop earlier --position 2").await;
    words(&cluster, "db copy shop twin").await;
    words(&cluster, "db restore shop --position 1").await;
    let file = cluster.dir().join("twin.db");
    succeeds(cluster.command(&["db", "export", "twin"]).current_dir(cluster.dir())).await;
    fails(cluster.command(&["db", "export", "shop"]).arg(&file), "--force").await;
    succeeds(cluster.command(&["db", "import", "again"]).arg(&file)).await;
    for (name, count) in [("shop", 0), ("earlier", 1), ("twin", 2), ("again", 2)] {
        assert_eq!(api.database(name).value("SELECT count(*) FROM t").await, count, "{name}");
    }

    let reader = api.with_token(words(&cluster, "db token twin --read-only").await.trim()).database("twin");
    assert_eq!(reader.value("SELECT count(*) FROM t").await, 2);
    reader.script("DELETE FROM t").await.unwrap_err();
    words(&cluster, "db revoke-tokens twin").await;
    assert_eq!(reader.script("SELECT 1").await.unwrap_err().status, 401);

    words(&cluster, "db suspend shop --evict").await;
    assert_eq!(as_json(&cluster, "db usage shop").await["commits"], 4);
    assert!(
        words(&cluster, "usage --database shop --from 2000-01-01 --to 2000-01-02 --csv")
            .await
            .starts_with("hour")
    );
    assert!(words(&cluster, "usage --database shop --csv").await.lines().count() > 1);
    assert!(words(&cluster, "db list --prefix sh").await.ends_with("shop  idle   8.00 KiB\n"));
    words(&cluster, "db delete twin").await;
    assert_eq!(as_json(&cluster, "db list --after again --limit 1").await["databases"][0]["name"], "earlier");
    for name in ["twin", "shop/usage", "shop?x", ".."] {
        fails(&mut cluster.command(&["db", "show", name]), "error: ").await;
    }
}

#[tokio::test]
async fn a_check_looks_in_the_local_clusters_own_bucket() {
    let cluster = start(&["--store-bucket", "mine"]).await;
    cluster.api().import("shop", sqlite_file("CREATE TABLE t (n)")).await.unwrap();
    assert!(words(&cluster, "check shop").await.contains("is sound"));
}

#[tokio::test]
async fn a_deletion_asks_first_on_a_terminal() {
    let cluster = start(&[]).await;
    cluster.api().create("shop").await;
    let terminal = nix::pty::openpty(None, None).unwrap();
    let typing = |answer: &str| {
        nix::unistd::write(&terminal.master, answer.as_bytes()).unwrap();
        let mut command = cluster.command(&["db", "delete", "shop"]);
        command.stdin(terminal.slave.try_clone().unwrap());
        command
    };
    fails(&mut typing("\n"), "shop was not deleted").await;
    assert_eq!(succeeds(&mut typing("y\n")).await, "Deleted shop\n");
    cluster.api().create("shop").await;
    assert_eq!(succeeds(typing("no\n").arg("--yes")).await, "Deleted shop\n");
}

#[tokio::test]
async fn teams_and_nodes_are_managed() {
    let cluster = start(&[]).await;
    let token = words(&cluster, "teams create red --databases 1 --awake 7 --stored-bytes 9000000").await;
    let as_red = |arguments: &[&str]| {
        let mut command = cluster.command(arguments);
        command.env("TIDEWELL_TOKEN", &token);
        command
    };
    succeeds(&mut as_red(&["db", "create", "one"])).await;
    fails(&mut as_red(&["db", "create", "two"]), "quota").await;
    let team = as_json(&cluster, "teams quota red --databases 2 --stored-bytes none").await;
    assert_eq!(team["quota"], json!({"databases": 2, "awake": 7, "stored_bytes": null}));
    succeeds(&mut as_red(&["db", "create", "two"])).await;
    assert_eq!(as_json(&cluster, "teams show red").await["totals"]["databases"], 2);
    assert!(words(&cluster, "teams list").await.contains("red   2"));
    assert!(words(&cluster, "usage --team red").await.starts_with("HOUR"));
    assert!(succeeds(&mut as_red(&["teams", "mine"])).await.contains("red"));
    let one = cluster.api().with_token(words(&cluster, "db token one").await.trim()).database("one");
    words(&cluster, "teams revoke-tokens red --keep-database-tokens").await;
    one.run("SELECT 1").await;
    words(&cluster, "teams revoke-tokens red").await;
    assert_eq!(one.script("SELECT 1").await.unwrap_err().status, 401);
    words(&cluster, "db suspend one").await;
    fails(&mut as_red(&["db", "list"]), "token").await;
    succeeds(as_red(&["db", "list"]).env("TIDEWELL_TOKEN", words(&cluster, "teams token red").await)).await;

    words(&cluster, "nodes drain compute-1").await;
    cluster.api().database("one").run("SELECT 1").await;
    assert_eq!(cluster.api().show("one").await["compute"], "compute-2");
    words(&cluster, "nodes undrain compute-1").await;
    tidewell_testkit::eventually("it is healthy", async || cluster.api().healthy(Some("log-4")).await).await;
    fails(&mut cluster.command(&["nodes", "retire", "log-4"]), "is running").await;
    cluster.kill("log-4").await;
    tidewell_testkit::eventually("its death shows", async || !cluster.api().healthy(Some("log-4")).await)
        .await;
    words(&cluster, "nodes retire log-4").await;
    fails(&mut cluster.command(&["nodes", "drain", "log-9"]), "log-9").await;
}

#[tokio::test]
async fn the_shell_runs_scripts_and_prints_rows() {
    let cluster = start(&[]).await;
    let shop = cluster.api().create("shop").await;
    let script = |text: &str| {
        fs::write(cluster.dir().join("script.sql"), text).unwrap();
        let mut command = cluster.command(&["sql", "shop"]);
        command.stdin(fs::File::open(cluster.dir().join("script.sql")).unwrap());
        command
    };
    let set_up = "CREATE TABLE t (name, n);\nBEGIN;\nINSERT INTO t VALUES ('日本', 1.5), ('a,\"' || char(27), NULL);\nCOMMIT;
.tables\n.schema t\nSELECT * FROM t;\n.mode csv\nSELECT * FROM t";
    let expected = "t\nCREATE TABLE t (name, n);
name      │    n
──────────┼─────
日本      │  1.5
a,\"\\u{1b} │ NULL
name,n\n日本,1.5\n\"a,\"\"\u{1b}\",\n";
    assert_eq!(succeeds(&mut script(set_up)).await, expected);

    let query = "-- One row.\nSELECT 9007199254740993 AS big, x'0aff' AS blob, name FROM t LIMIT 1";
    let printed = succeeds(&mut cluster.command(&["sql", "shop", query, "--json", "--replica"])).await;
    let rows: Value = serde_json::from_str(&printed).unwrap();
    assert_eq!(rows, json!([{"big": 9007199254740993i64, "blob": "x'0aff'", "name": "日本"}]));

    fails(&mut script("BEGIN;\nDELETE FROM t;\nSELECT nothing_here;\nCOMMIT;"), "line 3").await;
    fails(&mut script("BEGIN; DELETE FROM t;"), "rolled back").await;
    fails(&mut cluster.command(&["sql", "shop", "--jsno"]), "no option").await;
    fails(cluster.command(&["sql", "shop", "script.sql"]).current_dir(cluster.dir()), "< script.sql").await;
    fails(&mut script(".dump"), "db export").await;
    fails(&mut script(".unknown"), ".help").await;
    fails(&mut cluster.command(&["sql", "absent", "SELECT 1"]), "absent").await;
    assert_eq!(shop.value("SELECT count(*) FROM t").await, 2);
}
