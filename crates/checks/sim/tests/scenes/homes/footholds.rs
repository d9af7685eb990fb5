//! The part of every database that stays on its homes' disks.

use fastrand::Rng;
use object_store::ObjectStoreExt;
use serde_json::{Value, json};
use tidewell_faults::lab::NodeId;
use tidewell_faults::{patiently, sleep_ms};

use super::{HASTY, NAME, PATIENT, Shop, play};

/// With these, the database has about 37 MB, and this many of the newest rows lie well within its foothold.
const NOTES: u64 = 25_000;
const NEWEST: u64 = 1000;

impl Shop<'_> {
    async fn grow(&self) {
        let fill = format!(
            "CREATE TABLE notes (id INTEGER PRIMARY KEY, twice, pad);
            INSERT INTO notes SELECT value, 2 * value, unhex(hex(randomblob(200)) || hex(zeroblob(700)))
            FROM generate_series(1, {NOTES})"
        );
        self.api.database(NAME).run(&fill).await;
        self.api.evict(NAME).await;
    }

    /// Five of these make a session that reads only the newest notes.
    async fn read_notes(&self, name: &str, last: u64) {
        for id in (0..5).map(|number| last - number * NEWEST / 5) {
            let sql = format!("SELECT twice FROM notes WHERE id = {id}");
            assert_eq!(self.api.database(name).value(&sql).await, 2 * id);
        }
    }

    /// Leaves a foothold that has the newest notes, and gives the homes.
    pub(super) async fn settle(&self) -> [NodeId; 2] {
        self.grow().await;
        self.read_notes(NAME, NOTES - 100).await;
        self.api.suspend(NAME).await;
        self.until_kept(1).await;
        self.api.age(NAME).await;
        self.homes().await
    }

    async fn homes(&self) -> [NodeId; 2] {
        let shown = self.api.show(NAME).await;
        ["home", "second_home"].map(|field| self.node(&shown[field]))
    }

    pub(super) async fn each_server(&self, series: &str) -> Vec<u64> {
        let mut values = Vec::new();
        for server in self.lab.role("page") {
            values.push(self.lab.metric(server, &format!("tidewell_page_{series}")).await.unwrap() as u64);
        }
        values
    }

    pub(super) async fn until_kept(&self, footholds: u64) {
        let is_kept = async || {
            let [wanted, held] =
                [self.each_server("foothold_bytes").await, self.each_server("disk_cache_bytes").await];
            self.each_server("footholds").await == [footholds; 2]
                && self.each_server("foothold_lacking_bytes").await == [0; 2]
                && wanted.iter().zip(held).all(|(wanted, held)| *wanted <= held)
        };
        patiently(|| async { is_kept().await.then_some(()) }).await.expect("both homes have their footholds");
    }

    async fn share_on_disks(&self) -> f64 {
        let held: u64 = self.each_server("disk_cache_bytes").await.iter().sum();
        held as f64 / self.api.show(NAME).await["size_bytes"].as_f64().unwrap()
    }

    async fn restart_caches(&self) {
        sleep_ms(3000).await;
        for node in [self.lab.role("page"), self.lab.role("compute")].concat() {
            self.lab.restart(node).await;
        }
        assert!(self.lab.require_health().await);
    }

    async fn reads_notes_without_the_store(&self, last: u64) {
        self.lab.store_faults(json!({"error_rate": 1.0})).await;
        self.read_notes(NAME, last).await;
        self.lab.store_faults(json!({"error_rate": 0.0})).await;
        self.api.suspend(NAME).await;
    }
}

#[test]
fn an_aged_database_keeps_its_share_through_restarts_and_then_costs_no_request() {
    play(PATIENT, async |shop| {
        shop.settle().await;
        shop.api.post(&format!("databases/{NAME}/warm"), json!({})).await;
        shop.api.age(NAME).await;
        assert!(shop.api.show(NAME).await["resident"].is_null());
        assert!((0.04..=0.07).contains(&shop.share_on_disks().await), "{}", shop.share_on_disks().await);

        shop.restart_caches().await;
        shop.until_kept(1).await;
        sleep_ms(20_000).await;
        assert_eq!(shop.each_server("copied_bytes_total").await, [0; 2]);
        assert_eq!(shop.each_server("disk_cache_written_bytes_total").await, [0; 2]);
        shop.reads_notes_without_the_store(NOTES - 50).await;
    });
}

