//! As in `forgotten_rewinds`, with no history kept, so that only the heads' roots and the log show which is the later one.

use serde_json::{Value, json};
use tidewell_faults::lab::{Lab, NodeId};
use tidewell_faults::sleep_ms;
use tidewell_testkit::Database;

use crate::forgotten_rewinds::{rebuild_with, rewind_with_no_backup};
use crate::lost_copies::rows;
use crate::lost_uploads::{back_up, rebuild};
use crate::slow_logs::{AWAKE, members};
use crate::two_histories::{commit_what_will_be_lost, set_up, store_an_unrecorded_head};
use crate::{api, play_with};

const LATER: &str = "INSERT INTO later VALUES (0)";
const LARGE: &str = "INSERT INTO later VALUES (randomblob(3000000))";

#[derive(Clone, Copy, Default)]
struct Past {
    history_ms: u64,
    /// The backup's row names a head.
    has_head: bool,
    has_head_of_the_lost: bool,
}

/// Loses ten rows of `t` in a rewind that the backup lacks. Gives a log node whose other disk has them.
async fn rewind(lab: &Lab, past: Past) -> (Database, NodeId) {
    let ((shop, page_server), api) = (set_up(lab).await, api(lab, 0));
    api.call("PATCH", "databases/shop", json!({"history_ms": past.history_ms})).await.unwrap();
    if past.has_head {
        api.evict("shop").await;
        assert_eq!(rows(&shop).await, 0);
    }
    let two = commit_what_will_be_lost(lab, &shop).await;
    back_up(&api).await;
    if past.has_head_of_the_lost {
        store_an_unrecorded_head(lab, page_server).await;
    }
    [&two[..], &[page_server]].concat().into_iter().for_each(|node| lab.kill(node));
    lab.network.heal();
    rewind_with_no_backup(lab, &shop, &two, page_server).await;
    (shop, two[0])
}

async fn commit(shop: &Database, statements: &[&str]) {
    for statement in statements {
        shop.run(statement).await;
    }
}

async fn counts(database: &Database) -> Value {
    json!([rows(database).await, database.value("SELECT count(*) FROM later").await])
}

async fn rebuild_again(lab: &Lab) {
    let nodes = [lab.role("catalog"), lab.role("page"), lab.role("compute"), lab.role("log")].concat();
    nodes.iter().for_each(|node| lab.kill(*node));
    rebuild(lab, &nodes).await;
    lab.heal().await;
}

#[test]
fn the_later_head_may_end_in_a_large_transaction() {
    play_with(&[AWAKE], async |scene| {
        let (lab, past) = (&scene.lab, Past { has_head: true, ..Past::default() });
        let (shop, disk) = rewind(lab, past).await;
        commit(&shop, &[LATER, LARGE]).await;
        api(lab, 0).evict("shop").await;
        rebuild_with(lab, disk).await;
        assert_eq!(counts(&shop).await, json!([0, 2]));
    });
}

#[test]
fn the_later_head_may_end_in_a_restore() {
    play_with(&[AWAKE], async |scene| {
        let (lab, api) = (&scene.lab, api(&scene.lab, 0));
        let (shop, disk) = rewind(lab, Past { history_ms: 60_000, ..Past::default() }).await;
        let position = shop.run(LARGE).await;
        shop.run(LARGE).await;
        api.post("databases/shop/restore", json!({"position": position})).await;
        api.evict("shop").await;
        sleep_ms(200_000).await;
        rebuild_with(lab, disk).await;
        assert_eq!(counts(&shop).await, json!([0, 1]));
    });
}

#[test]
fn a_branch_and_a_copy_keep_the_later_history() {
    play_with(&[AWAKE], async |scene| {
        let (lab, api) = (&scene.lab, api(&scene.lab, 0));
        let (shop, disk) = rewind(lab, Past { has_head: true, ..Past::default() }).await;
        commit(&shop, &[LARGE, LATER]).await;
        for (name, copy) in [("branch", false), ("copy", true)] {
            api.post("databases", json!({"name": name, "from": {"database": "shop", "copy": copy}})).await;
            api.database(name).run(LATER).await;
        }
        api.evict("shop").await;
        rebuild_with(lab, disk).await;
        for (name, later) in [("shop", 2), ("branch", 3), ("copy", 3)] {
            assert_eq!(counts(&api.database(name)).await, json!([0, later]), "{name}");
        }
    });
}

#[test]
fn two_rebuilds_in_a_row_pass_over_a_head_of_the_lost_commits() {
    play_with(&[AWAKE], async |scene| {
        let (lab, past) = (&scene.lab, Past { has_head_of_the_lost: true, ..Past::default() });
        let (shop, disk) = rewind(lab, past).await;
        commit(&shop, &[LARGE, LATER]).await;
        api(lab, 0).evict("shop").await;
        rebuild_with(lab, disk).await;
        assert_eq!(counts(&shop).await, json!([0, 2]));
        rebuild_again(lab).await;
        assert_eq!(counts(&shop).await, json!([0, 2]), "the second rebuild takes the lost commits");
    });
}

/// A log node that has missed the last trim holds later commits that start in the midst of the lost ones.
#[test]
fn lost_commits_do_not_stand_in_for_later_ones_that_were_trimmed() {
    play_with(&[AWAKE], async |scene| {
        let (lab, api) = (&scene.lab, api(&scene.lab, 0));
        let (shop, disk) = rewind(lab, Past::default()).await;
        commit(&shop, &[LATER; 3]).await;
        api.evict("shop").await;
        sleep_ms(200_000).await;
        commit(&shop, &["INSERT INTO last VALUES (0)"; 3]).await;
        sleep_ms(1000).await;
        let stale = members(lab, "shop").await.into_iter().find(|node| *node != disk).unwrap();
        shop.run("INSERT INTO last VALUES (randomblob(1500000))").await;
        sleep_ms(50).await;
        lab.kill(stale);
        api.evict("shop").await;
        sleep_ms(200_000).await;
        lab.role("catalog").into_iter().for_each(|node| lab.kill(node));
        lab.start_node(stale).await;
        rebuild_with(lab, disk).await;
        assert_eq!(counts(&shop).await, json!([0, 3]), "it mixes two histories");
    });
}
