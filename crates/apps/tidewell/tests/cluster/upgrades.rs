//! Rolling upgrades. The next release is this one, told to claim one more version.

use serde_json::{Value, json};
use tidewell_testkit::{Api, Cluster, PATIENCE, eventually};
use tidewell_wire::version::Version;

use crate::writers::Load;
use crate::{fails, start, succeeds};

const OLD: u16 = Version::NEWEST.0;
const NEW: u16 = OLD + 1;

async fn status(api: &Api) -> Value {
    api.get("upgrade").await
}

async fn node(api: &Api, name: &str) -> Value {
    let status = api.call("GET", "upgrade", Value::Null).await.unwrap_or_default();
    let node = status["nodes"].as_array().into_iter().flatten().find(|node| node["name"] == name);
    node.cloned().unwrap_or_default()
}

/// Restarts a node on the release that knows `newest`, and waits for the cluster to be healthy with it.
async fn run_release(cluster: &mut Cluster, api: &Api, name: &str, newest: u16) {
    cluster.restart_with(name, &[&format!("--newest-version={newest}")]).await;
    eventually("it runs that release", async || node(api, name).await["newest_version"] == newest).await;
    api.wait_until_healthy().await;
}

/// The manual's steps for one node.
async fn roll(cluster: &mut Cluster, load: &Load, name: &str, newest: u16) {
    let spare = usize::from(name == "gateway-1");
    let api = Api::new(&cluster.manifest().gateways[spare], &load.api.token);
    load.use_gateway(spare);
    load.advance().await;
    eventually("it is safe to restart", async || node(&api, name).await["safe_to_restart"] == true).await;
    api.post(&format!("nodes/{name}/drain"), json!({})).await;
    eventually("its work has moved", async || node(&api, name).await["databases"] == 0).await;
    cluster.terminate(name).await;
    run_release(cluster, &api, name, newest).await;
    load.advance().await;
    assert_eq!(load.take_failures(), [], "{name}");
}

#[tokio::test]
async fn a_cluster_goes_forward_back_and_forward_under_load_and_then_refuses_the_old_release() {
    let mut cluster = start(&["--gateways", "2"]).await;
    let (load, api) = (Load::start(&cluster).await, cluster.api());
    api.wait_until_healthy().await;
    assert_eq!(status(&api).await["cluster_version"], OLD);

    let one_of_each = ["catalog-1", "log-1", "page-1", "compute-1", "gateway-2"];
    for name in one_of_each {
        roll(&mut cluster, &load, name, NEW).await;
    }
    fails(&mut cluster.command(&["upgrade", "finalize"]), "catalog-2, catalog-3, compute-2, gateway-1").await;
    for name in one_of_each {
        roll(&mut cluster, &load, name, OLD).await;
    }
    assert_eq!(status(&api).await["newest_version"], OLD);

    roll(&mut cluster, &load, "catalog-1", NEW).await;
    while let [next, _, ..] = &status(&api).await["older"].as_array().unwrap()[..] {
        roll(&mut cluster, &load, next.as_str().unwrap(), NEW).await;
    }
    load.verify().await;
    let store = cluster.names("store").remove(0);
    assert_eq!(node(&api, &store).await["safe_to_restart"], false);
    run_release(&mut cluster, &api, &store, NEW).await;
    assert!(
        succeeds(&mut cluster.command(&["upgrade", "status"])).await.contains("tidewell upgrade finalize")
    );
    assert_eq!(status(&api).await["cluster_version"], OLD);
    succeeds(&mut cluster.command(&["upgrade", "finalize"])).await;
    assert_eq!(status(&api).await["cluster_version"], NEW);

    let log = cluster.node("log-1");
    cluster.kill(&log.name).await;
    assert_eq!(node(&api, "log-2").await["safe_to_restart"], false);
    let mut old = tokio::process::Command::new(&log.command[0]);
    let refusal = fails(old.args(&log.command[1..]).kill_on_drop(true), "no way back");
    tokio::time::timeout(PATIENCE, refusal).await.expect("the old release ends");
    run_release(&mut cluster, &api, &log.name, NEW).await;
}

