//! What a database and its team are billed for.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use serde_json::json;
use tidewell_testkit::{Api, eventually};

use super::with_new_token;
use crate::start;

#[tokio::test]
async fn usage_is_what_the_client_did_in_totals_hours_and_csv() {
    let cluster = start(&[]).await;
    let admin = cluster.api();
    admin.create("other").await.run("CREATE TABLE t (n)").await;
    admin.suspend("other").await;
    let team = with_new_token(&admin, "teams", json!({"name": "red"})).await;
    let shop = team.create("shop").await;
    let mut busy = Duration::ZERO;
    for _ in 0..3 {
        let started = std::time::Instant::now();
        shop.run("CREATE TABLE IF NOT EXISTS t (b); INSERT INTO t VALUES (randomblob(100000))").await;
        busy += started.elapsed();
        tokio::time::sleep(Duration::from_millis(500)).await;
        team.suspend("shop").await;
    }

    let totals = team.get("databases/shop/usage").await;
    let total = |field: &str| totals[field].as_u64().unwrap();
    assert_eq!(total("rows_written"), 3);
    assert_eq!((total("wakes"), total("commits")), (3, 4));
    assert!((1..=busy.as_millis() as u64 + 100).contains(&total("active_ms")), "{totals} in {busy:?}");
    assert!(
        (300_000..400_000).contains(&total("bytes_written")) && total("stored_bytes") > 300_000,
        "{totals}"
    );
    for (api, query, commits) in
        [(&team, "", 4), (&admin, "team=red", 4), (&admin, "database=other", 1), (&admin, "", 5)]
    {
        let hours = api.get(&format!("usage?{query}")).await["hours"].take();
        let hours = hours.as_array().unwrap().iter();
        assert_eq!(hours.map(|hour| hour["commits"].as_u64().unwrap()).sum::<u64>(), commits, "{query}");
    }
    let csv = Api::send(team.request("GET", "/api/v1/usage?format=csv")).await.unwrap().text().await.unwrap();
    let rows: Vec<Vec<&str>> = csv.lines().map(|line| line.split(',').collect()).collect();
    assert_eq!(
        rows[0][..7],
        ["hour", "active_ms", "cpu_ms", "wakes", "commits", "bytes_written", "stored_bytes"]
    );
    assert_eq!(
        BTreeSet::from_iter(rows[0][1..].iter().copied()),
        totals.as_object().unwrap().keys().map(|it| &it[..]).collect()
    );
    assert!(total("awake_ms") >= 1500, "{totals}");
    assert_eq!(
        rows[1..].iter().map(|row| row[5].parse::<u64>().unwrap()).sum::<u64>(),
        total("bytes_written")
    );
    let past = team.get("usage?from=2020-01-01T00:00:00+01:00&to=2020-01-02T00:00:00Z").await;
    assert_eq!(past, json!({"hours": []}));
}

#[tokio::test]
async fn usage_counts_once_however_often_it_is_read_and_outlives_a_deletion() {
    let cluster = start(&[]).await;
    let team = with_new_token(&cluster.api(), "teams", json!({"name": "red"})).await;
    team.post("databases", json!({"name": "shop", "idle_timeout_ms": 600_000})).await;
    let shop = team.database("shop");
    shop.run("CREATE TABLE t (n)").await;
    for commits in 2..5 {
        shop.run("INSERT INTO t VALUES (1)").await;
        let is_counted = async || team.get("databases/shop/usage").await["commits"] == commits;
        eventually("an awake database's totals are current", is_counted).await;
        assert_eq!(billed_commits(&team).await, commits);
    }
    shop.run("INSERT INTO t VALUES (1)").await;
    team.delete("shop").await;
    assert_eq!(billed_commits(&team).await, 5);
}

#[tokio::test]
async fn an_erasure_that_meets_a_suspend_drops_no_usage() {
    let cluster = start(&[]).await;
    let team = with_new_token(&cluster.api(), "teams", json!({"name": "red"})).await;
    for round in 0..20 {
        let (name, before) = (format!("db-{round}"), billed_commits(&team).await);
        team.create(&name).await.run("CREATE TABLE t (n)").await;
        let (path, began) = (format!("databases/{name}/suspend"), Instant::now());
        let erase = async {
            tokio::time::sleep(Duration::from_millis(round % 4)).await;
            team.erase(&name).await;
        };
        _ = tokio::join!(team.call("POST", &path, json!({})), erase);
        // An erasure gives up on a compute that takes longer to answer.
        if began.elapsed() < Duration::from_millis(500) {
            assert_eq!(billed_commits(&team).await, before + 1, "in round {round}");
        }
    }
}

