//! What it takes to answer a team is charged to that team.

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use serde_json::{Value, json};
use tidewell_testkit::{Api, eventually};

use super::{peak_mib, series, team};
use crate::start;

#[tokio::test]
async fn a_dump_far_longer_than_its_rows_is_written_as_it_is_read() {
    let cluster = start(&[]).await;
    let (api, name) = (cluster.api(), "x".repeat(1 << 20));
    let fill = format!("CREATE TABLE t ({name}); {} INSERT INTO t SELECT 1 FROM n", series(1000));
    api.create("long").await.run(&fill).await;
    let before = peak_mib(&cluster, "gateway-1");
    let (mut dump, mut bytes) = (Api::send(api.request("GET", "/db/long/dump")).await.unwrap(), 0);
    while bytes < 20 * name.len() {
        bytes += dump.chunk().await.unwrap().unwrap().len();
    }
    let grown = peak_mib(&cluster, "gateway-1") - before;
    assert!(grown < 256, "the gateway grew by {grown} MiB");
}

#[tokio::test]
async fn unread_management_answers_draw_on_their_teams_share() {
    let cluster = start(&["--node-option", "gateway=--client-stall-ms=600000"]).await;
    let red = team(&cluster, "red").await;
    red.create("empty").await;
    // As JSON it takes 30 MiB, so a share has room for eight.
    red.create("long").await.run(&format!("CREATE VIEW v AS SELECT '{}'", "\u{1}".repeat(5 << 20))).await;
    let diff = || Api::send(red.request("GET", "/api/v1/databases/long/diff?against=empty"));
    let mut unread = Vec::new();
    while let Ok(answer) = diff().await {
        unread.push(answer);
        assert!(unread.len() <= 8, "the gateway holds more than the team's share");
    }
    assert!(!unread.is_empty());
    assert_eq!(diff().await.unwrap_err().status, 429);
    assert_eq!(Api::send(red.request("GET", "/db/long/dump")).await.unwrap_err().status, 429);
    drop(unread);
    eventually("the share is free again", async || diff().await.is_ok()).await;
}

#[tokio::test]
async fn reads_of_many_rows_keep_their_turns_while_the_catalog_is_slow() {
    let cluster = start(&[]).await;
    let (api, members) = (cluster.api(), cluster.names("catalog"));
    members.iter().for_each(|member| cluster.pause(member));
    let paths = ["migrations", "databases?limit=1000"].repeat(3);
    let mut reads = FuturesUnordered::from_iter(paths.iter().map(|path| api.call("GET", path, Value::Null)));
    let first = reads.next().await.unwrap().unwrap_err();
    members.iter().for_each(|member| cluster.resume(member));
    assert_eq!(first.status, 429, "{first:?}");
}

#[tokio::test]
async fn slow_downloads_keep_no_turn_at_preparing_one() {
    let cluster = start(&["--node-option", "gateway=--client-stall-ms=600000"]).await;
    let red = team(&cluster, "red").await;
    let database = red.create("app").await;
    database.run("CREATE TABLE t (x); INSERT INTO t VALUES (zeroblob(24000000))").await;
    let mut unread = Vec::new();
    for _ in 0..9 {
        // Pulls of one position would share a spool.
        database.run("INSERT INTO t VALUES (1)").await;
        for (method, path) in [("POST", "/db/app/pull-updates"), ("GET", "/api/v1/databases/app/file")] {
            unread.push(Api::send(red.request(method, path)).await.expect(path));
        }
    }
}

#[tokio::test]
async fn a_query_on_each_database_holds_little_more_than_its_lines() {
    let cluster = start(&[]).await;
    let red = &team(&cluster, "red").await;
    // It widens on the small answers, and then meets the large ones together.
    let length = |at| if at < 20 { 1 } else { 400_000 };
    futures::future::join_all((0..60).map(async |at| {
        red.create(&format!("d{at:02}"))
            .await
            .run(&format!("CREATE TABLE t AS SELECT {} x", length(at)))
            .await
    }))
    .await;
    let before = peak_mib(&cluster, "gateway-1");
    let query = json!({"sql": "SELECT value % 10 AS n FROM t, generate_series(1, t.x)", "prefix": "d"});
    let answer = Api::send(red.request("POST", "/api/v1/queries").json(&query)).await.unwrap();
    let answer = answer.text().await.unwrap();
    let grown = peak_mib(&cluster, "gateway-1") - before;
    assert!(grown < 400, "the gateway grew by {grown} MiB");
    let mut lines = Vec::from_iter(answer.lines());
    assert_eq!((lines.pop(), lines.len()), (Some(r#"{"done":true}"#), 60));
    lines.sort();
    for (at, line) in lines.into_iter().enumerate() {
        let rows = Vec::from_iter((1..=length(at)).map(|value| format!("[{}]", value % 10))).join(",");
        let right = format!(r#"{{"database":"d{at:02}","position":1,"columns":["n"],"rows":[{rows}]}}"#);
        assert!(line == right, "{}", &line[..line.len().min(100)]);
    }
}

#[tokio::test]
async fn the_names_of_its_columns_count_towards_a_lines_limit() {
    let cluster = start(&[]).await;
    let red = &team(&cluster, "red").await;
    // As JSON each name takes 6 MiB.
    red.create("d").await.run(&format!("CREATE TABLE t AS SELECT 1 AS [{}]", "\u{1}".repeat(1 << 20))).await;
    let line = async |columns: usize| {
        let query = json!({"sql": format!("SELECT {} FROM t", vec!["*"; columns].join(",")), "prefix": "d"});
        let answer = Api::send(red.request("POST", "/api/v1/queries").json(&query)).await.unwrap();
        serde_json::from_str::<Value>(answer.text().await.unwrap().lines().next().unwrap()).unwrap()
    };
    assert_eq!(line(1).await["rows"], json!([[1]]));
    assert_eq!(line(22).await["code"], "TOO_LARGE");
}

#[tokio::test]
async fn a_schema_cannot_outgrow_what_an_export_gathers() {
    let cluster = start(&[]).await;
    let api = cluster.api();
    let database = api.create("long").await;
    let view = |at| format!("CREATE VIEW v{at} AS SELECT /* {} */ 1", "x".repeat(23_000_000));
    for at in 0..2 {
        database.run(&view(at)).await;
    }
    let refusal = database.stream().execute(&view(2), &[]).await.expect_err("it is stored");
    assert!(refusal.code == "SQLITE_FULL" && refusal.message.contains("over 64 MiB"), "{refusal:?}");
    Api::send(api.request("GET", "/api/v1/databases/long/file")).await.unwrap();
}
