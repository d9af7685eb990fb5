//! A lone `COMMIT` that is repeated after its primary has gone. Each answer is held against the rows.

use serde_json::{Value, json};
use tidewell_faults::lab::Lab;
use tidewell_faults::{patiently, sleep_ms};
use tidewell_testkit::{Api, Database, eventually};

use crate::slow_logs::AWAKE;
use crate::upgrades::{is_in_use, play_before_finalizing};
use crate::{api, play, play_with, play_without_detours};

const REPEAT: &str = "COMMIT /* repeated */";
const OK: &str = "ok";
const ABORTED: &str = "TRANSACTION_ABORTED";
const UNKNOWN: &str = "OUTCOME_UNKNOWN";

async fn create(api: &Api) -> Database {
    let shop = api.create("shop").await;
    shop.run("CREATE TABLE t (v)").await;
    shop
}

/// The baton of a transaction that has inserted `value`. It holds no lock, so several can be open.
async fn begin(shop: &Database, value: &str) -> Option<Value> {
    let mut stream = shop.stream();
    stream.execute("BEGIN CONCURRENT", &[]).await.ok()?;
    stream.execute(&format!("INSERT INTO t VALUES ('{value}')"), &[]).await.ok()?;
    Some(stream.baton)
}

/// The code of the first failure.
async fn send(shop: &Database, baton: &Value, statements: &[&str]) -> String {
    let mut stream = shop.stream();
    stream.baton = baton.clone();
    let requests = statements.iter().map(|sql| json!({"type": "execute", "stmt": {"sql": sql}}));
    stream.send(requests.collect()).await.map_or_else(|failure| failure.code, |_| OK.into())
}

async fn count(shop: &Database, value: &str) -> Value {
    let sql = format!("SELECT count(*) FROM t WHERE v = '{value}'");
    patiently(|| async { shop.execute(&sql, &[]).await.ok() }).await.expect("it reads").rows[0][0].clone()
}

/// Someone else's commit, so that no baton's position settles anything.
async fn move_on(shop: &Database) -> u64 {
    let insert = || async { shop.script("INSERT INTO t VALUES ('other')").await.ok() };
    patiently(insert).await.expect("it commits").position
}

/// The first answer to a repeat that isn't doubt.
async fn settle(shop: &Database, baton: &Value) -> String {
    let repeat = || async { Some(send(shop, baton, &[REPEAT]).await).filter(|code| code != UNKNOWN) };
    patiently(repeat).await.expect("the repeat stays in doubt")
}

async fn restart(lab: &Lab, roles: &[&str]) {
    for node in roles.iter().flat_map(|role| lab.role(role)).collect::<Vec<_>>() {
        lab.restart(node).await;
    }
    assert!(lab.require_health().await);
}

#[test]
fn a_repeat_learns_its_outcome_after_a_take_over_a_suspend_and_an_eviction() {
    play(async |scene| {
        let (lab, api) = (&scene.lab, api(&scene.lab, 1));
        let shop = create(&api).await;
        let mut earlier = Vec::new();
        for event in ["take-over", "suspend", "eviction", "restart of all", "many commits"] {
            let [committed, lost, mixed] =
                [event, "lost", "mixed"].map(async |value| begin(&shop, value).await.unwrap());
            let (committed, lost, mixed) = (committed.await, lost.await, mixed.await);
            assert_eq!(send(&shop, &committed, &["COMMIT"]).await, OK);
            assert_eq!(send(&shop, &mixed, &["SELECT 1", "COMMIT"]).await, OK);
            move_on(&shop).await;
            match event {
                "take-over" => restart(lab, &["compute"]).await,
                "suspend" => api.suspend("shop").await,
                "eviction" => api.evict("shop").await,
                "restart of all" => restart(lab, &["page", "compute"]).await,
                _ => {
                    assert_eq!(send(&shop, &lost, &["ROLLBACK"]).await, OK);
                    for _ in 0..260 {
                        send(&shop, &begin(&shop, "other").await.unwrap(), &["COMMIT"]).await;
                    }
                }
            }
            move_on(&shop).await;
            earlier.push((event, committed, lost, mixed));
            for (value, committed, lost, mixed) in &earlier {
                assert_eq!(settle(&shop, committed).await, OK, "{value}, after {event}");
                assert_eq!(settle(&shop, lost).await, ABORTED, "{value}, after {event}");
                assert_eq!(send(&shop, mixed, &[REPEAT]).await, UNKNOWN, "{value}, after {event}");
                assert_eq!(send(&shop, committed, &["COMMIT"]).await, UNKNOWN, "{value}, after {event}");
                assert_eq!(count(&shop, value).await, 1);
            }
        }
        assert_eq!(count(&shop, "lost").await, 0);
        scene.conclude().await;
    });
}

