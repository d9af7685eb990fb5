//! What a named token opens, and for how long.

use serde_json::{Value, json};
use tidewell_testkit::Api;

use super::team_names::status;
use super::team_tokens::end_catalog;
use super::{at_host, granted, team};
use crate::catalog::names;
use crate::{start, succeeds};

async fn named(team: &Api, name: &str, access: &str) -> Api {
    granted(team, "tokens", json!({"name": name, "access": access})).await
}

/// It tries every call that the gateway describes, so a new call is covered too.
#[tokio::test]
async fn a_scoped_token_makes_no_call_beyond_its_scope() {
    let cluster = start(&[]).await;
    let red = team(&cluster, "red").await;
    red.create("red").await;
    let for_red = async |line: &str| {
        succeeds(cluster.command(&Vec::from_iter(line.split(' '))).args(["--team", "red"])).await
    };
    for_red("groups create previews").await;
    let make = async |rest: &str| red.with_token(for_red(&format!("tokens create {rest}")).await.trim());
    let (sql, by_prefix, by_group) = tokio::join!(
        make("app --access read-write"),
        make("ci --access manage --prefix pr-"),
        make("bot --access manage --group previews"),
    );
    let migration = json!({"name": "red", "prefix": "red", "sql": "CREATE TABLE t (x)"});
    red.post("migrations", migration.clone()).await;
    for (path, methods) in red.get("openapi.json").await["paths"].as_object().unwrap() {
        let path = path.replace("{name}", "red").replace("{id}", "1");
        for method in methods.as_object().unwrap().keys().map(|method| method.to_uppercase()) {
            // What these give a token with a scope is checked below.
            let is_open_to_scopes = ["/api/v1/databases", "/api/v1/changes"].contains(&&*path)
                || path == "/api/v1/migrations" && method == "GET";
            for api in [&sql, &by_prefix, &by_group].into_iter().take(if is_open_to_scopes { 1 } else { 3 }) {
                let request = match (api.request(&method, &path), &*path) {
                    (request, "/api/v1/migrations") if method == "POST" => request.json(&migration),
                    (request, "/api/v1/queries") => {
                        request.json(&json!({"prefix": "red", "sql": "SELECT 1"}))
                    }
                    (request, _) => request,
                };
                let failure = Api::send(request).await.expect_err(&path);
                // A group shares its team's names, so its token can find one taken.
                let is_refused = ["FORBIDDEN", "NAME_TAKEN"].contains(&&*failure.code);
                let is_hidden =
                    ["no database named", "no migration named"].iter().any(|it| failure.message.contains(it));
                assert!(is_refused || is_hidden, "{method} {path}: {failure:?}");
            }
        }
    }
    for (api, name) in [(&by_prefix, "pr-1"), (&by_group, "preview")] {
        assert_eq!(api.get("migrations").await["migrations"], json!([]));
        assert_eq!(api.get("changes").await["databases"], json!([]));
        api.create(name).await.run("CREATE TABLE t (x)").await;
        assert_eq!((names(api).await, status(api, "red").await), (vec![name.into()], 404));
        for (body, status) in [
            (json!({"name": "other", "group": "default"}), 403),
            (json!({"name": "pr-2", "from": {"database": "red"}}), 404),
        ] {
            assert_eq!(api.call("POST", "databases", body).await.unwrap_err().status, status);
        }
    }
    assert_eq!(by_prefix.get("databases?prefix=r").await["databases"], json!([]));
    assert_eq!(
        by_prefix.call("POST", "databases/pr-1/rename", json!({"name": "x"})).await.unwrap_err().status,
        403
    );
    let (whole, heir) = (named(&red, "all", "manage").await, json!({"name": "heir", "access": "manage"}));
    assert_eq!(whole.call("POST", "tokens", heir).await.unwrap_err().status, 403);
    let calls = red.get("audit?limit=1000").await["calls"].take();
    let creation = calls.as_array().unwrap().iter().find(|call| call["body"] == r#"{"name":"pr-1"}"#);
    assert_eq!(creation.unwrap()["token"], "ci");
}

#[tokio::test]
async fn one_token_is_revoked_alone_and_stays_so_without_the_catalog() {
    let cluster = start(&["--gateways", "2", "--idle-timeout-ms", "600000"]).await;
    let red = team(&cluster, "red").await;
    let (old, kept) = tokio::join!(named(&red, "old", "read_write"), named(&red, "kept", "read_only"));
    for name in ["awake", "asleep"] {
        red.create(name).await;
        old.database(name).run("CREATE TABLE t AS SELECT 'one' AS x").await;
    }
    red.suspend("asleep").await;
    red.call("DELETE", "tokens/old", Value::Null).await.unwrap();
    assert_eq!(red.get("tokens").await["tokens"].as_array().unwrap().len(), 1);
    red.database("asleep").run("SELECT 1").await;
    let new = named(&red, "old", "read_write").await;
    end_catalog(&cluster).await;

    // This gateway has heard of neither the team nor its databases.
    let far = |api: &Api| Api::new(&cluster.manifest().gateways[1], &api.token);
    for name in ["awake", "asleep"] {
        assert_eq!(at_host(&far(&kept), &format!("{name}-red")).await.unwrap(), "one");
        assert_eq!(status(&far(&old), name).await, 401);
        assert_eq!(
            far(&kept).database(name).script("DELETE FROM t").await.unwrap_err().code,
            "SQLITE_READONLY"
        );
        far(&new).database(name).run("DELETE FROM t").await;
    }
}

#[tokio::test]
async fn the_tokens_that_a_named_token_makes_end_with_it() {
    let cluster = start(&["--gateways", "2", "--idle-timeout-ms", "600000"]).await;
    let red = team(&cluster, "red").await;
    red.create("shop").await;
    let leaked =
        red.post("tokens", json!({"name": "leaked", "access": "manage", "expires_in_s": 3600})).await;
    let (maker, other) =
        (red.with_token(leaked["token"].as_str().unwrap()), named(&red, "other", "manage").await);
    let mut made = Vec::new();
    for path in ["databases/shop/tokens", "groups/default/tokens"] {
        let answer = maker.post(path, json!({"access": "read_only"})).await;
        assert_eq!(answer["expires_at"], leaked["expires_at"]);
        let api = red.with_token(answer["token"].as_str().unwrap());
        assert_eq!(status(&api, "shop").await, 200);
        made.push((api, granted(&other, path, json!({"access": "read_only"})).await));
    }
    red.call("DELETE", "tokens/leaked", Value::Null).await.unwrap();
    for (ended, kept) in &made {
        assert_eq!(ended.export("shop").await.unwrap_err().status, 401);
        assert_eq!(ended.database("shop").replica(None).script("SELECT 1").await.unwrap_err().status, 401);
        kept.database("shop").replica(None).run("SELECT 1").await;
    }
    end_catalog(&cluster).await;
    // This gateway hasn't heard of the team, so the primary must tell them apart.
    let far = |api: &Api| Api::new(&cluster.manifest().gateways[1], &api.token);
    for (ended, kept) in &made {
        assert_eq!((status(&far(kept), "shop").await, status(&far(ended), "shop").await), (200, 401));
    }
}

#[tokio::test]
async fn a_lone_pragma_about_foreign_keys_concerns_only_its_own_token() {
    let cluster = start(&[]).await;
    let red = team(&cluster, "red").await;
    let schema = "CREATE TABLE p (id INTEGER PRIMARY KEY); CREATE TABLE c (p REFERENCES p ON DELETE CASCADE);
        INSERT INTO p VALUES (1); INSERT INTO c VALUES (1)";
    red.create("shop").await.run(schema).await;
    let lone = async |api: &Api, sql: &str| {
        let requests = vec![json!({"type": "execute", "stmt": {"sql": sql}}), json!({"type": "close"})];
        api.database("shop").stream().send(requests).await.map(drop).map_err(|failure| failure.code)
    };
    for path in ["databases/shop/tokens", "groups/default/tokens"] {
        let make = || granted(&red, path, json!({"access": "read_write"}));
        let (migration, application) = tokio::join!(make(), make());
        lone(&migration, "PRAGMA foreign_keys = OFF").await.unwrap();
        lone(&application, "DELETE FROM p").await.unwrap();
        application.database("shop").run("INSERT INTO p VALUES (1); INSERT INTO c VALUES (1)").await;
        lone(&application, "PRAGMA foreign_keys = ON").await.unwrap();
        assert_eq!(lone(&migration, "DELETE FROM p").await.unwrap_err(), "SQL_INPUT_ERROR");
    }
}
