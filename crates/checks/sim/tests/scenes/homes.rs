//! Residents and their homes, through restarts, drains and deaths.

mod busy_link;
mod check_costs;
mod erased_rows;
mod footholds;
mod garbled_packs;
mod hidden_damage;
mod known_damage;
mod lost_commits;
mod lost_objects;
mod neighbours;
mod storms;
mod warm_ups;

use object_store::ObjectStoreExt;
use object_store::path::Path as Key;
use serde_json::{Value, json};
use tidewell_faults::lab::{Lab, NodeId};
use tidewell_faults::{patiently, sleep_ms};
use tidewell_testkit::Api;

use crate::{api, keys, stage};

const NAME: &str = "shop";
const USED: [&str; 6] = ["a", "b", "c", "d", "e", "f"];
const ROWS: u64 = 1500;
const ROW_BYTES: u64 = 900;
/// Without warm-ups, only the copier brings what no session has read.
const PATIENT: &[&str] = &["page=--warm-mb=0", "page=--disk-cache-mb=64", "page=--rehome-after-ms=600000"];
const HASTY: &[&str] = &["page=--warm-mb=0", "page=--disk-cache-mb=64", "page=--rehome-after-ms=3000"];

struct Shop<'a> {
    lab: &'a Lab,
    api: Api,
}

fn play(options: &'static [&str], script: impl AsyncFnOnce(Shop) + Send + 'static) {
    play_seeds(0..2, options, script);
}

fn play_seeds(
    seeds: std::ops::Range<u64>,
    options: &'static [&str],
    script: impl AsyncFnOnce(Shop) + Send + 'static,
) {
    stage(
        seeds,
        |seed| seed % 2 == 1,
        options,
        async |scene| {
            let shop = Shop { lab: &scene.lab, api: api(&scene.lab, 0) };
            let database = shop.api.create(NAME).await;
            for table in USED.iter().chain(&["unused"]) {
                let fill = format!(
                    "CREATE TABLE {table} (id INTEGER PRIMARY KEY, twice, pad);
                WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < {ROWS})
                INSERT INTO {table} SELECT i, 2 * i, randomblob({ROW_BYTES}) FROM n"
                );
                database.run(&fill).await;
            }
            shop.api.evict(NAME).await;
            script(shop).await
        },
    )
}

impl Shop<'_> {
    async fn read(&self, id: u64) {
        for table in USED {
            let sql = format!("SELECT twice FROM {table} WHERE id = {id}");
            assert_eq!(self.api.database(NAME).value(&sql).await, 2 * id);
        }
    }

    async fn session(&self, id: u64) {
        self.read(id).await;
        self.api.suspend(NAME).await;
    }

    async fn until(&self, is_so: impl Fn(&Value) -> bool) -> Value {
        let shown = patiently(|| async { Some(self.api.show(NAME).await).filter(&is_so) }).await;
        let last = self.api.show(NAME).await;
        shown.unwrap_or_else(|| panic!("it stays {last}"))
    }

    async fn until_resident(&self) -> Value {
        self.until(|it| {
            it["resident"].is_object() && it["resident"]["bytes"] == it["resident"]["copied_bytes"]
        })
        .await
    }

    async fn warm(&self) -> NodeId {
        self.node(&self.api.post(&format!("databases/{NAME}/warm"), json!({})).await["home"])
    }

    async fn objects(&self) -> Vec<(Key, Vec<u8>)> {
        let mut objects = Vec::new();
        for key in keys(self.lab, &format!("db/{}", self.api.show(NAME).await["id"].as_str().unwrap())).await
        {
            match self.lab.bucket().get(&key).await {
                // It was garbage, and has gone since the listing.
                Err(object_store::Error::NotFound { .. }) => {}
                object => objects.push((key, object.unwrap().bytes().await.unwrap().into())),
            }
        }
        objects
    }

    fn node(&self, name: &Value) -> NodeId {
        self.lab.named(name.as_str().unwrap()).unwrap()
    }

    /// New users get their rows although the store answers nothing.
    async fn needs_no_store(&self, ids: &[u64]) {
        self.lab.store_faults(json!({"error_rate": 1.0})).await;
        for id in ids {
            self.read(*id).await;
        }
        self.lab.store_faults(json!({"error_rate": 0.0})).await;
        self.api.suspend(NAME).await;
    }

    async fn until_no_disk_has_it(&self) {
        for server in self.lab.role("page") {
            for series in ["tidewell_page_residents", "tidewell_page_disk_cache_bytes"] {
                let is_empty = || async { self.lab.metric(server, series).await.filter(|it| *it == 0.0) };
                patiently(is_empty).await.expect(series);
            }
        }
    }
}