/// The record reaches none, one or all of the log nodes, and their answers never reach the compute.
#[test]
fn a_commit_that_a_zombie_has_queued_is_settled_as_the_take_over_left_it() {
    play_without_detours(&[AWAKE], async |scene| {
        let (lab, near, far) = (&scene.lab, api(&scene.lab, 0), api(&scene.lab, 1));
        let (shop, zombies) = (create(&far).await, near.database("shop"));
        let mut outcomes = Vec::new();
        for reached in [0, 1, 3] {
            let value = format!("reached {reached}");
            move_on(&shop).await;
            let baton = patiently(|| begin(&zombies, &value)).await.unwrap();
            let zombie = lab.named(&far.compute_of("shop").await).unwrap();
            let members = crate::slow_logs::members(lab, "shop").await;
            let side = [zombie, scene.near_gateway()];
            members.iter().for_each(|&node| lab.pause(node));
            lab.network.cut(&side, &members[reached..]);
            let repeats = [["COMMIT"], [REPEAT]].map(|sql| {
                let (zombies, baton) = (zombies.clone(), baton.clone());
                tokio::spawn(async move { send(&zombies, &baton, &sql).await })
            });
            sleep_ms(100).await;
            lab.network.cut(&side, &lab.except(&side));
            members.iter().for_each(|&node| lab.resume(node));
            move_on(&shop).await;
            let outcome = settle(&shop, &baton).await;
            scene.heal().await;
            let stored = count(&shop, &value).await;
            assert_eq!(outcome, if stored == 1 { OK } else { ABORTED }, "{value}: {stored} rows");
            for early in repeats {
                let early = early.await.unwrap();
                assert!(early == UNKNOWN || early == outcome, "{value}: {early}, and then {outcome}");
            }
            outcomes.push(outcome);
        }
        assert_eq!([&outcomes[0], &outcomes[2]], [ABORTED, OK]);
        scene.conclude().await;
    });
}

#[test]
fn a_repeat_does_not_succeed_before_its_commit_is_durable() {
    play_with(&[AWAKE], async |scene| {
        let (lab, shop) = (&scene.lab, create(&api(&scene.lab, 1)).await);
        let baton = begin(&shop, "mine").await.unwrap();
        // They still confirm the term.
        lab.role("log").into_iter().for_each(|node| lab.stall_disk(node));
        for sql in ["COMMIT", REPEAT] {
            assert_eq!(send(&shop, &baton, &[sql]).await, UNKNOWN);
        }
        scene.heal().await;
        let outcome = settle(&shop, &baton).await;
        assert_eq!(outcome, if count(&shop, "mine").await == 1 { OK } else { ABORTED });
        scene.conclude().await;
    });
}

#[test]
fn a_commit_behind_a_restore_is_not_called_aborted() {
    play(async |scene| {
        let api = api(&scene.lab, 1);
        let shop = create(&api).await;
        let baton = begin(&shop, "mine").await.unwrap();
        assert_eq!(send(&shop, &baton, &["COMMIT"]).await, OK);
        let position = move_on(&shop).await;
        move_on(&shop).await;
        api.post("databases/shop/restore", json!({"position": position})).await;
        move_on(&shop).await;
        api.evict("shop").await;
        assert_eq!(count(&shop, "mine").await, 1);
        assert_eq!(send(&shop, &baton, &[REPEAT]).await, UNKNOWN);
        scene.conclude().await;
    });
}

#[test]
fn a_commit_from_before_the_upgrade_is_not_called_aborted() {
    play_before_finalizing(async |_, api| {
        let shop = api.database("shop");
        shop.run("CREATE TABLE t (v)").await;
        let old = begin(&shop, "old").await.unwrap();
        assert_eq!(send(&shop, &old, &["COMMIT"]).await, OK);
        assert_eq!(send(&shop, &old, &[REPEAT]).await, OK);
        api.post("upgrade/finalize", Value::Null).await;
        eventually("the new version is in use", async || is_in_use(&api).await).await;
        // Each compute hears of it with its next heartbeat.
        sleep_ms(2000).await;
        let new = begin(&shop, "new").await.unwrap();
        assert_eq!(send(&shop, &new, &["COMMIT"]).await, OK);
        api.suspend("shop").await;
        assert_eq!(settle(&shop, &new).await, OK);
        assert_eq!(send(&shop, &old, &[REPEAT]).await, UNKNOWN);
    });
}
