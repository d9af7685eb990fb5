//! What a restore, a copy and the end of history do with a pack that fails its seals.

use object_store::ObjectStoreExt;
use object_store::path::Path as Key;
use serde_json::json;
use tidewell_faults::{patiently, sleep_ms};
use tidewell_testkit::Api;

use super::known_damage::NO_TIER;
use super::{NAME, PATIENT, Shop, play};
use crate::keys;

impl Shop<'_> {
    pub(super) async fn part_of_a_row(&self, table: &str) -> Vec<u8> {
        let hex =
            self.api.database(NAME).value(&format!("SELECT hex(pad) FROM {table} WHERE id = 700")).await;
        (50..70).map(|at| u8::from_str_radix(&hex.as_str().unwrap()[2 * at..][..2], 16).unwrap()).collect()
    }

    async fn garble(&self, part: &[u8]) {
        self.flip(part, <[u8]>::len).await;
        self.lose_every_cache().await;
    }

    /// Flips a bit wherever the store has these bytes, at a place that is chosen by all that comes before them.
    pub(super) async fn flip(&self, part: &[u8], place: impl Fn(&[u8]) -> usize) {
        let mut is_found = false;
        for (key, mut bytes) in self.objects().await {
            if let Some(at) = bytes.windows(part.len()).position(|it| it == part) {
                let at = place(&bytes[..at]);
                bytes[at] ^= 1;
                self.lab.bucket().put(&key, bytes.into()).await.unwrap();
                is_found = true;
            }
        }
        assert!(is_found, "the row is in no object");
    }

    /// Gives the code of its refusal.
    async fn restore(&self, position: u64) -> Option<String> {
        let path = format!("databases/{NAME}/restore");
        self.api.call("POST", &path, json!({"position": position})).await.err().map(|it| it.code)
    }
}

#[test]
fn a_restore_takes_no_block_of_free_pages_that_is_known_to_be_damaged() {
    restore_a_garbled_table(true);
}

#[test]
fn nor_one_whose_damage_nobody_has_found() {
    restore_a_garbled_table(false);
}

fn restore_a_garbled_table(is_known: bool) {
    play(NO_TIER, async move |shop| {
        let (database, row) = (shop.api.database(NAME), shop.part_of_a_row("unused").await);
        let before = database.run("DROP TABLE unused").await - 1;
        shop.api.evict(NAME).await;
        shop.garble(&row).await;
        if is_known {
            shop.fail_an_export().await;
        }
        assert_eq!(
            shop.restore(before).await.as_deref(),
            Some("DAMAGED"),
            "the restore has taken the damage"
        );
        if !is_known {
            sleep_ms(3000).await;
            shop.commit_to_that_part().await;
        }
    });
}

#[test]
fn a_restore_whose_rows_are_then_found_damaged_can_be_undone() {
    undo_a_restore_of("DROP TABLE unused");
}

#[test]
fn so_can_one_whose_damaged_block_was_in_use_before_it() {
    undo_a_restore_of("DELETE FROM unused WHERE id > 1400");
}

fn undo_a_restore_of(unused: &'static str) {
    play(NO_TIER, async move |shop| {
        let (database, row) = (shop.api.database(NAME), shop.part_of_a_row("unused").await);
        let before = database.run(unused).await - 1;
        shop.api.evict(NAME).await;
        let sound = database.run("UPDATE c SET twice = 401 WHERE id = 200").await;
        assert_eq!(shop.restore(before).await, None);
        shop.api.evict(NAME).await;
        shop.garble(&row).await;
        let read = database.script("SELECT count(hex(pad)) FROM unused").await;
        assert_eq!(read.unwrap_err().code, "DAMAGED");
        sleep_ms(3000).await;
        assert_eq!(shop.restore(sound).await, None);
        shop.require_that_commit().await;
        if unused.starts_with("DELETE") {
            // The rows that are left are damaged too.
            return;
        }
        database.run("VACUUM").await;
        patiently(|| async { database.script("DELETE FROM a").await.ok() }).await.expect("it stays stopped");
        shop.api.evict(NAME).await;
        shop.lose_every_cache().await;
        shop.require_that_commit().await;
        assert_eq!(database.value("PRAGMA integrity_check").await, "ok");
    });
}

