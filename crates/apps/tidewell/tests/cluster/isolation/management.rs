//! Management calls do what they were asked to or nothing, and are recorded where they belong.

use std::time::Duration;

use futures::future::join_all;
use serde_json::{Value, json};
use tidewell_testkit::{Api, eventually};

use super::{delete, send_head, team};
use crate::{sqlite_file, start};

async fn calls(api: &Api) -> Vec<Value> {
    api.get("audit").await["calls"].as_array().unwrap().clone()
}

#[tokio::test]
async fn input_that_a_call_would_ignore_is_refused() {
    let cluster = start(&[]).await;
    let api = cluster.api();
    api.create("shop").await;
    for (method, path, body, cause) in [
        ("GET", "databases/shop/file?position=1", Value::Null, "position"),
        ("GET", "databases?prefx=s", Value::Null, "prefix"),
        ("GET", "databases?prefx=", Value::Null, "prefix"),
        ("PUT", "databases/new/file?tema=red", Value::Null, "tema"),
        ("POST", "databases?from=shop", json!({"name": "new"}), "from"),
        ("DELETE", "databases/shop?erase", Value::Null, "erase"),
        ("DELETE", "databases/shop", json!({"erase": true}), "body"),
    ] {
        let refusal = api.call(method, path, body).await.expect_err(path);
        assert!(refusal.status == 400 && refusal.message.contains(cause), "{path}: {refusal:?}");
    }
    assert_eq!(api.get("databases?prefix=&limit=5").await["databases"].as_array().unwrap().len(), 1);
}

#[tokio::test]
async fn a_teams_log_has_the_admins_calls_on_its_databases_and_nothing_of_other_teams() {
    let cluster = start(&[]).await;
    let (admin, red) = (cluster.api(), team(&cluster, "red").await);
    team(&cluster, "secret").await;
    red.create("data").await;
    let undelete = delete(&red, "data").await;
    let before = calls(&red).await.len();
    admin.post(&undelete, json!({})).await;
    admin.export("%64ata").await.unwrap();
    admin.post("databases", json!({"name": "a", "from": {"database": "data"}})).await;
    admin.post("databases", json!({"name": "b", "team": "secret", "from": {"database": "data"}})).await;
    admin.call("POST", "databases", json!({"name": "data", "team": "secret"})).await.unwrap();
    let import = admin.request("PUT", "/api/v1/databases/data/file?team=secret");
    Api::send(import.body(sqlite_file("CREATE TABLE t (x)"))).await.unwrap_err();

    let calls = &calls(&red).await[before..];
    let mut paths: Vec<_> =
        calls.iter().map(|call| &call["path"].as_str().unwrap()["/api/v1/".len()..]).collect();
    paths.sort_unstable();
    assert_eq!(paths, ["databases", "databases", "databases/%64ata/file", &undelete]);
    assert!(!json!(calls).to_string().contains("secret"), "{calls:?}");
}

#[tokio::test]
async fn a_call_on_a_node_is_recorded_though_its_client_hangs_up() {
    let cluster = start(&[]).await;
    let (api, members) = (cluster.api(), cluster.names("catalog"));
    members.iter().for_each(|member| cluster.pause(member));
    let call = send_head(&api, "POST /api/v1/nodes/compute-2/drain", 0).await;
    super::until_read(&call).await;
    tokio::time::sleep(Duration::from_secs(1)).await;
    drop(call);
    tokio::time::sleep(Duration::from_millis(300)).await;
    members.iter().for_each(|member| cluster.resume(member));
    let is_drain = |call: &Value| call["path"] == "/api/v1/nodes/compute-2/drain";
    eventually("it is recorded", async || calls(&api).await.iter().any(is_drain)).await;
}

