//! An embedded replica's pull ends beside writers that never rest, and still shows every earlier commit.

use futures::future::{join_all, select_all};
use tidewell_faults::client::Client;
use tidewell_faults::client::local_copy::LocalCopy;
use tidewell_faults::lab::Lab;
use tidewell_faults::sleep_ms;
use tidewell_testkit::Database;

use crate::slow_logs::AWAKE;
use crate::stops::{caught_up, fill, new_replica};
use crate::{api, play_without_detours};

const WRITE: &str = "UPDATE wide SET x = x + 1 WHERE rowid = 1";

async fn open(lab: &Lab) -> (Database, LocalCopy) {
    let shop = api(lab, 0).create("shop").await;
    fill(&shop).await;
    (shop, new_replica(lab).await)
}

/// Gives the copy after each request.
async fn pull_from_afar(
    client: &Client,
    shop: &Database,
    mut copy: LocalCopy,
    away_ms: u64,
) -> Vec<LocalCopy> {
    let (owed, mut steps) = (shop.run(WRITE).await, Vec::new());
    for _ in 0..10 {
        sleep_ms(away_ms).await;
        let before = copy.position;
        let goes_on = copy.ask_for_frames(client, "shop").await.unwrap();
        assert!(copy.position >= if goes_on { before } else { owed });
        steps.push(copy.clone());
        if !goes_on {
            return steps;
        }
    }
    panic!("the pull goes on");
}

async fn beside_writers<T>(shop: &Database, writers: usize, work: impl Future<Output = T>) -> T {
    let write = async || loop {
        shop.run(WRITE).await;
    };
    tokio::select! {
        outcome = work => outcome,
        _ = select_all((0..writers).map(|_| Box::pin(write()))) => unreachable!(),
    }
}

#[test]
fn a_pull_ends_although_commits_come_between_all_its_requests() {
    play_without_detours(&[AWAKE], async |scene| {
        let ((shop, mut copy), client) = (open(&scene.lab).await, &scene.lab.session.client);
        for away_ms in [10, 30, 100] {
            copy =
                beside_writers(&shop, 1, pull_from_afar(client, &shop, copy, away_ms)).await.pop().unwrap();
            sleep_ms(40 * away_ms).await;
        }
        caught_up(client, &copy).await;
    });
}

#[test]
fn a_pull_ends_although_dozens_of_commits_come_between_its_requests() {
    play_without_detours(&[AWAKE], async |scene| {
        let ((shop, copy), client) = (open(&scene.lab).await, &scene.lab.session.client);
        let steps = beside_writers(&shop, 4, pull_from_afar(client, &shop, copy, 300)).await;
        assert!(steps[1].position - steps[0].position >= 64);
        let cut = join_all(steps.iter().map(|copy| caught_up(client, copy))).await;
        shop.run(WRITE).await;
        for copy in cut {
            assert!(caught_up(client, &copy).await.pages_received < 5);
        }
    });
}

#[test]
fn pulls_that_chase_a_writer_side_by_side_all_end() {
    play_without_detours(&[AWAKE], async |scene| {
        let ((shop, copy), client) = (open(&scene.lab).await, &scene.lab.session.client);
        let pulls = join_all((0..5).map(|_| pull_from_afar(client, &shop, copy.clone(), 100)));
        for steps in beside_writers(&shop, 2, pulls).await {
            caught_up(client, steps.last().unwrap()).await;
        }
    });
}

fn pull_slowly(away_ms: u64) {
    play_without_detours(&[AWAKE], async move |scene| {
        let ((shop, copy), client) = (open(&scene.lab).await, &scene.lab.session.client);
        let write = async {
            loop {
                shop.run(WRITE).await;
                sleep_ms(100).await;
            }
        };
        tokio::select! {
            _ = pull_from_afar(client, &shop, copy, away_ms) => {}
            () = write => {}
        }
    });
}

#[test]
fn a_pull_ends_although_each_answer_takes_most_of_the_longest_lull() {
    pull_slowly(2500);
}

#[test]
#[should_panic(expected = "the pull goes on")]
fn a_pull_ends_although_each_answer_outlasts_the_longest_lull() {
    pull_slowly(12_000);
}