#[test]
fn so_can_one_that_leaves_a_garbled_block_of_free_pages_behind() {
    play(NO_TIER, async |shop| {
        let database = shop.api.database(NAME);
        let early = database.run("CREATE TABLE late (id INTEGER PRIMARY KEY, pad)").await;
        // Otherwise that position would share a chunk of records with the rows.
        shop.api.evict(NAME).await;
        database.run("INSERT INTO late SELECT id, randomblob(length(pad)) FROM unused").await;
        shop.api.evict(NAME).await;
        let row = shop.part_of_a_row("late").await;
        database.run("DROP TABLE late").await;
        shop.api.evict(NAME).await;
        shop.garble(&row).await;
        let sound = database.run("UPDATE c SET twice = 401 WHERE id = 200").await;
        assert_eq!(shop.restore(early).await, None);
        shop.api.evict(NAME).await;
        assert_eq!(shop.restore(sound).await, None);
        shop.require_that_commit().await;
        database.run("VACUUM").await;
        patiently(|| async { database.script("DELETE FROM a").await.ok() }).await.expect("it is stopped");
    });
}

#[test]
fn the_first_vacuum_gets_past_garbled_free_pages_that_nothing_has_noticed() {
    play(NO_TIER, async |shop| {
        let (database, row) = (shop.api.database(NAME), shop.part_of_a_row("a").await);
        let dropped = database.run("DROP TABLE a").await;
        let sound = database.run("UPDATE c SET twice = 401 WHERE id = 200").await;
        shop.api.evict(NAME).await;
        assert_eq!(shop.restore(dropped).await, None);
        assert_eq!(shop.restore(sound).await, None);
        shop.api.evict(NAME).await;
        shop.garble(&row).await;
        database.run("VACUUM").await;
        database.run("DELETE FROM b").await;
        shop.api.evict(NAME).await;
        shop.lose_every_cache().await;
        shop.require_that_commit().await;
        assert_eq!(database.value("PRAGMA integrity_check").await, "ok");
    });
}

#[test]
fn and_one_that_leaves_damaged_rows_behind() {
    play(NO_TIER, async |shop| {
        let database = shop.api.database(NAME);
        let early = database.run("CREATE TABLE late (id INTEGER PRIMARY KEY, pad)").await;
        shop.api.evict(NAME).await;
        database.run("INSERT INTO late SELECT id, randomblob(length(pad)) FROM unused").await;
        shop.api.evict(NAME).await;
        let row = shop.part_of_a_row("late").await;
        let last = database.run("UPDATE c SET twice = 401 WHERE id = 200").await;
        shop.api.evict(NAME).await;
        shop.garble(&row).await;
        assert_eq!(shop.restore(early).await, None);
        shop.api.evict(NAME).await;
        assert_eq!(shop.restore(last - 1).await.as_deref(), Some("DAMAGED"));
        assert_eq!(shop.restore(last).await, None);
        shop.require_that_commit().await;
    });
}

#[test]
fn and_one_that_leaves_damaged_updates_in_place_behind() {
    play(NO_TIER, async |shop| {
        let database = shop.api.database(NAME);
        let early = database.run("UPDATE a SET twice = 0 WHERE id = 1").await;
        shop.api.evict(NAME).await;
        database.run("UPDATE unused SET pad = randomblob(length(pad))").await;
        shop.api.evict(NAME).await;
        let row = shop.part_of_a_row("unused").await;
        let last = database.run("UPDATE c SET twice = 401 WHERE id = 200").await;
        shop.api.evict(NAME).await;
        shop.garble(&row).await;
        // Restores that follow each other go up in one head.
        for _ in 0..3 {
            assert_eq!(shop.restore(early).await, None);
        }
        shop.api.evict(NAME).await;
        shop.lose_every_cache().await;
        assert_eq!(shop.restore(last - 1).await.as_deref(), Some("DAMAGED"));
        assert_eq!(shop.restore(last).await, None);
        shop.require_that_commit().await;
    });
}

