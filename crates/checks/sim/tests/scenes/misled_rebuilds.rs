//! Rebuilds that a late request, a missing trace or a wrong clock could mislead.

use futures::future::join_all;
use object_store::ObjectStoreExt;
use object_store::path::Path as Key;
use serde_json::{Value, json};
use tidewell_faults::{lab, sleep_ms};
use tidewell_sim::{defaults, start_lab};
use tidewell_testkit::{Api, Database, eventually};

use crate::lost_copies::start;
use crate::old_buckets::{TAKE_OVER, copy, put_back, recover};
use crate::rebuilds::{backup, rebuild, rebuild_from};
use crate::slow_logs::AWAKE;
use crate::{api, keys, play_without_detours};

async fn head(api: &Api, name: &str) -> Key {
    api.show(name).await["head"]["object"]["key"].as_str().unwrap().into()
}

async fn shop_with_new_token(api: &Api) -> Database {
    let token = api.post("databases/shop/tokens", json!({"access": "read_only"})).await;
    api.with_token(token["token"].as_str().unwrap()).database("shop")
}

#[test]
fn a_deletion_that_is_being_retried_spares_a_bucket_that_is_restored_in_place() {
    restore_beside_deletions(false);
}

/// A limit of the promises. No page server runs between the restore and the deletion's arrival.
#[test]
#[should_panic(expected = "a late deletion has taken restored heads")]
fn so_does_one_that_is_already_on_its_way() {
    restore_beside_deletions(true);
}

fn restore_beside_deletions(arrive: bool) {
    play_without_detours(&[AWAKE, "page=--grace-ms=2000"], async move |scene| {
        let (lab, api, servers) = (&scene.lab, api(&scene.lab, 0), scene.lab.role("page"));
        let (names, mut heads) = (["shop", "b", "c", "d", "e", "f", "g", "h"], Vec::new());
        for name in names {
            api.create(name).await.run("CREATE TABLE t AS SELECT 1 AS x").await;
            api.evict(name).await;
            heads.push(head(&api, name).await);
        }
        let missing = async || {
            let present = keys(lab, "db").await;
            heads.iter().filter(|head| !present.contains(head)).count()
        };
        let objects = copy(lab).await;
        for name in names {
            api.database(name).run("INSERT INTO t VALUES (2)").await;
            api.suspend(name).await;
        }
        sleep_ms(5000).await;
        assert_eq!(missing().await, 0, "garbage waits for the next upload");

        // The cut finds each upload at another step.
        lab.network.slow_links(&servers, &lab.role("store"), 100, None);
        let writes = (0..).zip(names).map(async |(number, name)| {
            sleep_ms(20 * number).await;
            api.database(name).run("INSERT INTO t VALUES (3)").await;
        });
        join_all(writes).await;
        eventually("the deletions begin", async || missing().await > 0).await;
        lab.network.cut_one_way(&servers, &lab.role("store"));
        sleep_ms(500).await;
        lab.empty_catalog();
        put_back(lab, &objects).await;
        assert_eq!(missing().await, 0, "the bucket is restored");
        if arrive {
            servers.iter().for_each(|server| lab.pause(*server));
        } else {
            servers.iter().for_each(|server| lab.network.reset(*server));
        }
        lab.network.heal();
        if arrive {
            sleep_ms(1000).await;
            servers.iter().for_each(|server| lab.resume(*server));
        }
        rebuild(lab).await;
        sleep_ms(10_000).await;
        assert_eq!(missing().await, 0, "a late deletion has taken restored heads");
    });
}

