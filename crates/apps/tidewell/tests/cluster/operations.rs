//! What an operator does to a running cluster: adding nodes, restarting them in turn, and naming zones.

use std::collections::BTreeSet;
use std::process::Stdio;

use serde_json::{Value, json};
use tidewell_testkit::{Api, eventually};

use crate::writers::Load;
use crate::{fails, start, succeeds};

/// How many databases the node works for.
async fn work_of(api: &Api, name: &str) -> Value {
    let list = api.get("nodes").await;
    list["nodes"].as_array().unwrap().iter().find(|node| node["name"] == name).unwrap()["databases"].clone()
}

#[tokio::test]
async fn a_rolling_restart_of_every_role_fails_no_request() {
    let mut cluster = start(&["--gateways", "2", "--store-latency-ms", "5..30"]).await;
    let load = Load::start(&cluster).await;
    let api = load.api.clone();
    for name in ["compute", "page", "log", "catalog"].map(|role| cluster.names(role)).concat() {
        api.post(&format!("nodes/{name}/drain"), json!({})).await;
        eventually("its work has moved", async || work_of(&api, &name).await == 0).await;
        cluster.terminate(&name).await;
        load.advance().await;
        cluster.restart(&name).await;
        api.call("DELETE", &format!("nodes/{name}/drain"), Value::Null).await.unwrap();
        api.wait_until_healthy().await;
        load.advance().await;
        assert_eq!(load.take_failures(), [], "{name}");
    }
    for (name, other) in [("gateway-1", 1), ("gateway-2", 0)] {
        load.use_gateway(other);
        load.advance().await;
        cluster.terminate(name).await;
        cluster.restart(name).await;
        api.wait_until_healthy().await;
        load.advance().await;
        assert_eq!(load.take_failures(), [], "{name}");
    }
    load.verify().await;
}

#[tokio::test]
async fn a_node_that_lacks_its_buckets_name_or_a_required_zone_is_refused() {
    let cluster = start(&[]).await;
    for name in ["catalog-1", "page-1"] {
        let mut words = cluster.node(name).command.clone();
        let command = |words: &[String]| {
            let mut command = tokio::process::Command::new(&words[0]);
            command.args(&words[1..]).kill_on_drop(true);
            command
        };
        fails(command(&words).args(["--zone=", "--zone-required"]), "this node has no zone").await;
        let at = words.iter().position(|word| word == "--store-bucket").unwrap();
        words.drain(at..at + 2);
        fails(&mut command(&words), "name the cluster's bucket").await;
    }
}

#[tokio::test]
async fn local_time_is_utc_whatever_the_computes_zone() {
    let cluster = start(&["--no-restart", "--computes", "1"]).await;
    let compute = cluster.node("compute-1");
    cluster.kill(&compute.name).await;
    let mut node = tokio::process::Command::new(&compute.command[0]);
    node.args(&compute.command[1..]).env("TZ", "JST-9").stderr(Stdio::null()).kill_on_drop(true);
    let _node = node.spawn().unwrap();
    let api = cluster.api();
    let database = api.create("shop").await;
    for modifier in ["localtime", "utc"] {
        let sql = format!("SELECT datetime('2027-01-05 20:00', '{modifier}')");
        assert_eq!(database.value(&sql).await, "2027-01-05 20:00:00");
    }
}

#[tokio::test]
async fn a_node_or_a_run_that_names_another_bucket_is_refused() {
    let cluster = start(&[]).await;
    let page = cluster.node("page-1");
    cluster.kill(&page.name).await;
    let mut node = tokio::process::Command::new(&page.command[0]);
    node.args(&page.command[1..]).arg("--store-bucket=other").kill_on_drop(true);
    let refusal = fails(&mut node, "--store-bucket other is not the cluster's store");
    tokio::time::timeout(tidewell_testkit::PATIENCE, refusal).await.expect("the node ends");

    let (dir, store) = (tempfile::tempdir().unwrap(), cluster.manifest().store_url);
    std::fs::copy(cluster.dir().join("credentials.json"), dir.path().join("credentials.json")).unwrap();
    let up = ["up", "--dir", dir.path().to_str().unwrap(), "--port", "0", "--store-url", &store];
    let mut first =
        cluster.command(&up).args(["--store-bucket", "mine"]).stdout(Stdio::null()).spawn().unwrap();
    eventually("it answers", async || dir.path().join("cluster.json").exists()).await;
    first.kill().await.unwrap();
    fails(&mut cluster.command(&up), "--store-bucket tidewell is not the store of the cluster").await;
}

