//! A page server that comes back after another has taken its name.

use tidewell_testkit::eventually;

use crate::start;

#[tokio::test]
async fn a_page_server_that_was_replaced_under_its_name_uploads_nothing() {
    let options = ["--idle-timeout-ms", "600000", "--node-option", "page=--upload-age-ms=100"];
    let mut cluster = start(&[&options[..], &["--page-servers", "1"]].concat()).await;
    let (api, shop) = (cluster.api(), cluster.api().create("shop").await);
    let upload = async |sql| {
        let position = shop.run(sql).await;
        eventually("it is uploaded", async || api.show("shop").await["uploaded_position"] == position).await;
    };
    upload("CREATE TABLE t (x)").await;
    // A node that has never started under a recorded name would end.
    eventually("its name is recorded", async || cluster.node("page-1").data_dir.join("name").exists()).await;
    cluster.restart("page-1").await;
    upload("INSERT INTO t VALUES (0)").await;
    cluster.pause("page-1");
    let is_dead = async || {
        let nodes = api.get("nodes").await;
        let mut nodes = nodes["nodes"].as_array().unwrap().iter();
        nodes.any(|node| node["name"] == "page-1" && node["alive"] == false)
    };
    eventually("it is found dead", is_dead).await;
    cluster.add_node_named("successor", "page-1", "page-1").await;
    upload("INSERT INTO t VALUES (1)").await;
    cluster.resume("page-1");
    eventually("it knows", async || cluster.log("page-1").contains("gets no work")).await;
    let written = async || cluster.metric("page-1", "tidewell_page_store_written_bytes").await.unwrap();
    let before = written().await;
    for _ in 0..20 {
        upload("INSERT INTO t VALUES (2)").await;
    }
    assert_eq!(written().await, before);
}
