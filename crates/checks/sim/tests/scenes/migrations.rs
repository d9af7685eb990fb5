//! A migration reaches each database exactly once, whatever fails or is made meanwhile.

use std::cell::Cell;

use futures::future::join_all;
use serde_json::{Value, json};
use tidewell_faults::{patiently, sleep_ms};
use tidewell_testkit::Api;

use crate::{api, play, play_without_detours};

/// Its name sorts after those of its branches.
const TEMPLATE: &str = "t-template";

async fn branch(api: &Api, name: String) -> String {
    api.post("databases", json!({"name": name, "from": {"database": TEMPLATE}})).await;
    name
}

async fn tenants(api: &Api, count: u32) -> Vec<String> {
    api.create(TEMPLATE).await.run("CREATE TABLE t AS SELECT 0 AS n").await;
    join_all((0..count).map(|number| branch(api, format!("t-old-{number}")))).await
}

async fn start(api: &Api) {
    api.post("migrations", json!({"name": "one", "prefix": "t-", "sql": "UPDATE t SET n = n + 1"})).await;
}

async fn until_done(api: &Api) -> Value {
    let ended = || async {
        api.call("GET", "migrations/one", Value::Null).await.ok().filter(|it| it["state"] != "running")
    };
    let status = patiently(ended).await.expect("the migration ends");
    assert_eq!(status["state"], "done", "{status}");
    status
}

async fn each_has_it_once(api: &Api, names: &[String]) {
    join_all(
        names
            .iter()
            .map(async |name| assert_eq!(api.database(name).value("SELECT n FROM t").await, 1, "{name}")),
    )
    .await;
}

#[test]
fn a_migration_outlives_its_gateway_its_computes_and_the_catalogs_leader() {
    play(async |scene| {
        let (lab, far) = (&scene.lab, api(&scene.lab, 1));
        let names = tenants(&far, 30).await;
        join_all(names.iter().map(|name| far.evict(name))).await;
        lab.store_faults(json!({"latency_ms": [300, 600]})).await;
        start(&api(lab, 0)).await;
        while far.get("migrations/one").await["migrated"] == 0 {
            sleep_ms(20).await;
        }
        // The computes commit what they have been sent, and the gateway hears of none of it.
        lab.pause(scene.near_gateway());
        sleep_ms(fastrand::u64(200..900)).await;
        join_all(lab.role("compute").into_iter().map(|compute| lab.restart(compute))).await;
        lab.kill(scene.near_gateway());
        assert_eq!(far.get("migrations/one").await["state"], "running");
        lab.kill(lab.leader_among(&lab.role("catalog")).await.unwrap());
        assert_eq!(until_done(&far).await["migrated"], 31);
        scene.heal().await;
        each_has_it_once(&far, &names).await;
        scene.conclude().await;
    });
}

#[test]
fn branches_that_are_made_throughout_a_migration_have_it_once() {
    play(async |scene| {
        let (near, far, is_done) = (api(&scene.lab, 0), api(&scene.lab, 1), Cell::new(false));
        let mut names = tenants(&far, 3).await;
        // So a branch takes longer than the migration needs, from the template's turn to its end.
        scene.lab.store_faults(json!({"latency_ms": [300, 600]})).await;
        let sign_up = async |lane: u64| {
            let mut made = Vec::new();
            sleep_ms(lane * 100).await;
            while !is_done.get() {
                made.push(branch(&far, format!("t-new-{lane}-{}", made.len())).await);
            }
            made
        };
        let migrate = async {
            sleep_ms(1000).await;
            start(&near).await;
            until_done(&near).await;
            is_done.set(true);
        };
        names.extend(tokio::join!(join_all((0..8).map(sign_up)), migrate).0.concat());
        each_has_it_once(&near, &names).await;
        scene.conclude().await;
    });
}

