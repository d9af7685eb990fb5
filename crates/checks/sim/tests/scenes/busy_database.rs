//! Commits that travel together must still be each its own.

use std::cell::Cell;

use futures::future::join_all;
use tidewell_faults::sleep_ms;

use crate::slow_logs::{AWAKE, SMALL, create};
use crate::{api, play_with};

const CLIENTS: u64 = 30;
const COMMITS_EACH: u64 = 20;

#[test]
fn each_commit_has_its_own_position_while_log_nodes_come_and_go() {
    play_with(&[AWAKE], async |scene| {
        let (lab, api) = (&scene.lab, api(&scene.lab, 0));
        let database = api.create("shop").await;
        let start = database.run("CREATE TABLE counter AS SELECT 0 AS n").await;
        let shown = api.show("shop").await;
        let [paused, killed] = [0, 1].map(|at| lab.named(shown["log_nodes"][at].as_str().unwrap()).unwrap());
        let client = async |_| {
            let mut counts = Vec::new();
            for _ in 0..COMMITS_EACH {
                let answer = database.execute("UPDATE counter SET n = n + 1 RETURNING n", &[]).await.unwrap();
                let count = answer.rows[0][0].as_u64().unwrap();
                assert_eq!(answer.position, start + count);
                counts.push(count);
                match count {
                    100 => lab.pause(paused),
                    300 => {
                        lab.kill(killed);
                        sleep_ms(20).await;
                        lab.network.reset(paused);
                        lab.resume(paused);
                    }
                    _ => {}
                }
            }
            counts
        };
        let mut counts = join_all((0..CLIENTS).map(client)).await.concat();
        counts.sort();
        assert!(counts.into_iter().eq(1..=CLIENTS * COMMITS_EACH));
        scene.heal().await;
        api.evict("shop").await;
        assert_eq!(database.value("SELECT n FROM counter").await, CLIENTS * COMMITS_EACH);
    });
}

#[test]
fn records_that_follow_an_unsynced_one_leave_at_once_and_none_is_answered() {
    const COMMITS: u64 = 4;
    play_with(&[AWAKE], async |scene| {
        let (lab, shop) = (&scene.lab, create(&scene.lab, "shop").await);
        // So that no timer of the writer's is left to send them.
        sleep_ms(5000).await;
        let compute = lab.named(api(lab, 0).show("shop").await["compute"].as_str().unwrap()).unwrap();
        lab.role("log").into_iter().for_each(|node| lab.stall_disk(node));
        let answers = Cell::new(0);
        let commit = async |_| {
            _ = shop.execute(SMALL, &[]).await;
            answers.set(answers.get() + 1);
        };
        let crash = async {
            // The writer first asks after a record at 150 ms.
            sleep_ms(100).await;
            assert_eq!(answers.get(), 0);
            lab.kill(compute);
            lab.heal().await;
        };
        tokio::join!(join_all((0..COMMITS).map(commit)), crash);
        assert_eq!(shop.value("SELECT count(*) FROM t").await, COMMITS, "the log nodes had them all");
    });
}
