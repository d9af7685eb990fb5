//! Commits to a block that the store has garbled, while a cache hides that.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use object_store::ObjectStoreExt;
use serde_json::json;
use tidewell_faults::sleep_ms;

use super::{NAME, PATIENT, ROWS, Shop, USED, play, play_seeds};

const WIDE: &str = "CREATE TABLE wide (id INTEGER PRIMARY KEY, n, pad);
    INSERT INTO wide SELECT value, 0, randomblob(900) FROM generate_series(-5300, 6700)";
const ONE_ROW: &str = "UPDATE wide SET n = 1 WHERE id = 680";
/// Enough for a checkpoint when the database sleeps.
pub const ANOTHER_TABLE: &str =
    "CREATE TABLE IF NOT EXISTS other (v); INSERT INTO other SELECT randomblob(300000)";

/// The highest byte of the first slot's page number, in the block that these bytes end in. A hot set may have a copy of the
/// row too, which is in no block.
fn first_slot(before: &[u8]) -> usize {
    match before.windows(4).rposition(|it| it == b"TWb2") {
        Some(block) => block + 11,
        None if before.windows(4).any(|it| it == b"TWho") => before.len(),
        None => panic!("the row is neither in a block nor in a hot set"),
    }
}

impl Shop<'_> {
    async fn commit_beside_damage(&self, place: fn(&[u8]) -> usize, sql: &str) {
        let database = self.api.database(NAME);
        database.run(WIDE).await;
        let row = self.part_of_a_row("wide").await;
        self.api.age(NAME).await;
        self.flip(&row, place).await;
        database.run(sql).await;
    }

    async fn garble_only_the_block_of(&self, row: &[u8]) {
        let mut others = self.objects().await;
        others.retain(|(_, bytes)| !bytes.starts_with(b"TWb2"));
        self.flip(row, first_slot).await;
        for (key, sound) in others {
            self.lab.bucket().put(&key, sound.into()).await.unwrap();
        }
    }

    /// The database is awake, and will find its page server's disk again.
    pub async fn keep_one_page_server(&self) {
        let server = self.node(&self.api.show(NAME).await["page_server"]);
        for other in self.lab.role("page").into_iter().filter(|it| *it != server) {
            self.api.post(&format!("nodes/{}/drain", self.lab.names(&[other])), json!({})).await;
        }
        sleep_ms(2000).await;
    }

    /// Damage that a checkpoint needs may keep it from becoming idle.
    async fn until_quiet(&self) {
        self.api.call("POST", &format!("databases/{NAME}/suspend"), json!({})).await.ok();
        sleep_ms(5000).await;
    }

    async fn require_the_row_and_no_more_commits(&self) {
        let database = self.api.database(NAME);
        self.lose_every_cache().await;
        assert_eq!(database.value("SELECT n FROM wide WHERE id = 680").await, 1);
        assert_eq!(
            database.script("UPDATE wide SET n = 2 WHERE id = 680").await.unwrap_err().code,
            "DAMAGED"
        );
    }
}

#[test]
fn a_commit_beside_a_garbled_leaf_outlives_the_foothold_that_hid_the_damage() {
    play(PATIENT, async |shop| {
        shop.commit_beside_damage(<[u8]>::len, ONE_ROW).await;
        shop.require_the_row_and_no_more_commits().await;
        let garbled = shop.api.database(NAME).script("SELECT pad FROM wide WHERE id = 700").await;
        assert_eq!(garbled.unwrap_err().code, "DAMAGED");
    });
}

#[test]
fn so_does_one_beside_a_garbled_slot_once_its_wake_has_ended() {
    play(PATIENT, async |shop| {
        shop.commit_beside_damage(first_slot, ONE_ROW).await;
        shop.api.evict(NAME).await;
        shop.require_the_row_and_no_more_commits().await;
    });
}

#[test]
fn and_one_that_has_gone_into_a_checkpoint() {
    play(PATIENT, async |shop| {
        shop.commit_beside_damage(first_slot, ONE_ROW).await;
        let more = "INSERT INTO wide SELECT value, 0, randomblob(900) FROM generate_series(7000, 9000)";
        shop.api.database(NAME).run(more).await;
        shop.api.evict(NAME).await;
        shop.require_the_row_and_no_more_commits().await;
    });
}

