//! What a gateway does for a tenant's feeds, shapes and pulls stays within that tenant's shares.

use std::time::Duration;

use futures::future::join_all;
use serde_json::{Value, json};
use tidewell_testkit::{Api, Database, Failure, eventually};
use tokio::time::timeout;

use super::{cpu_ticks, peak_mib, send_head, series, team, until_read};
use crate::start;

const PATIENT: [&str; 2] = ["--node-option", "gateway=--client-stall-ms=600000"];
const HASTY: [&str; 2] = ["--node-option", "gateway=--hold-ms=5000"];
const SMALL: [&str; 2] = ["--node-option", "gateway=--memory-mb=1024"];

async fn followed(api: &Api, name: &str, script: &str) -> Database {
    api.post("databases", json!({"name": name, "row_changes": true})).await;
    api.database(name).run(script).await;
    api.database(name)
}

async fn get(api: &Api, path: &str) -> Result<Value, Failure> {
    Ok(Api::send(api.request("GET", path)).await?.json().await.unwrap())
}

#[tokio::test]
async fn unread_pulls_of_a_database_with_no_team_refuse_no_other() {
    let cluster = start(&[PATIENT, HASTY].concat()).await;
    let (api, fill) = (cluster.api(), "CREATE TABLE t (x); INSERT INTO t VALUES (zeroblob(8000000))");
    let busy = followed(&api, "busy", fill).await;
    followed(&api, "other", fill).await;
    let pull = |name| Api::send(api.request("POST", &format!("/db/{name}/pull-updates")));
    let mut unread = Vec::new();
    while let Ok(answer) = pull("busy").await {
        unread.push(answer);
        assert!(unread.len() <= 17, "one database holds more than a team's share");
        // Pulls of one position would share their memory.
        busy.run("INSERT INTO t VALUES (1)").await;
    }
    pull("other").await.unwrap();
}

#[tokio::test]
async fn followers_that_hang_up_leave_no_loads_of_their_schema_behind() {
    let cluster = start(&[]).await;
    let red = team(&cluster, "red").await;
    let columns = Vec::from_iter((0..20).map(|number| format!("c{number} DEFAULT {number}"))).join(",");
    let tables = String::from_iter((0..2000).map(|number| format!("CREATE TABLE t{number} ({columns});")));
    followed(&red, "wide", &format!("BEGIN; {tables} COMMIT")).await;
    let before = peak_mib(&cluster, "gateway-1");
    for _ in 0..6 {
        let paths = Vec::from_iter((1..=16).map(|limit| format!("/db/wide/changes?limit={limit}")));
        join_all(paths.iter().map(|path| timeout(Duration::from_millis(500), get(&red, path)))).await;
    }
    let grown = peak_mib(&cluster, "gateway-1") - before;
    assert!(grown < 256, "the gateway grew by {grown} MiB");
    let snapshot = get(&red, "/db/wide/changes?limit=10000").await.unwrap();
    assert_eq!(snapshot["transactions"][0]["changes"].as_array().unwrap().len(), 2000);
}

#[tokio::test]
async fn a_shapes_scans_count_as_rows_and_cpu_and_spend_the_budget() {
    let cluster = start(&[]).await;
    let red = team(&cluster, "red").await;
    followed(&red, "shop", &format!("CREATE TABLE t (x); {} INSERT INTO t SELECT i FROM n", series(5000)))
        .await;
    red.suspend("shop").await;
    let usage = async || red.get("databases/shop/usage").await;
    let figure = |usage: &Value, name: &str| usage[name].as_u64().unwrap();
    let (before, scan) = (usage().await, || get(&red, "/db/shop/v1/shape?table=t&offset=-1&where=x<0"));
    for _ in 0..10 {
        scan().await.unwrap();
    }
    let after = usage().await;
    assert_eq!(figure(&after, "rows_read") - figure(&before, "rows_read"), 50_000);
    assert!(figure(&after, "cpu_ms") > figure(&before, "cpu_ms"));
    let budget = json!({"monthly": {"rows_read": figure(&after, "rows_read") + 20_000}});
    red.call("PATCH", "databases/shop", budget).await.unwrap();
    eventually("the budget stops it", async || scan().await.is_err_and(|it| it.code == "BLOCKED")).await;
}

