//! A team's list of the databases that have changed.

use futures::{StreamExt, stream};
use serde_json::{Value, json};
use tidewell_testkit::{Api, eventually};

use crate::catalog::{rebuild_from, whole_backup};
use crate::changed_rows::during;
use crate::start;

struct Follower {
    api: Api,
    cursor: String,
}

impl Follower {
    async fn of_team(admin: &Api) -> Self {
        let team = admin.post("teams", json!({"name": "acme"})).await;
        Self { api: admin.with_token(team["token"].as_str().unwrap()), cursor: String::new() }
    }

    /// Gives each as `NAME@POSITION`.
    async fn next(&mut self, has_more: bool) -> Vec<String> {
        self.ask("", has_more).await
    }

    async fn wait(&mut self) -> Vec<String> {
        self.ask("wait_ms=60000", false).await
    }

    /// A deleted one is `-NAME`.
    async fn ask(&mut self, query: &str, has_more: bool) -> Vec<String> {
        let page = self.api.get(&format!("changes?cursor={}&{query}", self.cursor)).await;
        assert_eq!(page["more"], has_more);
        self.cursor = page["cursor"].as_str().unwrap().into();
        let databases = page["databases"].as_array().unwrap().iter();
        let told = |it: &Value| match it["name"].as_str().unwrap() {
            name if it["deleted"] == true => format!("-{name}"),
            name => format!("{name}@{}", it["position"]),
        };
        databases.map(told).collect()
    }
}

#[tokio::test]
async fn a_team_hears_of_its_own_creations_commits_restores_and_undeletions() {
    let cluster = start(&[]).await;
    let mut follower = Follower::of_team(&cluster.api()).await;
    let api = follower.api.clone();
    cluster.api().create("strangers").await;
    let (read, written) = (api.create("read").await, api.create("written").await);
    assert_eq!(follower.next(false).await, ["read@0", "written@0"]);
    assert_eq!(follower.next(false).await, [""; 0]);
    assert_eq!(api.get("databases/read/usage").await["wakes"], 0);

    read.run("SELECT 1").await;
    written.run("CREATE TABLE t (x)").await;
    assert_eq!(follower.next(false).await, ["written@1"]);
    written.run("INSERT INTO t VALUES (1)").await;
    tokio::join!(api.suspend("read"), api.suspend("written"));
    assert_eq!(follower.next(false).await, ["written@2"]);
    assert_eq!(follower.next(false).await, [""; 0]);

    api.post("databases/written/restore", json!({"position": 1})).await;
    let id = api.show("read").await["id"].clone();
    api.delete("read").await;
    api.post(&format!("deleted/{}/undelete", id.as_str().unwrap()), json!({})).await;
    assert_eq!(follower.next(false).await, ["read@0", "written@3"]);
    assert_eq!(api.call("GET", "changes?cursor=x", json!(null)).await.unwrap_err().status, 400);
}

#[tokio::test]
async fn a_change_behind_a_pass_that_is_under_way_comes_with_the_next() {
    let cluster = start(&["--catalog-nodes", "1"]).await;
    let mut follower = Follower::of_team(&cluster.api()).await;
    let admin = cluster.api();
    let create = async |number| drop(admin.create(&format!("db-{number:04}.acme")).await);
    stream::iter(0..1001).for_each_concurrent(50, create).await;
    assert_eq!(follower.next(true).await.len(), 1000);
    follower.api.database("db-0005").run("CREATE TABLE t (x)").await;
    follower.api.suspend("db-0005").await;
    assert_eq!(follower.next(true).await, ["db-1000@0"]);
    assert_eq!(follower.next(false).await, ["db-0005@1"]);
}

#[tokio::test]
async fn one_wait_hears_of_each_change_once_whether_its_database_sleeps_or_not() {
    let cluster = start(&[]).await;
    let mut follower = Follower::of_team(&cluster.api()).await;
    let api = follower.api.clone();
    assert_eq!(during(follower.wait(), api.create("shop")).await, ["shop@0"]);
    let shop = api.database("shop");
    assert_eq!(during(follower.wait(), shop.run("CREATE TABLE t (x)")).await, ["shop@1"]);
    assert_eq!(during(follower.wait(), shop.run("INSERT INTO t VALUES (1)")).await, ["shop@2"]);
    assert_eq!(follower.next(false).await, [""; 0]);
    let events = async {
        api.suspend("shop").await;
        shop.run("SELECT 1").await;
        cluster.api().create("strangers").await.run("CREATE TABLE t (x)").await;
        api.erase("shop").await;
    };
    assert_eq!(during(follower.wait(), events).await, ["-shop"]);
    assert_eq!(follower.ask("wait_ms=100", false).await, [""; 0]);
}

#[tokio::test]
async fn a_cursor_loses_no_commit_or_deletion_with_the_leader() {
    let cluster = start(&[]).await;
    let mut follower = Follower::of_team(&cluster.api()).await;
    let api = follower.api.clone();
    for name in ["asleep", "awake", "erased", "quiet", "trashed"] {
        api.create(name).await;
    }
    assert_eq!(follower.next(false).await.len(), 5);
    api.database("asleep").run("CREATE TABLE t (x)").await;
    api.suspend("asleep").await;
    api.database("awake").run("CREATE TABLE t (x)").await;
    api.erase("erased").await;
    api.delete("trashed").await;
    api.create("trashed").await;
    cluster.kill(&cluster.catalog_leader().await).await;
    eventually("there is another leader", async || {
        api.call("GET", "databases/quiet", Value::Null).await.is_ok()
    })
    .await;
    assert_eq!(follower.next(false).await, ["-erased", "-trashed", "asleep@1", "awake@1", "trashed@0"]);
    assert_eq!(during(follower.wait(), api.database("awake").run("DROP TABLE t")).await, ["awake@2"]);
}

