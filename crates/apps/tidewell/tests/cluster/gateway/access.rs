//! Tokens, teams, and the ways to name a database.

use std::time::Duration;

use futures::StreamExt;
use serde_json::{Value, json};
use tidewell_testkit::{Api, Failure, eventually};

use super::{execute, refused, second_gateway, with_catalog_silent, with_new_token};
use crate::start;

const NONE: Value = Value::Null;

#[tokio::test]
async fn a_databases_token_opens_only_its_sql_until_it_expires_or_is_revoked() {
    let cluster = start(&["--gateways", "2"]).await;
    let (admin, far) = (cluster.api(), second_gateway(&cluster));
    admin.create("shop").await.run("CREATE TABLE t (n)").await;
    admin.create("bank").await;
    let token = async |body| with_new_token(&far, "databases/shop/tokens", body).await;
    let writer = token(json!({"access": "read_write"})).await;
    let reader = token(json!({"access": "read_only"})).await;

    writer.database("shop").run("INSERT INTO t VALUES (1)").await;
    assert_eq!(reader.database("shop").value("SELECT n FROM t").await, 1);
    refused(reader.database("shop").script("DELETE FROM t").await, 200, "SQLITE_READONLY");
    refused(writer.database("bank").script("SELECT 1").await, 403, "FORBIDDEN");
    refused(writer.call("GET", "databases/shop", NONE).await, 403, "FORBIDDEN");
    refused(writer.export("shop").await, 403, "FORBIDDEN");
    let brief = token(json!({"access": "read_only", "expires_in_s": 1})).await.database("shop");
    eventually("it expires", async || brief.script("SELECT 1").await.is_err()).await;
    refused(brief.script("SELECT 1").await, 401, "AUTH_JWT_EXPIRED");

    // The other gateway has the route cached, and has heard nothing of the revocation.
    let replica = reader.database("shop").replica(None);
    replica.run("SELECT 1").await;
    admin.call("DELETE", "databases/shop/tokens", NONE).await.unwrap();
    refused(writer.database("shop").script("DELETE FROM t").await, 401, "AUTH_JWT_INVALID");
    refused(replica.script("SELECT 1").await, 401, "AUTH_JWT_INVALID");
    admin.suspend("shop").await;
    refused(writer.database("shop").script("SELECT 1").await, 401, "AUTH_JWT_INVALID");
    assert_eq!(admin.show("shop").await["state"], "idle");

    let old = token(json!({"access": "read_write"})).await.database("shop");
    let mut old_stream = far.database("shop").stream();
    old_stream.rows("PRAGMA foreign_keys = OFF").await;
    assert_eq!(old.value("SELECT count(*) FROM t").await, 1);
    admin.delete("shop").await;
    admin.create("shop").await.run("CREATE TABLE t (n)").await;
    refused(old.script("SELECT 1").await, 401, "AUTH_JWT_INVALID");
    refused(old_stream.execute("SELECT 1", &[]).await, 200, "STREAM_EXPIRED");
    assert_eq!(old_stream.rows("PRAGMA foreign_keys").await, json!([[0]]));
    let new = token(json!({"access": "read_only"})).await;
    assert_eq!(new.database("shop").value("SELECT count(*) FROM t").await, 0);
}

#[tokio::test]
async fn a_read_only_token_cannot_end_a_writers_transaction() {
    let cluster = start(&[]).await;
    let admin = cluster.api();
    let shop = admin.create("shop").await;
    shop.run("CREATE TABLE t (n)").await;
    let reader = with_new_token(&admin, "databases/shop/tokens", json!({"access": "read_only"})).await;
    let (mut writing, mut reading) = (shop.stream(), reader.database("shop").stream());
    writing.rows("BEGIN").await;
    writing.rows("INSERT INTO t VALUES (1)").await;

    for sql in ["COMMIT", "ROLLBACK", "SELECT * FROM t"] {
        reading.baton = writing.baton.clone();
        refused(reading.execute(sql, &[]).await, 200, "FORBIDDEN");
        // Nor does the baton that came with the refusal lead to the transaction.
        refused(reading.execute("COMMIT", &[]).await, 200, "FORBIDDEN");
    }
    reading.baton = Value::Null;
    for sql in ["BEGIN", "SELECT * FROM t", "COMMIT"] {
        assert_eq!(reading.rows(sql).await, json!([]));
    }
    writing.rows("COMMIT").await;
    assert_eq!(shop.value("SELECT count(*) FROM t").await, 1);
}

