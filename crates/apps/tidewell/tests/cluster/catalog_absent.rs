//! Members of the catalog that restart while another is away.

use std::fs;

use serde_json::Value;
use tidewell_testkit::{Cluster, eventually};
use tokio::time::timeout;

use crate::catalog::{A_WHILE, copy_folder, members, names};
use crate::{start, succeeds};

/// Returns once `holder` has a pledge of `maker`'s.
async fn until_pledged(cluster: &Cluster, maker: &str, holder: &str) {
    let metric = format!("tidewell_catalog_pledges_held{{by=\"{maker}\"}}");
    eventually("the pledge is held", async || cluster.metric(holder, &metric).await == Some(1.0)).await;
}

#[tokio::test]
async fn the_others_restart_in_turn_while_one_is_dead() {
    let mut cluster = start(&[]).await;
    let (api, [dead, one, other]) = (cluster.api(), members(&cluster).await);
    cluster.kill(&dead).await;
    for (turn, (member, holder)) in [(&one, &other), (&other, &one), (&one, &other)].into_iter().enumerate() {
        api.create(&format!("db-{turn}")).await;
        until_pledged(&cluster, member, holder).await;
        if turn > 0 {
            cluster.wipe(member).await;
        }
        cluster.restart(member).await;
        eventually("it has caught up", async || api.healthy(Some(member)).await).await;
    }
    assert_eq!(names(&api).await, ["db-0", "db-1", "db-2"]);
    cluster.restart(&dead).await;
    api.wait_until_healthy().await;
}

async fn until_both_have_pledged(cluster: &Cluster, one: &str, other: &str) {
    until_pledged(cluster, one, other).await;
    until_pledged(cluster, other, one).await;
}

/// An open bug. Their pledges die with them.
#[tokio::test]
#[should_panic(expected = "the two wait for the dead member")]
async fn the_others_restart_together_while_one_is_dead() {
    restart_two_beside_a_dead_one(&[]).await;
}

#[tokio::test]
async fn with_a_timer_the_others_restart_together_while_one_is_dead() {
    restart_two_beside_a_dead_one(&["--give-up-after-ms", "3000"]).await;
}

async fn restart_two_beside_a_dead_one(options: &[&str]) {
    let mut cluster = start(options).await;
    let (api, [dead, one, other]) = (cluster.api(), members(&cluster).await);
    api.create("kept").await.run("CREATE TABLE t AS SELECT 7 AS x").await;
    api.evict("kept").await;
    cluster.kill(&dead).await;
    until_both_have_pledged(&cluster, &one, &other).await;
    cluster.kill(&one).await;
    cluster.kill(&other).await;
    cluster.restart(&one).await;
    cluster.restart(&other).await;
    let serves = async || match api.call("GET", "databases", Value::Null).await {
        Err(error) if options.is_empty() && error.message.contains("go-on") => {
            panic!("the two wait for the dead member")
        }
        answer => answer.is_ok(),
    };
    eventually("the catalog serves", serves).await;
    assert_eq!(api.database("kept").value("SELECT x FROM t").await, 7);
}

/// Both disks go back to a time when the third was away, so their pledges say nothing of what it has helped to commit since.
#[tokio::test]
async fn old_pledges_on_old_disks_lose_no_database() {
    let mut cluster = start(&[]).await;
    let (api, [absent, one, other]) = (cluster.api(), members(&cluster).await);
    let disks = [&one, &other]
        .map(|name| (name, cluster.node(name).data_dir, cluster.dir().join(format!("old-{name}"))));
    cluster.pause(&absent);
    until_both_have_pledged(&cluster, &one, &other).await;
    for (name, folder, old) in &disks {
        cluster.pause(name);
        copy_folder(folder, old).await;
        cluster.resume(name);
    }
    cluster.resume(&absent);
    api.wait_until_healthy().await;
    api.create("later").await.run("CREATE TABLE t AS SELECT 7 AS x").await;

    for name in [&absent, &one, &other] {
        cluster.kill(name).await;
    }
    for (name, folder, old) in &disks {
        cluster.wipe(name).await;
        fs::rename(old, folder).unwrap();
        cluster.restart(name).await;
    }
    let answer = timeout(A_WHILE, api.call("GET", "databases", Value::Null)).await;
    assert!(!matches!(answer, Ok(Ok(_))), "went on without a member that may be running: {answer:?}");
    cluster.restart(&absent).await;
    api.wait_until_healthy().await;
    assert_eq!(api.database("later").value("SELECT x FROM t").await, 7);
}