#[tokio::test]
async fn a_read_only_token_follows_just_what_it_reaches_until_it_is_revoked() {
    let cluster = start(&[]).await;
    let mut whole = Follower::of_team(&cluster.api()).await;
    let api = whole.api.clone();
    api.post("groups", json!({"name": "eu"})).await;
    let named =
        async |terms: Value| api.with_token(api.post("tokens", terms).await["token"].as_str().unwrap());
    let reader = named(json!({"name": "reader", "access": "read_only", "group": "eu"})).await;
    let mut of_group = Follower { api: reader.clone(), cursor: String::new() };
    let create =
        async |name: &str, group: &str| api.post("databases", json!({"name": name, "group": group})).await;
    tokio::join!(create("paris", "eu"), create("lima", "default"));
    assert_eq!(of_group.next(false).await, ["paris@0"]);
    assert_eq!(whole.ask("group=default", false).await, ["lima@0"]);
    let events = async {
        api.database("lima").run("CREATE TABLE t (x)").await;
        api.delete("lima").await;
        api.database("paris").run("CREATE TABLE t (x)").await;
    };
    assert_eq!(during(of_group.wait(), events).await, ["paris@1"]);
    assert_eq!(whole.ask("group=default", false).await, ["-lima"]);
    for (path, status) in
        [(format!("changes?cursor={}", whole.cursor), 410), ("changes?group=ue".into(), 400)]
    {
        assert_eq!(api.call("GET", &path, Value::Null).await.unwrap_err().status, status, "{path}");
    }

    let own = api.post("databases/paris/tokens", json!({"access": "read_only"})).await;
    let writer = named(json!({"name": "writer", "access": "read_write"})).await;
    for (api, path) in [
        (&api.with_token(own["token"].as_str().unwrap()), "changes"),
        (&writer, "changes"),
        (&reader, "changes?group=default"),
        (&reader, "changes?team=other"),
    ] {
        assert_eq!(api.call("GET", path, Value::Null).await.unwrap_err().status, 403, "{path}");
    }
    let wait = format!("changes?cursor={}&wait_ms=60000", of_group.cursor);
    let revoke = api.call("DELETE", "tokens/reader", Value::Null);
    assert_eq!(during(reader.call("GET", &wait, Value::Null), revoke).await.unwrap_err().status, 401);
}

#[tokio::test]
async fn a_database_that_leaves_a_tokens_prefix_is_deleted_for_that_token_alone() {
    let cluster = start(&[]).await;
    let mut whole = Follower::of_team(&cluster.api()).await;
    let api = whole.api.clone();
    let token = api.post("tokens", json!({"name": "reader", "access": "read_only", "prefix": "pr-"})).await;
    let mut narrow =
        Follower { api: api.with_token(token["token"].as_str().unwrap()), cursor: String::new() };
    for name in ["pr-1", "pr-2", "pr-3"] {
        api.create(name).await;
    }
    assert_eq!((whole.next(false).await.len(), narrow.next(false).await.len()), (3, 3));
    let rename = api.post("databases/pr-1/rename", json!({"name": "kept"}));
    assert_eq!(during(narrow.wait(), rename).await, ["-pr-1"]);
    api.post("databases/pr-2/rename", json!({"name": "pr-4"})).await;
    let undelete = format!("deleted/{}/undelete", api.show("pr-3").await["id"].as_str().unwrap());
    api.delete("pr-3").await;
    api.post(&undelete, json!({"name": "saved"})).await;
    assert_eq!(narrow.next(false).await, ["-pr-3", "pr-4@0"]);
    assert_eq!(whole.next(false).await, ["kept@0", "pr-4@0", "saved@0"]);
}

#[tokio::test]
async fn a_cursor_from_before_a_rebuild_must_start_afresh() {
    let mut cluster = start(&[]).await;
    let mut follower = Follower { api: cluster.api(), cursor: String::new() };
    cluster.api().create("shop").await;
    assert_eq!(follower.next(false).await, ["shop@0"]);
    let backup = whole_backup(&cluster).await;
    let _first = rebuild_from(&mut cluster, &backup).await;
    cluster.api().wait_until_healthy().await;
    let path = format!("changes?cursor={}", std::mem::take(&mut follower.cursor));
    assert_eq!(follower.api.call("GET", &path, Value::Null).await.unwrap_err().status, 410);
    assert_eq!(follower.next(false).await, ["shop@0"]);
    assert_eq!(follower.next(false).await, [""; 0]);
}

#[tokio::test]
async fn a_database_is_listed_when_its_feed_is_turned_on_or_its_compute_is_silent() {
    let cluster = start(&[]).await;
    let mut follower = Follower::of_team(&cluster.api()).await;
    let api = follower.api.clone();
    let shop = api.create("shop").await;
    assert_eq!(follower.next(false).await, ["shop@0"]);
    api.call("PATCH", "databases/shop", json!({"row_changes": true})).await.unwrap();
    assert_eq!(follower.next(false).await, ["shop@0"]);

    shop.run("CREATE TABLE t (x)").await;
    cluster.kill(api.show("shop").await["compute"].as_str().unwrap()).await;
    assert!(matches!(&follower.next(false).await[..], [told] if told.starts_with("shop@")));
}
