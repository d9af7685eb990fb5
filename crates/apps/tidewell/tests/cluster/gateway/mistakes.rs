//! Undeleting, protection against deletion, and the audit log.

use serde_json::{Value, json};
use tidewell_testkit::{Api, eventually};

use crate::{fails, start, succeeds};

async fn delete(api: &Api, name: &str) -> String {
    let id = api.show(name).await["id"].as_str().unwrap().to_owned();
    api.call("DELETE", &format!("databases/{name}"), Value::Null).await.unwrap();
    id
}

async fn deleted(api: &Api) -> Vec<String> {
    let list = api.get("deleted").await;
    list["deleted"].as_array().unwrap().iter().map(|it| it["name"].as_str().unwrap().to_owned()).collect()
}

async fn team(admin: &Api, body: Value) -> Api {
    admin.with_token(admin.post("teams", body).await["token"].as_str().unwrap())
}

#[tokio::test]
async fn a_deleted_database_comes_back_with_every_commit_its_history_and_its_tokens() {
    let cluster = start(&["--gateways", "2"]).await;
    let api = cluster.api();
    api.create("shop").await.run("CREATE TABLE t AS SELECT 1 AS x").await;
    let token = api.post("databases/shop/tokens", json!({"access": "read_write"})).await;
    let user = Api::new(&cluster.manifest().gateways[1], token["token"].as_str().unwrap()).database("shop");
    cluster.store().set_faults(json!({"put_error_rate": 1.0, "put_error_keys": "db/"})).await;
    user.run("INSERT INTO t VALUES (2)").await;
    assert_eq!(user.replica(Some(2)).value("SELECT count(*) FROM t").await, 2);
    // Its compute is out of reach, and its last commit is only in the log.
    let compute = api.compute_of("shop").await;
    let id = api.show("shop").await["id"].as_str().unwrap().to_owned();
    cluster.pause(&compute);
    api.call("DELETE", "databases/shop", Value::Null).await.unwrap();
    cluster.resume(&compute);
    assert_eq!(user.execute("INSERT INTO t VALUES (3)", &[]).await.unwrap_err().status, 404);
    assert_eq!(api.get("databases").await["databases"], json!([]));
    cluster.store().set_faults(json!({"put_error_rate": 0.0})).await;

    api.create("shop").await;
    let path = format!("deleted/{id}/undelete");
    assert_eq!(api.call("POST", &path, Value::Null).await.unwrap_err().code, "NAME_TAKEN");
    api.erase("shop").await;
    assert_eq!(api.post(&path, Value::Null).await["position"], 2);
    assert_eq!(user.rows("SELECT x FROM t").await, json!([[1], [2]]));
    api.post("databases/shop/restore", json!({"position": 1})).await;
    assert_eq!(user.rows("SELECT x FROM t").await, json!([[1]]));
    assert!(deleted(&api).await.is_empty());
}

#[tokio::test]
async fn a_deleted_database_is_erased_only_on_request_or_at_the_end_of_its_window() {
    let cluster = start(&[]).await;
    let admin = cluster.api();
    let red =
        team(&admin, json!({"name": "red", "quota": {"databases": 1, "stored_bytes": 5_000_000}})).await;
    let mut ids = Vec::new();
    for name in ["a", "b", "c"] {
        red.create(name).await.run("CREATE TABLE t AS SELECT randomblob(1000000)").await;
        red.suspend(name).await;
        ids.push(delete(&red, name).await);
    }
    assert_eq!(deleted(&red).await, ["a", "b", "c"], "together they store more than the quota");
    let blue = team(&admin, json!({"name": "blue"})).await;
    assert!(deleted(&blue).await.is_empty());
    let path = format!("deleted/{}", ids[1]);
    assert_eq!(blue.call("DELETE", &path, Value::Null).await.unwrap_err().status, 404);
    red.call("DELETE", &path, Value::Null).await.unwrap();

    red.post("databases", json!({"name": "brief", "history_ms": 500})).await;
    let refusal = red.call("POST", &format!("deleted/{}/undelete", ids[2]), Value::Null).await.unwrap_err();
    assert_eq!(refusal.code, "QUOTA_EXCEEDED");
    delete(&red, "brief").await;
    eventually("its window ends", async || deleted(&admin).await == ["a", "c"]).await;
    red.post(&format!("deleted/{}/undelete", ids[0]), Value::Null).await;
    assert_eq!(red.database("a").value("SELECT count(*) FROM t").await, 1);
}

#[tokio::test]
async fn the_command_line_protects_deletes_and_undeletes() {
    let cluster = start(&[]).await;
    let run = |line: &str| cluster.command(&line.split(' ').collect::<Vec<_>>());
    succeeds(&mut run("db create shop --delete-protection")).await;
    fails(&mut run("db delete shop"), "delete_protection").await;
    fails(&mut run("db delete shop --erase"), "delete_protection").await;
    succeeds(&mut run("db configure shop --delete-protection false")).await;
    succeeds(&mut run("db delete shop")).await;
    assert!(succeeds(&mut run("db deleted")).await.contains("shop"));
    succeeds(&mut run("db undelete shop --as store")).await;
    succeeds(&mut run("db delete store")).await;
    succeeds(&mut run("db erase store")).await;
    fails(&mut run("db undelete store"), "no deleted database").await;
    assert!(succeeds(&mut run("audit")).await.contains("/api/v1/databases/store"));
}

#[tokio::test]
async fn each_team_sees_the_calls_on_its_own_databases() {
    let cluster = start(&[]).await;
    let admin = cluster.api();
    let (red, blue) =
        (team(&admin, json!({"name": "red"})).await, team(&admin, json!({"name": "blue"})).await);
    let calls = async |api: &Api| {
        let (mut all, mut after) = (Vec::new(), Some(String::new()));
        while let Some(last) = after {
            let page = api.get(&format!("audit?limit=2&after={last}")).await;
            let line = |it: &Value| format!("{} {} {} {}", it["by"], it["method"], it["path"], it["status"]);
            all.extend(page["calls"].as_array().unwrap().iter().map(|it| line(it).replace('"', "")));
            after = page["next"].as_str().map(String::from);
        }
        all
    };
    red.create("shop").await;
    red.export("shop").await.unwrap();
    red.show("shop").await;
    blue.call("DELETE", "databases/shop", Value::Null).await.unwrap_err();
    delete(&admin, "shop").await;
    let expected = [
        "admin POST /api/v1/teams 201",
        "team POST /api/v1/databases 201",
        "team GET /api/v1/databases/shop/file 200",
        "admin DELETE /api/v1/databases/shop 204",
    ];
    eventually("every status is recorded", async || calls(&red).await == expected).await;
    assert_eq!(calls(&blue).await, [expected[0], "team DELETE /api/v1/databases/shop 404"]);
    assert_eq!(calls(&admin).await.len(), 6);
    assert_eq!(blue.call("GET", "audit?team=red", Value::Null).await.unwrap_err().status, 403);
}