#[test]
fn an_import_gets_a_larger_foothold_unasked_and_a_young_branch_gets_none() {
    play(PATIENT, async |shop| {
        shop.grow().await;
        let file = shop.api.export(NAME).await.unwrap();
        shop.api.erase(NAME).await;
        shop.api.import(NAME, file).await.unwrap();
        shop.api.post("databases", json!({"name": "twig", "from": {"database": NAME}})).await;
        shop.until_kept(1).await;
        shop.api.age(NAME).await;
        assert!((0.08..=0.12).contains(&shop.share_on_disks().await), "{}", shop.share_on_disks().await);
        assert_eq!(shop.api.show("twig").await["home"], Value::Null);
    });
}

#[test]
fn a_branch_is_warmed_though_its_parent_has_replaced_the_signposts_that_it_names() {
    play(PATIENT, async |shop| {
        shop.grow().await;
        shop.api.database(NAME).run("CREATE INDEX by_twice ON notes (twice); VACUUM").await;
        shop.api.evict(NAME).await;
        shop.api.post("databases", json!({"name": "twig", "from": {"database": NAME}})).await;
        let (key, _) =
            shop.objects().await.into_iter().find(|(_, bytes)| bytes.starts_with(b"TWg1")).unwrap();
        shop.lab.bucket().delete(&key).await.unwrap();
        shop.api.post("databases/twig/warm", json!({})).await;
        shop.lab.store_faults(json!({"error_rate": 1.0})).await;
        shop.read_notes("twig", NOTES / 2).await;
    });
}

#[test]
fn a_foothold_follows_writes_that_another_server_took() {
    play(PATIENT, async |shop| {
        let [home, second] = shop.settle().await;
        let drain = format!("nodes/{}/drain", shop.lab.names(&[home]));
        let copied = async || shop.lab.metric(home, "tidewell_page_copied_bytes_total").await.unwrap() as u64;
        let goal = copied().await + NEWEST * 200;
        shop.api.post(&drain, json!({})).await;
        let more = format!(
            "INSERT INTO notes SELECT id + {NOTES}, twice + 2 * {NOTES}, pad FROM notes WHERE id <= 5000"
        );
        shop.api.database(NAME).run(&more).await;
        assert_eq!(shop.node(&shop.api.show(NAME).await["page_server"]), second);
        shop.api.suspend(NAME).await;
        shop.api.call("DELETE", &drain, json!({})).await.unwrap();
        patiently(|| async { (copied().await >= goal).then_some(()) }).await.expect("it copies the new rows");
        shop.until_kept(1).await;
        shop.restart_caches().await;
        shop.reads_notes_without_the_store(NOTES + 5000).await;
    });
}

#[test]
fn a_foothold_that_is_damaged_old_or_missing_gives_right_answers_and_is_made_again() {
    play(PATIENT, async |shop| {
        let ([home, _], rng) = (shop.settle().await, &mut Rng::with_seed(1));
        shop.lab.save_disk(home).await;
        for round in 0..5 {
            let change = format!("UPDATE notes SET pad = {round} WHERE id > {NOTES} - {NEWEST}");
            shop.api.database(NAME).run(&change).await;
            shop.api.age(NAME).await;
            if round == 0 {
                shop.lab.kill(home);
                shop.lab.wipe(home);
            } else {
                shop.lab.spoil_tier(home, rng);
            }
            shop.lab.start_node(home).await;
            assert!(shop.lab.require_health().await);
            if round > 0 {
                let changed =
                    format!("SELECT count(*) FROM notes WHERE id > {NOTES} - {NEWEST} AND pad = {round}");
                assert_eq!(shop.api.database(NAME).value(&changed).await, NEWEST);
                shop.api.suspend(NAME).await;
            }
            shop.until_kept(1).await;
            shop.restart_caches().await;
            shop.until_kept(1).await;
            shop.reads_notes_without_the_store(NOTES).await;
        }
    });
}

#[test]
fn a_lost_disk_has_many_footholds_made_at_once() {
    play(PATIENT, async |shop| {
        let [home, _] = shop.settle().await;
        let refill_time = async |footholds| {
            shop.until_kept(footholds).await;
            shop.lab.store_faults(json!({"latency_ms": [1000, 1000], "error_rate": 0.0})).await;
            shop.lab.kill(home);
            shop.lab.wipe(home);
            shop.lab.start_node(home).await;
            assert!(shop.lab.require_health().await);
            let began = tokio::time::Instant::now();
            shop.until_kept(footholds).await;
            shop.lab.store_faults(json!({"latency_ms": [1, 1]})).await;
            began.elapsed()
        };
        let one = refill_time(1).await;
        for number in 0..7 {
            let copy = json!({"name": format!("copy-{number}"), "from": {"database": NAME, "copy": true}});
            shop.api.post("databases", copy).await;
        }
        let eight = refill_time(8).await;
        assert!(eight < 2 * one, "{one:?} for one, and {eight:?} for eight");
    });
}

