//! Monthly budgets, and the admin's block.

use std::time::Instant;

use serde_json::{Value, json};
use tidewell_testkit::{Api, Cluster, Database, eventually};

use super::{refused, second_gateway, with_new_token};
use crate::abandoned::count;
use crate::{start, succeeds};

pub(super) async fn team_with_shop(cluster: &Cluster, quota: Value) -> (Api, Database) {
    let team = with_new_token(&cluster.api(), "teams", json!({"name": "red", "quota": quota})).await;
    let shop = team.create("shop").await;
    shop.run("CREATE TABLE t (n)").await;
    (team, shop)
}

async fn set_quota(cluster: &Cluster, quota: Value) {
    cluster.api().call("PUT", "teams/red/quota", quota).await.unwrap();
}

async fn until_refused(database: &Database, sql: &str, code: &str) {
    eventually(code, async || database.script(sql).await.is_err_and(|it| it.code == code)).await;
}

async fn require_blocked(team: &Api, name: &str) {
    let database = team.database(name);
    refused(database.script("SELECT 1").await, 409, "BLOCKED");
    refused(database.replica(None).script("SELECT 1").await, 409, "BLOCKED");
    refused(team.export(name).await, 409, "BLOCKED");
    for (method, path) in [("GET", "dump"), ("GET", "export/1"), ("GET", "changes"), ("POST", "pull-updates")]
    {
        refused(Api::send(team.request(method, &format!("/db/{name}/{path}"))).await, 409, "BLOCKED");
    }
}

#[tokio::test]
async fn only_the_admin_lifts_a_block_which_splits_no_transaction_and_wakes_nothing() {
    let cluster = start(&[]).await;
    let (admin, (team, shop)) = (cluster.api(), team_with_shop(&cluster, json!({})).await);
    team.create("idle").await;
    team.post("databases", json!({"name": "preview", "from": {"database": "shop"}})).await;
    shop.replica(None).run("SELECT 1").await;
    let mut open = shop.stream();
    open.rows("BEGIN").await;
    open.rows("INSERT INTO t VALUES (1)").await;

    refused(team.call("POST", "teams/red/block", json!({})).await, 403, "FORBIDDEN");
    succeeds(&mut cluster.command(&["teams", "block", "red"])).await;
    require_blocked(&team, "shop").await;
    require_blocked(&team, "idle").await;
    open.rows("INSERT INTO t VALUES (2)").await;
    open.rows("COMMIT").await;
    assert_eq!(open.execute("SELECT 1", &[]).await.unwrap_err().code, "BLOCKED");
    for copy in [false, true] {
        let new = json!({"name": "way-out", "from": {"database": "shop", "copy": copy}});
        refused(team.call("POST", "databases", new).await, 409, "BLOCKED");
    }
    refused(team.call("POST", "databases/preview/reset", json!({})).await, 409, "BLOCKED");
    refused(team.call("DELETE", "teams/red/block", json!(null)).await, 403, "FORBIDDEN");
    admin.call("PUT", "teams/red/quota?merge=false", json!({})).await.unwrap();
    assert_eq!(team.get("account").await["blocked"], true);
    assert_eq!(team.show("idle").await["term"], 0);
    admin.create("elsewhere").await.run("SELECT 1").await;

    succeeds(&mut cluster.command(&["teams", "unblock", "red"])).await;
    assert_eq!(shop.rows("SELECT n FROM t").await, json!([[1], [2]]));
    shop.replica(None).run("SELECT 1").await;
}

