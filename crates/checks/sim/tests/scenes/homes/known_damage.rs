//! Damage stops commits whoever finds it, and what gets a stopped database going again.

use object_store::ObjectStoreExt;
use object_store::path::Path as Key;
use serde_json::json;
use tidewell_faults::{patiently, sleep_ms};

use super::{NAME, PATIENT, Shop, play};

pub(super) const NO_TIER: &[&str] = &["page=--warm-mb=0", "page=--disk-cache-mb=0"];

impl Shop<'_> {
    async fn keep_that_part(&self) {
        self.api.database(NAME).run("SELECT twice FROM c WHERE id = 200").await;
        sleep_ms(7000).await;
    }

    /// Spoils every block of the largest pack, and gives that as it was.
    pub(super) async fn garble_a_pack(&self) -> (Key, Vec<u8>) {
        let (pack, sound) = self.largest_pack().await;
        let mut garbled = sound.clone();
        garbled.iter_mut().step_by(100).for_each(|byte| *byte ^= 1);
        self.lab.bucket().put(&pack, garbled.into()).await.unwrap();
        (pack, sound)
    }

    pub(super) async fn fail_an_export(&self) {
        let export = self.api.call("GET", &format!("databases/{NAME}/file"), json!(null)).await;
        assert_eq!(export.unwrap_err().code, "DAMAGED");
        sleep_ms(500).await;
    }

    /// Fills a new table, and gives the packs that hold nothing else.
    async fn add_a_table(&self) -> Vec<Key> {
        let before: Vec<_> = self.objects().await.into_iter().map(|(key, _)| key).collect();
        self.api.database(NAME).run("CREATE TABLE late AS SELECT randomblob(3000000)").await;
        self.api.evict(NAME).await;
        let is_pack = |bytes: &[u8]| bytes.len() > 2_000_000 && bytes.starts_with(b"TWb2");
        let packs = self.objects().await.into_iter().filter(|(_, bytes)| is_pack(bytes));
        packs.map(|(key, _)| key).filter(|key| !before.contains(key)).collect()
    }

    async fn lose(&self, packs: Vec<Key>) {
        self.session(200).await;
        sleep_ms(7000).await;
        for pack in packs {
            self.lab.bucket().delete(&pack).await.unwrap();
        }
        self.keep_that_part().await;
        self.refuses_a_commit_to_that_part().await;
    }
}

#[test]
fn a_report_of_an_extent_that_is_no_piece_stops_no_commit() {
    play(PATIENT, async |shop| {
        let (pack, bytes) = shop.largest_pack().await;
        let mut reports = Vec::from_iter(
            [[10, 100], [0, 0], [0, u32::MAX], [bytes.len() as u32 - 1, 100]]
                .map(|piece| (pack.clone(), piece)),
        );
        // The last part of a head that reads need has no seal.
        for (head, bytes) in shop.objects().await {
            let root = bytes.windows(4).rposition(|magic| magic == b"TWhd");
            reports.extend(root.map(|at| (head, [at as u32 + 4, 10])));
        }
        for (step, (key, piece)) in (1..).zip(reports) {
            let report = json!({"object": key.filename(), "piece": piece});
            shop.api.post(&format!("databases/{NAME}/damage"), report).await;
            sleep_ms(500).await;
            shop.write(step).await;
        }
    });
}

#[test]
fn a_vacuum_gets_past_a_lost_pack_of_free_pages() {
    vacuum_past_free_pages("");
}

#[test]
fn so_does_a_vacuum_that_fits_in_a_record() {
    vacuum_past_free_pages(
        "DROP TABLE unused; UPDATE a SET pad = 0; UPDATE b SET pad = 0; UPDATE d SET pad = 0",
    );
}