#[tokio::test]
async fn a_team_sees_only_its_own() {
    let cluster = start(&["--gateways", "2"]).await;
    let admin = cluster.api();
    let red = with_new_token(&admin, "teams", json!({"name": "red"})).await;
    let blue = with_new_token(&second_gateway(&cluster), "teams", json!({"name": "blue"})).await;
    refused(admin.call("POST", "teams", json!({"name": "red"})).await, 409, "NAME_TAKEN");
    red.create("shop").await.run("CREATE TABLE t (n)").await;
    second_gateway(&cluster).database("shop").run("SELECT 1").await;
    admin.create("operations").await;
    admin.post("databases", json!({"name": "gift", "team": "blue"})).await;

    let names = async |api: &Api, query: &str| -> Vec<Value> {
        let list = api.get(&format!("databases?{query}")).await;
        list["databases"].as_array().unwrap().iter().map(|it| it["name"].clone()).collect()
    };
    assert_eq!(names(&blue, "").await, ["gift"]);
    assert_eq!(names(&admin, "team=red").await, ["shop"]);
    assert_eq!(names(&admin, "prefix=&after=gift&limit=1").await, ["operations"]);
    assert_eq!(admin.get("databases?limit=2").await["next"], "operations");
    assert_eq!(admin.get("databases?limit=3").await["next"], NONE);

    refused(blue.database("shop").script("SELECT 1").await, 404, "NOT_FOUND");
    refused(blue.database("shop").replica(None).script("SELECT 1").await, 404, "NOT_FOUND");
    for (call, body, status) in [
        ("GET databases/shop", NONE, 404),
        ("GET databases/shop/file", NONE, 404),
        ("GET databases/shop/usage", NONE, 404),
        ("GET usage?database=shop", NONE, 404),
        ("PATCH databases/shop", json!({"history_ms": 0}), 404),
        ("DELETE databases/shop", NONE, 404),
        ("DELETE databases/shop/tokens", NONE, 404),
        ("POST databases/shop/suspend", NONE, 404),
        ("POST databases/shop/restore", json!({"position": 0}), 404),
        ("POST databases/shop/tokens", json!({"access": "read_only"}), 404),
        ("POST databases", json!({"name": "loot", "from": {"database": "shop"}}), 404),
        ("POST databases", json!({"name": "bill", "team": "red"}), 404),
        ("GET teams/red", NONE, 404),
        ("GET databases?team=red", NONE, 403),
        ("GET usage?team=red", NONE, 403),
        ("GET teams", NONE, 403),
        ("POST teams", json!({"name": "green"}), 403),
        ("PUT teams/blue/quota", json!({}), 403),
        ("POST teams/red/tokens", NONE, 403),
        ("GET nodes", NONE, 403),
        ("POST nodes/log-1/retire", NONE, 403),
    ] {
        let (method, path) = call.split_once(' ').unwrap();
        assert_eq!(blue.call(method, path, body).await.expect_err(call).status, status, "{call}");
    }

    let red_far = second_gateway(&cluster).with_token(&red.token).database("shop");
    red_far.run("SELECT 1").await;
    admin.call("DELETE", "teams/red/tokens", NONE).await.unwrap();
    refused(red.call("GET", "databases", NONE).await, 401, "AUTH_JWT_INVALID");
    eventually("the other gateway follows", async || red_far.script("SELECT 1").await.is_err()).await;
    assert_eq!(names(&with_new_token(&admin, "teams/red/tokens", NONE).await, "").await, ["shop"]);
}

