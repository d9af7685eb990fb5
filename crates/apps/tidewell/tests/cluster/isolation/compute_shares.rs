//! What one team's databases can take of a compute between them.

use std::fs;
use std::path::Path;
use std::time::Duration;

use futures::future::join_all;
use serde_json::json;
use tidewell_testkit::{Api, Cluster, Database, Failure, eventually};

use super::{peak_mib, series, team};
use crate::{sqlite_file, start};

async fn one_compute(sql_memory_mb: u64) -> Cluster {
    let memory = format!("--node-option=compute=--sql-memory-mb={sql_memory_mb}");
    start(&["--computes", "1", "--idle-timeout-ms", "600000", "--node-option=compute=--threads=2", &memory])
        .await
}

async fn running(api: &Api, name: &str) -> usize {
    api.get(&format!("databases/{name}/running")).await["running"].as_array().unwrap().len()
}

#[tokio::test]
async fn text_counts_for_its_length_as_json() {
    let cluster = one_compute(128).await;
    let shop = team(&cluster, "red").await.create("shop").await;
    let rows_of =
        async |value| shop.execute(&format!("{} SELECT {value} FROM n", series(20)), &[]).await.map(drop);
    rows_of("hex(zeroblob(500000))").await.unwrap();
    assert_eq!(rows_of("CAST(zeroblob(1000000) AS TEXT)").await.unwrap_err().code, "SQLITE_NOMEM");
}

#[tokio::test]
async fn a_teams_idle_transactions_leave_memory_for_another_team() {
    let cluster = one_compute(256).await;
    let (red, blue) = (team(&cluster, "red").await, team(&cluster, "blue").await.create("blue").await);
    let mut idle = Vec::new();
    for (number, rows) in [300; 8].into_iter().chain([100; 3]).enumerate() {
        let mut stream = red.create(&format!("red-{number}")).await.stream();
        stream.rows("BEGIN").await;
        let fill = format!("CREATE TABLE t AS {} SELECT zeroblob(100000) FROM n", series(rows));
        stream.execute(&fill, &[]).await.ok();
        idle.push(stream);
    }
    blue.run("CREATE TABLE t AS SELECT randomblob(10000000)").await;
}

#[tokio::test]
async fn a_teams_awake_databases_leave_room_for_another_team() {
    let room = "--node-option=compute=--databases-max=16";
    let cluster = start(&["--computes", "1", "--idle-timeout-ms", "600000", room]).await;
    let (red, blue) = (team(&cluster, "red").await, team(&cluster, "blue").await.create("blue").await);
    for number in 0..15 {
        red.create(&format!("red-{number}")).await.run("SELECT 1").await;
    }
    let last = red.create("red-last").await;
    let refusal = last.script("SELECT 1").await.unwrap_err();
    assert!(refusal.code == "OVERLOADED" && refusal.message.contains("its share"), "{refusal:?}");
    blue.run("SELECT 1").await;
    cluster.api().suspend("blue").await;
    cluster.api().suspend("red-0").await;
    last.run("SELECT 1").await;
}

#[tokio::test]
async fn a_teams_kept_streams_leave_room_for_another_team() {
    // Unlike a transaction, a temporary view keeps its stream however long this takes.
    async fn keep(database: &Database, count: usize) -> Result<(), Failure> {
        for _ in 0..count {
            database.stream().execute("CREATE TEMP VIEW v AS SELECT 1", &[]).await?;
        }
        Ok(())
    }
    let cluster = one_compute(65_536).await;
    let (red, blue) = (team(&cluster, "red").await, team(&cluster, "blue").await.create("blue").await);
    // Half of the compute's.
    let fill = async |number| keep(&red.create(&format!("red-{number}")).await, 512).await.unwrap();
    join_all((0..16).map(fill)).await;
    let last = red.create("red-last").await;
    keep(&last, 8).await.unwrap();
    let refusal = keep(&last, 1).await.unwrap_err();
    assert!(refusal.code == "OVERLOADED" && refusal.message.contains("its team has no room"), "{refusal:?}");
    keep(&blue, 100).await.unwrap();
}