async fn commit_below_a_garbled_upper_page(shop: &Shop<'_>) {
    // The views fill the wake set. The gap makes a foothold large enough, and leaves the root of `wide` a block of its own.
    let (database, mut rng) = (shop.api.database(NAME), fastrand::Rng::with_seed(0));
    for view in 0..36 {
        let text = String::from_iter((0..100_000).map(|_| rng.alphanumeric()));
        database.run(&format!("CREATE VIEW v{view} AS SELECT '{text}'")).await;
    }
    database.run("CREATE TABLE gap AS SELECT randomblob(900) FROM generate_series(1, 30000)").await;
    database.run(WIDE).await;
    let root = database.value("SELECT rootpage FROM sqlite_schema WHERE name = 'wide'").await;
    let block = [*b"TWb2", 1u32.to_le_bytes(), (root.as_u64().unwrap() as u32).to_le_bytes()].concat();
    shop.api.age(NAME).await;
    shop.flip(&block, |before| before.len() + 11).await;
    database.run(ONE_ROW).await;
}

#[test]
fn and_one_below_an_upper_page_that_the_wake_set_has_no_room_for() {
    play(PATIENT, async |shop| {
        commit_below_a_garbled_upper_page(&shop).await;
        shop.api.evict(NAME).await;
        shop.require_the_row_and_no_more_commits().await;
    });
}

#[test]
fn also_if_its_page_server_restarts_before_the_check() {
    play(PATIENT, async |shop| {
        commit_below_a_garbled_upper_page(&shop).await;
        shop.keep_one_page_server().await;
        shop.restart_page_servers().await;
        shop.api.evict(NAME).await;
        shop.require_the_row_and_no_more_commits().await;
    });
}

#[test]
fn and_one_on_a_block_that_its_wake_has_uploaded_or_read() {
    play(PATIENT, async |shop| {
        let database = shop.api.database(NAME);
        database.run(WIDE).await;
        let row = shop.part_of_a_row("wide").await;
        shop.until(|it| it["uploaded_position"] == it["position"]).await;
        shop.warm().await;
        shop.flip(&row, first_slot).await;
        database.run(ONE_ROW).await;
        shop.api.evict(NAME).await;
        shop.require_the_row_and_no_more_commits().await;
    });
}

/// The page has a small block of its own over the garbled one, which the next checkpoint merges with another.
#[test]
fn and_one_on_a_hot_sets_copies_through_a_checkpoint() {
    play(PATIENT, async |shop| {
        let database = shop.api.database(NAME);
        database.run(WIDE).await;
        let row = shop.part_of_a_row("wide").await;
        shop.api.evict(NAME).await;
        database.run("UPDATE wide SET n = 7 WHERE id = 680; UPDATE f SET pad = randomblob(900)").await;
        shop.api.evict(NAME).await;
        database.run("SELECT n FROM wide WHERE id = 680").await;
        shop.session(300).await;
        shop.api.evict(NAME).await;
        shop.garble_only_the_block_of(&row).await;
        shop.read(300).await;
        database.run(&format!("BEGIN; {ONE_ROW}; {ANOTHER_TABLE}; COMMIT")).await;
        shop.api.evict(NAME).await;
        shop.require_the_row_and_no_more_commits().await;
    });
}

#[test]
fn and_one_on_a_page_that_then_leaves_the_wake_set() {
    play(PATIENT, async |shop| {
        let database = shop.api.database(NAME);
        database.run(&WIDE.replace("6700", "700")).await;
        database.run("DELETE FROM wide WHERE id BETWEEN 681 AND 699").await;
        let row = shop.part_of_a_row("wide").await;
        shop.api.evict(NAME).await;
        shop.garble_only_the_block_of(&row).await;
        let more = "INSERT INTO wide SELECT value, 0, randomblob(900) FROM generate_series(701, 730)";
        database.run(&format!("BEGIN; {ONE_ROW}; {more}; {ANOTHER_TABLE}; COMMIT")).await;
        shop.until_quiet().await;
        shop.require_the_row_and_no_more_commits().await;
    });
}

