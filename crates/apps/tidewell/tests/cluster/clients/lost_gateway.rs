//! Every client moves money between two accounts, and its gateway is killed in the middle of each transfer.

use futures::future::join_all;
use serde_json::json;
use tidewell_testkit::{Api, Cluster, PATIENCE, eventually};

use super::{Application, installed};
use crate::start;

async fn bring_back(cluster: &mut Cluster) {
    cluster.restart("gateway-1").await;
    eventually("the gateway is back", async || cluster.api().healthy(Some("gateway-1")).await).await;
}

#[tokio::test]
async fn no_client_commits_half_a_transaction_when_its_gateway_is_killed() {
    let (node, python, rust) = installed().await;
    let mut cluster = start(&["--gateways", "2", "--idle-timeout-ms", "600000"]).await;
    let api = cluster.api();
    let other = Api::new(&cluster.manifest().gateways[1], &api.token);
    let clients = [
        ("libsql-http", "http", node, "node transfers.js libsql"),
        ("libsql-websocket", "ws", node, "node transfers.js libsql"),
        ("serverless", "http", node, "node transfers.js serverless"),
        ("serverless-shared", "http", node, "node transfers.js serverless-shared"),
        ("drizzle", "http", node, "node transfers.js drizzle"),
        ("knex", "ws", node, "node transfers.js knex"),
        ("prisma", "http", node, "node transfers.js prisma"),
        ("python", "http", python, ".venv/bin/python -u transfers.py libsql"),
        ("sqlalchemy", "http", python, ".venv/bin/python -u transfers.py sqlalchemy"),
        ("rust", "http", rust, "debug/transfers"),
    ];
    let mut applications = join_all(clients.map(async |(name, scheme, dir, line)| {
        let accounts =
            "CREATE TABLE accounts (id INTEGER PRIMARY KEY, n); INSERT INTO accounts VALUES (1, 0), (2, 0)";
        api.create(name).await.run(accounts).await;
        Application::on_existing(&api, name, scheme, dir, line).await
    }))
    .await;
    let check = async |transfers: i64| {
        for (name, ..) in clients {
            let balances = other.database(name).rows("SELECT n FROM accounts ORDER BY id").await;
            assert_eq!(balances, json!([[-10 * transfers], [10 * transfers]]), "{name}");
        }
    };

    // The first two transfers pause after their debits, and the others before their commits. In one of each pair the
    // gateway stays away until the try has failed, so that its ROLLBACK is lost too.
    for (done, stays_away) in (0..).zip([true, false, true, false]) {
        join_all(applications.iter_mut().map(|application| application.pauses("the kill"))).await;
        cluster.kill("gateway-1").await;
        if !stays_away {
            bring_back(&mut cluster).await;
        }
        join_all(applications.iter_mut().map(Application::resume)).await;
        join_all(applications.iter_mut().map(|application| application.pauses("its second try"))).await;
        if stays_away {
            bring_back(&mut cluster).await;
        }
        check(done).await;
        join_all(applications.iter_mut().map(Application::resume)).await;
    }
    for Application { name, mut child, .. } in applications {
        let status = tokio::time::timeout(PATIENCE, child.wait()).await.unwrap().unwrap();
        assert!(status.success(), "{name} failed");
    }
    check(4).await;
}