#[test]
fn a_vacuum_that_fits_in_a_record_gets_past_a_checkpoint_that_has_failed() {
    play(&["page=--disk-cache-mb=0", "compute=--idle-timeout-ms=600000"], async |shop| {
        shop.api.delete(NAME).await;
        shop.api.create("source").await.run("CREATE TABLE t (pad); CREATE TABLE m AS SELECT 0 AS n").await;
        let database = shop.api.import(NAME, shop.api.export("source").await.unwrap()).await.unwrap();
        let (pack, _) =
            shop.objects().await.into_iter().find(|(_, bytes)| bytes.starts_with(b"TWb2")).unwrap();
        for _ in 0..2 {
            database.run("INSERT INTO t VALUES (randomblob(500000)); UPDATE m SET n = random()").await;
        }
        shop.lab.bucket().delete(&pack).await.unwrap();
        shop.api.call("POST", &format!("databases/{NAME}/suspend"), json!({})).await.unwrap_err();
        let refusal = database.script("INSERT INTO t VALUES (1)").await.unwrap_err();
        assert!(refusal.message.contains("A VACUUM will do"), "{refusal:?}");
        database.run("VACUUM").await;
        database.run("INSERT INTO t VALUES (1)").await;
        shop.api.evict(NAME).await;
        shop.lose_every_cache().await;
        assert_eq!(database.value("SELECT count(*) FROM t").await, 3);
        assert_eq!(database.value("PRAGMA integrity_check").await, "ok");
    });
}

fn vacuum_past_free_pages(dropped: &'static str) {
    play(PATIENT, async move |shop| {
        let (packs, database) = (shop.add_a_table().await, shop.api.database(NAME));
        // The new table has the directory written again, in a pack that stays.
        database.run("CREATE TABLE kept AS SELECT randomblob(300000)").await;
        database.run(&format!("DROP TABLE late; {dropped}")).await;
        shop.api.evict(NAME).await;
        shop.lose(packs).await;
        database.run("VACUUM").await;
        shop.commit_to_that_part().await;
        shop.api.evict(NAME).await;
        shop.lose_every_cache().await;
        shop.require_that_commit().await;
        assert_eq!(database.value("PRAGMA integrity_check").await, "ok");
    });
}

#[test]
fn the_first_write_after_a_restore_past_a_lost_pack_commits() {
    play(PATIENT, async |shop| {
        let sound = shop.api.database(NAME).run("UPDATE a SET pad = 0 WHERE id = 1").await;
        shop.api.evict(NAME).await;
        let packs = shop.add_a_table().await;
        shop.lose(packs).await;
        shop.lab.store_faults(json!({"latency_ms": [300, 300], "error_rate": 0.0})).await;
        shop.api.post(&format!("databases/{NAME}/restore"), json!({"position": sound})).await;
        shop.api.database(NAME).run("PRAGMA user_version = 7").await;
        shop.lab.store_faults(json!({"latency_ms": [1, 1]})).await;
    });
}

#[test]
fn a_loss_that_only_an_export_finds_stops_commits() {
    play(NO_TIER, async |shop| {
        shop.lose_a_partly_kept_pack().await;
        shop.fail_an_export().await;
        shop.refuses_a_commit_to_that_part().await;
    });
}

#[test]
fn a_bad_checksum_that_a_read_finds_stops_commits_through_restarts_until_it_is_mended() {
    play(NO_TIER, async |shop| {
        shop.keep_that_part().await;
        let (pack, sound) = shop.garble_a_pack().await;
        let read = shop.api.database(NAME).script("SELECT sum(twice) FROM d").await;
        assert_eq!(read.unwrap_err().code, "DAMAGED");
        sleep_ms(2000).await;
        shop.refuses_a_commit_to_that_part().await;
        shop.restart_page_servers().await;
        sleep_ms(2000).await;
        shop.refuses_a_commit_to_that_part().await;
        shop.lab.bucket().put(&pack, sound.into()).await.unwrap();
        shop.commit_to_that_part().await;
    });
}

#[test]
fn so_does_one_that_an_export_finds_while_its_database_sleeps() {
    play(NO_TIER, async |shop| {
        shop.keep_that_part().await;
        shop.api.suspend(NAME).await;
        shop.garble_a_pack().await;
        shop.fail_an_export().await;
        shop.refuses_a_commit_to_that_part().await;
    });
}

#[test]
fn a_head_that_its_page_server_cannot_load_stops_commits_and_even_a_vacuum() {
    play(NO_TIER, async |shop| {
        shop.api.database(NAME).run("PRAGMA integrity_check").await;
        shop.keep_that_part().await;
        shop.lab.bucket().delete(&shop.head().await).await.unwrap();
        shop.restart_page_servers().await;
        sleep_ms(5000).await;
        shop.refuses_a_commit_to_that_part().await;
        assert_eq!(shop.api.database(NAME).script("VACUUM").await.unwrap_err().code, "DAMAGED");
    });
}

