//! Each node confines itself. The limits themselves are tested in `tidewell-confinement`.

use std::collections::BTreeSet;
use std::fs;

use serde_json::Value;
use tidewell_testkit::{Cluster, eventually};

use crate::start;

/// How many seccomp filters each thread of a process has beyond those of this test.
fn filters(pid: impl std::fmt::Display) -> BTreeSet<u32> {
    let count = |status: String| {
        status.lines().find_map(|line| line.strip_prefix("Seccomp_filters:")?.trim().parse::<u32>().ok())
    };
    let own = count(fs::read_to_string("/proc/self/status").unwrap()).unwrap();
    let threads = fs::read_dir(format!("/proc/{pid}/task")).unwrap().flatten();
    threads
        .filter_map(|thread| Some(count(fs::read_to_string(thread.path().join("status")).ok()?)? - own))
        .collect()
}

async fn limits(cluster: &Cluster, name: &str) -> [Option<f64>; 2] {
    [
        cluster.metric(name, "tidewell_files_confined").await,
        cluster.metric(name, "tidewell_calls_confined").await,
    ]
}

#[tokio::test]
async fn every_thread_of_every_node_is_confined_unless_it_is_told_otherwise() {
    let cluster = start(&["--node-option=compute-2=--unconfined"]).await;
    cluster.api().create("shop").await.run("CREATE TABLE t (n)").await;
    for node in cluster.nodes() {
        let expected = u32::from(node.name != "compute-2");
        assert_eq!(limits(&cluster, &node.name).await, [Some(expected.into()); 2], "{}", node.name);
        assert_eq!(filters(node.pid), [expected].into(), "{}", node.name);
    }
}

/// The kernel stacks only 16 sets of rules, and a node may start again in place more often than that.
#[tokio::test]
async fn a_node_that_starts_again_in_place_keeps_its_one_set_of_limits() {
    let mut cluster = start(&[]).await;
    let starts = |cluster: &Cluster| cluster.log("compute-1").matches(r#""message":"starting""#).count();
    cluster.kill("compute-1").await;
    let retire = async || cluster.api().call("POST", "nodes/compute-1/retire", Value::Null).await.is_ok();
    eventually("it is retired", retire).await;
    // It finds its disk retired, and becomes a new node.
    cluster.restart("compute-1").await;
    eventually("it has started again", async || starts(&cluster) == 3).await;
    eventually("it is confined", async || limits(&cluster, "compute-1").await == [Some(1.0); 2]).await;
    assert_eq!(filters(cluster.node("compute-1").pid), [1].into());
}
