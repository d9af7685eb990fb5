//! What the check of seals costs, and what it gives way to.

use serde_json::json;
use tidewell_faults::sleep_ms;

use super::hidden_damage::ANOTHER_TABLE;
use super::{NAME, PATIENT, ROW_BYTES, ROWS, Shop, USED, play};
use crate::keys;

/// What a commit adds so that its suspend makes no checkpoint, and so that it does.
const MORE: [(&str, &str); 2] = [("a", "SELECT 1"), ("b", ANOTHER_TABLE)];

impl Shop<'_> {
    async fn checked_bytes(&self) -> u64 {
        let mut bytes = 0.0;
        for server in self.lab.role("page") {
            bytes += self.lab.metric(server, "tidewell_page_checked_bytes_total").await.unwrap();
        }
        bytes as u64
    }

    async fn update_and(&self, (table, more): (&str, &str)) {
        let update = format!("BEGIN; UPDATE {table} SET twice = twice + 1 WHERE id = 700; {more}; COMMIT");
        self.api.database(NAME).run(&update).await;
    }

    async fn until_a_check_begins(&self, before: u64) {
        for _ in 0..3000 {
            if self.checked_bytes().await > before {
                return;
            }
            sleep_ms(10).await;
        }
        panic!("nothing is checked");
    }

    async fn add_random_keys(&self, table: &str) {
        let keys = "SELECT hex(randomblob(100)) AS x FROM generate_series(1, 60000)";
        let script = format!("CREATE TABLE {table} AS {keys}; CREATE UNIQUE INDEX {table}_x ON {table} (x)");
        self.api.database(NAME).run(&script).await;
        self.api.evict(NAME).await;
    }

    async fn insert_random_keys(&self, table: &str, count: u32, end: &str) {
        let inserts =
            (0..count).map(|_| format!("INSERT INTO {table} VALUES ('{:032X}');", fastrand::u128(..)));
        self.api.database(NAME).run(&format!("BEGIN; {} {end}", String::from_iter(inserts))).await;
    }
}

#[test]
fn a_suspend_waits_for_a_check_that_outlasts_the_hold_time() {
    play(&["gateway=--hold-ms=4000"], async |shop| {
        shop.lab.store_faults(json!({"latency_ms": [200, 200], "error_rate": 0.0})).await;
        for more in MORE {
            shop.update_and(more).await;
            let (before, path) = (shop.checked_bytes().await, format!("databases/{NAME}/suspend"));
            let hold_up_the_check = async {
                shop.until_a_check_begins(before).await;
                shop.lab.store_faults(json!({"get_bytes_per_s": 0})).await;
                sleep_ms(20_000).await;
                assert!(shop.api.show(NAME).await["page_server"].is_string(), "it has slept unchecked");
                shop.lab.store_faults(json!({"get_bytes_per_s": null})).await;
            };
            tokio::join!(shop.api.post(&path, json!({})), hold_up_the_check);
        }
    });
}

#[test]
fn a_check_goes_beside_the_upload_of_its_head() {
    play(PATIENT, async |shop| {
        shop.lab.store_faults(json!({"latency_ms": [1000, 1000], "error_rate": 0.0})).await;
        for more in MORE {
            // So that finding the way takes no trip.
            shop.update_and(more).await;
            shop.api.suspend(NAME).await;
            shop.update_and(more).await;
            let before = shop.checked_bytes().await;
            let watch = async {
                shop.until_a_check_begins(before).await;
                keys(shop.lab, "db").await
            };
            let ((), objects) = tokio::join!(shop.api.suspend(NAME), watch);
            let head = shop.api.show(NAME).await["head"]["object"]["key"].take();
            assert!(!objects.contains(&head.as_str().unwrap().into()), "it was stored first: {more:?}");
        }
    });
}

#[test]
fn what_was_checked_for_a_branch_is_not_read_again_when_it_or_its_parent_sleeps() {
    play(PATIENT, async |shop| {
        let database = shop.api.database(NAME);
        shop.read(300).await;
        shop.keep_one_page_server().await;
        let before = shop.checked_bytes().await;
        for table in USED {
            database.run(&format!("UPDATE {table} SET pad = randomblob(900) WHERE id % 20 = 0")).await;
        }
        shop.api.post("databases", json!({"name": "twig", "from": {"database": NAME}})).await;
        let once = shop.checked_bytes().await - before;
        assert!(once >= USED.len() as u64 * ROWS * ROW_BYTES, "{once}");
        database.run("UPDATE a SET twice = 0 WHERE id = 700").await;
        shop.api.suspend(NAME).await;
        shop.api.suspend("twig").await;
        let again = shop.checked_bytes().await - before - once;
        assert!((1..once / 4).contains(&again), "{again} bytes after {once}");
    });
}

#[test]
fn a_writer_that_is_being_filled_is_checked_only_afterwards() {
    play(&["page=--warm-mb=0", "page=--upload-age-ms=1000", "compute=--cache-mb=64"], async |shop| {
        shop.lab.store_faults(json!({"latency_ms": [5, 5], "error_rate": 0.0})).await;
        shop.add_random_keys("t").await;
        shop.add_random_keys("u").await;
        shop.insert_random_keys("t", 2000, "ROLLBACK").await;
        let before = shop.checked_bytes().await;
        shop.update_and(MORE[0]).await;
        for _ in 0..10 {
            shop.insert_random_keys("u", 10, "ROLLBACK").await;
            sleep_ms(500).await;
        }
        assert_eq!(shop.checked_bytes().await, before);
        shop.until_a_check_begins(before).await;
        assert!(shop.api.show(NAME).await["compute"].is_string());
    });
}

/// A scan asks for the top pages of groups, as a writer does before its fill.
#[test]
fn a_database_that_is_only_scanned_is_checked_meanwhile() {
    play(&["page=--warm-mb=0", "page=--upload-age-ms=1000", "compute=--cache-mb=8"], async |shop| {
        let database = shop.api.database(NAME);
        shop.lab.store_faults(json!({"latency_ms": [5, 5], "error_rate": 0.0})).await;
        database.run("CREATE TABLE t AS SELECT zeroblob(900) AS x FROM generate_series(1, 30000)").await;
        shop.api.evict(NAME).await;
        let before = shop.checked_bytes().await;
        shop.update_and(MORE[0]).await;
        for _ in 0..12 {
            assert_eq!(database.value("SELECT sum(length(x)) FROM t").await, 900 * 30_000);
            sleep_ms(500).await;
        }
        assert!(shop.checked_bytes().await > before);
    });
}

/// A checkpoint makes such copies stale, and has the group of each checked.
#[test]
fn a_writer_of_random_keys_leaves_few_of_their_leaves_in_the_hot_set() {
    play(PATIENT, async |shop| {
        shop.add_random_keys("t").await;
        for _ in 0..6 {
            shop.insert_random_keys("t", 100, "COMMIT").await;
        }
        shop.api.suspend(NAME).await;
        let hot_set = shop.api.show(NAME).await["head"]["hot_set"].take();
        assert!((1..400_000).contains(&hot_set["pages"]["length"].as_u64().unwrap()), "{hot_set}");
    });
}
