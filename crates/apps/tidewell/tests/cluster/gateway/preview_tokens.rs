//! A token for previews, which can't harm their parent.

use futures::future::join_all;
use serde_json::json;
use tidewell_testkit::Api;

use super::{refused, with_new_token};
use crate::{start, succeeds};

#[tokio::test]
async fn a_token_for_previews_branches_only_its_parents_present() {
    let cluster = start(&[]).await;
    let team = with_new_token(&cluster.api(), "teams", json!({"name": "red"})).await;
    team.create("other").await;
    let main = team.create("main").await;
    let before = main.run("CREATE TABLE t (v); INSERT INTO t VALUES ('hunter2'), ('kept')").await;
    main.run("DELETE FROM t WHERE rowid = 1").await;
    let command =
        "tokens create ci --team red --access manage --prefix pr- --branch-from main --databases-max 3";
    let ci =
        team.with_token(succeeds(&mut cluster.command(&Vec::from_iter(command.split(' ')))).await.trim());

    for (name, copy) in [("pr-1", false), ("pr-2", true)] {
        ci.post("databases", json!({"name": name, "from": {"database": "main", "copy": copy}})).await;
        assert_eq!(ci.database(name).rows("SELECT v FROM t").await, json!([["kept"]]));
        assert!(!ci.export(name).await.unwrap().windows(7).any(|bytes| bytes == b"hunter2"));
        let past = ci.call("POST", &format!("databases/{name}/restore"), json!({"position": before})).await;
        refused(past, 400, "OUTSIDE_HISTORY");
    }
    main.run("CREATE TABLE u (v)").await;
    assert_eq!(ci.get("databases/pr-1/diff").await["changes"][0]["name"], "u");
    ci.post("databases/pr-1/reset", json!({})).await;
    assert_eq!(ci.get("databases/pr-1/diff?against=main").await["changes"], json!([]));

    let branch =
        async |name: &str, from| ci.call("POST", "databases", json!({"name": name, "from": from})).await;
    refused(branch("pr-3", json!({"database": "main", "position": before})).await, 403, "FORBIDDEN");
    refused(branch("pr-3", json!({"database": "other"})).await, 404, "NOT_FOUND");
    refused(branch("outside", json!({"database": "main"})).await, 403, "FORBIDDEN");
    refused(ci.database("main").script("SELECT 1").await, 404, "NOT_FOUND");
    refused(ci.export("main").await, 404, "NOT_FOUND");
    for (method, path) in
        [("DELETE", ""), ("PATCH", ""), ("POST", "/tokens"), ("POST", "/suspend"), ("GET", "/diff")]
    {
        refused(ci.call(method, &format!("databases/main{path}"), json!({})).await, 404, "NOT_FOUND");
    }

    let racing =
        join_all(["pr-3", "pr-4", "pr-5"].map(|name| branch(name, json!({"database": "main"})))).await;
    let codes = Vec::from_iter(racing.into_iter().filter_map(|made| Some(made.err()?.code)));
    assert_eq!(codes, ["QUOTA_EXCEEDED"; 2]);
    ci.post("databases/pr-1/reset", json!({})).await;
    ci.delete("pr-2").await;
    ci.create("pr-6").await;
}

#[tokio::test]
async fn a_read_only_token_queries_each_database_that_it_opens() {
    let cluster = start(&[]).await;
    let team = with_new_token(&cluster.api(), "teams", json!({"name": "red"})).await;
    team.create("pr-1").await;
    team.create("main").await;
    let query = async |api: &Api, prefix| {
        let request =
            api.request("POST", "/api/v1/queries").json(&json!({"sql": "SELECT 7", "prefix": prefix}));
        Ok::<_, tidewell_testkit::Failure>(Api::send(request).await?.text().await?)
    };
    let reader =
        with_new_token(&team, "tokens", json!({"name": "bi", "access": "read_only", "prefix": "pr-"})).await;
    let lines = query(&reader, "pr-").await.unwrap();
    assert!(lines.contains("[[7]]") && lines.lines().count() == 2, "{lines}");
    refused(query(&reader, "").await, 403, "FORBIDDEN");
    let one = with_new_token(&team, "databases/pr-1/tokens", json!({"access": "read_only"})).await;
    refused(query(&one, "").await, 403, "FORBIDDEN");
    assert!(team.get("audit").await.to_string().contains("/api/v1/queries"));
}
