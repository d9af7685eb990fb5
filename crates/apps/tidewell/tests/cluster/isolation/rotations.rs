//! What rests on a secret or an admin's token ends with it.

use serde_json::{Value, json};
use tidewell_node::RoleCredentials;
use tidewell_testkit::{Api, Cluster, eventually};
use tidewell_wire::fleet::Role;
use tidewell_wire::keyring::{Key, KeyChange, Kind, ReadKeyringUnder};

use super::team_names::status;
use super::{granted, team};
use crate::roles::{link_as, send_as_gateway};
use crate::{start, succeeds};

const PUBLIC_KEY: &str = "-----BEGIN PUBLIC KEY-----
MCowBQYDK2VwAyEAEl1MJCZrnsxOpPzLq2hcdVYo4TZbGf8LCBCN5Il++tM=
-----END PUBLIC KEY-----";

async fn rotate(cluster: &mut Cluster, steps: &[&str]) -> Api {
    cluster.crash().await;
    let file = cluster.dir().join("credentials.json");
    for step in steps {
        succeeds(&mut cluster.command(&["credentials", file.to_str().unwrap(), "--rotate", step])).await;
    }
    cluster.start_again().await;
    cluster.api()
}

/// Makes a signing key and a token of each kind, and gives the tokens.
async fn make_all(maker: &Api, name: &str) -> [Api; 3] {
    maker.post("keys?team=red", json!({"name": name, "public_key": PUBLIC_KEY})).await;
    [
        granted(maker, "tokens?team=red", json!({"name": name, "access": "manage"})).await,
        granted(maker, "databases/shop/tokens", json!({"access": "read_write"})).await,
        granted(maker, "groups/default/tokens?team=red", json!({"access": "read_write"})).await,
    ]
}

#[tokio::test]
async fn what_an_old_token_makes_during_a_rotation_ends_with_it() {
    let mut cluster = start(&[]).await;
    let (old_admin, red) = (cluster.api(), team(&cluster, "red").await);
    red.create("shop").await;
    let mut old = Vec::from(make_all(&red, "before").await);

    let admin = rotate(&mut cluster, &["add", "use"]).await;
    let [old_admin, red, named] = [&old_admin, &red, &old[0]].map(|api| admin.with_token(&api.token));
    old.extend(make_all(&red, "during").await);
    old.push(granted(&named, "databases/shop/tokens", json!({"access": "read_write"})).await);
    old.push(granted(&old_admin, "teams/red/tokens", Value::Null).await);
    let new = make_all(&granted(&admin, "teams/red/tokens", Value::Null).await, "new").await;

    for (step, of_old, listed) in
        [("drop", 200, &["before", "during", "new"][..]), ("end-old-tokens", 401, &["new"])]
    {
        let admin = rotate(&mut cluster, &[step]).await;
        for (at, api) in old.iter().chain(&new).enumerate() {
            let expected = if at < old.len() { of_old } else { 200 };
            assert_eq!(
                status(&admin.with_token(&api.token), "shop").await,
                expected,
                "token {at} after {step}"
            );
        }
        for kind in ["tokens", "keys"] {
            let list = admin.get(&format!("{kind}?team=red")).await;
            assert_eq!(
                Vec::from_iter(list[kind].as_array().unwrap().iter().map(|it| it["name"].clone())),
                listed
            );
        }
    }
    for again in make_all(&cluster.api(), "before").await {
        assert_eq!(status(&again, "shop").await, 200);
    }
}

#[tokio::test]
async fn a_migration_stops_when_a_rotation_ends_its_token() {
    let mut cluster = start(&[]).await;
    let (admin, red, blue) = (cluster.api(), team(&cluster, "red").await, team(&cluster, "blue").await);
    let quota = async |admin: &Api, team, awake: Value| {
        admin.call("PUT", &format!("teams/{team}/quota"), json!({"awake": awake})).await.unwrap()
    };
    for (owner, starter, team) in [(&red, &admin, "red"), (&blue, &blue, "blue")] {
        owner.create("shop").await;
        // The quota holds the migration up.
        quota(&admin, team, 0.into()).await;
        let migration = json!({"name": "one", "team": team, "prefix": "", "sql": "CREATE TABLE t (x)"});
        starter.post("migrations", migration).await;
    }
    for (steps, team) in [(&["add", "use", "drop"][..], "red"), (&["end-old-tokens"], "blue")] {
        let (admin, path) = (rotate(&mut cluster, steps).await, format!("migrations/one?team={team}"));
        quota(&admin, team, Value::Null).await;
        eventually("it ends", async || admin.get(&path).await["state"] != "running").await;
        assert_eq!(admin.get(&path).await["state"], "stopped", "{team}");
        assert_eq!(
            admin.database(&format!("shop.{team}")).value("SELECT count(*) FROM sqlite_schema").await,
            0
        );
        assert_eq!(admin.get("migrations/one?team=blue").await["state"] == "running", team == "red");
    }
}

#[tokio::test]
async fn a_signing_key_from_before_version_8_ends_with_the_old_tokens() {
    let mut cluster = start(&[]).await;
    team(&cluster, "red").await;
    let login = json!({"name": "login", "public_key": PUBLIC_KEY});
    cluster.api().post("keys?team=red", login.clone()).await;
    let link = link_as(&cluster, Role::Gateway, &cluster.catalog_leader().await);
    let credentials = RoleCredentials::load(&cluster.dir().join("credentials.json"), Role::Gateway).unwrap();
    let read = ReadKeyringUnder { team: "red".into(), accepted: credentials.signing_fingerprints() };
    let (team, ring) = link.call(&read).await.unwrap().unwrap().unwrap();
    // Such a key came with no word of its secret.
    let old = Key {
        id: 1,
        name: "old".into(),
        serial: ring.next_serial,
        ..ring.find(Kind::Signer, "login").unwrap().clone()
    };
    let change = KeyChange::Add(old.into());
    send_as_gateway(&cluster, tidewell_wire::catalog::Command::ChangeKeyring { team: team.name, change })
        .await;
    assert_eq!(cluster.api().get("keys?team=red").await["keys"].as_array().unwrap().len(), 2);

    let admin = rotate(&mut cluster, &["add", "use", "drop", "end-old-tokens"]).await;
    assert_eq!(admin.get("keys?team=red").await["keys"], json!([]));
    admin.post("keys?team=red", login).await;
}