#[tokio::test]
async fn a_member_comes_back_after_another_has_died() {
    let mut cluster = start(&[]).await;
    let (api, [second, survivor, first]) = (cluster.api(), members(&cluster).await);
    cluster.kill(&first).await;
    api.create("on-two").await;
    until_pledged(&cluster, &second, &survivor).await;
    until_pledged(&cluster, &survivor, &second).await;
    cluster.kill(&second).await;
    cluster.restart(&first).await;
    eventually("it has caught up", async || api.healthy(Some(&first)).await).await;
    assert_eq!(names(&api).await, ["on-two"]);
}

#[tokio::test]
async fn a_pledge_that_was_withdrawn_behind_its_holders_back_excuses_nobody() {
    let mut cluster = start(&[]).await;
    let (api, [maker, holder, absent]) = (cluster.api(), members(&cluster).await);
    cluster.pause(&absent);
    until_pledged(&cluster, &maker, &holder).await;
    cluster.pause(&holder);
    let (folder, old) = (cluster.node(&maker).data_dir, cluster.dir().join("old"));
    cluster.pause(&maker);
    copy_folder(&folder, &old).await;
    cluster.resume(&maker);
    cluster.resume(&absent);
    api.create("on-two").await;

    cluster.pause(&absent);
    cluster.wipe(&maker).await;
    fs::rename(old, folder).unwrap();
    cluster.resume(&holder);
    cluster.restart(&maker).await;
    let answer = timeout(A_WHILE, api.call("GET", "databases", Value::Null)).await;
    assert!(!matches!(answer, Ok(Ok(_))), "answered without the only member that knows: {answer:?}");
    cluster.resume(&absent);
    api.wait_until_healthy().await;
    assert_eq!(names(&api).await, ["on-two"]);
}

#[tokio::test]
async fn when_nothing_speaks_for_a_dead_member_the_error_names_a_command_that_goes_on() {
    follow_the_advice(|_| "tidewell nodes go-on".into()).await;
}

#[tokio::test]
async fn when_nothing_speaks_for_a_dead_member_the_error_names_a_command_that_retires_it() {
    follow_the_advice(|dead| format!("tidewell nodes retire {dead} --force")).await;
}

async fn follow_the_advice(command: fn(&str) -> String) {
    let mut cluster = start(&[]).await;
    let (api, [dead, one, other]) = (cluster.api(), members(&cluster).await);
    let database = api.create("kept").await;
    database.run("CREATE TABLE t AS SELECT 7 AS x").await;
    api.evict("kept").await;
    for name in [&dead, &one, &other] {
        cluster.kill(name).await;
    }
    for name in [&one, &other, "gateway-1"] {
        cluster.restart(name).await;
    }
    eventually("the gateway listens", async || api.request("GET", "/nothing").send().await.is_ok()).await;
    let message = database.execute("SELECT x FROM t", &[]).await.unwrap_err().message;
    let command = command(&dead);
    assert!(message.contains(&dead) && message.contains(&format!("`{command}`")), "{message}");
    succeeds(&mut cluster.command(&command.split(' ').skip(1).collect::<Vec<_>>())).await;
    assert_eq!(database.value("SELECT x FROM t").await, 7);
}

#[tokio::test]
async fn the_only_listed_member_can_be_given_up_through_those_that_joined() {
    let mut cluster = start(&["--catalog-nodes", "1"]).await;
    let (api, joined) = (cluster.api(), ["catalog-2", "catalog-3"]);
    api.create("kept").await;
    for name in joined {
        let address = cluster.add_node(name, "catalog-1").await.address;
        eventually("it votes", async || api.healthy(Some(name)).await).await;
        let file = cluster.node("gateway-1").data_dir.join("members");
        let knows = async || String::from_utf8_lossy(&fs::read(&file).unwrap_or_default()).contains(&address);
        eventually("the gateway knows of it", knows).await;
    }
    for name in joined.iter().chain(&["catalog-1"]) {
        cluster.kill(name).await;
    }
    for name in joined {
        cluster.restart(name).await;
    }
    let retire = async || {
        let mut command = cluster.command(&["nodes", "retire", "catalog-1", "--force"]);
        command.output().await.unwrap().status.success()
    };
    eventually("the first member is retired", retire).await;
    assert_eq!(names(&api).await, ["kept"]);
}