#[test]
fn a_revocation_outlives_its_backup_though_one_note_is_unread_and_the_other_has_gone_back() {
    play_without_detours(&[], async |scene| {
        let (lab, api, logs) = (&scene.lab, api(&scene.lab, 0), scene.lab.role("log"));
        api.create("shop").await;
        let revoked = shop_with_new_token(&api).await;
        let saved = backup(lab).await;
        sleep_ms(3000).await;
        let (unread, old) = (logs[0], logs[1]);
        lab.save_disk(old).await;
        logs[2..].iter().for_each(|node| lab.kill(*node));
        api.call("DELETE", "databases/shop/tokens", Value::Null).await.unwrap();
        lab.empty_catalog();
        lab.kill(unread);
        lab.put_back_disk(old);
        start(lab, &logs[1..]).await;
        for node in ["page", "compute", "gateway"].map(|role| lab.role(role)).concat() {
            lab.restart(node).await;
        }
        rebuild_from(lab, &saved).await;
        assert_eq!(revoked.script("SELECT 1").await.expect_err("the revoked token works again").status, 401);
    });
}

#[test]
fn a_branch_at_position_0_with_a_large_first_commit_waits_for_its_head() {
    play_without_detours(&[AWAKE], async |scene| {
        let (lab, api) = (&scene.lab, api(&scene.lab, 0));
        api.create("source").await.run("CREATE TABLE t AS SELECT 7 AS x").await;
        api.import("parent", api.export("source").await.unwrap()).await.unwrap();
        let saved = backup(lab).await;
        api.post("databases", json!({"name": "branch", "from": {"database": "parent"}})).await;
        let (shown, head) = (api.show("branch").await, head(&api, "branch").await);
        assert_eq!(shown["position"], 0);
        lab.network.cut(&lab.role("page"), &lab.role("log"));
        api.database("branch").run("CREATE TABLE u AS SELECT randomblob(6000000)").await;
        lab.role("page").into_iter().for_each(|server| lab.wipe(server));
        lab.role("compute").into_iter().for_each(|compute| lab.kill(compute));
        lab.network.heal();
        let bytes = lab.bucket().get(&head).await.unwrap().bytes().await.unwrap();
        lab.bucket().delete(&head).await.unwrap();
        rebuild_from(lab, &saved).await;
        scene.heal().await;
        sleep_ms(15_000).await;

        lab.bucket().put(&head, bytes.into()).await.unwrap();
        backup(lab).await;
        rebuild(lab).await;
        scene.heal().await;
        let branch = api.database(&format!("recovered-{}", shown["id"].as_str().unwrap()));
        let read = branch.execute("SELECT x FROM t", &[]).await.map(|it| it.rows).map_err(|it| it.code);
        if let Err(code) = &read {
            assert!(code == "DAMAGED" || code == "SQLITE_CORRUPT", "{code}");
        }
        assert_eq!(read, Ok(json!([[7]])), "the branch is taken to have begun empty");
    });
}

#[test]
fn an_empty_database_with_a_large_first_commit_needs_no_head() {
    play_without_detours(&[AWAKE], async |scene| {
        let (lab, api) = (&scene.lab, api(&scene.lab, 0));
        let saved = backup(lab).await;
        let (shop, id) = (api.create("shop").await, api.show("shop").await["id"].take());
        lab.network.cut(&lab.role("page"), &lab.role("log"));
        let large = "AS SELECT 7 AS x, randomblob(6000000)";
        shop.run(&format!("BEGIN; CREATE TABLE u {large}; CREATE TABLE t {large}; DROP TABLE u; COMMIT"))
            .await;
        lab.role("page").into_iter().for_each(|server| lab.wipe(server));
        lab.network.heal();
        rebuild_from(lab, &saved).await;
        scene.heal().await;
        let found = api.database(&format!("recovered-{}", id.as_str().unwrap()));
        assert_eq!(found.value("SELECT x FROM t").await, 7);
    });
}

