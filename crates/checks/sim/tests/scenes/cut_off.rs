//! A compute that only one gateway can reach, while its database is deleted or its tokens are revoked.

use std::time::Duration;

use futures::future::join_all;
use serde_json::{Value, json};
use tidewell_faults::client::{Client, Statement, Stream, Transport};
use tidewell_faults::lab::NodeId;
use tidewell_faults::patiently;
use tidewell_faults::record::Source;

use crate::{Scene, play, play_without_detours};

/// Ample for an answer that needs no other node.
const ANSWER_TIME: Duration = Duration::from_secs(3);
const REPLICA: Source = Source::Replica { min_position: None };

fn stream(client: &Client, source: Source) -> Stream {
    Stream::new(client, "shop", source, Transport::Pipeline)
}

async fn answers(stream: &mut Stream, sql: &str) -> bool {
    matches!(tokio::time::timeout(ANSWER_TIME, stream.run(&[Statement::new(sql)], false)).await, Ok(Ok(_)))
}

/// Gives the near gateway under the database's token, and the primary.
async fn set_up(scene: &Scene) -> (Client, NodeId) {
    set_up_for(scene, None).await
}

/// The same, but under the token of the database's team if it has one.
async fn set_up_for(scene: &Scene, team: Option<&str>) -> (Client, NodeId) {
    let (far, shop) = (&scene.far.client, json!({"name": "shop", "team": team, "idle_timeout_ms": 600_000}));
    let mut token = None;
    if let Some(team) = team {
        token = Some(far.call("POST", "teams", json!({"name": team})).await.unwrap());
    }
    far.call("POST", "databases", shop).await.unwrap();
    let token = match token {
        Some(token) => token,
        None => far.call("POST", "databases/shop/tokens", json!({"access": "read_write"})).await.unwrap(),
    };
    let near = scene.near.client.with_token(token["token"].as_str().unwrap());
    stream(&near, Source::Primary).run(&[Statement::new("CREATE TABLE t (n)")], true).await.unwrap();
    let shown = far.call("GET", "databases/shop", Value::Null).await.unwrap();
    (near, scene.lab.named(shown["compute"].as_str().unwrap()).unwrap())
}

async fn revoke(scene: &Scene) {
    let call = || async { scene.far.client.call("DELETE", "databases/shop/tokens", Value::Null).await.ok() };
    patiently(call).await.expect("the tokens are revoked");
}

#[test]
fn a_revocation_waits_until_a_replicas_lease_ends() {
    play(async |scene| {
        let (lab, (near, primary)) = (&scene.lab, set_up(&scene).await);
        let read = [Statement::new("SELECT count(*) FROM t")];
        stream(&near, REPLICA).run(&read, true).await.unwrap();
        let mut side = lab.role("compute");
        side.retain(|compute| *compute != primary);
        side.push(scene.near_gateway());
        lab.network.cut(&side, &lab.except(&side));
        stream(&near, REPLICA).run(&read, true).await.expect("it answers while its lease lasts");

        revoke(&scene).await;
        assert!(!answers(&mut stream(&near, REPLICA), &read[0].sql).await, "a revoked token still reads");
        scene.heal().await;
        scene.conclude().await;
    });
}

#[test]
fn a_revocation_waits_until_the_primary_is_replaced() {
    play(async |scene| {
        let (lab, (near, primary)) = (&scene.lab, set_up(&scene).await);
        // It keeps its log nodes, and no other compute can reach them to take it over.
        let (side, logs) = ([primary, scene.near_gateway()], lab.role("log"));
        let mut others = lab.role("compute");
        others.retain(|compute| *compute != primary);
        lab.network.cut(&others, &logs);
        lab.network.cut(&side, &lab.except(&[&side[..], &logs].concat()));
        let revocation = async {
            revoke(&scene).await;
            answers(&mut stream(&near, Source::Primary), "INSERT INTO t VALUES (1)").await
        };
        let relief = async {
            tokio::time::sleep(2 * ANSWER_TIME).await;
            lab.network.join(&others, &logs);
        };
        assert!(!tokio::join!(revocation, relief).0, "a revoked token still writes");
        scene.heal().await;
        scene.conclude().await;
    });
}

#[test]
fn a_transaction_on_a_replaced_primary_does_not_outlast_its_token() {
    play(async |scene| {
        let (lab, (near, primary)) = (&scene.lab, set_up(&scene).await);
        let mut open = stream(&near, Source::Primary);
        open.run(&["BEGIN IMMEDIATE", "SELECT * FROM t"].map(Statement::new), false).await.unwrap();
        let side = [primary, scene.near_gateway()];
        lab.network.cut(&side, &lab.except(&side));

        revoke(&scene).await;
        assert!(!answers(&mut open, "SELECT * FROM t").await, "a revoked token still reads");
        scene.heal().await;
        scene.conclude().await;
    });
}

/// The primary keeps its log nodes and the near gateway, and loses the catalog and the far gateway.
#[test]
fn a_teams_token_works_beyond_a_cut_until_its_revocation_returns() {
    play_without_detours(&[], async |scene| {
        let set_up = set_up_for(&scene, Some("red")).await;
        works_until_revoked(scene, set_up, "teams/red/tokens?keep_database_tokens=true").await;
    });
}

#[test]
fn a_named_token_works_beyond_a_cut_until_its_revocation_returns() {
    play_without_detours(&[], async |scene| {
        let set_up = set_up_named(&scene).await;
        works_until_revoked(scene, set_up, NAMED).await;
    });
}