#[tokio::test]
async fn a_compute_keeps_within_its_memory_however_much_goes_unread() {
    const MEMORY_MB: u64 = 512;
    let memory = format!("--node-option=compute=--memory-mb={MEMORY_MB}");
    let cache = format!("--node-option=compute=--cache-mb={}", MEMORY_MB / 4);
    let cluster = start(&["--computes", "1", "--node-option=compute=--threads=2", &memory, &cache]).await;
    let stmt = json!({"sql": format!("{} SELECT hex(zeroblob(5000)) FROM n", series(1200))});
    let bodies = [
        ("pipeline", json!({"requests": [{"type": "execute", "stmt": stmt}]})),
        ("cursor", json!({"batch": {"steps": [{"stmt": stmt}]}})),
    ];
    let mut unread = Vec::new();
    for name in ["red", "green", "blue"] {
        let api = team(&cluster, name).await;
        for number in 0..12 {
            let name = format!("{name}-{number}");
            api.create(&name).await;
            let send = |(endpoint, body): &(&str, _)| {
                Api::send(api.request("POST", &format!("/db/{name}/v3/{endpoint}")).json(body))
            };
            unread.extend(join_all(bodies.iter().cycle().take(6).map(send)).await);
        }
    }
    assert!(unread.iter().filter(|answer| answer.is_ok()).count() >= 10);
    let peak = peak_mib(&cluster, "compute-1");
    assert!(peak < MEMORY_MB, "{peak} MiB");
    drop(unread);
    let other = team(&cluster, "other").await.create("other").await;
    eventually("the memory is free", async || {
        other.script("SELECT length(randomblob(30000000))").await.is_ok()
    })
    .await;
}

#[tokio::test]
async fn memory_that_others_hold_is_told_as_an_overload() {
    let cluster = one_compute(256).await;
    let red = team(&cluster, "red").await;
    let (mut idle, shop) = (red.create("idle").await.stream(), red.create("shop").await);
    idle.rows("BEGIN").await;
    idle.rows(&format!("CREATE TABLE t AS {} SELECT zeroblob(100000) FROM n", series(1000))).await;
    let large = "SELECT length(randomblob(60000000))";
    assert_eq!(shop.script(large).await.unwrap_err().code, "OVERLOADED");
    idle.rows("ROLLBACK").await;
    shop.run(large).await;
}

#[tokio::test]
async fn a_database_that_holds_little_gets_memory_when_the_process_is_past_its_limit() {
    let cluster = one_compute(8).await;
    let (mut idle, neighbour) =
        (cluster.api().create("idle").await.stream(), cluster.api().create("neighbour").await);
    idle.rows("BEGIN").await;
    idle.rows(&format!("CREATE TABLE t AS {} SELECT zeroblob(100000) FROM n", series(100))).await;
    assert_eq!(neighbour.value("SELECT length(randomblob(1000000))").await, 1_000_000);
    neighbour.script("SELECT length(randomblob(20000000))").await.expect_err("it isn't little");
    idle.execute("SELECT length(randomblob(8000000))", &[]).await.expect_err("it holds over 8 MiB");
}

#[tokio::test]
async fn a_near_group_is_limited_as_a_blob_in_any_encoding() {
    let cluster = one_compute(8192).await;
    for encoding in ["utf-8", "utf-16le", "utf-16be"] {
        let file = sqlite_file(&format!(
            "PRAGMA encoding = '{encoding}'; CREATE VIRTUAL TABLE docs USING fts5 (body); INSERT INTO docs VALUES ('a a')"
        ));
        let database = cluster.api().import(encoding, file).await.unwrap();
        let near = |phrases| {
            format!(
                "SELECT count(*) FROM docs WHERE docs MATCH CAST('NEAR({})' AS BLOB)",
                "a ".repeat(phrases)
            )
        };
        assert_eq!(database.value(&near(32)).await, 1, "{encoding}");
        assert_eq!(database.script(&near(33)).await.expect_err(encoding).code, "SQLITE_TOOBIG");
    }
}

