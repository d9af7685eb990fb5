//! Which commits the search for objects that only a cache has holds up, and what becomes of the others.

use std::time::{Duration, Instant};

use object_store::ObjectStoreExt;
use object_store::path::Path as Key;
use serde_json::json;
use tidewell_faults::lab::NodeId;
use tidewell_faults::{patiently, sleep_ms};

use super::{NAME, PATIENT, Shop, play};
use crate::keys;

impl Shop<'_> {
    pub(super) async fn write(&self, id: u64) {
        self.api.database(NAME).run(&format!("UPDATE a SET pad = random() WHERE id = {id}")).await;
    }

    /// By then its entries are written, and old enough to be checked.
    async fn warm_and_rest(&self) -> NodeId {
        let home = self.warm().await;
        sleep_ms(6000).await;
        home
    }

    /// Leaves the database awake and found whole, with a part of a pack in a tier. The store then loses that pack.
    pub(super) async fn lose_a_partly_kept_pack(&self) {
        let (pack, _) = self.largest_pack().await;
        let read = async || self.api.database(NAME).run("SELECT twice FROM c WHERE id = 200").await;
        read().await;
        self.api.suspend(NAME).await;
        sleep_ms(6000).await;
        self.api.database(NAME).run("SELECT twice FROM c WHERE id = 210").await;
        sleep_ms(7000).await;
        self.lab.bucket().delete(&pack).await.unwrap();
    }

    pub(super) async fn refuses_a_commit_to_that_part(&self) {
        let answer = self.api.database(NAME).script("UPDATE c SET twice = 401 WHERE id = 200").await;
        assert_eq!(answer.expect_err("it rests on a lost pack").code, "DAMAGED");
    }

    pub(super) async fn largest_pack(&self) -> (Key, Vec<u8>) {
        self.objects().await.into_iter().max_by_key(|(_, bytes)| bytes.len()).unwrap()
    }

    async fn page_server(&self) -> NodeId {
        self.node(&self.api.show(NAME).await["page_server"])
    }

    pub(super) async fn restart_page_servers(&self) {
        for server in self.lab.role("page") {
            self.lab.restart(server).await;
        }
        assert!(self.lab.require_health().await);
    }

    pub(super) async fn head(&self) -> Key {
        self.api.show(NAME).await["head"]["object"]["key"].as_str().unwrap().into()
    }

    /// The database is awake, and stays with its page server.
    async fn lose_and_have_it_found(&self, object: &Key) {
        let server = self.page_server().await;
        for other in self.lab.role("page").into_iter().filter(|it| *it != server) {
            self.api.post(&format!("nodes/{}/drain", self.lab.names(&[other])), json!({})).await;
        }
        sleep_ms(3000).await;
        self.lab.bucket().delete(object).await.unwrap();
        self.lab.restart(server).await;
        let read =
            || async { self.api.database(NAME).script("SELECT twice FROM e WHERE id = 900").await.ok() };
        patiently(read).await.expect("the tier has the object");
        sleep_ms(5000).await;
    }

    pub(super) async fn commit_to_that_part(&self) {
        self.api.database(NAME).run("UPDATE c SET twice = 401 WHERE id = 200").await;
    }

    pub(super) async fn lose_every_cache(&self) {
        let nodes = [self.lab.role("page"), self.lab.role("compute")].concat();
        nodes.iter().for_each(|node| self.lab.kill(*node));
        for node in nodes {
            self.lab.wipe(node);
            self.lab.start_node(node).await;
        }
        assert!(self.lab.require_health().await);
    }

    pub(super) async fn require_that_commit(&self) {
        let (database, sql) = (self.api.database(NAME), "SELECT twice FROM c WHERE id = 200");
        let read = || async {
            Some(database.script(sql).await)
                .filter(|it| it.as_ref().err().is_none_or(|it| it.code == "DAMAGED"))
        };
        patiently(read).await.unwrap().expect("the commit has gone with the tier");
        assert_eq!(database.value(sql).await, 401);
    }
}

#[test]
fn an_awake_database_commits_after_its_page_server_restarts_in_an_outage() {
    play(PATIENT, async |shop| {
        let home = shop.warm_and_rest().await;
        for other in shop.lab.role("page").into_iter().filter(|it| *it != home) {
            shop.lab.kill(other);
        }
        // Its last page comes before the listing does.
        shop.lab.store_faults(json!({"latency_ms": [900, 900], "error_rate": 0.0})).await;
        shop.api.database(NAME).run("SELECT twice FROM a WHERE id = 200").await;
        sleep_ms(1500).await;
        shop.lab.store_faults(json!({"latency_ms": [1, 1], "error_rate": 1.0})).await;
        shop.lab.restart(home).await;
        // A read that comes before the tier is open goes to the store.
        let read =
            || async { shop.api.database(NAME).script("SELECT twice FROM b WHERE id = 900").await.ok() };
        patiently(read).await.expect("the tier has that page");
        shop.write(200).await;
        shop.lab.store_faults(json!({"error_rate": 0.0})).await;
    });
}

