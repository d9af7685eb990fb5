//! A cluster under a supervisor that knows only signals and `/ready`, and what that lets an operator do.

use serde_json::{Value, json};
use tidewell_node::Credentials;
use tidewell_testkit::{Api, Cluster, eventually};
use tidewell_wire::signed::Signer;

use crate::writers::Load;
use crate::{fails, start, succeeds};

const DRAIN: [&str; 4] = ["compute", "page", "log", "catalog"];

#[derive(serde::Serialize, serde::Deserialize)]
enum Claim {
    Admin,
}

impl tidewell_core::Format for Claim {
    const NAME: &'static str = "token";
    const MAGIC: [u8; 4] = *b"TWtk";
    const VERSION: u16 = 1;
}

async fn start_draining() -> Cluster {
    let options = DRAIN.map(|role| format!("--node-option={role}=--drain-ms=100000"));
    start(&[&options.each_ref().map(String::as_str)[..], &["--gateways", "2"]].concat()).await
}

async fn probe(cluster: &Cluster, name: &str, path: &str) -> bool {
    let url = cluster.node(name).metrics_url.replace("/metrics", "");
    Api::new(&url, "none").request("GET", path).send().await.is_ok_and(|it| it.status().is_success())
}

async fn until_it_remembers_a_compute(cluster: &Cluster) {
    let list = cluster.node("gateway-1").data_dir.join("computes");
    let has_one = |bytes: Vec<u8>| String::from_utf8_lossy(&bytes).contains("compute-");
    eventually("the gateway has listed a compute", async || std::fs::read(&list).is_ok_and(has_one)).await;
}

async fn replace(cluster: &mut Cluster, name: &str) {
    cluster.terminate(name).await;
    cluster.restart(name).await;
    eventually("it is ready", async || probe(cluster, name, "/ready").await).await;
}

async fn roll(cluster: &mut Cluster, load: &Load) {
    for name in DRAIN.map(|role| cluster.names(role)).concat() {
        replace(cluster, &name).await;
    }
    for (name, other) in [("gateway-1", 1), ("gateway-2", 0)] {
        load.use_gateway(other);
        load.advance().await;
        replace(cluster, name).await;
    }
    load.advance().await;
    assert_eq!(load.take_failures(), []);
}

#[tokio::test]
async fn secrets_are_rotated_under_load_and_tenants_keep_their_tokens() {
    let mut cluster = start_draining().await;
    let (load, old_admin) = (Load::start(&cluster).await, cluster.api());
    old_admin.create("shop").await;
    let token_from = async |admin: &Api| {
        let made = admin.post("databases/shop/tokens", json!({"access": "read_write"})).await;
        admin.with_token(made["token"].as_str().unwrap()).database("shop")
    };
    let old_tenant = token_from(&old_admin).await;
    let file = cluster.dir().join("credentials.json");
    let old_secret = Credentials::load(&file).unwrap().secret;
    let rotate =
        |cluster: &Cluster, step| cluster.command(&["credentials", file.to_str().unwrap(), "--rotate", step]);
    fails(&mut rotate(&cluster, "use"), "the first step is `add`").await;
    for step in ["add", "use"] {
        succeeds(&mut rotate(&cluster, step)).await;
        roll(&mut cluster, &load).await;
    }
    load.verify().await;

    let admin = old_admin.with_token(&Credentials::load(&file).unwrap().admin_token);
    let tenant = token_from(&admin).await;
    succeeds(&mut rotate(&cluster, "drop")).await;
    replace(&mut cluster, "gateway-1").await;
    assert_eq!(old_admin.call("GET", "nodes", Value::Null).await.unwrap_err().status, 401);
    assert_eq!(old_tenant.rows("SELECT 1").await, json!([[1]]));
    let signed = Signer::new(&[&old_secret], "tidewell token").seal(&Claim::Admin);
    let forger = admin.with_token(&format!("tw_{signed}"));
    assert_eq!(forger.call("GET", "nodes", Value::Null).await.unwrap_err().status, 401);

    succeeds(&mut rotate(&cluster, "end-old-tokens")).await;
    replace(&mut cluster, "gateway-1").await;
    assert_eq!(old_tenant.script("SELECT 1").await.unwrap_err().status, 401);
    assert_eq!(tenant.rows("SELECT 1").await, json!([[1]]));
}