#[tokio::test]
async fn a_machine_with_no_certificates_can_use_a_plain_store() {
    let (cluster, empty) = (start(&[]).await, tempfile::tempdir().unwrap());
    cluster.api().create("shop").await.run("CREATE TABLE t (n)").await;
    cluster.api().suspend("shop").await;
    let mut check = cluster.command(&["check", "shop"]);
    succeeds(check.env("SSL_CERT_FILE", "/dev/null").env("SSL_CERT_DIR", empty.path())).await;
}

#[tokio::test]
async fn added_nodes_take_work_with_no_change_to_the_others() {
    let mut cluster = start(&["--computes", "1", "--page-servers", "1", "--log-nodes", "3"]).await;
    let load = Load::start(&cluster).await;
    let added = ["compute-2", "page-2", "log-4"];
    for (name, like) in added.into_iter().zip(["compute-1", "page-1", "log-1"]) {
        cluster.add_node(name, like).await;
    }
    let gateway = cluster.add_node("gateway-2", "gateway-1").await;
    let api = Api::new(&format!("http://{}", gateway.address), &load.api.token);
    eventually("the new gateway answers", async || api.healthy(Some("gateway-2")).await).await;

    let (mut used, mut count) = (BTreeSet::new(), 0);
    eventually("every new node has been given work", async || {
        count += 1;
        let name = format!("new-{count}");
        api.create(&name).await.run("CREATE TABLE t (n)").await;
        let shown = api.show(&name).await;
        let nodes =
            shown["log_nodes"].as_array().unwrap().iter().chain([&shown["compute"], &shown["page_server"]]);
        used.extend(nodes.map(|node| node.as_str().unwrap().to_owned()));
        added.iter().all(|name| used.contains(*name))
    })
    .await;
    assert_eq!(load.take_failures(), []);
    load.verify().await;
}

#[tokio::test]
async fn segments_span_zones_so_a_whole_zone_can_be_lost() {
    let zones: Vec<_> =
        (1..=6).map(|number| format!("--node-option=log-{number}=--zone=zone-{}", number % 3)).collect();
    let flags: Vec<_> = zones.iter().map(String::as_str).chain(["--log-nodes", "6"]).collect();
    let mut cluster = start(&flags).await;
    cluster.store().set_faults(json!({"put_error_rate": 1})).await;
    let load = Load::start(&cluster).await;
    let zone = |node: &Value| node.as_str().unwrap()["log-".len()..].parse::<u8>().unwrap() % 3;
    for lost in [["log-1", "log-4"], ["log-2", "log-5"]] {
        for name in (0..6).map(|number| format!("db-{number}")) {
            eventually("its segment is in three zones", async || {
                let shown = load.api.show(&name).await;
                shown["log_nodes"].as_array().unwrap().iter().map(zone).collect::<BTreeSet<_>>().len() == 3
            })
            .await;
        }
        tokio::join!(cluster.wipe(lost[0]), cluster.wipe(lost[1]));
        load.advance().await;
        for name in lost {
            cluster.restart(name).await;
        }
        load.api.wait_until_healthy().await;
    }
    cluster.store().set_faults(json!({"put_error_rate": 0})).await;
    load.verify().await;
}

#[tokio::test]
async fn a_credentials_file_is_made_once() {
    let cluster = start(&[]).await;
    let file = cluster.dir().join("made.json");
    let make = || {
        let mut command = cluster.command(&["credentials", "--store-keys-from-env", file.to_str().unwrap()]);
        command.env("AWS_ACCESS_KEY_ID", "id").env("AWS_SECRET_ACCESS_KEY", "key\n");
        command
    };
    fails(make().env_remove("AWS_ACCESS_KEY_ID"), "AWS_ACCESS_KEY_ID").await;
    succeeds(&mut make()).await;
    fails(&mut make(), "exists").await;
    let made = tidewell_node::Credentials::load(&file).unwrap();
    assert_eq!([made.store.store_access_key, made.store.store_secret_key], ["id", "key"]);
}