#[tokio::test]
async fn a_request_that_ends_an_open_transaction_begins_no_other_past_a_block() {
    let cluster = start(&[]).await;
    let (admin, (team, shop)) = (cluster.api(), team_with_shop(&cluster, json!({})).await);
    let mut open = shop.stream();
    open.rows("BEGIN").await;
    open.rows("INSERT INTO t VALUES ('open')").await;
    admin.post("teams/red/block", json!({})).await;
    let write = "INSERT INTO t VALUES ('new')";
    let chain = ["COMMIT", "PRAGMA foreign_keys = ON", write, "SELECT 1", "BEGIN", write];
    let requests = chain.map(|sql| json!({"type": "execute", "stmt": {"sql": sql}}));
    let body = json!({"baton": open.baton, "requests": requests});
    let answer = Api::send(team.request("POST", "/db/shop/v3/pipeline").json(&body)).await.unwrap();
    let answer: Value = answer.json().await.unwrap();
    let codes = Vec::from_iter((0..chain.len()).map(|at| answer["results"][at]["error"]["code"].as_str()));
    // The last would fail even if the block were lifted just before it.
    let (blocked, forfeited) = (Some("BLOCKED"), Some("TRANSACTION_ABORTED"));
    assert_eq!(codes, [None, None, blocked, blocked, blocked, forfeited]);

    admin.call("DELETE", "teams/red/block", json!(null)).await.unwrap();
    assert_eq!(shop.rows("SELECT n FROM t").await, json!([["open"]]));
}

#[tokio::test]
async fn a_budget_of_rows_stops_one_long_request_whose_rows_count_once() {
    const STATEMENTS: usize = 20_000;
    let cluster = start(&[]).await;
    let (team, shop) = team_with_shop(&cluster, json!({"monthly": {"rows_written": 20}})).await;
    let error =
        shop.script(&format!("INSERT INTO t {};", count(100_000)).repeat(STATEMENTS)).await.unwrap_err();
    assert_eq!(error.code, "BLOCKED");
    set_quota(&cluster, json!({"monthly": {"rows_written": null, "rows_read": 1000}})).await;
    let written = team.get("databases/shop/usage").await["rows_written"].clone();
    assert_eq!(shop.value("SELECT count(*) FROM t").await, written);

    let read = format!("SELECT ({}), sum(n) FROM t;", count(100_000));
    assert_eq!(shop.replica(None).script(&read.repeat(STATEMENTS)).await.unwrap_err().code, "BLOCKED");
}

#[tokio::test]
async fn a_teams_budget_stops_all_its_databases_and_nothing_gives_it_back() {
    let cluster = start(&["--gateways", "2"]).await;
    let (team, shop) = team_with_shop(&cluster, json!({})).await;
    let quiet = team.create("quiet").await;
    quiet.run("SELECT 1").await;
    team.create("spender").await.run("CREATE TABLE t (n); INSERT INTO t VALUES (1), (2), (3)").await;
    team.erase("spender").await;
    succeeds(&mut cluster.command(&["teams", "quota", "red", "--monthly-rows-written", "10"])).await;
    let account = team.get("account").await;
    let left = json!({"cpu_ms": null, "rows_read": null, "rows_written": 7, "bytes_written": null, "bytes_sent": null});
    assert_eq!(account["monthly_left"], left);
    assert!(account["quota_reset_at"].as_str().unwrap().contains("-01T00:00:00"), "{account}");

    until_refused(&shop, "INSERT INTO t VALUES (1)", "BLOCKED").await;
    until_refused(&quiet, "SELECT 1", "BLOCKED").await;
    require_blocked(&team, "shop").await;
    team.erase("shop").await;
    team.create("fresh").await;
    let other = second_gateway(&cluster).with_token(&team.token);
    require_blocked(&other, "fresh").await;
    assert_eq!(team.get("account").await["monthly_left"]["rows_written"], 0);

    set_quota(&cluster, json!({"monthly": {"rows_written": 1_000_000}})).await;
    quiet.run("SELECT 1").await;
    set_quota(&cluster, json!({"monthly": {"bytes_sent": 100_000}})).await;
    other.database("fresh").run("CREATE TABLE t (n)").await;
    eventually("exports spend it", async || {
        other.export("fresh").await.is_err_and(|it| it.code == "BLOCKED")
    })
    .await;
    set_quota(&cluster, json!({"monthly": {"bytes_sent": null}})).await;
    other.export("fresh").await.unwrap();
    assert_eq!(team.get("account").await["quota"]["monthly"]["rows_written"], 1_000_000);
}