#[tokio::test]
async fn a_database_is_named_by_path_header_host_or_token() {
    let cluster = start(&["--node-option", "gateway=--domain=db.example.test"]).await;
    let admin = cluster.api();
    for name in ["shop", "bank"] {
        admin.create(name).await.run(&format!("CREATE VIEW me AS SELECT '{name}'")).await;
    }
    let shop = with_new_token(&admin, "databases/shop/tokens", json!({"access": "read_only"})).await;
    let reached = async |api: &Api, path: &str, (header, value): (&str, &str)| {
        let request = api.request("POST", &format!("{path}v2/pipeline")).header(header, value);
        let response = Api::send(request.json(&json!({"requests": [execute("SELECT * FROM me")]}))).await?;
        let mut answer: Value = response.json().await.unwrap();
        Ok::<_, Failure>(answer["results"][0]["response"]["result"]["rows"][0][0]["value"].take())
    };
    let plain = ("host", "db.example.test");
    assert_eq!(reached(&admin, "/", ("host", "BANK.db.example.test:7070")).await.unwrap(), "bank");
    assert_eq!(reached(&admin, "/", ("x-namespace", "bank")).await.unwrap(), "bank");
    assert_eq!(reached(&admin, "/db/shop/", ("host", "bank.db.example.test")).await.unwrap(), "shop");
    assert_eq!(reached(&shop, "/", plain).await.unwrap(), "shop");
    assert_eq!(reached(&shop, "/replica/", plain).await.unwrap(), "shop");
    refused(reached(&shop, "/", ("host", "bank.db.example.test")).await, 403, "FORBIDDEN");
    assert!(refused(reached(&admin, "/", plain).await, 400, "BAD_REQUEST").contains("names no database"));
    assert!(refused(reached(&shop, "/db/", plain).await, 404, "NOT_FOUND").contains("slash"));
    refused(admin.call("POST", "databases", json!({"name": "v2"})).await, 400, "BAD_REQUEST");
}

/// The requests are those of DBeaver's JDBC driver, which sends its `db_name` in base64.
#[tokio::test]
async fn a_request_runs_only_in_the_database_that_all_its_names_mean() {
    let cluster = start(&[]).await;
    let admin = cluster.api();
    let team = with_new_token(&admin, "teams", json!({"name": "acme"})).await;
    for name in ["production", "staging"] {
        team.create(name).await.run(&format!("CREATE VIEW me AS SELECT '{name}'")).await;
    }
    let own = with_new_token(&team, "databases/production/tokens", json!({"access": "read_write"})).await;
    let reached = async |api: &Api, path: &str, headers: &[(&str, &str)]| {
        let request =
            headers.iter().fold(api.request("POST", path), |request, it| request.header(it.0, it.1));
        let statements =
            json!({"statements": ["SELECT * FROM me"], "requests": [execute("SELECT * FROM me")]});
        let mut answer: Value = Api::send(request.json(&statements)).await?.json().await.unwrap();
        Ok::<_, Failure>(answer[0]["results"]["rows"][0][0].take())
    };
    let staging = ("x-namespace-bin", "c3RhZ2luZw");
    for (path, headers) in [
        ("/", &[staging][..]),
        ("/", &[("x-namespace-bin", "c3RhZ2luZw==")]),
        ("/", &[staging, ("x-namespace", "staging")]),
        ("/db/staging/", &[staging]),
        ("/db/staging.acme/", &[staging]),
    ] {
        assert_eq!(reached(&team, path, headers).await.unwrap(), "staging", "{path} {headers:?}");
    }
    refused(reached(&own, "/", &[staging]).await, 403, "FORBIDDEN");
    for (api, path, headers, why) in [
        (&own, "/db/production/", &[staging][..], "two databases"),
        (&team, "/db/production/", &[staging], "two databases"),
        (&team, "/db/production/v3/pipeline", &[("x-namespace", "staging")], "two databases"),
        (&team, "/", &[staging, ("x-namespace", "production")], "two databases"),
        (&admin, "/db/staging.acme/", &[staging], "two databases"),
        (&own, "/", &[("x-namespace-bin", "staging!")], "base64"),
        (&own, "/?db_name=staging", &[], "no parameters"),
        (&own, "/v3/pipeline?namespace=staging", &[], "no parameters"),
    ] {
        assert!(refused(reached(api, path, headers).await, 400, "BAD_REQUEST").contains(why), "{path}");
    }
}