#[test]
fn a_database_that_wakes_twice_has_its_used_trees_copied_and_keeps_them_through_restarts() {
    play(PATIENT, async |shop| {
        shop.session(300).await;
        let home = shop.node(&shop.until(|it| it["home"].is_string()).await["home"]);
        sleep_ms(3000).await;
        assert!(shop.api.show(NAME).await["resident"].is_null());
        shop.lab.restart(home).await;
        assert!(shop.lab.require_health().await);
        shop.session(350).await;
        let shown = shop.until_resident().await;
        let share = shown["resident"]["bytes"].as_f64().unwrap() / shown["size_bytes"].as_f64().unwrap();
        assert_eq!((7.0 * share).round(), 6.0, "all of the tables but one");

        sleep_ms(3000).await;
        for node in [shop.lab.role("page"), shop.lab.role("compute")].concat() {
            shop.lab.restart(node).await;
        }
        assert!(shop.lab.require_health().await);
        shop.until_resident().await;
        assert_eq!(shop.lab.metric(home, "tidewell_page_copied_bytes_total").await, Some(0.0));
        shop.needs_no_store(&[700, 1200]).await;

        shop.api.evict(NAME).await;
        sleep_ms(3000).await;
        shop.until_no_disk_has_it().await;
    });
}

#[test]
fn a_home_catches_up_with_writes_that_another_server_took_and_gets_its_wakes_back() {
    play(PATIENT, async |shop| {
        let home = shop.warm().await;
        let drain = format!("nodes/{}/drain", shop.lab.names(&[home]));
        let copied = async || shop.lab.metric(home, "tidewell_page_copied_bytes_total").await.unwrap() as u64;
        let goal = copied().await + ROWS * ROW_BYTES;
        shop.api.post(&drain, json!({})).await;
        shop.api.database(NAME).run(&format!("UPDATE c SET pad = randomblob({ROW_BYTES})")).await;
        assert_ne!(shop.node(&shop.api.show(NAME).await["page_server"]), home);
        shop.api.suspend(NAME).await;
        shop.api.call("DELETE", &drain, json!({})).await.unwrap();
        patiently(|| async { (copied().await >= goal).then_some(()) })
            .await
            .expect("it copies the new pages");
        assert_eq!(shop.node(&shop.until_resident().await["home"]), home);
        for compute in shop.lab.role("compute") {
            shop.lab.restart(compute).await;
        }
        assert!(shop.lab.require_health().await);
        shop.needs_no_store(&[200, 700, 1200]).await;

        shop.api.delete(NAME).await;
        shop.until_no_disk_has_it().await;
    });
}

#[test]
fn a_resident_that_is_busily_written_is_copied_only_once_it_rests() {
    play(&["page=--warm-mb=0", "page=--disk-cache-mb=64", "page=--upload-age-ms=600000"], async |shop| {
        shop.session(300).await;
        shop.session(350).await;
        let home = shop.node(&shop.until_resident().await["home"]);
        shop.api.database(NAME).run(&format!("UPDATE c SET pad = randomblob({ROW_BYTES})")).await;
        shop.api.get(&format!("databases/{NAME}/commit")).await;
        sleep_ms(3000).await;
        shop.lab.lose_tier(home);
        shop.lab.restart(home).await;
        let copied = async || shop.lab.metric(home, "tidewell_page_copied_bytes_total").await;
        for _ in 0..10 {
            sleep_ms(1000).await;
            shop.api.database(NAME).run("UPDATE c SET pad = randomblob(900) WHERE id = 1").await;
        }
        assert_eq!(copied().await, Some(0.0));
        shop.api.suspend(NAME).await;
        patiently(|| async { copied().await.filter(|bytes| *bytes > 0.0) }).await.expect("it is copied");
        shop.until_resident().await;
    });
}

#[test]
fn a_home_that_stays_drained_hands_over_only_once_the_copy_is_made() {
    play(HASTY, async |shop| {
        let home = shop.warm().await;
        shop.lab.store_faults(json!({"error_rate": 1.0})).await;
        shop.api.post(&format!("nodes/{}/drain", shop.lab.names(&[home])), json!({})).await;
        sleep_ms(8000).await;
        assert_eq!(shop.node(&shop.api.show(NAME).await["home"]), home);
        shop.lab.store_faults(json!({"error_rate": 0.0})).await;
        shop.until(|it| shop.node(&it["home"]) != home).await;
        shop.needs_no_store(&[200, 700, 1200]).await;

        shop.api.evict(NAME).await;
        shop.until_no_disk_has_it().await;
    });
}

#[test]
fn a_home_that_stays_dead_is_replaced_and_lets_go_on_its_return() {
    play(HASTY, async |shop| {
        let home = shop.warm().await;
        sleep_ms(3000).await;
        shop.lab.kill(home);
        sleep_ms(6000).await;
        shop.session(300).await;
        shop.session(350).await;
        let heir = shop.until_resident().await["home"].clone();
        assert_ne!(shop.node(&heir), home);
        shop.lab.start_node(home).await;
        assert!(shop.lab.require_health().await);
        sleep_ms(3000).await;
        assert_eq!(shop.lab.metric(home, "tidewell_page_homes").await, Some(0.0));
        assert_eq!(shop.api.show(NAME).await["home"], heir);
        shop.needs_no_store(&[700, 1200]).await;
    });
}

