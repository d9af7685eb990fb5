//! A team's list of the databases that have changed.

use futures::{StreamExt, stream};
use serde_json::json;
use tidewell_testkit::Api;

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
        let page = self.api.get(&format!("changes?cursor={}", self.cursor)).await;
        assert_eq!(page["more"], has_more);
        self.cursor = page["cursor"].as_str().unwrap().into();
        let databases = page["databases"].as_array().unwrap().iter();
        databases.map(|it| format!("{}@{}", it["name"].as_str().unwrap(), it["position"])).collect()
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
    assert_eq!(follower.next(false).await, ["db-1000@0"]);
    assert_eq!(follower.next(true).await, ["db-0005@1"]);
}