#[tokio::test]
async fn a_revoked_team_token_makes_no_tokens_on_any_gateway() {
    let cluster = start(&["--gateways", "2"]).await;
    let admin = cluster.api();
    let team = with_new_token(&admin, "teams", json!({"name": "red"})).await;
    team.create("shop").await;
    let far = second_gateway(&cluster).with_token(&team.token);
    let issue = || far.call("POST", "databases/shop/tokens", json!({"access": "read_write"}));
    issue().await.unwrap();
    admin.call("DELETE", "teams/red/tokens", NONE).await.unwrap();
    // A burst after a quiet spell: all but its first request find a read of the team already under way.
    tokio::time::sleep(Duration::from_millis(2100)).await;
    for answer in futures::future::join_all((0..16).map(|_| issue())).await {
        refused(answer, 401, "AUTH_JWT_INVALID");
    }
}

#[tokio::test]
async fn revoking_a_team_revokes_the_tokens_of_all_its_databases() {
    let cluster = start(&["--gateways", "2"]).await;
    let admin = cluster.api();
    let team = with_new_token(&second_gateway(&cluster), "teams", json!({"name": "red"})).await;
    // More than the catalog lists at once.
    let names = futures::stream::iter(0..1001).map(|number| format!("shop-{number:04}"));
    names.for_each_concurrent(32, async |name| _ = team.create(&name).await).await;
    admin.create("bank").await;
    let open = async |api: &Api, name: &str| {
        let path = format!("databases/{name}/tokens");
        with_new_token(api, &path, json!({"access": "read_write"})).await.database(name)
    };
    let (awake, idle) = (open(&team, "shop-0000").await, open(&team, "shop-1000").await);
    let unrelated = open(&admin, "bank").await;
    awake.run("CREATE TABLE t (n)").await;

    admin.call("DELETE", "teams/red/tokens", NONE).await.unwrap();
    for database in [awake, idle] {
        refused(database.script("SELECT 1").await, 401, "AUTH_JWT_INVALID");
    }
    unrelated.run("SELECT 1").await;
    assert_eq!(open(&admin, "shop-0000").await.value("SELECT count(*) FROM t").await, 0);
}

#[tokio::test]
async fn a_revoked_team_token_runs_no_sql_while_the_catalog_is_silent() {
    let cluster = start(&["--gateways", "2"]).await;
    let admin = cluster.api();
    let team = with_new_token(&admin, "teams", json!({"name": "red"})).await;
    team.create("shop").await.run("CREATE TABLE t (n)").await;
    let far = second_gateway(&cluster).with_token(&team.token).database("shop");
    far.run("INSERT INTO t VALUES (1)").await;
    admin.call("DELETE", "teams/red/tokens", NONE).await.unwrap();
    let answer = with_catalog_silent(&cluster, Duration::from_millis(500), far.script("DELETE FROM t")).await;
    refused(answer, 401, "AUTH_JWT_INVALID");
    assert_eq!(admin.database("shop").value("SELECT count(*) FROM t").await, 1);
}

#[tokio::test]
async fn plain_http_beyond_loopback_must_be_asked_for() {
    let mut gateway = tokio::process::Command::new(env!("CARGO_BIN_EXE_tidewell"));
    let folder = tempfile::tempdir().unwrap();
    gateway
        .current_dir(&folder)
        .args("node gateway --name g --listen 0.0.0.0:0 --data-dir absent --credentials absent".split(' '));
    let message = String::from_utf8(gateway.output().await.unwrap().stderr).unwrap();
    assert!(message.contains("--plain-http"), "{message}");
}

#[tokio::test]
async fn headers_just_over_their_limit_are_refused() {
    let cluster = start(&[]).await;
    let status = async |bytes| {
        let request = cluster.api().request("GET", "/api/v1/databases").header("x-filler", "a".repeat(bytes));
        request.send().await.unwrap().status()
    };
    assert_eq!(status(127 << 10).await, 200);
    assert_eq!(status(129 << 10).await, 431);
}
