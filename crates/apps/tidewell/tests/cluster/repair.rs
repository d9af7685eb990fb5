//! What the catalog's leader does unasked: repair, taking over a dead compute's databases, drains and deletion.

use serde_json::{Value, json};
use tidewell_testkit::{Api, Cluster, Database, eventually};

use crate::start;

const AWAKE: [&str; 2] = ["--idle-timeout-ms", "600000"];

async fn filled(api: &Api, name: &str) -> Database {
    let database = api.create(name).await;
    database.run("CREATE TABLE t(x); INSERT INTO t VALUES (1); INSERT INTO t VALUES (2)").await;
    database
}

async fn field(api: &Api, name: &str, pointer: &str) -> String {
    api.show(name).await.pointer(pointer).unwrap().as_str().unwrap_or_default().to_owned()
}

#[tokio::test]
async fn with_uploads_stopped_every_log_disk_can_be_lost_in_turn() {
    let mut cluster = start(&AWAKE).await;
    let api = cluster.api();
    cluster.store().set_faults(json!({"put_error_rate": 1})).await;
    for name in ["a", "b", "c"] {
        filled(&api, name).await;
    }
    for node in cluster.names("log") {
        cluster.wipe(&node).await;
        cluster.restart(&node).await;
        api.wait_until_healthy().await;
    }
    // Only the log's copies are left.
    for node in [cluster.names("compute"), cluster.names("page")].concat() {
        cluster.wipe(&node).await;
        cluster.restart(&node).await;
    }
    for name in ["a", "b", "c"] {
        assert_eq!(api.show(name).await["uploaded_position"], 0);
        assert_eq!(api.database(name).value("SELECT sum(x) FROM t").await, 3);
    }
}

#[tokio::test]
async fn a_new_leader_recovers_what_dead_nodes_left_with_no_client() {
    let mut cluster = start(&AWAKE).await;
    let api = cluster.api();
    let database = filled(&api, "left").await;
    assert_eq!(database.replica(Some(3)).value("SELECT sum(x) FROM t").await, 3);
    // Only metrics are watched, since a request about the database might itself set the take-over off.
    let awake_becomes = async |cluster: &Cluster, members: Vec<String>, count: f64| {
        for member in members {
            let awake =
                async || cluster.metric(&member, "tidewell_catalog_awake_databases").await == Some(count);
            eventually("the count of awake databases changes", awake).await;
        }
    };
    let mut members = cluster.names("catalog");
    awake_becomes(&cluster, members.clone(), 1.0).await;
    let (leader, page_server) = (cluster.catalog_leader().await, field(&api, "left", "/page_server").await);
    members.retain(|member| *member != leader);
    for node in [leader, page_server, "compute-1".into(), "compute-2".into()] {
        cluster.kill(&node).await;
    }
    cluster.restart("compute-2").await;
    awake_becomes(&cluster, members, 0.0).await;
    eventually("it is idle", async || api.show("left").await["state"] == "idle").await;
    assert_eq!(api.show("left").await["uploaded_position"], 3);
    assert!(api.healthy(Some("compute-2")).await && !api.healthy(Some("compute-1")).await);
}

#[tokio::test]
async fn a_drained_node_of_each_role_is_left_with_nothing() {
    let cluster = start(&AWAKE).await;
    let api = cluster.api();
    let database = filled(&api, "busy").await;
    for (count, pointer) in (3..).zip(["/log_nodes/0", "/page_server", "/compute"]) {
        let node = field(&api, "busy", pointer).await;
        api.post(&format!("nodes/{node}/drain"), Value::Null).await;
        eventually("the node holds nothing", async || {
            let nodes = api.get("nodes").await;
            nodes["nodes"]
                .as_array()
                .unwrap()
                .iter()
                .any(|shown| shown["name"] == *node && shown["databases"] == 0)
        })
        .await;
        assert_ne!(field(&api, "busy", pointer).await, node);
        cluster.wipe(&node).await;
        database.run("INSERT INTO t VALUES (0)").await;
        assert_eq!(database.value("SELECT count(*) FROM t").await, count);
    }
}

#[tokio::test]
async fn a_take_over_that_waits_for_a_lost_disk_goes_on_once_it_is_retired() {
    let mut cluster = start(&AWAKE).await;
    let api = cluster.api();
    let database = filled(&api, "stuck").await;
    let (lost, restarted) =
        (field(&api, "stuck", "/log_nodes/0").await, field(&api, "stuck", "/log_nodes/1").await);
    let compute = field(&api, "stuck", "/compute").await;
    // The leader is paused too, or its take-over could get in before the log nodes go.
    let catalogs = cluster.names("catalog");
    catalogs.iter().for_each(|member| cluster.pause(member));
    cluster.kill(&compute).await;
    cluster.wipe(&lost).await;
    cluster.restart(&restarted).await;
    catalogs.iter().for_each(|member| cluster.resume(member));

    let refusal = database.execute("SELECT 1", &[]).await.unwrap_err();
    assert!(refusal.message.contains("retire") && refusal.message.contains(&lost), "{refusal:?}");
    assert!(!api.healthy(Some(&restarted)).await, "its segment is still short of copies");
    api.post(&format!("nodes/{lost}/retire"), Value::Null).await;
    eventually("the restarted node is healthy", async || api.healthy(Some(&restarted)).await).await;
    assert_eq!(database.value("SELECT sum(x) FROM t").await, 3);
}

#[tokio::test]
async fn a_deletion_fences_a_paused_writer_and_leaves_no_object() {
    let cluster = start(&[AWAKE[0], AWAKE[1], "--node-option", "page=--grace-ms=100"]).await;
    let api = cluster.api();
    filled(&api, "gone").await;
    api.suspend("gone").await;
    let mut stream = api.database("gone").stream();
    stream.rows("BEGIN").await;
    stream.rows("INSERT INTO t VALUES (3)").await;
    let compute = field(&api, "gone", "/compute").await;
    cluster.pause(&compute);
    api.erase("gone").await;
    cluster.resume(&compute);
    assert!(stream.execute("COMMIT", &[]).await.is_err());

    let bucket = cluster.store().bucket();
    eventually("its objects are gone", async || {
        futures::StreamExt::next(&mut object_store::ObjectStore::list(&bucket, Some(&"db".into())))
            .await
            .is_none()
    })
    .await;
    assert_eq!(api.create("gone").await.value("SELECT count(*) FROM sqlite_schema").await, 0);
}