#[test]
fn a_commit_between_a_loss_and_its_discovery_outlives_the_memory_that_hid_it() {
    play(NO_TIER, async |shop| {
        shop.lose_a_partly_kept_pack().await;
        shop.commit_to_that_part().await;
        shop.api.evict(NAME).await;
        shop.lose_every_cache().await;
        shop.require_that_commit().await;
    });
}

#[test]
fn a_restore_that_needs_a_lost_pack_is_refused() {
    play(NO_TIER, async |shop| {
        let (packs, database) = (shop.add_a_table().await, shop.api.database(NAME));
        let target = json!({"position": shop.api.show(NAME).await["uploaded_position"]});
        database.run("DROP TABLE late; VACUUM").await;
        shop.api.evict(NAME).await;
        shop.lab.bucket().delete(&packs[0]).await.unwrap();
        let restored = shop.api.call("POST", &format!("databases/{NAME}/restore"), target).await;
        assert_eq!(restored.unwrap_err().code, "DAMAGED");
    });
}

#[test]
fn all_that_the_tier_has_of_a_garbled_pack_is_saved() {
    play(PATIENT, async |shop| {
        shop.warm().await;
        shop.keep_that_part().await;
        shop.garble_a_pack().await;
        shop.commit_to_that_part().await;
        shop.fail_an_export().await;
        let refused = shop.api.database(NAME).script("UPDATE c SET twice = 0 WHERE id = 200").await;
        assert_eq!(refused.unwrap_err().code, "DAMAGED");
        shop.lose_every_cache().await;
        shop.require_that_commit().await;
    });
}

#[test]
fn so_is_what_no_memory_has_of_it() {
    play(PATIENT, async |shop| {
        shop.warm().await;
        shop.restart_page_servers().await;
        shop.keep_that_part().await;
        shop.garble_a_pack().await;
        shop.fail_an_export().await;
        let refused = shop.api.database(NAME).script("UPDATE c SET twice = 0 WHERE id = 200").await;
        assert_eq!(refused.unwrap_err().code, "DAMAGED");
        shop.lose_every_cache().await;
        let database = shop.api.database(NAME);
        let read = || async { database.script("SELECT sum(twice) FROM d").await.ok() };
        patiently(read).await.expect("the rows have gone with the tier");
        shop.read(1200).await;
    });
}

#[test]
fn no_branch_or_copy_is_made_of_known_damage_or_of_a_pack_that_is_cut_short() {
    play(NO_TIER, async |shop| {
        let refusal = async |copy: bool| {
            let from = json!({"name": format!("new-{copy}"), "from": {"database": NAME, "copy": copy}});
            shop.api.call("POST", "databases", from).await.err().map(|it| it.code)
        };
        let (pack, sound) = shop.largest_pack().await;
        shop.lab.bucket().put(&pack, sound[..20].to_vec().into()).await.unwrap();
        assert_eq!(refusal(true).await.unwrap(), "DAMAGED");
        shop.lab.bucket().put(&pack, sound.clone().into()).await.unwrap();
        shop.garble_a_pack().await;
        shop.fail_an_export().await;
        assert_eq!([refusal(true).await.unwrap(), refusal(false).await.unwrap()], ["DAMAGED"; 2]);
        shop.lab.bucket().put(&pack, sound.into()).await.unwrap();
        assert_eq!([refusal(true).await, refusal(false).await], [None, None]);
    });
}

#[test]
fn a_restore_that_brings_back_a_garbled_block_is_refused() {
    play(NO_TIER, async |shop| {
        let (packs, database) = (shop.add_a_table().await, shop.api.database(NAME));
        let target = json!({"position": shop.api.show(NAME).await["uploaded_position"]});
        database.run("DROP TABLE late; VACUUM").await;
        shop.api.evict(NAME).await;
        let (pack, mut bytes) = shop.objects().await.into_iter().find(|it| it.0 == packs[0]).unwrap();
        bytes[1_500_000] ^= 1;
        shop.lab.bucket().put(&pack, bytes.into()).await.unwrap();
        let restored = shop.api.call("POST", &format!("databases/{NAME}/restore"), target).await;
        assert_eq!(restored.unwrap_err().code, "DAMAGED");
    });
}
