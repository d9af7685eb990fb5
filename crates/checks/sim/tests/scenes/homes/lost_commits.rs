//! The store loses commits that have no checkpoint yet: a large transaction's upload, or a chunk of records.

use object_store::ObjectStoreExt;
use object_store::path::Path as Key;
use serde_json::json;
use tidewell_faults::{patiently, sleep_ms};

use super::{NAME, Shop, play};
use crate::keys;

/// Only the compute's memory has the lost pages.
const OPTIONS: &[&str] = &["page=--warm-mb=0", "page=--disk-cache-mb=0", "compute=--cache-mb=256"];
const UPDATE: &str = "UPDATE late SET state = 20 WHERE rowid = 1";
/// How the names of a large transaction's objects begin.
const BLOCKS: &str = "0-";
const MANIFEST: &str = "manifest";

fn fill(kilobytes: u32) -> String {
    format!(
        "CREATE TABLE late AS WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < {kilobytes})
         SELECT 10 AS state, randomblob(1000) FROM n"
    )
}

impl Shop<'_> {
    /// No page server has read it. Gives it as it was.
    async fn lose_an_upload(&self, part: &str) -> (Key, Vec<u8>) {
        self.api.database(NAME).run("PRAGMA integrity_check").await;
        self.lab.store_faults(json!({"lacks": "GetObject"})).await;
        self.api.database(NAME).run(&fill(12_000)).await;
        self.lab.role("page").into_iter().for_each(|server| self.lab.kill(server));
        self.lab.store_faults(json!({"lacks": null})).await;
        let is_part =
            |key: &Key| key.as_ref().contains("/large/") && key.filename().unwrap().starts_with(part);
        let objects = self.objects().await.into_iter().filter(|(key, _)| is_part(key));
        let (key, bytes) = objects.max_by_key(|(_, bytes)| bytes.len()).unwrap();
        self.lab.bucket().delete(&key).await.unwrap();
        for server in self.lab.role("page") {
            self.lab.start_node(server).await;
        }
        assert!(self.lab.require_health().await);
        self.fail_an_export().await;
        (key, bytes)
    }

    async fn refusal(&self) -> String {
        assert_eq!(self.api.database(NAME).value("SELECT state FROM late WHERE rowid = 1").await, 10);
        let refusal = self.api.database(NAME).script(UPDATE).await.expect_err("it rests on a lost commit");
        assert_eq!(refusal.code, "DAMAGED", "{refusal:?}");
        refusal.message
    }

    async fn go_on_from(&self, position: u64) {
        self.api.post(&format!("databases/{NAME}/restore"), json!({"position": position})).await;
        self.commit_to_that_part().await;
        self.until_uploaded().await;
        self.lose_every_cache().await;
        self.require_that_commit().await;
    }

    async fn until_uploaded(&self) {
        let path = format!("databases/{NAME}/suspend");
        let evict = || async { self.api.call("POST", &path, json!({"evict": true})).await.ok() };
        patiently(evict).await.expect("its uploads go on");
    }
}

async fn stops_commits_until_it_is_back(shop: Shop<'_>, part: &str) {
    let (key, bytes) = shop.lose_an_upload(part).await;
    assert!(shop.refusal().await.contains(key.filename().unwrap()));
    shop.until(|it| it["uploaded_position"] == it["position"]).await;
    shop.restart_page_servers().await;
    shop.refusal().await;
    shop.lab.bucket().put(&key, bytes.into()).await.unwrap();
    shop.api.database(NAME).run(UPDATE).await;
    shop.until_uploaded().await;
    assert_eq!(shop.api.database(NAME).value("SELECT sum(state) FROM late").await, 120_010);
}

#[test]
fn a_lost_upload_stops_commits_through_restarts_until_it_is_back() {
    play(OPTIONS, async |shop| stops_commits_until_it_is_back(shop, BLOCKS).await);
}

#[test]
fn so_does_its_manifest() {
    play(OPTIONS, async |shop| stops_commits_until_it_is_back(shop, MANIFEST).await);
}