#[tokio::test]
async fn a_teams_heavy_statements_do_not_get_a_thread_each() {
    const DATABASES: usize = 32;
    let cluster = one_compute(8192).await;
    let red = team(&cluster, "red").await;
    let threads =
        || std::fs::read_dir(format!("/proc/{}/task", cluster.node("compute-1").pid)).unwrap().count();
    let names: Vec<_> = (0..DATABASES).map(|number| format!("red-{number}")).collect();
    for name in &names {
        red.create(name).await.run("SELECT 1").await;
    }
    let before = threads();
    let heavy =
        format!("{} SELECT count(*) FROM n WHERE i > length(randomblob(1048576 * (i = 1)))", series(1 << 40));
    let texts = "SELECT printf('%.9000c', 'a') AS a, printf('%.9000c', 'b') || 'a' AS b LIMIT 1";
    let calls = format!("SELECT {} FROM ({texts})", vec!["ltrim(a, b)"; 900].join(" + "));
    let statements = names.iter().flat_map(|name| [(name, &heavy), (name, &calls)]);
    let load = join_all(statements.map(async |(name, sql)| red.database(name).script(sql).await));
    let look = async {
        for name in &names {
            eventually("its statements run", async || running(&red, name).await == 2).await;
        }
        tokio::time::sleep(Duration::from_secs(1)).await;
        threads()
    };
    tokio::select! {
        ended = load => panic!("{ended:?}"),
        after = look => assert!(after < before + DATABASES, "from {before} threads to {after}"),
    }
}

/// Kills the compute while the database holds its memory, and starts it again as systemd would after such a `result`.
async fn kill_beside_hog(cluster: &mut Cluster, result: &str, meanwhile: impl FnOnce(&Path)) {
    let folder = cluster.node("compute-1").data_dir;
    let note = folder.join("hog");
    let mut stream = cluster.api().database("hog").stream();
    stream.rows("BEGIN").await;
    stream.rows(&format!("CREATE TABLE t AS {} SELECT zeroblob(100000) FROM n", series(1100))).await;
    eventually("the compute notes it", async || fs::metadata(&note).is_ok_and(|it| it.len() > 0)).await;
    cluster.kill("compute-1").await;
    meanwhile(&note);
    let unit = include_str!("../../../../../../deploy/tidewell@.service");
    let command =
        unit.lines().find_map(|line| line.strip_prefix("ExecStopPost=-")).unwrap().replace("$$", "$");
    let mut shell = tokio::process::Command::new("sh");
    shell.args(["-c", &command]).env("SERVICE_RESULT", result).env("STATE_DIRECTORY", &folder);
    shell.status().await.unwrap();
    cluster.restart("compute-1").await;
    eventually("the note is read", async || !note.exists() && !folder.join("hog.killed").exists()).await;
}

/// No test may exhaust its machine, so the kernel's verdict is made up.
#[tokio::test]
async fn a_database_for_whose_memory_computes_are_killed_is_set_aside() {
    let mut cluster = one_compute(8192).await;
    let api = cluster.api();
    api.create("hog").await;
    for result in ["signal", "oom-kill", "oom-kill"] {
        assert!(api.show("hog").await["set_aside_at"].is_null(), "before {result}");
        kill_beside_hog(&mut cluster, result, |_| {}).await;
    }
    eventually("it is set aside", async || api.show("hog").await["set_aside_at"].is_string()).await;
}

/// Another process's kill for memory moves only the machine's count of those, so no count in the note may matter.
#[tokio::test]
async fn a_compute_that_is_killed_for_another_reason_blames_nobody() {
    let mut cluster = one_compute(8192).await;
    let hog = cluster.api().create("hog").await;
    for _ in 0..2 {
        kill_beside_hog(&mut cluster, "signal", |note| {
            if let Some((start, _)) = fs::read_to_string(note).unwrap().rsplit_once(' ') {
                fs::write(note, format!("{start} 999999999\n")).unwrap();
            }
        })
        .await;
    }
    hog.run("SELECT 1").await;
    assert!(cluster.api().show("hog").await["set_aside_at"].is_null());
}

