//! Faults that are ridden out before any verdict: cuts that leave a way round, and a leader that is silent or slow.

use std::time::{Duration, Instant};

use futures::future::join_all;
use serde_json::json;
use tidewell_faults::lab::{self, Lab, NodeId};
use tidewell_faults::sleep_ms;
use tidewell_sim::{defaults, start_lab};
use tidewell_testkit::Api;

use crate::api;

const WRITERS: usize = 9;
const SLEEPERS: usize = 30;
const STEP_MS: u64 = 100;

fn play(script: impl AsyncFnOnce(&Lab, Api) + Send + 'static) {
    play_with(&[], script)
}

fn play_with(node_options: &'static [&str], script: impl AsyncFnOnce(&Lab, Api) + Send + 'static) {
    tidewell_sim::scene(0..2, async move |dir| {
        let node_option = node_options.iter().map(|option| option.to_string()).collect();
        let lab = start_lab(dir, &lab::Options { power_loss: true, node_option, ..defaults() }, false)
            .await
            .unwrap();
        let api = api(&lab, 0);
        for name in names("writer", WRITERS).chain(names("sleeper", SLEEPERS)) {
            api.create(&name).await.run("CREATE TABLE t (n)").await;
        }
        script(&lab, api).await;
        lab.stop();
    })
}

fn names(kind: &str, count: usize) -> impl Iterator<Item = String> {
    (0..count).map(move |number| format!("{kind}-{number}"))
}

async fn leader(lab: &Lab) -> NodeId {
    lab.leader_among(&lab.role("catalog")).await.expect("a member leads")
}

/// Commits and wakes for a few seconds, from just before `harm`, and gives the longest wait. No request may fail, no
/// commit may happen twice, and no writer may be taken over.
async fn longest_wait(api: &Api, harm: impl FnOnce()) -> Duration {
    for name in names("sleeper", SLEEPERS) {
        api.evict(&name).await;
    }
    let timed = async |name: &str, sql: &str| {
        let began = Instant::now();
        api.database(name).run(sql).await;
        began.elapsed()
    };
    let writers = names("writer", WRITERS).map(async |name| {
        api.database(&name).run("DELETE FROM t").await;
        let (term, mut longest) = (api.show(&name).await["term"].clone(), Duration::ZERO);
        for _ in 0..SLEEPERS {
            longest = longest.max(timed(&name, "INSERT INTO t VALUES (1)").await);
            sleep_ms(STEP_MS).await;
        }
        assert_eq!(api.database(&name).value("SELECT count(*) FROM t").await, SLEEPERS);
        assert_eq!(api.show(&name).await["term"], term, "{name} was taken over");
        longest
    });
    let wakes = (0..).zip(names("sleeper", SLEEPERS)).map(async |(turn, name)| {
        sleep_ms(turn * STEP_MS).await;
        timed(&name, "INSERT INTO t VALUES (1)").await
    });
    let harm = async {
        sleep_ms(3 * STEP_MS).await;
        harm();
    };
    let (commits, wakes, ()) = tokio::join!(join_all(writers), join_all(wakes), harm);
    commits.into_iter().chain(wakes).max().unwrap()
}

/// The scene's gateway and compute are among those that the lab lets take detours.
fn rides_out_cut(sides: fn(&Lab, NodeId) -> [Vec<NodeId>; 2]) {
    play(async move |lab, api| {
        for ways in [&[(0, 1), (1, 0)][..], &[(0, 1)], &[(1, 0)]] {
            let sides = sides(lab, leader(lab).await);
            let cut =
                || ways.iter().for_each(|(from, to)| lab.network.cut_one_way(&sides[*from], &sides[*to]));
            let wait = longest_wait(&api, cut).await;
            assert!(wait < Duration::from_millis(800), "a request waited {wait:?} at the cut {ways:?}");
            lab.heal().await;
            sleep_ms(10_000).await;
        }
    })
}

fn first(lab: &Lab, count: usize, role: &str) -> Vec<NodeId> {
    lab.role(role)[..count].to_vec()
}

