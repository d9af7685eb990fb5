//! Embedded replicas from before version 8, whose generations and counts of frames follow a formula.

use tidewell_core::Position;
use tidewell_faults::client::local_copy::Protocol;
use tidewell_wire::catalog::Command;
use tidewell_wire::row::Row;

use super::*;
use crate::roles::send_as_gateway;

async fn go_on(has_new_token: bool) {
    let mut shop = Shop::open().await;
    let position = Position(shop.add(40, "format('%.3000c', 'x')").await);
    // This is all that a gateway recorded of such replicas.
    let database = shop.api.show("shop").await["id"].as_str().unwrap().parse().unwrap();
    let history = Row::new(database, "shop".into()).history();
    send_as_gateway(&shop.cluster, Command::RaiseFramesFrom { database, history, position }).await;
    let mut copies = Vec::new();
    for commits in [0, 1, 60, 1, 64, 5, 0] {
        shop.commit(commits).await;
        let mut copy = LocalCopy::new(Protocol::PullUpdates);
        copy.pull(&shop.client, "shop").await.unwrap();
        copies.push(copy);
    }
    // The list of stops begins in the generation after the formula's last.
    let [follower, _] = shop.copies().await;
    let first = follower.generation - 1 - follower.position / 64;
    for copy in &mut copies {
        (copy.protocol, copy.generation, copy.frames) =
            (Protocol::Frames, first + copy.position / 64, copy.position as usize % 64 * 6);
    }
    shop.commit(70).await;
    if has_new_token {
        shop.client = shop.reader().await;
    }
    let received = shop.catch_up(&mut copies).await;
    assert!(has_new_token || received < 40, "{received} pages");
    assert!(has_new_token || copies.iter().all(|copy| copy.generation == follower.generation));
}

#[tokio::test]
async fn replicas_from_before_version_8_go_on_with_only_what_changed() {
    go_on(false).await;
}

#[tokio::test]
async fn replicas_from_before_version_8_go_on_with_a_later_token() {
    go_on(true).await;
}