#[test]
fn a_database_that_is_restored_to_before_a_migration_gets_it_again() {
    play(async |scene| {
        let api = api(&scene.lab, 0);
        let names = tenants(&api, 2).await;
        let mut holder = api.database(TEMPLATE).stream();
        holder.rows("BEGIN IMMEDIATE").await;
        start(&api).await;
        while api.get("migrations/one").await["migrated"] != 2 {
            holder.rows("SELECT 1").await;
            sleep_ms(100).await;
        }
        api.post("databases/t-old-0/restore", json!({"position": 1})).await;
        holder.rows("COMMIT").await;
        until_done(&api).await;
        each_has_it_once(&api, &names).await;

        api.post("databases/t-old-1/restore", json!({"position": 1})).await;
        api.post("migrations/one/resume", Value::Null).await;
        until_done(&api).await;
        each_has_it_once(&api, &names).await;
        scene.conclude().await;
    });
}

#[test]
fn a_database_that_is_renamed_out_of_the_prefix_is_left_alone() {
    play(async |scene| {
        let api = api(&scene.lab, 0);
        tenants(&api, 2).await;
        let mut holder = api.database("t-old-0").stream();
        holder.rows("BEGIN IMMEDIATE").await;
        start(&api).await;
        api.until_statements("t-old-0", "lock", 1).await;
        api.post("databases/t-old-1/rename", json!({"name": "archive"})).await;
        holder.rows("COMMIT").await;
        until_done(&api).await;
        assert_eq!(api.database("archive").value("SELECT n FROM t").await, 0);
    });
}

#[test]
fn a_migration_hears_of_a_restore_whose_gateway_stands_still() {
    play(async |scene| {
        let (lab, near, far) = (&scene.lab, api(&scene.lab, 0), api(&scene.lab, 1));
        let names = tenants(&far, 1).await;
        let (mut last, mut first) = (far.database(TEMPLATE).stream(), far.database("t-old-0").stream());
        last.rows("BEGIN IMMEDIATE").await;
        start(&far).await;
        far.until_statements(TEMPLATE, "lock", 1).await;
        first.rows("BEGIN IMMEDIATE").await;
        let meanwhile = async {
            sleep_ms(2000).await;
            // So the restore commits, and its gateway says nothing of that.
            lab.pause(scene.near_gateway());
            first.rows("ROLLBACK").await;
            last.rows("ROLLBACK").await;
            until_done(&far).await;
            lab.heal().await;
        };
        tokio::join!(near.post("databases/t-old-0/restore", json!({"position": 1})), meanwhile);
        each_has_it_once(&far, &names).await;
    });
}

#[test]
fn a_query_answers_once_for_a_database_that_is_renamed_onto_a_later_page() {
    play_without_detours(&[], async |scene| {
        let api = api(&scene.lab, 0);
        for hundred in 0..10 {
            join_all((0..100).map(async |it| api.create(&format!("t-{hundred}{it:02}")).await)).await;
        }
        api.database("t-000").run("CREATE TABLE marked (x)").await;
        // The padding keeps the gateway from running far ahead of its reader.
        let query =
            json!({"prefix": "t-", "sql": "SELECT max(name), hex(zeroblob(40000)) FROM sqlite_schema"});
        let answer = Api::send(api.request("POST", "/api/v1/queries").json(&query)).await.unwrap();
        sleep_ms(200).await;
        api.post("databases/t-000/rename", json!({"name": "t-last"})).await;
        assert_eq!(answer.text().await.unwrap().matches("marked").count(), 1);
    });
}

#[test]
fn a_migration_does_not_overtake_a_restore_that_is_being_rehearsed() {
    play(async |scene| {
        let (lab, api) = (&scene.lab, api(&scene.lab, 0));
        let names = tenants(&api, 1).await;
        let mut last = api.database(TEMPLATE).stream();
        last.rows("BEGIN IMMEDIATE").await;
        last.rows("SELECT * FROM t").await;
        start(&api).await;
        api.until_statements(TEMPLATE, "lock", 1).await;
        lab.role("page").into_iter().for_each(|server| lab.pause(server));
        let meanwhile = async {
            sleep_ms(300).await;
            last.rows("ROLLBACK").await;
            sleep_ms(700).await;
            lab.heal().await;
        };
        tokio::join!(api.post("databases/t-old-0/restore", json!({"position": 1})), meanwhile);
        until_done(&api).await;
        each_has_it_once(&api, &names).await;
    });
}
