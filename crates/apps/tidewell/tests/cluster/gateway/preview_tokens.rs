//! A token for previews, which can't harm their parent.

use futures::future::join_all;
use serde_json::{Value, json};
use tidewell_testkit::{Api, Cluster, eventually};
use tidewell_wire::version::Version;

use super::{refused, with_new_token};
use crate::{TIDEWELL, fails, start, succeeds};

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

/// A team with the database `main`, and the manual's token for previews.
async fn team_and_job(cluster: &Cluster) -> (Api, Api) {
    let team = with_new_token(&cluster.api(), "teams", json!({"name": "red"})).await;
    team.create("main").await.run("CREATE TABLE t (v)").await;
    let [token] = &run_example(cluster, &team, "tokens.md", "## Named tokens").await[..] else { panic!() };
    let job = team.with_token(token.trim());
    (team, job)
}

/// Runs the first example under a heading of the manual in the cluster's folder, and gives what each line printed.
async fn run_example(cluster: &Cluster, caller: &Api, page: &str, heading: &str) -> Vec<String> {
    let manual =
        std::fs::read_to_string(format!("{}/../../../docs/{page}", env!("CARGO_MANIFEST_DIR"))).unwrap();
    let (_, example) = manual.split_once(heading).unwrap().1.split_once("```sh\n").unwrap();
    let mut printed = Vec::new();
    for line in example.lines().take_while(|line| *line != "```") {
        let mut shell = tokio::process::Command::new("sh");
        shell
            .args(["-c", &format!(r#"tidewell() {{ "$0" "$@"; }}; {line}"#), TIDEWELL])
            .current_dir(cluster.dir());
        printed.push(
            succeeds(shell.env("TIDEWELL_URL", &caller.url).env("TIDEWELL_TOKEN", &caller.token)).await,
        );
    }
    printed
}

async fn until_done(api: &Api, path: &str, body: Value) {
    let started = api.post(path, body).await;
    let path = format!("migrations/{}", started["name"].as_str().unwrap());
    eventually("it ends", async || api.get(&path).await["state"] != "running").await;
    let status = api.get(&path).await;
    assert_eq!(status["state"], "done", "{status}");
}

async fn migrate(api: &Api, name: &str, prefix: &str, sql: &str) {
    until_done(api, "migrations", json!({"name": name, "prefix": prefix, "sql": sql})).await;
}

fn branch(name: &str) -> Value {
    json!({"name": name, "from": {"database": "main"}})
}

#[tokio::test]
async fn the_manuals_examples_run_with_the_tokens_that_they_name() {
    let cluster = start(&[]).await;
    let (team, job) = team_and_job(&cluster).await;
    assert_eq!(run_example(&cluster, &job, "previews.md", "# Branches").await.len(), 4);
    assert_eq!(job.show("pr-42").await["expires_at"], Value::Null);
    succeeds(cluster.command(&["db", "copy", "main", "pr-43"]).env("TIDEWELL_TOKEN", &job.token)).await;
    assert!(
        succeeds(&mut cluster.command(&["tokens", "list", "--team", "red"])).await.trim().ends_with(" 50")
    );

    team.post("groups", json!({"name": "tenants"})).await;
    team.post("databases", json!({"name": "ann", "group": "tenants"})).await;
    std::fs::write(cluster.dir().join("0007_plans.sql"), "CREATE TABLE plans AS SELECT 1 AS n").unwrap();
    let manager =
        with_new_token(&team, "tokens", json!({"name": "deploy", "access": "manage", "group": "tenants"}))
            .await;
    let printed = run_example(&cluster, &manager, "migrations.md", "# Migrating").await;
    assert!(printed[1].ends_with("ann\t1\n"), "{printed:?}");
}

#[tokio::test]
async fn a_previews_migrations_neither_replace_nor_push_out_the_teams() {
    let cluster = start(&[]).await;
    let (team, job) = team_and_job(&cluster).await;
    let before = team.show("main").await["position"].clone();
    migrate(&team, "plans", "main", "CREATE TABLE plans (name)").await;
    job.post("databases", branch("pr-1")).await;
    for name in (0..20).map(|number| number.to_string()) {
        migrate(&job, &name, "pr-1", "SELECT 1").await;
    }
    migrate(&job, "plans", "pr-1", "CREATE TABLE plans (name)").await;
    assert_eq!(team.get("migrations").await["migrations"].as_array().unwrap().len(), 21);
    team.post("databases/main/restore", json!({"position": before})).await;
    until_done(&team, "migrations/plans/resume", Value::Null).await;
    team.database("main").run("SELECT * FROM plans").await;
}

#[tokio::test]
async fn a_name_that_has_run_on_two_selections_is_resumed_on_the_one_that_is_named() {
    let cluster = start(&[]).await;
    let (team, _) = team_and_job(&cluster).await;
    team.create("other").await;
    for prefix in ["main", "other"] {
        migrate(&team, "plans", prefix, "CREATE TABLE plans (name)").await;
    }
    let resume = || cluster.command(&["each", "resume", "plans", "--team", "red", "--json"]);
    fails(&mut resume(), "prefix `main`, and for prefix `other`").await;
    assert!(succeeds(resume().args(["--prefix", "main"])).await.contains("\"main\""));
}

#[tokio::test]
async fn a_name_that_has_stopped_on_two_selections_is_not_resumed_on_just_one() {
    let cluster = start(&[]).await;
    let (team, _) = team_and_job(&cluster).await;
    team.create("other").await;
    for prefix in ["main", "other"] {
        team.post("migrations", json!({"name": "plans", "prefix": prefix, "sql": "DROP TABLE plans"})).await;
        eventually("it stops", async || team.get("migrations/plans").await["state"] == "stopped").await;
    }
    refused(team.call("POST", "migrations/plans/resume", Value::Null).await, 409, "CONFLICT");
    assert_eq!(team.post("migrations/plans/resume?prefix=main", Value::Null).await["prefix"], "main");
}

#[tokio::test]
async fn a_previews_draft_leaves_the_teams_migration_of_the_same_previews() {
    let cluster = start(&[]).await;
    let (team, job) = team_and_job(&cluster).await;
    job.post("databases", branch("pr-1")).await;
    migrate(&team, "plans", "pr-", "CREATE TABLE plans (name, price)").await;
    job.post("databases/pr-1/reset", json!({})).await;
    migrate(&job, "plans", "pr-", "CREATE TABLE plans (name)").await;
    job.post("databases/pr-1/reset", json!({})).await;
    until_done(&team, "migrations/plans/resume", Value::Null).await;
    team.database("pr-1").run("SELECT price FROM plans").await;
}

/// An open bug. A preview is in its parent's group, so the group's migration visits it.
#[tokio::test]
#[should_panic(expected = "the database has had another script")]
async fn a_previews_draft_does_not_stop_the_migration_of_its_parents_group() {
    let cluster = start(&[]).await;
    let (team, job) = team_and_job(&cluster).await;
    team.post("groups", json!({"name": "tenants"})).await;
    team.post("databases", json!({"name": "ann", "group": "tenants"})).await;
    let terms = json!({"name": "ann-ci", "access": "manage", "prefix": "pr-", "branch_from": "ann"});
    let from_ann = json!({"name": "pr-1", "from": {"database": "ann"}});
    with_new_token(&team, "tokens", terms).await.post("databases", from_ann).await;
    migrate(&job, "plans", "pr-1", "CREATE TABLE plans (name)").await;
    let corrected = json!({"name": "plans", "group": "tenants", "sql": "CREATE TABLE plans (name, price)"});
    until_done(&team, "migrations", corrected).await;
}

#[tokio::test]
async fn a_previews_draft_bars_no_corrected_script() {
    let cluster = start(&[]).await;
    let (team, job) = team_and_job(&cluster).await;
    job.post("databases", branch("pr-1")).await;
    migrate(&job, "plans", "pr-1", "CREATE TABLE plans (name)").await;
    let corrected = "CREATE TABLE plans (name, price)";
    let again = json!({"name": "plans", "prefix": "pr-", "sql": corrected});
    refused(job.call("POST", "migrations", again).await, 409, "NAME_TAKEN");
    job.post("databases/pr-1/reset", json!({})).await;
    migrate(&team, "plans", "main", corrected).await;
    migrate(&job, "plans", "pr-1", corrected).await;
}

#[tokio::test]
async fn a_previews_running_migration_makes_way_for_the_teams() {
    let cluster = start(&[]).await;
    let (team, job) = team_and_job(&cluster).await;
    job.post("databases", branch("pr-1")).await;
    // The quota holds the preview up, and leaves `main` awake.
    cluster.api().call("PUT", "teams/red/quota", json!({"awake": 1})).await.unwrap();
    let mut keeps_awake = team.database("main").stream();
    keeps_awake.rows("BEGIN").await;
    job.post("migrations", json!({"name": "slow", "prefix": "pr-", "sql": "SELECT 1"})).await;
    migrate(&team, "plans", "main", "CREATE TABLE plans (name)").await;
    assert_eq!(job.get("migrations/slow").await["state"], "stopped");
}

#[tokio::test]
async fn a_token_for_previews_reads_no_parent_that_has_block_reads() {
    let cluster = start(&[]).await;
    let (team, job) = team_and_job(&cluster).await;
    job.post("databases", branch("pr-1")).await;
    team.call("PATCH", "databases/main", json!({"block_reads": true})).await.unwrap();
    for copy in [false, true] {
        let new = json!({"name": "pr-2", "from": {"database": "main", "copy": copy}});
        refused(job.call("POST", "databases", new).await, 409, "BLOCKED");
    }
    refused(job.call("POST", "databases/pr-1/reset", json!({})).await, 409, "BLOCKED");
    team.post("databases", branch("pr-2")).await;
}

#[tokio::test]
async fn a_narrow_token_cancels_and_meters_only_its_own_databases() {
    let cluster = start(&[]).await;
    let (team, job) = team_and_job(&cluster).await;
    let mut open = job.create("pr-1").await.stream();
    open.rows("BEGIN IMMEDIATE").await;
    let id = job.get("databases/pr-1/running").await["running"][0]["id"].as_str().unwrap().to_owned();
    let cancel =
        async |name| job.call("DELETE", &format!("databases/{name}/running/{id}"), Value::Null).await;
    cancel("pr-1").await.unwrap();
    open.execute("SELECT 1", &[]).await.unwrap_err();
    assert!(refused(cancel("main").await, 404, "NOT_FOUND").contains("no database"));
    job.get("usage?database=pr-1").await;
    refused(job.call("GET", "usage?database=main", Value::Null).await, 404, "NOT_FOUND");
    refused(job.call("GET", "usage", Value::Null).await, 403, "FORBIDDEN");
    team.get("usage").await;
}

#[tokio::test]
async fn the_audit_log_has_the_attempts_of_tokens_that_manage_nothing_until_they_end() {
    let cluster = start(&[]).await;
    let (team, _) = team_and_job(&cluster).await;
    let named = with_new_token(&team, "tokens", json!({"name": "app", "access": "read_write"})).await;
    let own = with_new_token(&team, "databases/main/tokens", json!({"access": "read_write"})).await;
    for api in [&named, &own] {
        refused(api.call("DELETE", "databases/main?erase=true", Value::Null).await, 403, "FORBIDDEN");
        refused(api.export("main").await, 403, "FORBIDDEN");
    }
    team.call("DELETE", "databases/main/tokens", Value::Null).await.unwrap();
    own.export("main").await.unwrap_err();
    let log = team.get("audit").await;
    let refusals = log["calls"].as_array().unwrap().iter().filter(|it| it["status"] == 403);
    let authors = Value::from_iter(refusals.map(|it| it["token"].as_str().or(it["by"].as_str())));
    assert_eq!(authors, json!(["app", "app", "database", "database"]));
    refused(Api::send(own.request("GET", "/v1/locations")).await, 401, "AUTH_JWT_INVALID");
}

#[tokio::test]
async fn resume_passes_over_a_draft_that_was_replaced_across_an_upgrade() {
    let roles = ["catalog", "log", "page", "compute", "gateway"];
    let older = roles.map(|role| format!("--node-option={role}=--newest-version=9"));
    let mut cluster = start(&older.each_ref().map(String::as_str)).await;
    let (api, (_, job)) = (cluster.api(), team_and_job(&cluster).await);
    job.post("databases", branch("pr-1")).await;
    migrate(&job, "plans", "pr-", "CREATE TABLE plans (name)").await;
    let newest = format!("--newest-version={}", Version::NEWEST);
    for node in Vec::from_iter(roles.iter().flat_map(|role| cluster.names(role))) {
        cluster.restart_with(&node, &[&newest]).await;
    }
    let finalize = async || api.call("POST", "upgrade/finalize", json!({})).await.unwrap_or_default();
    eventually("it is final", async || finalize().await["cluster_version"] == Version::NEWEST.0).await;
    // It has heard of that once it is back.
    cluster.restart_with("gateway-1", &[&newest]).await;
    api.wait_until_healthy().await;

    job.post("databases/pr-1/reset", json!({})).await;
    migrate(&job, "plans", "pr-", "CREATE TABLE plans (name, price)").await;
    job.post("databases/pr-1/reset", json!({})).await;
    until_done(&job, "migrations/plans/resume", Value::Null).await;
    job.database("pr-1").run("SELECT price FROM plans").await;
}