#[tokio::test]
async fn a_cluster_changes_over_to_its_roles_files_under_load() {
    let mut cluster = start_draining().await;
    let shared = format!("--credentials={}", cluster.dir().join("credentials.json").display());
    let holders = async |cluster: &Cluster| {
        let mut count = 0.0;
        for node in cluster.nodes() {
            count += cluster.metric(&node.name, "tidewell_holds_every_secret").await.unwrap();
        }
        count as usize
    };
    let names = Vec::from_iter(cluster.nodes().into_iter().filter(|it| it.role != "store").map(|it| it.name));
    for name in &names {
        cluster.kill(name).await;
        cluster.restart_with(name, &[&shared]).await;
        eventually("it is ready", async || probe(&cluster, name, "/ready").await).await;
    }
    assert_eq!(holders(&cluster).await, names.len());
    let load = Load::start(&cluster).await;
    roll(&mut cluster, &load).await;
    load.verify().await;
    assert_eq!(holders(&cluster).await, 0);
}

#[tokio::test]
async fn a_node_drains_itself_before_it_stops() {
    let cluster = start_draining().await;
    let api = cluster.api();
    api.create("shop").await.run("CREATE TABLE t (n)").await;
    let shown = api.show("shop").await;
    for name in [&shown["page_server"], &shown["log_nodes"][0]].map(|name| name.as_str().unwrap()) {
        cluster.terminate(name).await;
        let nodes = api.get("nodes").await;
        let node = nodes["nodes"].as_array().unwrap().iter().find(|node| node["name"] == name).unwrap();
        assert_eq!((&node["draining"], &node["databases"]), (&json!(true), &json!(0)), "{name}");
    }
}

#[tokio::test]
async fn a_restarted_node_lives_but_is_ready_only_once_the_catalog_finds_it_healthy() {
    let mut cluster = start(&["--catalog-nodes", "1"]).await;
    for name in ["log-1", "log-2"] {
        eventually("it is ready", async || probe(&cluster, name, "/ready").await).await;
    }
    assert!(cluster.metric("compute-1", "tidewell_load_permille").await.is_some());
    until_it_remembers_a_compute(&cluster).await;
    cluster.kill("catalog-1").await;
    for name in ["log-1", "gateway-1"] {
        cluster.restart(name).await;
    }
    eventually("it lives", async || probe(&cluster, "log-1", "/live").await).await;
    eventually("a gateway needs no catalog", async || probe(&cluster, "gateway-1", "/ready").await).await;
    assert!(!probe(&cluster, "log-1", "/ready").await);
    assert!(probe(&cluster, "log-2", "/ready").await);
    cluster.restart("catalog-1").await;
    eventually("it is ready again", async || probe(&cluster, "log-1", "/ready").await).await;
}

#[tokio::test]
async fn a_gateway_that_other_nodes_refuse_is_not_ready() {
    let mut cluster = start(&[]).await;
    until_it_remembers_a_compute(&cluster).await;
    let file = cluster.dir().join("credentials.json");
    for step in ["add", "use", "drop"] {
        succeeds(&mut cluster.command(&["credentials", file.to_str().unwrap(), "--rotate", step])).await;
    }
    cluster.restart("gateway-1").await;
    eventually("it serves", async || cluster.api().request("GET", "/health").send().await.is_ok()).await;
    assert!(!probe(&cluster, "gateway-1", "/ready").await);
}

async fn is_draining(api: &Api, name: &str) -> bool {
    let nodes = api.get("nodes").await;
    nodes["nodes"].as_array().unwrap().iter().any(|node| node["name"] == name && node["draining"] == true)
}

#[tokio::test]
async fn a_node_whose_work_has_nowhere_to_go_stops_without_a_drain() {
    let cluster = start(&["--log-nodes", "3", "--node-option=log=--drain-ms=100000000"]).await;
    let api = cluster.api();
    api.create("shop").await.run("CREATE TABLE t (n)").await;
    cluster.terminate("log-1").await;
    assert!(!is_draining(&api, "log-1").await);
}

#[tokio::test]
async fn a_log_node_that_stops_with_commits_does_not_count_as_drained() {
    let cluster = start(&["--node-option=log=--drain-ms=1000"]).await;
    let api = cluster.api();
    let shop = api.create("shop").await;
    cluster.store().set_faults(json!({"put_error_rate": 1.0, "put_error_keys": "db/"})).await;
    shop.run("CREATE TABLE t (n)").await;
    let name = api.show("shop").await["log_nodes"][0].as_str().unwrap().to_owned();
    cluster.terminate(&name).await;
    assert!(!is_draining(&api, &name).await);
}

#[tokio::test]
async fn an_empty_zone_is_no_zone() {
    let cluster = start(&["--node-option=log-1=--zone=", "--node-option=log-2=--zone=a"]).await;
    let nodes = cluster.api().get("nodes").await;
    let zones = nodes["nodes"].as_array().unwrap().iter().filter_map(|node| node["zone"].as_str());
    assert_eq!(zones.collect::<Vec<_>>(), ["a"]);
}