#[test]
fn a_wake_soon_after_another_commits_without_the_store() {
    play(PATIENT, async |shop| {
        shop.warm_and_rest().await;
        shop.write(200).await;
        shop.api.suspend(NAME).await;
        sleep_ms(10_000).await;
        shop.lab.store_faults(json!({"error_rate": 1.0})).await;
        // Its own look fails meanwhile.
        for step in 1..15 {
            shop.write(100 * step).await;
            sleep_ms(1000).await;
        }
        shop.lab.store_faults(json!({"error_rate": 0.0})).await;
    });
}

#[test]
fn a_resident_commits_while_only_listings_fail() {
    play(PATIENT, async |shop| {
        let home = shop.warm_and_rest().await;
        shop.lab.store_faults(json!({"lacks": "ListObjectsV2"})).await;
        shop.write(200).await;
        assert_eq!(shop.lab.metric(home, "tidewell_page_objects_put_back_total").await, Some(0.0));
        shop.lab.store_faults(json!({"lacks": null})).await;
    });
}

#[test]
fn a_loss_that_is_found_after_a_wake_has_committed_stops_its_later_commits() {
    play(PATIENT, async |shop| {
        shop.write(200).await;
        shop.api.suspend(NAME).await;
        sleep_ms(10_000).await;
        let (pack, bytes) = shop.largest_pack().await;
        shop.warm_and_rest().await;
        shop.lab.bucket().delete(&pack).await.unwrap();
        shop.lab.store_faults(json!({"put_error_rate": 1.0, "put_error_keys": pack.as_ref()})).await;
        shop.write(200).await;
        sleep_ms(5000).await;
        shop.api.database(NAME).run("SELECT twice FROM a WHERE id = 1400").await;
        let refused = shop.api.database(NAME).script("UPDATE a SET pad = 0 WHERE id = 1400").await;
        refused.expect_err("it rests on a lost pack");
        shop.lab.store_faults(json!({"put_error_rate": 0.0})).await;
        shop.lab.bucket().put(&pack, bytes.into()).await.unwrap();
        shop.write(1400).await;
    });
}

#[test]
fn a_commit_between_a_loss_and_its_discovery_outlives_the_tier_at_a_wakes_start() {
    play(PATIENT, async |shop| {
        shop.lose_a_partly_kept_pack().await;
        shop.api.suspend(NAME).await;
        // The commit comes before the listing does.
        shop.lab.store_faults(json!({"latency_ms": [900, 900], "error_rate": 0.0})).await;
        shop.commit_to_that_part().await;
        shop.lab.store_faults(json!({"latency_ms": [1, 1]})).await;
        shop.api.evict(NAME).await;
        shop.lose_every_cache().await;
        shop.require_that_commit().await;
    });
}

#[test]
fn a_commit_between_a_loss_and_its_discovery_outlives_the_tier_in_mid_wake() {
    play(PATIENT, async |shop| {
        shop.lose_a_partly_kept_pack().await;
        shop.commit_to_that_part().await;
        shop.api.evict(NAME).await;
        shop.lose_every_cache().await;
        shop.require_that_commit().await;
        let rest = shop.api.database(NAME).script("SELECT sum(twice) FROM d").await;
        assert_eq!(rest.unwrap_err().code, "DAMAGED");
    });
}

#[test]
fn a_read_of_remnants_is_told_to_try_again_while_listings_fail() {
    play(PATIENT, async |shop| {
        shop.lose_a_partly_kept_pack().await;
        shop.commit_to_that_part().await;
        shop.api.evict(NAME).await;
        shop.lab.store_faults(json!({"lacks": "ListObjectsV2"})).await;
        shop.lose_every_cache().await;
        let read = shop.api.database(NAME).script("SELECT twice FROM c WHERE id = 200").await;
        assert_eq!(read.unwrap_err().code, "UNAVAILABLE");
        shop.lab.store_faults(json!({"lacks": null})).await;
        shop.require_that_commit().await;
    });
}