/// Each start draws another clock, so some recovery's is behind that of the one before.
#[test]
fn a_recovery_refuses_the_tokens_of_a_forgotten_one_whose_clock_was_ahead() {
    tidewell_sim::scene(0..2, async |dir| {
        let options = lab::Options { node_option: vec![TAKE_OVER.into()], ..defaults() };
        let lab = &start_lab(dir, &options, true).await.unwrap();
        let api = api(lab, 0);
        api.create("shop").await;
        let objects = copy(lab).await;
        recover(lab, &objects, false).await;
        for _ in 0..8 {
            let forgotten = shop_with_new_token(&api).await;
            recover(lab, &objects, false).await;
            let refusal = forgotten.script("SELECT 1").await.expect_err("a forgotten recovery's token works");
            assert_eq!(refusal.status, 401);
        }
    });
}

#[test]
fn a_token_of_a_known_recovery_outlives_the_next_and_needs_no_catalog() {
    play_without_detours(&[AWAKE, TAKE_OVER], async |scene| {
        let (lab, api) = (&scene.lab, api(&scene.lab, 1));
        api.create("shop").await;
        recover(lab, &copy(lab).await, false).await;
        api.post("rebuild/accept", json!({"tokens": "revoke"})).await;
        let token = api.post("databases/shop/tokens", json!({"access": "read_only"})).await;
        recover(lab, &copy(lab).await, false).await;
        api.post("rebuild/accept", json!({"tokens": "keep"})).await;
        api.database("shop").run("SELECT 1").await;
        scene.heal().await;

        lab.role("catalog").into_iter().for_each(|member| lab.kill(member));
        lab.restart(scene.near_gateway()).await;
        let shop = crate::api(lab, 0).with_token(token["token"].as_str().unwrap()).database("shop");
        eventually("a gateway that never saw it takes it", async || shop.script("SELECT 1").await.is_ok())
            .await;
    });
}

#[test]
fn a_call_that_its_guard_refused_stays_undone_beyond_a_gap() {
    play_without_detours(&[], async |scene| {
        let (lab, near, far) = (&scene.lab, api(&scene.lab, 0), api(&scene.lab, 1));
        let team = far.post("teams", json!({"name": "acme"})).await;
        let team = near.with_token(team["token"].as_str().unwrap());
        let before = backup(lab).await;
        team.create("shop").await;
        let gap = Vec::from_iter(backup(lab).await.into_iter().filter(|key| !before.contains(key)));
        lab.network.slow_links(&[scene.near_gateway()], &lab.role("catalog"), 100, None);
        let create = async |number: u64| {
            sleep_ms(25 * number).await;
            team.call("POST", "databases", json!({"name": format!("db-{number}")})).await.ok();
        };
        let revoke = async {
            sleep_ms(700).await;
            far.call("DELETE", "teams/acme/tokens", Value::Null).await.unwrap();
        };
        tokio::join!(join_all((0..40).map(create)), revoke);
        let count = async || far.get("databases").await["databases"].as_array().unwrap().len();
        let (made, mut saved) = (count().await, backup(lab).await);
        saved.retain(|key| !gap.contains(key));
        rebuild_from(lab, &saved).await;
        assert!(count().await <= made, "a revoked token's creation has taken effect");
    });
}

#[test]
fn a_token_that_was_made_after_a_forgotten_recovery_had_kept_the_old_ones_is_not_kept() {
    play_without_detours(&[TAKE_OVER], async |scene| {
        let (lab, api) = (&scene.lab, api(&scene.lab, 0));
        api.create("shop").await;
        let (old, objects) = (shop_with_new_token(&api).await, copy(lab).await);
        let recover_and_keep = async || {
            recover(lab, &objects, false).await;
            api.post("rebuild/accept", json!({"tokens": "keep"})).await;
            eventually("the old token works", async || old.script("SELECT 1").await.is_ok()).await;
        };
        recover_and_keep().await;
        let forgotten = shop_with_new_token(&api).await;
        forgotten.run("SELECT 1").await;
        api.call("DELETE", "databases/shop/tokens", Value::Null).await.unwrap();
        recover_and_keep().await;
        let refusal = forgotten.script("SELECT 1").await.expect_err("a forgotten recovery's token works");
        assert_eq!(refusal.status, 401);
    });
}