#[test]
fn so_does_the_upload_of_a_database_that_has_no_head() {
    play(OPTIONS, async |shop| {
        shop.api.call("DELETE", &format!("databases/{NAME}"), json!(null)).await.unwrap();
        shop.api.create(NAME).await;
        stops_commits_until_it_is_back(shop, BLOCKS).await;
    });
}

async fn restore_past(shop: Shop<'_>, part: &str) {
    let sound = shop.api.database(NAME).run("UPDATE a SET pad = 0 WHERE id = 1").await;
    shop.lose_an_upload(part).await;
    shop.go_on_from(sound).await;
}

#[test]
fn a_restore_gets_past_a_lost_upload() {
    play(OPTIONS, async |shop| restore_past(shop, BLOCKS).await);
}

#[test]
fn a_restore_gets_past_a_lost_manifest() {
    play(OPTIONS, async |shop| restore_past(shop, MANIFEST).await);
}

/// By then its checkpoints pause for long after each failure.
#[test]
fn no_commit_is_refused_after_a_late_restore_past_a_lost_upload() {
    play(OPTIONS, async |shop| {
        let database = shop.api.database(NAME);
        let sound = database.run("UPDATE a SET pad = 0 WHERE id = 1").await;
        shop.lose_an_upload(BLOCKS).await;
        for _ in 0..70 {
            database.run("SELECT 1").await;
            sleep_ms(1000).await;
        }
        shop.api.post(&format!("databases/{NAME}/restore"), json!({"position": sound})).await;
        for id in 1..120 {
            shop.write(id).await;
            sleep_ms(500).await;
        }
    });
}

async fn put_back_after_a_restore(shop: Shop<'_>, part: &str) {
    let sound = shop.api.database(NAME).run("UPDATE a SET pad = 0 WHERE id = 1").await;
    let (key, bytes) = shop.lose_an_upload(part).await;
    shop.go_on_from(sound).await;
    let fork = async |name: &str, copy: bool| {
        let from = json!({"database": NAME, "position": sound + 1, "copy": copy});
        shop.api.call("POST", "databases", json!({"name": name, "from": from})).await
    };
    assert_eq!(fork("branch", false).await.unwrap_err().code, "DAMAGED");
    shop.lab.bucket().put(&key, bytes.into()).await.unwrap();
    sleep_ms(40_000).await;
    for (name, copy) in [("branch", false), ("copy", true)] {
        fork(name, copy).await.expect("the store has all that it was given");
    }
    shop.api.post(&format!("databases/{NAME}/restore"), json!({"position": sound + 1})).await;
    shop.until_uploaded().await;
    for name in ["branch", "copy", NAME] {
        assert_eq!(shop.api.database(name).value("SELECT sum(state) FROM late").await, 120_000);
        assert_eq!(shop.api.database(name).value("PRAGMA integrity_check").await, "ok");
    }
}

#[test]
fn an_upload_that_is_put_back_after_a_restore_mends_its_position() {
    play(OPTIONS, async |shop| put_back_after_a_restore(shop, BLOCKS).await);
}

#[test]
fn a_manifest_that_is_put_back_after_a_restore_mends_its_position() {
    play(OPTIONS, async |shop| put_back_after_a_restore(shop, MANIFEST).await);
}

#[test]
fn what_is_left_of_a_lost_upload_expires_with_its_history() {
    play(OPTIONS, async |shop| {
        let sound = shop.api.database(NAME).run("UPDATE a SET pad = 0 WHERE id = 1").await;
        shop.lose_an_upload(MANIFEST).await;
        shop.go_on_from(sound).await;
        shop.until_uploaded().await;
        let folder = format!("db/{}/large", shop.api.show(NAME).await["id"].as_str().unwrap());
        sleep_ms(40_000).await;
        assert!(!keys(shop.lab, &folder).await.is_empty(), "its history is kept");
        shop.api.call("PATCH", &format!("databases/{NAME}"), json!({"history_ms": 0})).await.unwrap();
        let is_gone = || async { keys(shop.lab, &folder).await.is_empty().then_some(()) };
        patiently(is_gone).await.expect("it is deleted");
    });
}

