//! Turso's Platform API, under `@tursodatabase/api`.

use std::process::Stdio;

use futures::{StreamExt, stream};
use serde_json::{Value, json};
use tidewell_testkit::Api;
use tokio::io::{AsyncBufReadExt, BufReader};

use super::{Application, command, installed};
use crate::start;

#[tokio::test]
async fn an_application_signs_up_migrates_and_deletes_tenants_through_fail_overs() {
    let (node, ..) = installed().await;
    let mut cluster = start(&["--idle-timeout-ms", "600000"]).await;
    let api = cluster.api();
    let team = api.post("teams", json!({"name": "acme"})).await;
    api.post("teams", json!({"name": "rival"})).await;
    api.create("ann.rival").await.run("CREATE TABLE notes AS SELECT 'secret' AS text").await;
    let mut command = command(node, "node platform.js");
    command.env("GATEWAY", &api.url).env("TEAM_TOKEN", team["token"].as_str().unwrap());
    let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    let output = BufReader::new(child.stdout.take().unwrap()).lines();
    let mut application = Application { name: "platform", child, output };
    for nodes in [cluster.names("compute"), vec![cluster.catalog_leader().await]] {
        application.pauses("a fail-over").await;
        for node in nodes {
            cluster.kill(&node).await;
            cluster.restart(&node).await;
        }
        application.resume().await;
    }
    assert!(application.child.wait().await.unwrap().success());
    assert_eq!(api.database("ann").rows("SELECT * FROM notes").await, json!([["secret"]]));
}

#[tokio::test]
async fn a_list_that_is_not_paged_is_whole() {
    let cluster = start(&["--catalog-nodes", "1"]).await;
    let api = cluster.api();
    api.post("teams", json!({"name": "acme"})).await;
    let names = Vec::from_iter((0..1010).map(|number| format!("db-{number:04}")));
    stream::iter(&names)
        .for_each_concurrent(100, async |name| drop(api.create(&format!("{name}.acme")).await))
        .await;
    let list = Api::send(api.request("GET", "/v1/organizations/acme/databases")).await.unwrap();
    let list: Value = list.json().await.unwrap();
    assert_eq!(
        Vec::from_iter(list["databases"].as_array().unwrap().iter().map(|it| it["Name"].clone())),
        names
    );
}
