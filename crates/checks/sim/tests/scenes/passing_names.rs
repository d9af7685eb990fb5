//! Pairs of management calls at once, of which one moves a name or ends a token that the other rests on.

use std::time::Duration;

use futures::future::join_all;
use serde_json::{Value, json};
use tidewell_faults::sleep_ms;
use tidewell_testkit::Api;
use tokio::time::{Instant, sleep};

use crate::{api, play};

/// Each pair of calls is tried with so many delays between the two.
const DELAYS: u32 = 40;

async fn granted(api: &Api, path: &str, body: Value) -> Api {
    api.with_token(api.post(path, body).await["token"].as_str().unwrap())
}

async fn team(admin: &Api) -> Api {
    let team = granted(admin, "teams", json!({"name": "red"})).await;
    team.create("main").await.run("CREATE TABLE t (x)").await;
    team.suspend("main").await;
    team
}

/// Gives the branch's own token.
async fn branch(team: &Api, name: &str) -> Api {
    team.post("databases", json!({"name": name, "from": {"database": "main"}})).await;
    granted(team, &format!("databases/{name}/tokens"), json!({"access": "read_write"})).await
}

async fn reset(team: &Api, name: &str) -> bool {
    team.call("POST", &format!("databases/{name}/reset"), Value::Null).await.is_ok()
}

async fn time_of_a_reset(team: &Api) -> Duration {
    branch(team, "trial").await;
    let began = Instant::now();
    assert!(reset(team, "trial").await);
    began.elapsed()
}

#[test]
fn a_reset_spares_a_branch_that_is_renamed_meanwhile() {
    play(async |scene| {
        let team = team(&api(&scene.lab, 0)).await;
        branch(&team, "pr").await;
        team.database("main").run("CREATE TABLE u (x)").await;
        scene.lab.store_faults(json!({"latency_ms": [300, 300], "error_rate": 0.0})).await;
        let rename = async {
            sleep_ms(100).await;
            team.post("databases/pr/rename", json!({"name": "keep"})).await["id"].take()
        };
        let (is_reset, id) = tokio::join!(reset(&team, "pr"), rename);
        assert_eq!((is_reset, &team.show("keep").await["id"]), (false, &id));
    });
}

#[test]
fn an_erasure_and_a_rename_never_both_succeed() {
    play(async |scene| {
        let team = team(&api(&scene.lab, 0)).await;
        for delay in 0..10 {
            let (name, new) = (format!("pr-{delay}"), json!({"name": format!("keep-{delay}")}));
            team.create(&name).await;
            let erase = async {
                sleep_ms(delay / 2).await;
                team.call("DELETE", &format!("databases/{name}?erase=true"), Value::Null).await
            };
            let path = format!("databases/{name}/rename");
            let (renamed, erased) = tokio::join!(team.call("POST", &path, new), erase);
            assert_ne!(renamed.is_ok(), erased.is_ok(), "{renamed:?} {erased:?}");
        }
    });
}

#[test]
fn no_reset_undoes_a_deletion_or_a_revocation() {
    play(async |scene| {
        let team = team(&api(&scene.lab, 0)).await;
        scene.lab.store_faults(json!({"latency_ms": [1, 1], "error_rate": 0.0})).await;
        let span = time_of_a_reset(&team).await;
        for (kind, rest) in ["", "?erase=true", "/tokens"].into_iter().enumerate() {
            for step in 0..DELAYS {
                let name = format!("pr-{kind}-{step}");
                let own = branch(&team, &name).await;
                let end = async {
                    sleep(span * step / DELAYS).await;
                    team.call("DELETE", &format!("databases/{name}{rest}"), Value::Null).await
                };
                tokio::join!(reset(&team, &name), end).1.unwrap();
                assert!(own.database(&name).script("SELECT 1").await.is_err(), "{name} still answers");
            }
        }
    });
}

#[test]
fn a_groups_revocation_reaches_the_branches_that_are_reset_meanwhile() {
    play(async |scene| {
        let team = team(&api(&scene.lab, 0)).await;
        scene.lab.store_faults(json!({"latency_ms": [1, 1], "error_rate": 0.0})).await;
        let (span, names) =
            (time_of_a_reset(&team).await, Vec::from_iter((0..DELAYS).map(|it| format!("pr-{it}"))));
        let tokens = join_all(names.iter().map(|name| branch(&team, name))).await;
        let resets = (0..).zip(&names).map(async |(step, name)| {
            sleep(span * 2 * step / DELAYS).await;
            reset(&team, name).await
        });
        let revoke = async {
            sleep(span).await;
            team.call("DELETE", "groups/default/tokens", Value::Null).await.unwrap();
        };
        tokio::join!(join_all(resets), revoke);
        for (own, name) in tokens.iter().zip(&names) {
            assert_eq!(
                own.database(name).script("SELECT 1").await.err().map(|it| it.status),
                Some(401),
                "{name}"
            );
        }
    });
}
