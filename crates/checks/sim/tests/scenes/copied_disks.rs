//! Copies of a live cluster's disks are started on other machines, which can reach its nodes or its bucket.

use std::collections::BTreeMap;
use std::fs::File;
use std::net::Ipv4Addr;
use std::sync::Arc;

use clap::Parser;
use serde_json::json;
use tidewell::node::{Role, serve};
use tidewell_faults::lab::{LISTEN_PORT, Lab, NodeId, Signal};
use tidewell_faults::{patiently, sleep_ms};
use tidewell_kernel::{Machine, Process, Program};
use tidewell_testkit::eventually;

use crate::lost_copies::start;
use crate::rebuilds::backup;
use crate::slow_logs::AWAKE;
use crate::{api, keys, play_without_detours, stage};

fn ip_of_copy(node: NodeId) -> Ipv4Addr {
    [127, 0, 2, node as u8 + 1].into()
}

fn address(copy: NodeId) -> String {
    format!("{}:{LISTEN_PORT}", ip_of_copy(copy))
}

/// Starts the node's saved disk on another machine, with these members in its options.
pub fn start_copy(lab: &Lab, node: NodeId, catalog: &[String]) -> Process {
    start_copy_on(lab, node, catalog, &address(lab.role("store")[0]), &[])
}

fn start_copy_on(lab: &Lab, node: NodeId, catalog: &[String], store: &str, options: &[&str]) -> Process {
    let (name, dir) = (&lab.nodes[node].name, lab.dir.display());
    let arguments = [
        "node".into(),
        lab.nodes[node].role.into(),
        format!("--name={name}"),
        format!("--machine=copy-of-{name}"),
        format!("--listen={}", address(node)),
        format!("--catalog={}", catalog.join(",")),
        format!("--store-url=http://{store}"),
        "--store-bucket=tidewell".into(),
        "--store-plain-http".into(),
        "--threads=2".into(),
        format!("--data-dir={dir}/{name}.old"),
        format!("--credentials={dir}/credentials.json"),
    ];
    let arguments = Vec::from_iter(arguments.into_iter().chain(options.iter().map(|it| it.to_string())));
    let main = Arc::new(move || {
        let ended = serve(Role::parse_from(&arguments), std::future::pending());
        ended.inspect_err(|error| eprintln!("error: {error:#}")).map_or(1, |()| 0)
    });
    let log = Some(File::create(format!("{dir}/logs/copy-of-{name}.log")).unwrap());
    Machine::new(ip_of_copy(node)).start(Program { main, log, clock_ahead_s: 0 })
}

/// The members restart just as their copies start, and the seed decides who finds whom.
#[test]
fn copies_of_a_live_clusters_disks_cost_it_no_commit() {
    stage(
        0..24,
        |_| false,
        &[AWAKE, "page=--upload-age-ms=600000"],
        async |scene| {
            let (lab, shop) = (&scene.lab, api(&scene.lab, 0).create("shop").await);
            shop.run("CREATE TABLE t (x)").await;
            let members = lab.role("catalog");
            members.iter().for_each(|member| lab.kill(*member));
            let copied = ["store", "catalog", "log"].map(|role| lab.role(role)).concat();
            for node in &copied {
                lab.save_disk(*node).await;
            }
            let catalog = Vec::from_iter(members.iter().copied().map(address));
            let copies = Vec::from_iter(copied.iter().map(|node| start_copy(lab, *node, &catalog)));
            let mut acknowledged = 0;
            for step in 0..200 {
                if step == 3 {
                    start(lab, &members).await;
                }
                acknowledged += u64::from(shop.script("INSERT INTO t VALUES (1)").await.is_ok());
                sleep_ms(40).await;
            }
            copies.into_iter().for_each(|copy| copy.kill(Signal::SIGKILL as i32));
            for node in lab.all() {
                lab.restart(node).await;
            }
            let count = format!("SELECT min(count(*), {acknowledged}) FROM t");
            let read = || async {
                match shop.execute(&count, &[]).await {
                    Ok(answer) => Some(Ok(answer.rows)),
                    Err(it) => (it.code == "DAMAGED" || it.message.contains("accept-loss"))
                        .then_some(Err(it.message)),
                }
            };
            let found = patiently(read).await.expect("the cluster answers");
            assert_eq!(found, Ok(json!([[acknowledged]])), "the copies have left commits lost or in doubt");
        },
    );
}

#[test]
fn copies_that_reach_only_the_bucket_leave_it_alone() {
    start_copies_on_the_bucket(true, &[], |has_written| assert!(!has_written, "the copies use the bucket"));
}

#[test]
fn they_take_it_over_on_the_operators_word() {
    start_copies_on_the_bucket(true, &["--take-over-store"], |has_written| assert!(has_written));
}

/// A limit of the promises. Their disks and the bucket are just as if the cluster had moved.
#[test]
#[should_panic(expected = "the copies use the bucket")]
fn they_leave_it_alone_though_the_cluster_has_changed_nothing_since() {
    start_copies_on_the_bucket(false, &[], |has_written| assert!(!has_written, "the copies use the bucket"));
}

