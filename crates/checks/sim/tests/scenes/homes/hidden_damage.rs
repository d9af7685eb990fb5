//! Commits to a block that the store has garbled, while a foothold hides that.

use super::{NAME, PATIENT, Shop, play};

const WIDE: &str = "CREATE TABLE wide (id INTEGER PRIMARY KEY, n, pad);
    INSERT INTO wide SELECT value, 0, randomblob(900) FROM generate_series(-5300, 6700)";
const ONE_ROW: &str = "UPDATE wide SET n = 1 WHERE id = 680";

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

#[test]
fn and_one_below_an_upper_page_that_the_wake_set_has_no_room_for() {
    play(PATIENT, async |shop| {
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
        shop.api.evict(NAME).await;
        shop.require_the_row_and_no_more_commits().await;
    });
}