async fn vacuum_past(shop: Shop<'_>, part: &str) {
    shop.lose_an_upload(part).await;
    assert!(shop.refusal().await.contains("VACUUM"));
    let database = shop.api.database(NAME);
    database.run("VACUUM").await;
    database.run(UPDATE).await;
    shop.until_uploaded().await;
    assert_eq!(database.value("SELECT sum(state) FROM late").await, 120_010);
    assert_eq!(database.value("PRAGMA integrity_check").await, "ok");
}

#[test]
fn a_vacuum_saves_the_rows_of_a_lost_upload_from_its_computes_memory() {
    play(OPTIONS, async |shop| vacuum_past(shop, BLOCKS).await);
}

#[test]
fn a_vacuum_gets_past_a_lost_manifest() {
    play(OPTIONS, async |shop| vacuum_past(shop, MANIFEST).await);
}

/// Gives the position just before them, which is in the same epoch, and the chunk as it was.
async fn lose_records(shop: &Shop<'_>) -> (u64, Key, Vec<u8>) {
    let upload = async |sql: &str| {
        let position = shop.api.database(NAME).run(sql).await;
        shop.api.get(&format!("databases/{NAME}/commit")).await;
        shop.until(|it| it["uploaded_position"] == position).await;
        position
    };
    let sound = upload("UPDATE a SET pad = 0 WHERE id = 1").await;
    let before = shop.objects().await;
    upload(&fill(3000)).await;
    let new = shop.objects().await.into_iter().filter(|object| !before.contains(object));
    let (chunk, bytes) = new.max_by_key(|(_, bytes)| bytes.len()).unwrap();
    assert!(bytes.starts_with(b"TWch"));
    shop.lab.bucket().delete(&chunk).await.unwrap();
    shop.restart_page_servers().await;
    shop.fail_an_export().await;
    assert!(!shop.refusal().await.contains("VACUUM"), "that would be refused too");
    (sound, chunk, bytes)
}

#[test]
fn lost_records_stop_commits_until_they_are_back() {
    play(OPTIONS, async |shop| {
        let (_, chunk, bytes) = lose_records(&shop).await;
        shop.lab.bucket().put(&chunk, bytes.into()).await.unwrap();
        shop.api.database(NAME).run(UPDATE).await;
        shop.until_uploaded().await;
        assert_eq!(shop.api.database(NAME).value("SELECT sum(state) FROM late").await, 30_010);
    });
}

#[test]
fn a_restore_gets_past_lost_records() {
    play(OPTIONS, async |shop| shop.go_on_from(lose_records(&shop).await.0).await);
}

#[test]
fn a_restore_past_lost_records_can_be_undone_and_so_can_its_undo() {
    play(OPTIONS, async |shop| {
        let (sound, chunk, bytes) = lose_records(&shop).await;
        let restore = async |position: u64| {
            let restored =
                shop.api.post(&format!("databases/{NAME}/restore"), json!({"position": position})).await;
            restored["position"].as_u64().unwrap() - 1
        };
        shop.go_on_from(sound).await;
        let later = restore(sound + 1).await;
        let (database, sum) = (shop.api.database(NAME), "SELECT sum(state) FROM late");
        assert_eq!(database.script(sum).await.unwrap_err().code, "DAMAGED");
        shop.lose_every_cache().await;
        let undone = restore(later).await;
        shop.require_that_commit().await;
        restore(undone).await;
        shop.lab.bucket().put(&chunk, bytes.into()).await.unwrap();
        patiently(|| async { database.script(UPDATE).await.ok() }).await.expect("its records are back");
        shop.until_uploaded().await;
        assert_eq!(database.value(sum).await, 30_010);
    });
}
