//! Electric's client, TanStack DB and DuckDB, each unchanged, on a database's changed rows.

use std::process::Stdio;

use serde_json::json;
use tidewell_testkit::Cluster;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::Command;

use super::Application;
use super::install::{ROOT, command, install};
use crate::{start, succeeds};

/// It gets the team `acme`, whose database `shop` has its feed on.
async fn program(cluster: &Cluster, file: &str) -> Command {
    let mut program = command(&install("electric").await, &format!("node {file}"));
    let team = cluster.api().post("teams", json!({"name": "acme"})).await;
    let api = cluster.api().with_token(team["token"].as_str().unwrap());
    api.post("databases", json!({"name": "shop", "row_changes": true})).await;
    program.env("GATEWAYS", cluster.manifest().gateways.join(" ")).env("TEAM_TOKEN", &api.token);
    program.env("ADMIN_TOKEN", cluster.api().token).env("TIDEWELL", env!("CARGO_BIN_EXE_tidewell"));
    program.env("MANUAL", format!("{ROOT}/docs/changes.md"));
    program
}

#[tokio::test]
async fn the_manuals_screen_shows_only_its_users_rows() {
    let read = |path| std::fs::read_to_string(format!("{ROOT}/{path}")).unwrap();
    let (manual, source) = (read("docs/screens.md"), read("clients/electric/first.js"));
    let examples =
        Vec::from_iter(source.split("// docs\n").skip(1).map(|it| it.split_once("// end").unwrap().0));
    assert!(examples.len() == 2 && examples.iter().all(|it| manual.contains(it)));
    let cluster = start(&[]).await;
    assert_eq!(succeeds(&mut program(&cluster, "first.js").await).await.trim(), "ok");
}

#[tokio::test]
async fn shapes_keep_to_their_tokens_filters_and_protocol() {
    let cluster = start(&[]).await;
    assert_eq!(succeeds(&mut program(&cluster, "protocol.js").await).await.trim(), "ok");
}

#[tokio::test]
async fn screens_equal_their_queries_after_each_random_transaction() {
    let cluster = start(&[]).await;
    assert_eq!(succeeds(program(&cluster, "equal.js").await.env("SEED", "1")).await.trim(), "ok");
}

#[tokio::test]
async fn a_screen_stays_live_through_odd_rows_tables_writes_and_tokens() {
    let cluster = start(&[]).await;
    assert_eq!(succeeds(&mut program(&cluster, "live.js").await).await.trim(), "ok");
}

#[tokio::test]
async fn the_manuals_warehouse_sums_its_groups_orders() {
    let (cluster, dir) = (start(&[]).await, tempfile::tempdir().unwrap());
    assert_eq!(
        succeeds(program(&cluster, "warehouse.js").await.env("FOLDER", dir.path())).await.trim(),
        "ok"
    );
}

/// The program writes all the while, and asks for each fault in turn.
#[tokio::test]
async fn a_shape_a_collection_and_a_warehouse_equal_the_database_after_faults() {
    let (mut cluster, dir) = (start(&["--gateways", "2"]).await, tempfile::tempdir().unwrap());
    let mut program = program(&cluster, "faults.js").await;
    let mut child =
        program.env("FOLDER", dir.path()).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    let output = BufReader::new(child.stdout.take().unwrap()).lines();
    let (mut application, api) = (Application { name: "faults", child, output }, cluster.api());
    loop {
        let asked = application.hear().await.expect("the program has failed");
        let names = match &*asked {
            "ok" => break,
            "catalog leader" => vec![cluster.catalog_leader().await],
            "log" => vec![api.show("shop.acme").await["log_nodes"][0].as_str().unwrap().to_owned()],
            role => cluster.names(role),
        };
        for name in &names {
            cluster.kill(name).await;
        }
        for name in &names {
            cluster.restart(name).await;
        }
        application.resume().await;
    }
    assert!(application.child.wait().await.unwrap().success());
}