#[tokio::test]
async fn one_call_gives_the_totals_of_each_team_or_database() {
    let cluster = start(&[]).await;
    let admin = cluster.api();
    let red = with_new_token(&admin, "teams", json!({"name": "red"})).await;
    let blue = with_new_token(&admin, "teams", json!({"name": "blue"})).await;
    for (team, name, commits) in [(&red, "a", 1), (&red, "gone", 2), (&red, "erased", 4), (&blue, "a", 8)] {
        team.create(name).await.run(&"CREATE TABLE t (n); DROP TABLE t;".repeat(commits)).await;
        team.suspend(name).await;
    }
    let each = red.get("databases/a/usage").await["commits"].as_u64().unwrap();
    red.delete("gone").await;
    red.erase("erased").await;
    let commits = async |api: &Api, query: &str| {
        let totals = api.get(&format!("usage?{query}")).await["totals"].take();
        let entry = |it: &serde_json::Value| {
            (it["name"].as_str().unwrap().into(), json!(it["commits"].as_u64().unwrap() / each))
        };
        serde_json::Value::Object(totals.as_array().unwrap().iter().map(entry).collect())
    };
    assert_eq!(commits(&admin, "by=team").await, json!({"red": 7, "blue": 8}));
    assert_eq!(commits(&red, "by=team").await, json!({"red": 7}));
    assert_eq!(commits(&red, "by=database").await, json!({"a": 1, "gone": 2, "(erased)": 4}));
    assert_eq!(
        commits(&admin, "by=database").await,
        json!({"a.red": 1, "gone.red": 2, "(erased)": 4, "a.blue": 8})
    );
    assert_eq!(
        commits(&admin, "by=team&from=2020-01-01T00:00:00Z&to=2020-02-01T00:00:00Z").await,
        json!({"red": 0, "blue": 0})
    );
    assert!(red.call("GET", "usage?by=database&team=blue", json!(null)).await.is_err());
    let csv = crate::succeeds(&mut cluster.command(&["usage", "--by", "team", "--csv"])).await;
    assert_eq!(
        Vec::from_iter(csv.lines().map(|line| line.split(',').next().unwrap())),
        ["name", "blue", "red"]
    );
}

#[tokio::test]
async fn the_lines_of_an_invoice_add_up_to_its_total() {
    let cluster = start(&[]).await;
    let red = with_new_token(&cluster.api(), "teams", json!({"name": "red"})).await;
    red.create("template").await.run("CREATE TABLE t AS SELECT randomblob(1000000)").await;
    red.evict("template").await;
    for name in ["a", "b", "c", "d", "e"] {
        red.post("databases", json!({"name": name, "from": {"database": "template"}})).await;
        red.database(name).run("SELECT 1").await;
        red.suspend(name).await;
    }
    red.erase("template").await;
    let sums = async |by| {
        let lines = red.get(&format!("usage?by={by}")).await["totals"].take();
        let sum =
            |figure| lines.as_array().unwrap().iter().map(|it| it[figure].as_u64().unwrap()).sum::<u64>();
        tidewell_gateway::USAGE_FIGURES.map(sum)
    };
    let (total, lines) = loop {
        let (total, lines) = (sums("team").await, sums("database").await);
        if total == sums("team").await {
            break (total, lines);
        }
    };
    assert_eq!(lines, total);
}

async fn billed_commits(team: &Api) -> u64 {
    let hours = team.get("usage").await["hours"].take();
    hours.as_array().unwrap().iter().map(|hour| hour["commits"].as_u64().unwrap()).sum()
}

#[tokio::test]
async fn a_request_that_a_suspend_sends_round_again_counts_once() {
    let cluster = start(&[]).await;
    let api = cluster.api();
    let shop = api.create("shop").await;
    shop.run("CREATE TABLE t (n)").await;
    // It takes minutes on a snapshot without a row, and no time on one with it.
    let query = "WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i FROM n WHERE i NOT IN t LIMIT 200000)
        SELECT count(*) FROM n;";
    let script = format!("BEGIN; {} COMMIT", query.repeat(5000));
    tokio::join!(shop.run(&script), async {
        let is_busy = async || api.get("databases/shop/usage").await["cpu_ms"].as_u64() > Some(200);
        eventually("it has its snapshot", is_busy).await;
        shop.run("INSERT INTO t VALUES (1)").await;
        api.suspend("shop").await;
    });
    api.suspend("shop").await;
    let usage = api.get("databases/shop/usage").await;
    assert_eq!(json!([usage["requests"], usage["errors"], usage["rows_written"]]), json!([3, 0, 1]));
}