#[tokio::test]
async fn a_log_node_is_not_safe_to_restart_if_the_rest_work_in_one_zone_of_three() {
    let zones = (1..).zip("aaabc".chars()).map(|(n, zone)| format!("--node-option=log-{n}=--zone={zone}"));
    let options = Vec::from_iter(zones.chain(["--log-nodes=5".into()]));
    let cluster = start(&Vec::from_iter(options.iter().map(String::as_str))).await;
    let api = cluster.api();
    eventually("it is safe at first", async || node(&api, "log-4").await["safe_to_restart"] == true).await;
    api.post("nodes/log-5/drain", json!({})).await;
    eventually("only the last node of zone b is unsafe", async || {
        let nodes = api.get("nodes").await["nodes"].take();
        let logs = nodes.as_array().unwrap().iter().filter(|it| it["role"] == "log");
        logs.filter(|it| it["safe_to_restart"] == false).map(|it| it["name"].as_str().unwrap()).eq(["log-4"])
    })
    .await;
}

#[tokio::test]
async fn log_nodes_of_one_machine_stand_in_for_one() {
    let mut cluster = start(&["--log-nodes", "4"]).await;
    for name in ["log-1", "log-4"] {
        cluster.restart_with(name, &["--machine=shared"]).await;
    }
    let api = cluster.api();
    api.wait_until_healthy().await;
    eventually("only they are safe to restart", async || {
        let nodes = api.get("nodes").await["nodes"].take();
        let safe = nodes
            .as_array()
            .unwrap()
            .iter()
            .filter(|it| it["role"] == "log" && it["safe_to_restart"] == true);
        safe.map(|node| node["name"].as_str().unwrap()).eq(["log-1", "log-4"])
    })
    .await;
}

#[tokio::test]
async fn a_new_node_serves_nothing_until_it_knows_the_version() {
    let mut cluster = start(&[]).await;
    let (api, members) = (cluster.api(), cluster.names("catalog"));
    members.iter().for_each(|member| cluster.pause(member));
    let gateway =
        Api::new(&format!("http://{}", cluster.add_node("gateway-9", "gateway-1").await.address), "");
    let health = async || Some(gateway.request("GET", "/health").send().await.ok()?.status());
    eventually("the gateway answers", async || health().await.inspect(|it| assert_eq!(*it, 503)).is_some())
        .await;
    // A folder in the file's place fails the write, as a full disk does.
    let file = cluster.add_node("compute-9", "compute-1").await.data_dir.join("version");
    eventually("the compute has read its folder", async || cluster.log("compute-9").contains("starting"))
        .await;
    std::fs::create_dir(&file).unwrap();
    members.iter().for_each(|member| cluster.resume(member));
    eventually("the gateway serves", async || health().await.unwrap() == 200).await;
    eventually("the compute serves", async || api.healthy(Some("compute-9")).await).await;
    assert_eq!(node(&api, "compute-9").await["required_version"], OLD);
    std::fs::remove_dir(&file).unwrap();
    eventually("it has recorded the version", async || file.is_file()).await;
}

#[tokio::test]
async fn no_definition_takes_a_new_function_until_the_upgrade_is_final() {
    let roles = ["catalog", "log", "page", "compute", "gateway"];
    let older = roles.map(|role| format!("--node-option={role}=--newest-version=8"));
    let mut cluster = start(&older.each_ref().map(String::as_str)).await;
    let api = cluster.api();
    let database = api.create("shop").await;
    database.run("CREATE TABLE t (x); INSERT INTO t VALUES (reverse('ab'))").await;
    let definitions = [
        "CREATE INDEX i ON t (reverse(x))",
        "ALTER TABLE t ADD COLUMN y AS (lpad(x, 5, '0'))",
        "ALTER TABLE t ALTER COLUMN x TO x CHECK (repeat(x, 2) > '')",
    ];
    for definition in definitions {
        let refusal = database.script(definition).await.unwrap_err();
        assert!(format!("{refusal:?}").contains("upgrade is final"), "{refusal:?}");
    }
    let file = crate::sqlite_file("CREATE VIEW v AS SELECT rand()");
    let refusal = api.import("copy", file.clone()).await.err().unwrap();
    assert!(format!("{refusal:?}").contains("rand() until"), "{refusal:?}");

    for name in roles.iter().flat_map(|role| cluster.names(role)).collect::<Vec<_>>() {
        cluster.restart_with(&name, &[&format!("--newest-version={OLD}")]).await;
    }
    let finalize = async || api.call("POST", "upgrade/finalize", json!({})).await.unwrap_or_default();
    eventually("it is final", async || finalize().await["cluster_version"] == OLD).await;
    for definition in definitions {
        eventually("it is taken", async || database.script(definition).await.is_ok()).await;
    }
    eventually("it is imported", async || api.import("copy", file.clone()).await.is_ok()).await;
}