#[tokio::test]
async fn a_compute_that_is_told_to_end_leaves_no_database_to_blame() {
    let cluster = one_compute(8192).await;
    let note = cluster.node("compute-1").data_dir.join("hog");
    let mut stream = cluster.api().create("hog").await.stream();
    stream.rows("BEGIN").await;
    stream.rows(&format!("CREATE TABLE t AS {} SELECT zeroblob(100000) FROM n", series(1100))).await;
    eventually("the compute notes it", async || note.exists()).await;
    // It can't hand the database on, so it ends with the memory still held.
    cluster.names("log").iter().for_each(|name| cluster.pause(name));
    cluster.terminate("compute-1").await;
    assert!(!note.exists());
}

#[tokio::test]
async fn a_kept_streams_stored_sql_waits_in_its_baton() {
    let cluster = one_compute(8192).await;
    let shop = team(&cluster, "red").await.create("shop").await;
    let store =
        json!({"type": "store_sql", "sql_id": 1, "sql": format!("SELECT 7 --{}", "x".repeat(1_000_000))});
    let run = |stmt| json!({"type": "execute", "stmt": stmt});
    let (before, mut stream) = (peak_mib(&cluster, "compute-1"), shop.stream());
    for _ in 0..150 {
        stream = shop.stream();
        stream.send(vec![store.clone(), run(json!({"sql": "BEGIN"}))]).await.unwrap();
    }
    let grown = peak_mib(&cluster, "compute-1") - before;
    assert!(grown < 120, "the compute grew by {grown} MiB");
    assert_eq!(stream.send(vec![run(json!({"sql_id": 1}))]).await.unwrap().rows, json!([[7]]));
}

#[tokio::test]
async fn a_teams_requests_of_many_steps_wait_for_its_share_unparsed() {
    let cluster = start(&["--computes", "1", "--node-option=compute=--buffer-mb=2"]).await;
    let (red, blue) = (team(&cluster, "red").await, team(&cluster, "blue").await.create("blue").await);
    red.create("shop").await.run("CREATE TABLE t (x)").await;
    // Each is all of a share.
    let many = |sql| vec![json!({"type": "execute", "stmt": {"sql": sql}}); 2100];
    let mut holder = red.database("shop").stream();
    holder.rows("BEGIN IMMEDIATE").await;
    let writers =
        join_all([(); 3].map(async |()| red.database("shop").stream().send(many("DELETE FROM t")).await));
    let meanwhile = async {
        eventually("one waits for the lock", async || running(&red, "shop").await >= 2).await;
        blue.stream().send(many("SELECT 1")).await.unwrap();
        holder.send(many("SELECT 1")).await.unwrap();
        assert_eq!(running(&red, "shop").await, 2, "the holder, and one writer");
        holder.rows("COMMIT").await;
    };
    assert!(tokio::join!(writers, meanwhile).0.iter().all(Result::is_ok));
}

#[tokio::test]
async fn the_lock_holders_batch_does_not_wait_behind_those_that_wait_for_its_lock() {
    let cluster = start(&["--computes", "1", "--node-option=compute=--buffer-mb=2"]).await;
    let red = team(&cluster, "red").await;
    let shop = red.create("shop").await;
    shop.run("CREATE TABLE t (x)").await;
    // Each is all of a share.
    let rows = || vec![json!({"type": "execute", "stmt": {"sql": "INSERT INTO t VALUES (1)"}}); 2100];
    let (mut holder, mut waiter) = (shop.stream(), shop.stream());
    holder.rows("BEGIN").await;
    holder.send(rows()).await.unwrap();
    waiter.rows("BEGIN").await;
    let meanwhile = async {
        eventually("it waits for the lock", async || running(&red, "shop").await == 2).await;
        holder.send(rows()).await.unwrap();
        holder.rows("COMMIT").await;
    };
    tokio::join!(waiter.send(rows()), meanwhile).0.unwrap();
    waiter.rows("COMMIT").await;
    assert_eq!(shop.value("SELECT count(*) FROM t").await, 3 * 2100);
}