#[tokio::test]
async fn a_refused_wake_is_told_to_stay_away_for_three_seconds_or_more() {
    let options = ["--node-option=gateway=--wakes-max=1", "--node-option=gateway=--wake-queue-max=1"];
    let cluster = start(&options).await;
    let (api, members) = (cluster.api(), cluster.names("compute"));
    let databases = join_all((0..30).map(async |number| api.create(&format!("db-{number}")).await)).await;
    members.iter().for_each(|member| cluster.pause(member));
    let mut wakes: futures::stream::FuturesUnordered<_> =
        databases.iter().map(|it| it.script("SELECT 1")).collect();
    for _ in 0..20 {
        let refusal = futures::StreamExt::next(&mut wakes).await.unwrap().unwrap_err();
        let hint =
            refusal.message.strip_suffix(" ms").and_then(|it| it.rsplit(' ').next()?.parse::<u32>().ok());
        assert!(refusal.status == 429 && hint.is_some_and(|ms| (3000..=12_000).contains(&ms)), "{refusal:?}");
    }
    members.iter().for_each(|member| cluster.resume(member));
}

#[tokio::test]
async fn a_setting_that_has_been_recorded_is_not_reported_as_refused() {
    let cluster = start(&["--computes", "1"]).await;
    let api = cluster.api();
    api.create("shop").await.run("CREATE TABLE t (x)").await;
    cluster.pause("compute-1");
    let members = cluster.names("catalog");
    let faults = async {
        // The call then waits to tell the compute.
        eventually("it is recorded", async || api.show("shop").await["history_ms"] == 7).await;
        members.iter().for_each(|member| cluster.pause(member));
        cluster.kill("compute-1").await;
    };
    let (outcome, ()) = tokio::join!(api.call("PATCH", "databases/shop", json!({"history_ms": 7})), faults);
    members.iter().for_each(|member| cluster.resume(member));
    assert!(!outcome.is_err_and(|failure| failure.status == 503));
}

#[tokio::test]
async fn a_call_changes_only_the_settings_and_limits_that_it_names() {
    let cluster = start(&[]).await;
    let api = cluster.api();
    let fields = ["idle_timeout_ms", "history_ms", "concurrent_transactions", "delete_protection"];
    let create = async |body| {
        let made = api.post("databases", body).await;
        json!(fields.map(|field| &made[field]))
    };
    let template = json!({"name": "template", "idle_timeout_ms": 9000, "history_ms": 2_000_000_000,
        "concurrent_transactions": true, "delete_protection": true});
    create(template).await;
    for copy in [false, true] {
        let from = json!({"database": "template", "copy": copy});
        let plain = create(json!({"name": format!("plain-{copy}"), "from": from})).await;
        assert_eq!(plain, json!([9000, 2_000_000_000, true, false]));
        let named = json!({"name": format!("named-{copy}"), "from": from, "concurrent_transactions": false});
        assert_eq!(create(named).await, json!([9000, 2_000_000_000, false, false]));
    }
    for verb in ["branch", "copy"] {
        let mut command = cluster.command(&["db", verb, "template", verb, "--history-ms=5"]);
        assert!(command.output().await.unwrap().status.success());
        let shown = api.show(verb).await;
        assert_eq!(json!(fields.map(|field| &shown[field])), json!([9000, 5, true, false]));
    }

    api.post("teams", json!({"name": "red", "quota": {"databases": 1, "stored_bytes": 2, "awake": 3}})).await;
    for (change, left) in [
        (json!({"databases": 4}), json!({"databases": 4, "stored_bytes": 2, "awake": 3})),
        (json!({"awake": null}), json!({"databases": 4, "stored_bytes": 2, "awake": null})),
    ] {
        api.call("PUT", "teams/red/quota", change).await.unwrap();
        assert_eq!(api.get("teams/red").await["quota"], left);
    }
}

#[tokio::test]
async fn a_gateways_own_host_name_is_not_taken_for_a_database() {
    let cluster = start(&[]).await;
    let admin = cluster.api();
    let (bystander, shop) = (admin.create("api").await, admin.create("shop").await);
    let token = admin.post("databases/shop/tokens", json!({"access": "read_write"})).await;
    let write = async |api: &Api| {
        let body = json!({"requests": [{"type": "execute", "stmt": {"sql": "CREATE TABLE t (x)"}}]});
        Api::send(api.request("POST", "/v2/pipeline").header("host", "api.example.com").json(&body)).await
    };
    assert!(write(&admin).await.unwrap_err().message.contains("--domain"));
    write(&admin.with_token(token["token"].as_str().unwrap())).await.unwrap();
    let tables = "SELECT count(*) FROM sqlite_schema";
    assert_eq!((bystander.rows(tables).await, shop.rows(tables).await), (json!([[0]]), json!([[1]])));
}
