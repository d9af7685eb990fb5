//! What a tier, a copy and a branch keep of rows that no live database has.

use serde_json::json;
use tidewell_faults::sleep_ms;

use super::{NAME, PATIENT, play};

#[test]
fn only_a_copy_or_a_branch_of_the_present_inherits_the_present_hot_set() {
    play(PATIENT, async |shop| {
        let now = shop.api.database(NAME).run("UPDATE a SET pad = randomblob(900)").await;
        shop.api.evict(NAME).await;
        shop.session(300).await;
        for (position, copy) in [(now, true), (now, false), (now - 1, true), (now - 1, false)] {
            let (name, from) = (
                format!("at-{position}-{copy}"),
                json!({"database": NAME, "position": position, "copy": copy}),
            );
            shop.api.post("databases", json!({"name": name, "from": from})).await;
            let pages = &shop.api.show(&name).await["head"]["hot_set"]["pages"];
            assert_eq!(pages.is_object(), position == now, "{name}");
        }
    });
}

#[test]
fn a_database_that_is_deleted_before_its_last_upload_leaves_every_disk() {
    play(PATIENT, async |shop| {
        shop.api.database(NAME).run("UPDATE a SET pad = 'secret' WHERE id = 1").await;
        shop.api.delete(NAME).await;
        sleep_ms(10_000).await;
        shop.until_no_disk_has_it().await;
    });
}

#[test]
fn a_deleted_branch_takes_its_erased_parents_packs_off_every_disk() {
    play(PATIENT, async |shop| {
        shop.api.post(&format!("databases/{NAME}/rename"), json!({"name": "parent"})).await;
        shop.api.post("databases", json!({"name": NAME, "from": {"database": "parent"}})).await;
        shop.api.erase("parent").await;
        sleep_ms(15_000).await;
        shop.warm().await;
        sleep_ms(15_000).await;
        shop.api.delete(NAME).await;
        shop.until_no_disk_has_it().await;
    });
}