#[test]
fn a_gateway_goes_round_a_cut_from_a_compute() {
    rides_out_cut(|lab, _| [first(lab, 1, "gateway"), first(lab, 1, "compute")]);
}

#[test]
fn a_gateway_goes_round_a_cut_from_the_leader() {
    rides_out_cut(|lab, leader| [first(lab, 1, "gateway"), vec![leader]]);
}

#[test]
fn a_compute_goes_round_a_cut_from_a_page_server() {
    rides_out_cut(|lab, _| [first(lab, 1, "compute"), first(lab, 1, "page")]);
}

#[test]
fn a_compute_goes_round_a_cut_from_two_log_nodes() {
    rides_out_cut(|lab, _| [first(lab, 1, "compute"), first(lab, 2, "log")]);
}

#[test]
fn a_compute_goes_round_a_cut_from_the_whole_catalog() {
    rides_out_cut(|lab, _| [first(lab, 1, "compute"), lab.role("catalog")]);
}

/// Sends a write to each evicted database just after `harm`. Each must be answered in time, and happen once.
async fn wakes_go_elsewhere(lab: &Lab, api: &Api, harm: impl FnOnce()) {
    for name in names("sleeper", SLEEPERS) {
        api.evict(&name).await;
    }
    harm();
    let (began, write) =
        (Instant::now(), async |name: String| api.database(&name).run("INSERT INTO t VALUES (1)").await);
    join_all(names("sleeper", SLEEPERS).map(write)).await;
    assert!(began.elapsed() < Duration::from_secs(2), "the wakes took {:?}", began.elapsed());
    lab.heal().await;
    sleep_ms(3000).await;
    for name in names("sleeper", SLEEPERS) {
        assert_eq!(api.database(&name).value("SELECT count(*) FROM t").await, 1);
    }
}

/// Without a second try, the outcome of each such write would be unknown.
#[test]
fn a_wake_that_meets_a_paused_compute_runs_once_elsewhere() {
    play(async |lab, api| wakes_go_elsewhere(lab, &api, || lab.pause(lab.role("compute")[0])).await)
}

#[test]
fn a_wake_leaves_a_compute_that_has_no_way_to_the_log() {
    play_with(&["compute=--no-detours"], async |lab, api| {
        wakes_go_elsewhere(lab, &api, || lab.network.cut(&first(lab, 1, "compute"), &first(lab, 2, "log")))
            .await
    })
}

/// Either its readers leave it or the leader replaces it, whichever comes first.
#[test]
fn no_request_waits_long_for_a_page_server_whose_way_to_the_store_crawls() {
    play(async |lab, api| {
        for _ in 0..2 {
            longest_wait(&api, || ()).await;
        }
        let slow = || lab.network.slow_links(&lab.role("store"), &first(lab, 1, "page"), 0, Some(200));
        let wait = longest_wait(&api, slow).await;
        assert!(wait < Duration::from_millis(1500), "a request waited {wait:?}");
    })
}

/// Probes of the store still pass here, so no verdict comes first, and only heads are slow.
#[test]
fn late_reads_leave_a_page_server_whose_way_to_the_store_is_slow() {
    play(async |lab, api| {
        for name in names("sleeper", SLEEPERS) {
            api.database(&name).run("INSERT INTO t VALUES (randomblob(30000))").await;
        }
        for _ in 0..2 {
            longest_wait(&api, || ()).await;
        }
        let wait = longest_wait(&api, || {
            lab.network.slow_links(&lab.role("store"), &first(lab, 1, "page"), 0, Some(10_000))
        })
        .await;
        assert!(wait < Duration::from_millis(1500), "a request waited {wait:?}");
        assert!(page_servers_left(lab).await > 0.0);
    })
}

async fn page_servers_left(lab: &Lab) -> f64 {
    let mut left = 0.0;
    for compute in lab.role("compute") {
        left += lab.metric(compute, "tidewell_compute_page_servers_left_total").await.unwrap();
    }
    left
}