#[test]
fn a_foothold_has_the_newest_rows_and_stays_in_its_share_through_a_week_of_jobs_that_only_write() {
    play(PATIENT, async |shop| {
        let (_, mut last) = (shop.settle().await, NOTES);
        let before: u64 = shop.each_server("copied_bytes_total").await.iter().sum();
        for job in 0..21 {
            for step in 0..6 {
                let old = 1 + (job * 6 + step) * 97;
                let change = format!("UPDATE notes SET pad = randomblob(900) WHERE id = {old}");
                shop.api.database(NAME).run(&change).await;
            }
            let more = format!(
                "INSERT INTO notes SELECT id + {last}, twice + 2 * {last}, pad FROM notes WHERE id <= 200"
            );
            shop.api.database(NAME).run(&more).await;
            last += 200;
            shop.api.age(NAME).await;
            assert!(shop.share_on_disks().await <= 0.07, "{}", shop.share_on_disks().await);
        }
        let copied = shop.each_server("copied_bytes_total").await.iter().sum::<u64>() - before;
        let size = shop.api.show(NAME).await["size_bytes"].as_u64().unwrap();
        assert!(copied < size * 7 / 100 * 7, "it has copied {copied} bytes for a database of {size}");
        shop.restart_caches().await;
        shop.reads_notes_without_the_store(last).await;
    });
}

#[test]
fn an_eviction_and_a_deletion_wipe_both_homes_though_one_was_down_and_only_a_wake_refills_them() {
    play(PATIENT, async |shop| {
        for (down, deletes) in shop.settle().await.into_iter().zip([false, true]) {
            sleep_ms(3000).await;
            shop.lab.kill(down);
            sleep_ms(5000).await;
            if deletes {
                shop.api.delete(NAME).await
            } else {
                shop.api.evict(NAME).await
            }
            shop.lab.start_node(down).await;
            shop.until_no_disk_has_it().await;
            shop.restart_caches().await;
            sleep_ms(10_000).await;
            assert_eq!(shop.each_server("disk_cache_bytes").await, [0; 2]);
            if !deletes {
                shop.api.database(NAME).run("SELECT 1").await;
                shop.api.suspend(NAME).await;
                shop.until_kept(1).await;
            }
        }
    });
}

#[test]
fn a_second_home_has_the_head_when_the_home_dies_and_takes_its_place_unasked() {
    play(HASTY, async |shop| {
        let [home, second] = shop.settle().await;
        shop.lab.store_faults(json!({"error_rate": 1.0})).await;
        shop.lab.kill(home);
        assert_eq!(shop.api.database(NAME).value("SELECT max(id) FROM notes").await, NOTES);
        shop.lab.store_faults(json!({"error_rate": 0.0})).await;
        shop.api.suspend(NAME).await;
        shop.until(|it| shop.node(&it["home"]) == second).await;
        shop.lab.start_node(home).await;
        shop.until(|it| it["second_home"].is_string()).await;
        assert_eq!(shop.homes().await, [second, home]);
        sleep_ms(3000).await;
        shop.until_kept(1).await;
        shop.restart_caches().await;
        shop.reads_notes_without_the_store(NOTES).await;
    });
}

#[test]
fn footholds_shrink_alike_on_a_short_disk_and_grow_again() {
    play(&["page=--warm-mb=0", "page=--disk-cache-mb=8"], async |shop| {
        shop.settle().await;
        let names = Vec::from_iter((0..7).map(|number| format!("copy-{number}")));
        for name in &names {
            shop.api.post("databases", json!({"name": name, "from": {"database": NAME, "copy": true}})).await;
        }
        shop.until_kept(8).await;
        assert!(shop.each_server("foothold_percent").await.iter().any(|&percent| percent < 100));
        shop.restart_caches().await;
        shop.until_kept(8).await;
        shop.lab.store_faults(json!({"error_rate": 1.0})).await;
        for name in &names {
            assert_eq!(shop.api.database(name).value("SELECT max(id) FROM notes").await, NOTES);
        }
        shop.lab.store_faults(json!({"error_rate": 0.0})).await;
        for name in &names {
            shop.api.erase(name).await;
        }
        let is_whole = async || shop.each_server("foothold_percent").await == [100; 2];
        patiently(|| async { is_whole().await.then_some(()) })
            .await
            .expect("the last foothold is whole again");
    });
}
