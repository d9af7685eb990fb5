//! A team's token while the catalog is down.

use std::time::Duration;

use serde_json::{Value, json};
use tidewell_testkit::{Api, Cluster, eventually};
use tokio::time::sleep;

use super::{granted, team};
use crate::start;

/// Returns when no node has a lease left.
pub async fn end_catalog(cluster: &Cluster) {
    for member in cluster.names("catalog") {
        cluster.kill(&member).await;
    }
    sleep(Duration::from_millis(4500)).await;
}

#[tokio::test]
async fn a_teams_token_goes_on_committing_without_the_catalog() {
    let cluster = start(&["--gateways", "2", "--idle-timeout-ms", "600000"]).await;
    let red = team(&cluster, "red").await;
    let shop = red.create("shop").await;
    shop.run("CREATE TABLE t (n)").await;
    shop.replica(None).run("SELECT 1").await;
    let mut open = shop.stream();
    open.rows("BEGIN").await;
    open.rows("INSERT INTO t VALUES (1)").await;
    let far = Api::new(&cluster.manifest().gateways[1], &cluster.api().token);
    far.database("shop").run("SELECT 1").await;
    end_catalog(&cluster).await;

    open.rows("COMMIT").await;
    shop.run("INSERT INTO t VALUES (2)").await;
    // This gateway has never seen the token.
    far.with_token(&red.token).database("shop").run("INSERT INTO t VALUES (3)").await;
    let replica = shop.replica(None);
    eventually("the replica has them", async || replica.value("SELECT sum(n) FROM t").await == 6).await;
}

#[tokio::test]
async fn a_teams_revoked_token_stays_revoked_without_the_catalog() {
    let cluster = start(&["--gateways", "2", "--idle-timeout-ms", "600000"]).await;
    let (admin, old) = (cluster.api(), team(&cluster, "red").await);
    old.create("awake").await.run("CREATE TABLE t (n); INSERT INTO t VALUES (1)").await;
    old.create("asleep").await.run("CREATE TABLE t (n); INSERT INTO t VALUES (1)").await;
    admin.suspend("asleep").await;
    admin.call("DELETE", "teams/red/tokens?keep_database_tokens=true", Value::Null).await.unwrap();
    let new = granted(&admin, "teams/red/tokens", Value::Null).await;
    // Its gateway never learns the team's epoch, so only the computes can refuse it.
    let far = Api::new(&cluster.manifest().gateways[1], &admin.token);
    for name in ["awake", "asleep"] {
        new.database(name).run("SELECT 1").await;
        far.database(name).run("SELECT 1").await;
        far.database(name).replica(None).run("SELECT 1").await;
    }
    end_catalog(&cluster).await;

    for name in ["awake", "asleep"] {
        let (revoked, valid) = (far.with_token(&old.token).database(name), far.with_token(&new.token));
        assert_eq!(revoked.script("DELETE FROM t").await.unwrap_err().status, 401);
        assert_eq!(revoked.replica(None).script("SELECT * FROM t").await.unwrap_err().status, 401);
        assert_eq!(valid.database(name).rows("SELECT n FROM t").await, json!([[1]]));
    }
}