#[tokio::test]
async fn a_databases_own_budget_outlasts_a_reset_and_stops_an_endless_transaction() {
    let cluster = start(&[]).await;
    let (team, shop) = team_with_shop(&cluster, json!({})).await;
    let new = json!({"name": "preview", "from": {"database": "shop"}, "monthly": {"rows_written": 5}});
    team.post("databases", new).await;
    let preview = team.database("preview");
    until_refused(&preview, "INSERT INTO t VALUES (1)", "BLOCKED").await;
    team.post("databases/preview/reset", json!({})).await;
    require_blocked(&team, "preview").await;
    assert_eq!(team.show("preview").await["monthly_left"]["rows_written"], 0);
    shop.run("SELECT 1").await;

    let configure =
        ["db", "configure", "preview.red", "--monthly-rows-written", "none", "--monthly-cpu-ms", "500"];
    succeeds(&mut cluster.command(&configure)).await;
    let mut open = preview.stream();
    open.rows("BEGIN").await;
    open.rows("INSERT INTO t VALUES (1)").await;
    let endless = "WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i FROM n) SELECT count(*) FROM n";
    assert_eq!(open.execute(endless, &[]).await.unwrap_err().code, "BLOCKED");
    team.call("PATCH", "databases/preview", json!({"monthly": null})).await.unwrap();
    assert_eq!(preview.value("SELECT count(*) FROM t").await, 0);
}

#[tokio::test]
async fn a_looping_client_stops_within_the_overshoot_across_a_fail_over() {
    const BUDGET: u64 = 400;
    let cluster = start(&[]).await;
    let (team, shop) = team_with_shop(&cluster, json!({"monthly": {"rows_written": BUDGET}})).await;
    let (mut written, mut spent_at) = (0, None);
    eventually("it is stopped", async || match shop.script("INSERT INTO t VALUES (1)").await {
        Ok(_) => {
            written += 1;
            if written == BUDGET / 2 {
                cluster.kill(&team.compute_of("shop").await).await;
            }
            spent_at = spent_at.or((written == BUDGET).then(Instant::now));
            false
        }
        Err(failure) => failure.code == "BLOCKED",
    })
    .await;
    // Its pace is at most one row in 25 ms, and there has been one crash.
    assert!((BUDGET - 1..=BUDGET + 2 * 200).contains(&written), "{written}");
    eprintln!("{written} rows, {:?} past the budget", spent_at.map(|at| at.elapsed()));
}

#[tokio::test]
async fn without_the_catalog_a_database_goes_on_until_its_allowance_is_spent() {
    let cluster = start(&[]).await;
    let admin = cluster.api();
    admin.post("databases", json!({"name": "shop", "monthly": {"rows_written": 10_000}})).await;
    let shop = admin.database("shop");
    shop.run("CREATE TABLE t (n)").await;
    let members = cluster.names("catalog");
    members.iter().for_each(|member| cluster.pause(member));
    let insert = |rows| {
        format!(
            "WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i FROM n LIMIT {rows}) INSERT INTO t SELECT i FROM n"
        )
    };
    let mut rows = 0;
    let failure = loop {
        match shop.script(&insert(50)).await {
            Ok(_) => rows += 50,
            Err(failure) => break failure,
        }
        // 1,000 rows a second.
        tokio::time::sleep(std::time::Duration::from_millis(50)).await;
    };
    members.iter().for_each(|member| cluster.resume(member));
    assert!(failure.code == "UNAVAILABLE" && (8000..15_000).contains(&rows), "{failure:?} after {rows} rows");
    until_refused(&shop, &insert(1000), "BLOCKED").await;
}

#[tokio::test]
async fn a_quota_bounds_settings() {
    let cluster = start(&[]).await;
    let (team, _) =
        team_with_shop(&cluster, json!({"idle_timeout_ms": 60_000, "history_ms": 3_600_000})).await;
    assert_eq!(team.show("shop").await["history_ms"], 3_600_000);
    for (field, most) in [("idle_timeout_ms", 60_000), ("history_ms", 3_600_000)] {
        refused(team.call("PATCH", "databases/shop", json!({field: most + 1})).await, 403, "QUOTA_EXCEEDED");
        refused(
            team.call("POST", "databases", json!({"name": "a", field: most + 1})).await,
            403,
            "QUOTA_EXCEEDED",
        );
        team.call("PATCH", "databases/shop", json!({field: most})).await.unwrap();
    }
    refused(team.call("PATCH", "databases/shop", json!({"monthly": {"rows": 1}})).await, 400, "BAD_REQUEST");
}