#[test]
fn a_loss_that_a_read_meets_while_listings_fail_stops_commits() {
    play(PATIENT, async |shop| {
        shop.lose_a_partly_kept_pack().await;
        shop.lab.store_faults(json!({"lacks": "ListObjectsV2"})).await;
        let database = shop.api.database(NAME);
        database.script("SELECT sum(twice) FROM d").await.unwrap_err();
        sleep_ms(500).await;
        database
            .script("UPDATE c SET twice = 401 WHERE id = 200")
            .await
            .expect_err("it rests on a lost pack");
        shop.lab.store_faults(json!({"lacks": null})).await;
    });
}

/// Only a trip to the store in every commit would tell this from a loss just after the commit.
#[test]
#[should_panic(expected = "the commit has gone with the tier")]
fn a_commit_between_a_loss_and_its_discovery_outlives_a_tier_that_goes_before_that() {
    play(PATIENT, async |shop| {
        shop.lose_a_partly_kept_pack().await;
        shop.commit_to_that_part().await;
        shop.lose_every_cache().await;
        shop.require_that_commit().await;
    });
}

#[test]
fn such_a_commit_is_refused_by_its_objects_name_and_returns_with_that() {
    play(PATIENT, async |shop| {
        let (pack, bytes) = shop.largest_pack().await;
        shop.lose_a_partly_kept_pack().await;
        shop.commit_to_that_part().await;
        shop.lose_every_cache().await;
        let read = || async {
            let answer = shop.api.database(NAME).script("SELECT twice FROM c WHERE id = 200").await;
            Some(answer.expect_err("nothing has that row")).filter(|it| it.code == "DAMAGED")
        };
        let refusal = patiently(read).await.expect("the loss is reported");
        assert!(refusal.message.contains(pack.filename().unwrap()), "{refusal:?}");
        shop.lab.bucket().put(&pack, bytes.into()).await.unwrap();
        sleep_ms(3000).await;
        shop.require_that_commit().await;
    });
}

#[test]
fn a_known_loss_stops_commits_to_cached_pages_through_restarts_and_moves_until_the_object_is_back() {
    play(PATIENT, async |shop| {
        let (pack, bytes) = shop.largest_pack().await;
        shop.lose_a_partly_kept_pack().await;
        shop.api.suspend(NAME).await;
        // The compute has kept every page of this wake.
        shop.api.database(NAME).run("SELECT twice FROM c WHERE id = 200").await;
        let finder = shop.page_server().await;
        let stopped = || async {
            shop.lab.metric(finder, "tidewell_page_stopped_databases").await.filter(|count| *count == 1.0)
        };
        patiently(stopped).await.expect("the loss is found");
        shop.refuses_a_commit_to_that_part().await;
        shop.restart_page_servers().await;
        shop.refuses_a_commit_to_that_part().await;
        let server = shop.page_server().await;
        shop.lab.kill(server);
        shop.refuses_a_commit_to_that_part().await;
        shop.lab.bucket().put(&pack, bytes.into()).await.unwrap();
        shop.commit_to_that_part().await;
        shop.lab.start_node(server).await;
    });
}

#[test]
fn a_loss_that_only_memory_hides_is_found_at_the_next_wake() {
    play(&["page=--warm-mb=0", "page=--disk-cache-mb=0"], async |shop| {
        shop.lose_a_partly_kept_pack().await;
        shop.api.suspend(NAME).await;
        sleep_ms(7000).await;
        shop.api.database(NAME).run("SELECT twice FROM c WHERE id = 200").await;
        sleep_ms(2000).await;
        shop.refuses_a_commit_to_that_part().await;
    });
}

#[test]
fn so_is_an_object_that_is_cut_short() {
    play(&["page=--warm-mb=0", "page=--disk-cache-mb=0"], async |shop| {
        let (pack, bytes) = shop.largest_pack().await;
        shop.lose_a_partly_kept_pack().await;
        shop.lab.bucket().put(&pack, bytes[..20].to_vec().into()).await.unwrap();
        shop.api.suspend(NAME).await;
        sleep_ms(7000).await;
        shop.api.database(NAME).run("SELECT twice FROM c WHERE id = 200").await;
        sleep_ms(2000).await;
        shop.refuses_a_commit_to_that_part().await;
    });
}

#[test]
fn a_first_commit_waits_for_its_own_objects_and_not_for_a_listing_of_the_history() {
    first_commit_after_much_history(false);
}

#[test]
fn such_a_commit_is_refused_if_one_of_them_is_lost() {
    first_commit_after_much_history(true);
}