#[test]
fn a_transaction_on_a_replaced_primary_does_not_outlast_its_named_token() {
    play(async |scene| {
        let (lab, (near, primary)) = (&scene.lab, set_up_named(&scene).await);
        let mut open = stream(&near, Source::Primary);
        open.run(&["BEGIN IMMEDIATE", "SELECT * FROM t"].map(Statement::new), false).await.unwrap();
        let side = [primary, scene.near_gateway()];
        lab.network.cut(&side, &lab.except(&side));

        revoke_at(&scene, NAMED).await;
        assert!(!answers(&mut open, "SELECT * FROM t").await, "a revoked token still reads");
        scene.heal().await;
        scene.conclude().await;
    });
}

const NAMED: &str = "tokens/app?team=red";

async fn set_up_named(scene: &Scene) -> (Client, NodeId) {
    let (near, primary) = set_up_for(scene, Some("red")).await;
    let token = near.call("POST", "tokens", json!({"name": "app", "access": "read_write"})).await.unwrap();
    (near.with_token(token["token"].as_str().unwrap()), primary)
}

/// A repeated call's 404 promises as much as a success.
async fn revoke_at(scene: &Scene, path: &str) {
    let call = || async {
        scene
            .far
            .client
            .call("DELETE", path, Value::Null)
            .await
            .err()
            .is_none_or(|it| it.status == 404)
            .then_some(())
    };
    patiently(call).await.expect("the token is revoked");
}

async fn works_until_revoked(scene: Scene, (near, primary): (Client, NodeId), path: &str) {
    let lab = &scene.lab;
    let (side, logs) = ([primary, scene.near_gateway()], lab.role("log"));
    let mut others = lab.role("compute");
    others.retain(|compute| *compute != primary);
    lab.network.cut(&others, &logs);
    lab.network.cut(&side, &lab.except(&[&side[..], &logs, &lab.role("page")].concat()));
    let writes = async || answers(&mut stream(&near, Source::Primary), "INSERT INTO t VALUES (1)").await;
    tokio::time::sleep(2 * ANSWER_TIME).await;
    assert!(writes().await, "a valid token needs the catalog");

    let revocation = async {
        revoke_at(&scene, path).await;
        writes().await || answers(&mut stream(&near, Source::Primary), "SELECT * FROM t").await
    };
    let relief = async {
        // Longer than any lease.
        tokio::time::sleep(4 * ANSWER_TIME).await;
        lab.network.join(&others, &logs);
    };
    assert!(!tokio::join!(revocation, relief).0, "a revoked token still works");
    scene.heal().await;
    scene.conclude().await;
}

/// A replica and the near gateway, cut off together while the far gateway deletes their database.
struct Unaware {
    side: Vec<NodeId>,
    near: Client,
    id: String,
}

impl Unaware {
    async fn new(scene: &Scene) -> Self {
        let (lab, far, (near, primary)) = (&scene.lab, &scene.far.client, set_up(scene).await);
        let id = far.call("GET", "databases/shop", Value::Null).await.unwrap()["id"].as_str().unwrap().into();
        stream(&near, REPLICA).run(&[Statement::new("SELECT * FROM t")], true).await.unwrap();
        let mut side = lab.role("compute");
        side.retain(|compute| *compute != primary);
        side.push(scene.near_gateway());
        lab.network.cut(&side, &lab.except(&side));
        start_deleting(far, "databases/shop");
        finds_nothing(far, "GET", "databases/shop").await;
        Self { side, near, id }
    }

    /// The far gateway dies with its calls. When it is back it reaches the replica, as nobody else does.
    async fn hears_of_a_repeat(self, scene: &Scene, path: &str) {
        let (lab, mut far) = (&scene.lab, scene.lab.role("gateway"));
        far.retain(|gateway| *gateway != scene.near_gateway());
        far.iter().for_each(|gateway| lab.kill(*gateway));
        lab.network.join(&self.side, &far);
        join_all(far.iter().map(|gateway| lab.start_node(*gateway))).await;
        let read = async || answers(&mut stream(&self.near, REPLICA), "SELECT * FROM t").await;
        assert!(read().await, "it answers while its lease lasts");
        finds_nothing(&scene.far.client, "DELETE", path).await;
        assert!(!read().await, "a deleted database still answers");
    }
}

fn start_deleting(client: &Client, path: &str) {
    let (client, path) = (client.clone(), path.to_owned());
    tokio::spawn(async move { client.call("DELETE", &path, Value::Null).await });
}

async fn finds_nothing(client: &Client, method: &str, path: &str) {
    let call = || async { client.call(method, path, Value::Null).await.err().filter(|it| it.status == 404) };
    patiently(call).await.expect("it is gone");
}

#[test]
fn a_deletion_that_is_repeated_under_a_new_leader_outwaits_a_replica() {
    play_without_detours(&[], async |scene| {
        let (lab, replica) = (&scene.lab, Unaware::new(&scene).await);
        lab.restart(lab.leader_among(&lab.role("catalog")).await.unwrap()).await;
        replica.hears_of_a_repeat(&scene, "databases/shop").await;
    });
}

#[test]
fn an_erasure_that_is_repeated_outwaits_a_replica() {
    play_without_detours(&[], async |scene| {
        let (far, replica) = (&scene.far.client, Unaware::new(&scene).await);
        let path = format!("deleted/{}", replica.id);
        start_deleting(far, &path);
        let is_erased = || async {
            let listed = far.call("GET", "deleted", Value::Null).await.ok()?;
            (listed["deleted"] == json!([])).then_some(())
        };
        patiently(is_erased).await.expect("it is erased");
        replica.hears_of_a_repeat(&scene, &path).await;
    });
}
