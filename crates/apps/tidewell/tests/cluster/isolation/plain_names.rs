//! What the admin reaches by a name that two teams use.

use serde_json::{Value, json};

use super::delete;
use super::team_names::{status, two_mains};
use crate::{fails, start, succeeds};

#[tokio::test]
async fn the_command_line_erases_and_undeletes_one_owners_databases() {
    let cluster = start(&[]).await;
    let (admin, teams) = (cluster.api(), two_mains(&cluster).await);
    let mut ways_back = Vec::new();
    for api in teams.iter().chain([&admin]) {
        api.create("staging").await;
        ways_back.push(delete(api, "staging").await);
    }
    for verb in ["erase", "undelete"] {
        fails(&mut cluster.command(&["db", verb, "staging"]), "staging.blue").await;
    }
    assert!(succeeds(&mut cluster.command(&["db", "deleted"])).await.contains("blue"));
    let own = ways_back[2].split('/').nth(1).unwrap();
    succeeds(&mut cluster.command(&["db", "erase", "staging", "--id", own])).await;
    succeeds(&mut cluster.command(&["db", "erase", "staging.blue"])).await;
    assert_eq!(admin.get("deleted").await["deleted"].as_array().unwrap().len(), 1);
    teams[0].post(&ways_back[0], Value::Null).await;
}

#[tokio::test]
async fn a_database_that_came_second_is_undeleted_without_the_plain_name() {
    let cluster = start(&[]).await;
    let (admin, [red, blue]) = (cluster.api(), two_mains(&cluster).await);
    let (first, second) = (delete(&red, "main").await, delete(&blue, "main").await);
    blue.post(&second, Value::Null).await;
    assert_eq!(status(&admin, "main").await, 404);
    red.post(&first, Value::Null).await;
    assert_eq!(admin.database("main").value("SELECT x FROM t").await, "red");
}

#[tokio::test]
async fn usage_and_the_trash_go_by_the_team_that_is_named() {
    let cluster = start(&[]).await;
    let (admin, [red, blue]) = (cluster.api(), two_mains(&cluster).await);
    red.database("main").run("INSERT INTO t VALUES (2)").await;
    tokio::join!(red.suspend("main"), blue.suspend("main"));
    let hours = admin.get("usage?database=main&team=blue").await["hours"].take();
    assert_eq!(hours.as_array().unwrap().iter().map(|it| it["commits"].as_u64().unwrap()).sum::<u64>(), 1);
    for (path, status) in [
        ("usage?database=main&team=absent", 404),
        ("usage?database=main.red&team=blue", 400),
        ("deleted?name=main.red&team=blue", 400),
    ] {
        assert_eq!(admin.call("GET", path, Value::Null).await.unwrap_err().status, status, "{path}");
    }
}

#[tokio::test]
async fn a_team_gets_a_branch_of_anothers_namesake_only_by_its_full_name() {
    let cluster = start(&[]).await;
    let (admin, [red, _]) = (cluster.api(), two_mains(&cluster).await);
    let branch = |name, source| json!({"name": name, "team": "blue", "from": {"database": source}});
    let refusal = admin.call("POST", "databases", branch("a", "main")).await.unwrap_err();
    assert!(refusal.status == 409 && refusal.message.contains("main.red"), "{refusal:?}");
    admin.post("databases", branch("a", "main.red")).await;
    red.create("template").await;
    admin.post("databases", branch("b", "template")).await;
    assert_eq!(
        admin.call("GET", "databases/a/diff?against=main", Value::Null).await.unwrap_err().status,
        409
    );
}