#[test]
fn no_branch_is_made_of_such_a_commit() {
    play(PATIENT, async |shop| {
        shop.commit_beside_damage(first_slot, ONE_ROW).await;
        let branch = shop.api.call("POST", "databases", json!({"name": "twig", "from": {"database": NAME}}));
        assert_eq!(branch.await.expect_err("it would lose the commit with its parent").code, "DAMAGED");
    });
}

/// The block of row 680 is read for a branch, and then garbled. The named database commits to that row.
async fn commit_after_a_branch(shop: &Shop<'_>, name: &str) {
    let database = shop.api.database(NAME);
    database.run(WIDE).await;
    let row = shop.part_of_a_row("wide").await;
    shop.api.evict(NAME).await;
    shop.warm().await;
    database.run("UPDATE wide SET n = 7 WHERE id = 680").await;
    shop.keep_one_page_server().await;
    shop.api.post("databases", json!({"name": "twig", "from": {"database": NAME}})).await;
    shop.garble_only_the_block_of(&row).await;
    shop.api.database(name).run(&format!("BEGIN; {ONE_ROW}; {ANOTHER_TABLE}; COMMIT")).await;
    shop.api.call("POST", &format!("databases/{name}/suspend"), json!({})).await.ok();
    if name != NAME {
        shop.api.post(&format!("databases/{NAME}/rename"), json!({"name": "parent"})).await;
        shop.api.post(&format!("databases/{name}/rename"), json!({"name": NAME})).await;
    }
    shop.until_quiet().await;
    shop.require_the_row_and_no_more_commits().await;
}

#[test]
fn a_check_for_a_branch_excuses_no_block_under_a_later_commit() {
    play(PATIENT, async |shop| commit_after_a_branch(&shop, NAME).await);
}

#[test]
fn nor_one_under_a_commit_of_the_branch() {
    play(PATIENT, async |shop| commit_after_a_branch(&shop, "twig").await);
}

/// Each step makes a cache, or builds on one. No step empties one, so the page server has a commit's pages at its check.
#[test]
fn no_commit_is_lost_wherever_and_whenever_a_pack_is_garbled() {
    play_seeds(0..8, PATIENT, async |shop| {
        let (database, mut rng) = (shop.api.database(NAME), fastrand::Rng::new());
        shop.read(300).await;
        shop.keep_one_page_server().await;
        let (garbled_at, mut committed) = (rng.u64(0..8), BTreeMap::new());
        for step in 0..12 {
            if step == garbled_at {
                let mut packs = shop.objects().await;
                packs.retain(|(_, bytes)| bytes.starts_with(b"TWb2"));
                // The first pack has most rows, so it is the one for half of the seeds.
                packs.sort_by_key(|(_, bytes)| Reverse(bytes.len()));
                let (pack, mut bytes) =
                    packs.swap_remove(if rng.bool() { 0 } else { rng.usize(..packs.len()) });
                let gap = rng.usize(1000..30_000).min(bytes.len());
                bytes[rng.usize(..gap)..].iter_mut().step_by(gap).for_each(|byte| *byte ^= 1);
                shop.lab.bucket().put(&pack, bytes.into()).await.unwrap();
            }
            let (table, id) = (USED[rng.usize(..USED.len())], [1, 300, 700, ROWS][rng.usize(..4)]);
            let update = format!("UPDATE {table} SET twice = {step} WHERE id = {id}");
            let update = match rng.u8(..3) {
                0 => format!("BEGIN; {update}; {ANOTHER_TABLE}; COMMIT"),
                _ => update,
            };
            match database.script(&update).await {
                Ok(_) => _ = committed.insert((table, id), step),
                Err(refusal) => assert_eq!(refusal.code, "DAMAGED", "{refusal:?}"),
            }
            match rng.u8(..5) {
                0 => shop.until_quiet().await,
                1 => _ = shop.api.call("POST", &format!("databases/{NAME}/warm"), json!({})).await,
                2 => {
                    for table in USED {
                        database.script(&format!("SELECT twice FROM {table} WHERE id = 700")).await.ok();
                    }
                    sleep_ms(10_000).await;
                }
                _ => {}
            }
        }
        shop.until_quiet().await;
        shop.lose_every_cache().await;
        for ((table, id), step) in committed {
            assert_eq!(database.value(&format!("SELECT twice FROM {table} WHERE id = {id}")).await, step);
        }
    });
}