#[test]
fn a_restore_is_undone_though_its_ledger_has_a_bad_bit() {
    play(PATIENT, async |shop| {
        let database = shop.api.database(NAME);
        let early = database.run("UPDATE a SET twice = 0 WHERE id = 1").await;
        let late = database.run("UPDATE b SET twice = 7, pad = randomblob(900)").await;
        shop.api.evict(NAME).await;
        assert_eq!(shop.restore(early).await, None);
        shop.api.evict(NAME).await;
        let head = shop.head().await;
        let mut bytes = shop.lab.bucket().get(&head).await.unwrap().bytes().await.unwrap().to_vec();
        let ledger = shop.api.show(NAME).await["head"]["object"]["length"].as_u64().unwrap() as usize;
        bytes[ledger + 20] ^= 1;
        shop.lab.bucket().put(&head, bytes.into()).await.unwrap();
        shop.lose_every_cache().await;
        assert_eq!(shop.restore(late).await, None);
        assert_eq!(database.value("SELECT sum(twice) FROM b").await, 7 * super::ROWS);
    });
}

#[test]
fn a_restore_to_just_before_a_large_transaction_is_no_undo() {
    play(NO_TIER, async |shop| {
        let (database, row) = (shop.api.database(NAME), shop.part_of_a_row("unused").await);
        let large = "UPDATE unused SET pad = randomblob(9000)";
        let before = database.run(large).await - 1;
        shop.api.evict(NAME).await;
        database.run("VACUUM").await;
        shop.api.evict(NAME).await;
        shop.garble(&row).await;
        assert_eq!(shop.restore(before).await.as_deref(), Some("DAMAGED"));
    });
}

impl Shop<'_> {
    /// Imports a database whose one pack has its directory too, and drops its large table. Gives the position before the drop.
    async fn drop_an_imported_table(&self) -> (u64, Key) {
        let database = self.api.database(NAME);
        database.run("DROP TABLE a; DROP TABLE b; DROP TABLE d; DROP TABLE e; DROP TABLE f").await;
        database.run("DELETE FROM c WHERE id != 200; UPDATE c SET pad = 0; VACUUM").await;
        let file = Api::send(self.api.request("GET", &format!("/api/v1/databases/{NAME}/file"))).await;
        let file = file.unwrap().bytes().await.unwrap();
        self.api.delete(NAME).await;
        let database = self.api.import(NAME, file).await.unwrap();
        let (pack, _) = self.largest_pack().await;
        let early = database.run("UPDATE c SET twice = 0").await;
        self.api.evict(NAME).await;
        database.run("DROP TABLE unused").await;
        self.commit_to_that_part().await;
        self.api.evict(NAME).await;
        (early, pack)
    }
}

#[test]
fn a_restore_brings_back_no_table_whose_pack_is_lost_with_the_directory() {
    play(NO_TIER, async |shop| {
        let (early, pack) = shop.drop_an_imported_table().await;
        shop.lab.bucket().delete(&pack).await.unwrap();
        shop.lose_every_cache().await;
        assert_eq!(shop.restore(early).await.as_deref(), Some("DAMAGED"));
    });
}

#[test]
fn the_first_commit_after_an_undo_onto_a_lost_pack_and_a_vacuum_is_not_refused() {
    play(NO_TIER, async |shop| {
        let ((early, pack), database) = (shop.drop_an_imported_table().await, shop.api.database(NAME));
        let last = early + 2;
        assert_eq!(shop.restore(early).await, None);
        shop.api.evict(NAME).await;
        shop.lab.bucket().delete(&pack).await.unwrap();
        shop.lose_every_cache().await;
        database.script("SELECT count(hex(pad)) FROM unused").await.unwrap_err();
        assert_eq!(shop.restore(last).await, None);
        assert_eq!(database.script("DELETE FROM c").await.unwrap_err().code, "DAMAGED");
        database.run("VACUUM").await;
        database.run("INSERT INTO c (id) VALUES (1)").await;
        shop.api.evict(NAME).await;
        shop.lose_every_cache().await;
        shop.require_that_commit().await;
    });
}