#[test]
fn a_database_that_is_warmed_before_its_first_upload_stays_resident_as_it_grows() {
    play(PATIENT, async |shop| {
        shop.api.erase(NAME).await;
        let database = shop.api.create(NAME).await;
        shop.warm().await;
        database.run("CREATE TABLE t AS SELECT randomblob(1000000)").await;
        shop.api.suspend(NAME).await;
        shop.until(|it| it["resident"]["copied_bytes"].as_u64() > Some(1_000_000)).await;
    });
}

#[test]
fn a_database_that_is_too_large_for_the_disk_is_refused_a_warming() {
    play(&["page=--disk-cache-mb=16"], async |shop| {
        let refusal = shop.api.call("POST", &format!("databases/{NAME}/warm"), json!({})).await.unwrap_err();
        assert_eq!((refusal.status, &*refusal.code), (409, "NO_ROOM"));
        assert!(shop.api.show(NAME).await["resident"].is_null());
    });
}

#[test]
fn a_resident_branch_gets_its_copy_back_when_its_parent_is_evicted_and_keeps_it_when_that_is_erased() {
    play(PATIENT, async |shop| {
        for other in &shop.lab.role("page")[1..] {
            shop.api.post(&format!("nodes/{}/drain", shop.lab.names(&[*other])), json!({})).await;
        }
        shop.api.post(&format!("databases/{NAME}/rename"), json!({"name": "parent"})).await;
        shop.api.post("databases", json!({"name": NAME, "from": {"database": "parent"}})).await;
        shop.api.post("databases/parent/warm", json!({})).await;
        let home = shop.warm().await;
        let copied = async || shop.lab.metric(home, "tidewell_page_copied_bytes_total").await.unwrap() as u64;
        let goal = copied().await + 7 * ROWS * ROW_BYTES;
        shop.api.evict("parent").await;
        patiently(|| async { (copied().await >= goal).then_some(()) }).await.expect("it copies them again");
        shop.until_resident().await;

        let before = copied().await;
        shop.api.erase("parent").await;
        sleep_ms(10_000).await;
        assert_eq!(copied().await, before);
        shop.needs_no_store(&[200, 700, 1200]).await;
    });
}

#[test]
fn a_warming_that_an_eviction_cuts_short_leaves_nothing_on_a_disk() {
    play(PATIENT, async |shop| {
        shop.lab.store_faults(json!({"latency_ms": [400, 400]})).await;
        let path = format!("databases/{NAME}/warm");
        for after_ms in [200, 600] {
            let evict = async {
                sleep_ms(after_ms).await;
                shop.api.evict(NAME).await;
            };
            let (warmed, ()) = tokio::join!(shop.api.call("POST", &path, json!({})), evict);
            assert_eq!(warmed.unwrap_err().code, "EVICTED");
            sleep_ms(3000).await;
            shop.until_no_disk_has_it().await;
        }
    });
}

#[test]
fn a_warming_whose_head_is_replaced_and_deleted_under_it_reports_no_damage() {
    play(PATIENT, async |shop| {
        let (lab, path) = (shop.lab, format!("databases/{NAME}/warm"));
        let has_root = |(_, bytes): &(Key, Vec<u8>)| bytes.windows(4).any(|it| it == b"TWhd");
        let heads: Vec<_> = shop.objects().await.into_iter().filter(has_root).collect();
        lab.store_faults(json!({"latency_ms": [900, 900], "error_rate": 1.0})).await;
        let replace = async {
            let home = shop.node(&shop.until(|it| it["home"].is_string()).await["home"]);
            shop.api.post(&format!("nodes/{}/drain", lab.names(&[home])), json!({})).await;
            lab.store_faults(json!({"latency_ms": [0, 0], "error_rate": 0.0})).await;
            shop.api.database(NAME).run("UPDATE a SET pad = 0 WHERE id = 1").await;
            shop.api.suspend(NAME).await;
            for (head, _) in heads {
                lab.bucket().delete(&head).await.unwrap();
            }
        };
        tokio::join!(shop.api.post(&path, json!({})), replace);
    });
}

#[test]
fn a_resident_puts_back_what_the_store_has_lost_without_holding_up_a_read() {
    play(PATIENT, async |shop| {
        let (lab, home) = (shop.lab, shop.warm().await);
        let (pack, _) = shop.objects().await.into_iter().max_by_key(|(_, bytes)| bytes.len()).unwrap();
        lab.bucket().delete(&pack).await.unwrap();
        sleep_ms(6000).await;
        shop.needs_no_store(&[200]).await;
        shop.api.database(NAME).run("UPDATE a SET pad = 0 WHERE id = 200").await;
        assert_eq!(lab.metric(home, "tidewell_page_objects_put_back_total").await, Some(1.0));
        shop.api.evict(NAME).await;
        shop.read(200).await;
    });
}

#[test]
fn a_warmed_database_is_on_a_slow_disk_when_the_call_returns() {
    play(&["page=--warm-mb=0", "page=--disk-cache-mb=64", "page=--disk-write-mb-s=1"], async |shop| {
        let home = shop.warm().await;
        shop.lab.kill(home);
        shop.lab.start_node(home).await;
        assert!(shop.lab.require_health().await);
        assert_eq!(shop.warm().await, home);
        assert_eq!(shop.lab.metric(home, "tidewell_page_copied_bytes_total").await, Some(0.0));
    });
}
