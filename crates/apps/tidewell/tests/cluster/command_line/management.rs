//! Management commands change only what they are given.

use serde_json::json;
use tidewell_relay::Way;

use super::wire::Wire;
use crate::{fails, start, succeeds};

#[tokio::test]
async fn an_undelete_refuses_the_id_of_another_name() {
    let cluster = start(&[]).await;
    let (api, mut ids) = (cluster.api(), Vec::new());
    for name in ["shop", "blog"] {
        api.create(name).await;
        ids.push(api.show(name).await["id"].as_str().unwrap().to_owned());
        api.delete(name).await;
    }
    fails(&mut cluster.command(&["db", "undelete", "shop", "--id", &ids[1]]), "named shop has the id").await;
    assert_eq!(api.get("databases").await["databases"], json!([]));
    succeeds(&mut cluster.command(&["db", "undelete", "shop", "--id", &ids[0]])).await;
    assert_eq!(api.show("shop").await["id"], ids[0]);
}

#[tokio::test]
async fn a_quota_command_keeps_a_limit_that_changes_meanwhile() {
    let cluster = start(&[]).await;
    let api = cluster.api();
    api.post("teams", json!({"name": "red", "quota": {"databases": 3}})).await;
    let wire = Wire::to(&api.url).await;
    wire.hold(Way::Back);
    let mut slow = cluster.command(&["teams", "quota", "red", "--awake", "5", "--url", &wire.url]);
    tokio::join!(succeeds(slow.env("TIDEWELL_TOKEN", &api.token)), async {
        wire.caught().await;
        succeeds(&mut cluster.command(&["teams", "quota", "red", "--stored-bytes", "1000000"])).await;
        wire.release();
    });
    assert_eq!(
        api.get("teams/red").await["quota"],
        json!({"databases": 3, "awake": 5, "stored_bytes": 1_000_000})
    );
}
