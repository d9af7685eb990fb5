//! Nodes that are only partly broken: their work goes on elsewhere, and operators are told which link is at fault.

use std::sync::Arc;

use serde_json::{Value, json};
use tidewell_faults::lab::NodeId;
use tidewell_faults::patiently;
use tidewell_faults::workload::Database;

use crate::{Scene, commit};

impl Scene {
    async fn listed(&self, node: NodeId) -> Option<Value> {
        let list = self.far.client.call("GET", "nodes", Value::Null).await.ok()?;
        list["nodes"].as_array()?.iter().find(|it| it["name"] == self.lab.nodes[node].name).cloned()
    }

    /// Returns once the list shows the link, and the database commits without the node.
    async fn goes_on_without(&self, database: &Arc<Database>, field: &str, node: NodeId, link: Value) {
        let has_moved = || async {
            let has_left = self.serving(database, field).await != [node];
            self.listed(node)
                .await
                .filter(|it| has_left && it["bad_links"].as_array().unwrap().contains(&link))
        };
        patiently(has_moved)
            .await
            .unwrap_or_else(|| panic!("the {field} kept its work, or {link} isn't listed"));
        commit(&self.near, database, 3).await;
    }

    fn link(&self, to: NodeId, condition: &str) -> Value {
        json!({"peer": self.lab.nodes[to].name, "condition": condition})
    }
}

#[tokio::test]
async fn a_compute_that_is_cut_from_what_it_needs_loses_its_databases() {
    let mut scene = Scene::new().await;
    for role in ["log", "gateway"] {
        let database = scene.create(role).await;
        let (compute, others) = (scene.serving(&database, "compute").await[0], scene.lab.role(role));
        scene.lab.network.cut(&[compute], &others);
        scene.goes_on_without(&database, "compute", compute, scene.link(others[1], "cut")).await;
        assert_eq!(scene.listed(compute).await.unwrap()["healthy"], false);
        assert_eq!(scene.listed(others[1]).await.unwrap()["healthy"], true);
        scene.heal().await;
    }
    scene.conclude().await;
}

#[tokio::test]
async fn a_slow_compute_is_drained() {
    let mut scene = Scene::new().await;
    let database = scene.create("db").await;
    let compute = scene.serving(&database, "compute").await[0];
    scene.lab.network.delay(compute, 300);
    scene.goes_on_without(&database, "compute", compute, scene.link(scene.lab.role("log")[0], "slow")).await;
    scene.heal().await;
    scene.conclude().await;
}

#[tokio::test]
async fn a_page_server_that_is_cut_from_the_store_is_replaced_and_says_so() {
    let mut scene = Scene::new().await;
    let database = scene.create("db").await;
    let server = scene.serving(&database, "page_server").await[0];
    scene.lab.network.cut(&[server], &scene.lab.role("store"));
    let link = json!({"peer": "the store", "condition": "cut"});
    scene.goes_on_without(&database, "page_server", server, link).await;
    let series = r#"tidewell_bad_link{to="the store",condition="cut"}"#;
    assert_eq!(scene.lab.metric(server, series).await, Some(1.0));
    scene.heal().await;
    scene.conclude().await;
}