fn first_commit_after_much_history(is_lost: bool) {
    play(PATIENT, async move |shop| {
        let (pack, _) = shop.largest_pack().await;
        for id in 1..60 {
            shop.write(id).await;
            // That brings on an upload.
            shop.api.get(&format!("databases/{NAME}/commit")).await;
        }
        shop.api.database(NAME).run("SELECT twice FROM c WHERE id = 200").await;
        shop.api.suspend(NAME).await;
        sleep_ms(6000).await;
        shop.restart_page_servers().await;
        for compute in shop.lab.role("compute") {
            shop.lab.restart(compute).await;
        }
        assert!(shop.lab.require_health().await);
        if is_lost {
            shop.lab.bucket().delete(&pack).await.unwrap();
        }
        let slow = json!({"latency_ms": [300, 300], "error_rate": 0.0, "listed_keys_max": 1});
        shop.lab.store_faults(slow).await;
        shop.api.database(NAME).script("SELECT twice FROM c WHERE id = 200").await.ok();
        let began = Instant::now();
        if is_lost {
            shop.refuses_a_commit_to_that_part().await;
        } else {
            shop.commit_to_that_part().await;
            assert!(began.elapsed() < Duration::from_secs(1), "the commit took {:?}", began.elapsed());
            shop.api.suspend(NAME).await;
            assert!(began.elapsed() < Duration::from_secs(8), "the suspend took {:?}", began.elapsed());
        }
        shop.lab.store_faults(json!({"latency_ms": [1, 1], "listed_keys_max": 1000})).await;
    });
}

#[test]
fn a_lost_head_is_read_from_its_remnants() {
    play(PATIENT, async |shop| {
        let head = shop.head().await;
        // By then every tier is open.
        sleep_ms(6000).await;
        shop.api.database(NAME).run("SELECT twice FROM c WHERE id = 200").await;
        shop.lose_and_have_it_found(&head).await;
        assert!(!keys(shop.lab, &format!("{head}.saved")).await.is_empty());
        shop.lose_every_cache().await;
        let read = || async { shop.api.database(NAME).script("SELECT sum(twice) FROM c").await.ok() };
        patiently(read).await.expect("the remnants have all that a read needs");
    });
}

#[test]
fn a_lost_earlier_head_is_put_back_whole() {
    play(&["page=--warm-mb=0", "page=--disk-cache-mb=64", "page=--upload-age-ms=120000"], async |shop| {
        shop.write(200).await;
        shop.api.suspend(NAME).await;
        let head = shop.head().await;
        let stored = async || shop.lab.bucket().get(&head).await.expect("it is lost").bytes().await.unwrap();
        let before = stored().await;
        shop.write(1).await;
        // That brings on an upload.
        shop.api.get(&format!("databases/{NAME}/commit")).await;
        shop.until(|it| it["head"]["object"]["key"] != head.as_ref()).await;
        shop.lose_and_have_it_found(&head).await;
        assert!(stored().await == before);
        shop.write(1).await;
    });
}

#[test]
fn a_loss_stops_commits_in_a_branch_on_another_page_server() {
    play(super::known_damage::NO_TIER, async |shop| {
        shop.write(1).await;
        let (server, mut names) = (shop.api.show(NAME).await["page_server"].clone(), 0..40);
        let preview = loop {
            let name = format!("preview-{}", names.next().expect("a branch wakes on another server"));
            shop.api.post("databases", json!({"name": name, "from": {"database": NAME}})).await;
            shop.api.database(&name).run("UPDATE c SET twice = 401 WHERE id = 200").await;
            if shop.api.show(&name).await["page_server"] != server {
                break shop.api.database(&name);
            }
        };
        shop.lab.bucket().delete(&shop.largest_pack().await.0).await.unwrap();
        shop.fail_an_export().await;
        sleep_ms(2000).await;
        let commit = preview.script("UPDATE c SET twice = 402 WHERE id = 200").await;
        assert_eq!(commit.expect_err("the branch rests on that pack too").code, "DAMAGED");
    });
}

#[test]
fn a_loss_that_a_read_finds_stops_commits_in_its_database_and_in_a_branch() {
    play(PATIENT, async |shop| {
        for other in shop.lab.role("page").into_iter().skip(1) {
            shop.lab.kill(other);
        }
        sleep_ms(5000).await;
        shop.api.post("databases", json!({"name": "preview", "from": {"database": NAME}})).await;
        let preview = shop.api.database("preview");
        preview.run("SELECT twice FROM c WHERE id = 200").await;
        shop.lose_a_partly_kept_pack().await;
        let read = shop.api.database(NAME).script("SELECT sum(twice) FROM d").await;
        assert_eq!(read.unwrap_err().code, "DAMAGED");
        sleep_ms(2000).await;
        shop.refuses_a_commit_to_that_part().await;
        let commit = preview.script("UPDATE c SET twice = 401 WHERE id = 200").await;
        assert_eq!(commit.expect_err("the branch rests on that pack too").code, "DAMAGED");
    });
}