#[test]
fn a_lone_late_read_leaves_its_page_server() {
    play(async |lab, api| {
        let slow = first(lab, 1, "page")[0];
        let mut sleepers = Vec::new();
        for name in names("sleeper", SLEEPERS) {
            api.database(&name).run("INSERT INTO t VALUES (randomblob(60000))").await;
            sleepers.push((api.show(&name).await["page_server"] == lab.nodes[slow].name, name));
        }
        for (_, name) in &sleepers {
            api.evict(name).await;
        }
        let read = async |name: &str| api.database(name).run("SELECT hex(n) FROM t").await;
        join_all(sleepers.iter().map(|(_, name)| read(name))).await;
        let mut wait = Duration::ZERO;
        for (_, name) in sleepers.iter().filter(|(is_on_it, _)| *is_on_it).take(4) {
            lab.heal().await;
            // Each compute learns how quick the other servers are.
            for (_, name) in &sleepers {
                api.evict(name).await;
            }
            join_all(sleepers.iter().filter(|(_, other)| other != name).map(|(_, name)| read(name))).await;
            lab.network.slow_links(&lab.role("store"), &[slow], 0, Some(10_000));
            let began = Instant::now();
            read(name).await;
            wait = wait.max(began.elapsed());
        }
        assert!(wait < Duration::from_millis(1500), "a request waited {wait:?}");
    })
}

/// The writers' pages are in their page servers' memory, and don't fit in their computes'.
#[test]
fn no_wake_leaves_its_page_server_on_a_slow_store_while_others_answer_from_their_caches() {
    play_with(&["compute=--cache-mb=1"], async |lab, api| {
        for name in names("writer", WRITERS) {
            api.database(&name).run("INSERT INTO t VALUES (zeroblob(1200000))").await;
        }
        let sleepers: Vec<_> = names("sleeper", SLEEPERS).collect();
        for name in &sleepers {
            api.evict(name).await;
        }
        let read = async |name: &str| api.database(name).run("SELECT length(n || '') FROM t").await;
        let browse = async {
            loop {
                join_all(names("writer", WRITERS).map(async |name| read(&name).await)).await;
                sleep_ms(3 * STEP_MS).await;
            }
        };
        let wake = async {
            sleep_ms(1000).await;
            lab.store_faults(json!({"latency_ms": [900, 1000], "error_rate": 0.0})).await;
            for together in [&sleepers[..1], &sleepers[1..2], &sleepers[2..3], &sleepers[3..]] {
                join_all(together.iter().map(|name| read(name))).await;
                // Long enough for the computes to forget the slow answers.
                sleep_ms(4000).await;
            }
        };
        tokio::select! {
            () = browse => {}
            () = wake => {}
        }
        assert_eq!(page_servers_left(lab).await, 0.0);
    })
}

fn replaces_leader(harm: fn(&Lab, NodeId), wait_max_ms: u64) {
    play(async move |lab, api| {
        sleep_ms(3000).await;
        let old = leader(lab).await;
        let wait = longest_wait(&api, || harm(lab, old)).await;
        assert!(wait < Duration::from_millis(wait_max_ms), "a request waited {wait:?}");
        let mut others = lab.role("catalog");
        others.retain(|member| *member != old);
        let heir = lab.leader_among(&others).await.expect("another member leads");
        for _ in 0..100 {
            sleep_ms(STEP_MS).await;
            assert_eq!(lab.leader_among(&[heir]).await, Some(heir), "the leadership flaps");
        }
    })
}

#[test]
fn a_paused_leader_is_replaced_before_rafts_timeout() {
    replaces_leader(Lab::pause, 700);
}

#[test]
fn a_leader_with_a_slow_disk_hands_over() {
    replaces_leader(|lab, leader| lab.slow_disk(leader, Duration::from_millis(450)), 700);
}

#[test]
fn a_leader_with_slow_links_hands_over() {
    replaces_leader(|lab, leader| lab.network.slow_links(&[leader], &lab.all(), 200, None), 1500);
}