#[test]
fn a_stopped_database_is_restored_to_a_position_that_has_the_same_damage() {
    play(NO_TIER, async |shop| {
        let (database, row) = (shop.api.database(NAME), shop.part_of_a_row("unused").await);
        let later = database.run("UPDATE c SET twice = 401 WHERE id = 200").await;
        shop.api.evict(NAME).await;
        shop.garble(&row).await;
        assert_eq!(shop.restore(later - 1).await, None);
        let read = database.script("SELECT count(hex(pad)) FROM unused").await;
        assert_eq!(read.unwrap_err().code, "DAMAGED");
        sleep_ms(3000).await;
        assert_eq!(shop.restore(later).await, None);
        shop.require_that_commit().await;
    });
}

#[test]
fn remnants_leave_the_store_with_their_pack() {
    const HASTY: &[&str] = &[PATIENT[0], PATIENT[1], "page=--grace-ms=1000"];
    play(HASTY, async |shop| {
        let prefix = format!("db/{}", shop.api.show(NAME).await["id"].as_str().unwrap());
        let remnants = async || {
            keys(shop.lab, &prefix).await.iter().filter(|it| it.as_ref().contains(".saved/")).count()
        };
        shop.warm().await;
        shop.read(200).await;
        sleep_ms(7000).await;
        let (pack, sound) = shop.garble_a_pack().await;
        shop.fail_an_export().await;
        patiently(|| async { (remnants().await > 0).then_some(()) }).await.expect("nothing is saved");
        shop.lab.bucket().put(&pack, sound.into()).await.unwrap();
        let database = shop.api.database(NAME);
        patiently(|| async { database.script("DELETE FROM unused; VACUUM").await.ok() }).await.unwrap();
        shop.api.evict(NAME).await;
        shop.api.call("PATCH", &format!("databases/{NAME}"), json!({"history_ms": 1000})).await.unwrap();
        patiently(|| async { shop.lab.bucket().head(&pack).await.err() }).await.expect("the pack stays");
        sleep_ms(20_000).await;
        assert_eq!(remnants().await, 0);
    });
}

#[test]
fn no_copy_is_made_of_a_past_position_whose_export_has_found_damage() {
    play(PATIENT, async |shop| {
        let database = shop.api.database(NAME);
        let past = database.run("DELETE FROM unused").await - 1;
        shop.api.evict(NAME).await;
        let (pack, sound) = shop.largest_pack().await;
        let mut bytes = sound.clone();
        database.run("DELETE FROM a; DELETE FROM b; DELETE FROM c; DELETE FROM d; DELETE FROM e; DELETE FROM f; VACUUM").await;
        shop.api.evict(NAME).await;
        bytes.iter_mut().step_by(100).for_each(|byte| *byte ^= 1);
        shop.lab.bucket().put(&pack, bytes.into()).await.unwrap();
        let export =
            shop.api.call("GET", &format!("databases/{NAME}/file?position={past}"), json!(null)).await;
        assert_eq!(export.unwrap_err().code, "DAMAGED");
        database.run("SELECT count(*) FROM a").await;
        sleep_ms(3000).await;
        let fork = async |name: &str, copy: bool| {
            let from = json!({"database": NAME, "position": past, "copy": copy});
            shop.api.call("POST", "databases", json!({"name": name, "from": from})).await
        };
        for (name, copy) in [("copy", true), ("branch", false)] {
            assert_eq!(fork(name, copy).await.expect_err("it has taken the damage").code, "DAMAGED");
        }
        shop.lab.bucket().put(&pack, sound.into()).await.unwrap();
        fork("copy", true).await.expect("the pack is back");
    });
}
