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

#[test]
fn a_line_with_its_own_thread_keeps_each_commit_apart_through_a_suspend_and_a_crash() {
    play_with(&[AWAKE, "compute=--spin-us=500", "compute=--threads=4"], async |scene| {
        // A short statement takes next to no simulated time, and would never keep a thread busy.
        const ADD: &str = "UPDATE counter SET n = n + \
            (WITH c (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM c LIMIT 200) SELECT min(i) FROM c) RETURNING n";
        let (lab, api) = (&scene.lab, api(&scene.lab, 0));
        let database = api.create("shop").await;
        let start = database.run("CREATE TABLE counter AS SELECT 0 AS n").await;
        let (acknowledged, in_doubt, is_over) = (Cell::new(0), Cell::new(0), Cell::new(false));
        let add = async |is_stepwise: bool| {
            if !is_stepwise {
                return database.execute(ADD, &[]).await.map(|answer| (answer.rows, answer.position));
            }
            let mut stream = database.stream();
            stream.execute("BEGIN IMMEDIATE", &[]).await?;
            Ok((stream.execute(ADD, &[]).await?.rows, stream.execute("COMMIT", &[]).await?.position))
        };
        let client = async |number: u64| {
            for turn in (number * 3..).take_while(|_| !is_over.get()) {
                match add(turn % 200 == 0).await {
                    Ok((rows, position)) => {
                        assert_eq!(rows[0][0], position - start);
                        acknowledged.update(|count| count + 1);
                    }
                    Err(failure) => in_doubt.update(|count| count + u64::from(failure.outcome_unknown())),
                }
            }
        };
        let until_busy = async || {
            let all = async || {
                let count = |node| lab.metric(node, "tidewell_compute_early_requests_total");
                join_all(lab.role("compute").into_iter().map(count)).await.into_iter().flatten().sum::<f64>()
            };
            let (before, commits_max) = (all().await, acknowledged.get() + 1000);
            // On some seeds' machines and networks the line never becomes busy.
            while all().await < before + 100.0 && acknowledged.get() < commits_max {
                sleep_ms(5).await;
            }
        };
        let faults = async {
            until_busy().await;
            api.suspend("shop").await;
            until_busy().await;
            lab.restart(lab.named(&api.compute_of("shop").await).unwrap()).await;
            until_busy().await;
            is_over.set(true);
        };
        tokio::join!(join_all((0..64).map(client)), faults);
        let count = database.value("SELECT n FROM counter").await.as_u64().unwrap();
        assert!((acknowledged.get()..=acknowledged.get() + in_doubt.get()).contains(&count), "{count}");
    });
}