#[tokio::test]
async fn slow_followers_of_sleeping_databases_keep_no_other_from_being_read() {
    let cluster = start(&HASTY).await;
    let red = team(&cluster, "red").await;
    let fill = format!("CREATE TABLE t (x); {} INSERT INTO t SELECT randomblob(1000) FROM n", series(9000));
    let mut cursors = Vec::new();
    for name in ["a", "b", "c", "d"] {
        let database = followed(&red, name, "CREATE TABLE first (x)").await;
        cursors.push((name, get(&red, &format!("/db/{name}/changes")).await.unwrap()["cursor"].take()));
        database.run(&fill).await;
        red.suspend(name).await;
    }
    // Each goes on until all have had many answers.
    let answers = [(); 4].map(|()| std::cell::Cell::new(0));
    let follow = async |(at, (name, mut cursor)): (usize, (&str, Value))| {
        while answers.iter().any(|it| it.get() < 20) {
            let path = format!("/db/{name}/changes?limit=1&cursor={}", cursor.as_str().unwrap());
            cursor = get(&red, &path).await.unwrap()["cursor"].take();
            answers[at].set(answers[at].get() + 1);
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    join_all(cursors.into_iter().enumerate().map(follow)).await;
}

#[tokio::test]
async fn a_row_that_can_never_fit_is_refused_and_the_rest_keep_within_the_budget() {
    let cluster = start(&[SMALL, PATIENT].concat()).await;
    let row = |mb: u32| {
        format!("CREATE TABLE t (x TEXT); INSERT INTO t VALUES (printf('%.*c', {mb}000000, char(1)))")
    };
    let mut teams = Vec::new();
    for name in ["red", "blue", "green", "black"] {
        teams.push(team(&cluster, name).await);
        followed(&teams[teams.len() - 1], "large", &row(15)).await;
    }
    followed(&teams[0], "giant", &row(40)).await;
    let before = peak_mib(&cluster, "gateway-1");
    for path in ["/db/giant/changes", "/db/giant/v1/shape?table=t&offset=-1"] {
        assert_eq!(get(&teams[0], path).await.unwrap_err().code, "TOO_LARGE");
    }
    // Each answer takes 90 MB. Those that can't get room in time are refused.
    let read = async |(team, limit): (&Api, u32)| {
        let path = format!("/db/large/changes?limit={limit}");
        let mut answer =
            Api::send(team.request("GET", &path)).await.map_err(|it| assert_eq!(it.status, 429))?;
        let mut bytes = 0;
        while let Some(chunk) = answer.chunk().await.unwrap() {
            bytes += chunk.len();
        }
        assert!(bytes > 90_000_000);
        Ok::<_, ()>(())
    };
    let calls = teams.iter().flat_map(|team| (10..13).map(move |limit| (team, limit)));
    assert!(join_all(calls.map(read)).await.iter().any(Result::is_ok));
    let grown = peak_mib(&cluster, "gateway-1") - before;
    assert!(grown < 1024, "the gateway grew by {grown} MiB");
}

#[tokio::test]
async fn a_crowd_of_small_feeds_and_shapes_never_waits_for_the_room_that_it_holds() {
    let cluster = start(&SMALL).await;
    let red = team(&cluster, "red").await;
    let mut paths = Vec::new();
    for name in (0..30).map(|number| format!("shop-{number}")) {
        followed(&red, &name, "CREATE TABLE t (x); INSERT INTO t VALUES (1)").await;
        paths.extend(["changes", "v1/shape?table=t&offset=-1"].map(|call| format!("/db/{name}/{call}")));
    }
    for _ in 0..5 {
        futures::future::try_join_all(paths.iter().map(|path| get(&red, path))).await.unwrap();
    }
}

/// An open bug. Each holds its row while it waits for the room to filter it, which the others' rows have.
#[tokio::test]
#[should_panic(expected = "too many answers with changed rows")]
async fn shapes_whose_giant_rows_fit_one_at_a_time_take_turns() {
    let cluster = start(&[SMALL, HASTY].concat()).await;
    let red = team(&cluster, "red").await;
    followed(&red, "giant", "CREATE TABLE t (x TEXT); INSERT INTO t VALUES (hex(zeroblob(17000000)))").await;
    let names = ["a", "b", "c", "d", "e", "f"];
    for name in names {
        red.post("databases", json!({"name": name, "from": {"database": "giant"}})).await;
    }
    let load = async |name| {
        let shape = red.request("GET", &format!("/db/{name}/v1/shape?table=t&offset=-1"));
        Api::send(shape).await.unwrap().bytes().await.unwrap();
    };
    for _ in 0..10 {
        join_all(names.map(load)).await;
    }
}

#[tokio::test]
async fn a_new_follower_costs_the_same_however_many_wait() {
    let cluster = start(&[]).await;
    let red = team(&cluster, "red").await;
    followed(&red, "shop", "CREATE TABLE t (x)").await;
    red.suspend("shop").await;
    let cursor = get(&red, "/db/shop/changes").await.unwrap()["cursor"].take();
    let path =
        |wait_ms: u32| format!("/db/shop/changes?wait_ms={wait_ms}&cursor={}", cursor.as_str().unwrap());
    let ticks_for_calls = async || {
        let before = cpu_ticks(&cluster, "gateway-1");
        for _ in 0..200 {
            get(&red, &path(20)).await.unwrap();
        }
        cpu_ticks(&cluster, "gateway-1") - before
    };
    let alone = ticks_for_calls().await;
    let mut waiting = Vec::new();
    for _ in 0..500 {
        waiting.push(send_head(&red, &format!("GET {}", path(30_000)), 0).await);
    }
    until_read(&waiting[499]).await;
    let in_a_crowd = ticks_for_calls().await;
    assert!(in_a_crowd < 3 * alone + 20, "{alone} ticks alone, and {in_a_crowd} in a crowd");
}