/// The cluster is down while the copies run, which they can't tell from its being out of reach.
fn start_copies_on_the_bucket(has_gone_on: bool, members_options: &'static [&str], check: fn(bool)) {
    play_without_detours(&[], async move |scene| {
        let (lab, api) = (&scene.lab, api(&scene.lab, 0));
        let shop = api.create("shop").await;
        shop.run("CREATE TABLE t AS SELECT 7 AS x").await;
        api.evict("shop").await;
        sleep_ms(30_000).await;
        let copied = ["catalog", "log", "page", "compute"].map(|role| lab.role(role)).concat();
        for node in &copied {
            lab.save_disk(*node).await;
        }
        if has_gone_on {
            shop.run("SELECT x FROM t").await;
            backup(lab).await;
        }
        copied.iter().for_each(|node| lab.kill(*node));
        sleep_ms(1000).await;
        let before = keys(lab, "catalog/backup").await;

        let catalog = Vec::from_iter(lab.role("catalog").into_iter().map(address));
        let store = format!("{}:{LISTEN_PORT}", lab.nodes[lab.role("store")[0]].ip);
        let copies = Vec::from_iter(copied.iter().map(|&node| {
            let options = if lab.nodes[node].role == "catalog" { members_options } else { &[] };
            start_copy_on(lab, node, &catalog, &store, options)
        }));
        sleep_ms(90_000).await;
        copies.into_iter().for_each(|copy| copy.kill(Signal::SIGKILL as i32));
        check(keys(lab, "catalog/backup").await != before);
    });
}

#[test]
fn a_catalog_that_has_moved_and_served_rebuilds_itself_unaided() {
    play_without_detours(&[], async |scene| {
        let (lab, api) = (&scene.lab, api(&scene.lab, 0));
        api.create("shop").await;
        backup(lab).await;
        let moved = ["catalog", "log", "page", "compute"].map(|role| lab.role(role)).concat();
        moved.iter().for_each(|node| lab.kill(*node));
        for node in &moved {
            lab.save_disk(*node).await;
        }
        let catalog = Vec::from_iter(lab.role("catalog").into_iter().map(address));
        let store = format!("{}:{LISTEN_PORT}", lab.nodes[lab.role("store")[0]].ip);
        let start = |node: NodeId| start_copy_on(lab, node, &catalog, &store, &[]);
        let running = BTreeMap::from_iter(moved.iter().map(|node| (*node, start(*node))));
        let kill = |node| running[&node].kill(Signal::SIGKILL as i32);
        sleep_ms(30_000).await;

        let (members, log) = (lab.role("catalog"), lab.role("log")[0]);
        running[&members[0]].pause();
        // The backup takes this death, and the paused member misses it.
        kill(log);
        sleep_ms(10_000).await;
        let mut again = vec![start(log)];
        members[1..].iter().for_each(|member| kill(*member));
        sleep_ms(1000).await;
        for &member in &members[1..] {
            std::fs::remove_dir_all(lab.dir.join(format!("{}.old", lab.nodes[member].name))).unwrap();
            again.push(start(member));
        }
        let has_rebuilt =
            async || keys(lab, "catalog/backup").await.iter().any(|key| key.as_ref().contains("/000001-"));
        assert!(!has_rebuilt().await);
        running[&members[0]].resume();
        eventually("it rebuilds itself", has_rebuilt).await;
        running.values().chain(&again).for_each(|process| process.kill(Signal::SIGKILL as i32));
    });
}

#[test]
fn members_on_empty_folders_let_no_copies_onto_the_bucket() {
    play_without_detours(&[], async |scene| {
        let (lab, api, members) = (&scene.lab, api(&scene.lab, 0), scene.lab.role("catalog"));
        api.create("shop").await;
        sleep_ms(30_000).await;
        let copied = [vec![members[0]], lab.role("log")].concat();
        for node in &copied {
            lab.save_disk(*node).await;
        }
        api.create("late").await;
        backup(lab).await;
        lab.except(&lab.role("store")).into_iter().for_each(|node| lab.kill(node));
        sleep_ms(5000).await;
        let before = keys(lab, "catalog/backup").await;

        let catalog = Vec::from_iter(members.iter().copied().map(address));
        let store = format!("{}:{LISTEN_PORT}", lab.nodes[lab.role("store")[0]].ip);
        let start = |node: &NodeId| start_copy_on(lab, *node, &catalog, &store, &[]);
        let mut copies = Vec::from_iter(copied.iter().chain(&members[1..]).map(start));
        sleep_ms(30_000).await;
        // One of the others then leads.
        copies[0].kill(Signal::SIGKILL as i32);
        sleep_ms(5000).await;
        copies[0] = start(&members[0]);
        sleep_ms(60_000).await;
        copies.into_iter().for_each(|copy| copy.kill(Signal::SIGKILL as i32));
        assert_eq!(keys(lab, "catalog/backup").await, before, "the copies use the bucket");
    });
}
