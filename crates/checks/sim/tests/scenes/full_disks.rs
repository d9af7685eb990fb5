//! Nodes whose disks have no room.

use futures::future::join_all;
use serde_json::json;
use tidewell_faults::{patiently, sleep_ms};
use tidewell_testkit::eventually;

use crate::{api, play, play_without_detours};

/// As after an upgrade from a release without that file.
#[test]
fn a_database_is_created_while_log_nodes_have_no_room_for_their_notes() {
    play(async |scene| {
        let (lab, api) = (&scene.lab, api(&scene.lab, 0));
        for node in lab.role("log") {
            lab.kill(node);
            let name = &lab.nodes[node].name;
            std::fs::remove_file(lab.dir.join(format!("{name}.volume/{name}/notes"))).unwrap();
            lab.fill_disk(node);
            lab.start_node(node).await;
        }
        api.wait_until_healthy().await;
        let create = async |name| api.call("POST", "databases", json!({"name": name})).await;
        let while_full = create("early").await;
        lab.heal().await;
        eventually("room has mended it", async || create("late").await.is_ok()).await;
        while_full.unwrap_or_else(|it| panic!("a creation needs room on the log disks: {}", it.code));
    });
}

#[test]
fn a_node_whose_new_folder_is_on_a_full_disk_waits_for_room() {
    play(async |mut scene| {
        scene.create("db").await;
        let lab = scene.lab.clone();
        for role in ["gateway", "compute", "page"] {
            let node = lab.role(role)[0];
            lab.wipe(node);
            lab.fill_disk(node);
            lab.start_node(node).await;
        }
        sleep_ms(5000).await;
        scene.heal().await;
        scene.conclude().await;
    });
}

#[test]
fn a_page_server_with_a_full_disk_gives_away_a_database_that_has_a_large_commit() {
    play_without_detours(&[], async |scene| {
        let (lab, api) = (&scene.lab, api(&scene.lab, 0));
        let database = api.create("db").await;
        database.run("CREATE TABLE t (x)").await;
        let server = api.show("db").await["page_server"].clone();
        lab.fill_disk(lab.named(server.as_str().unwrap()).unwrap());
        database.run("INSERT INTO t VALUES (randomblob(6000000))").await;
        let body = json!({"name": "branch", "from": {"database": "db"}});
        eventually("it is uploaded", async || api.call("POST", "databases", body.clone()).await.is_ok())
            .await;
        assert_eq!(api.database("branch").value("SELECT length(x) FROM t").await, 6_000_000);
    });
}

#[test]
fn a_log_node_outlives_a_full_disk() {
    outlives_a_full_disk("log");
}

#[test]
fn a_catalog_member_outlives_a_full_disk() {
    outlives_a_full_disk("catalog");
}

fn outlives_a_full_disk(role: &'static str) {
    play_without_detours(&[], async move |scene| {
        let (lab, api) = (&scene.lab, api(&scene.lab, 0));
        let leader = lab.leader_among(&lab.role("catalog")).await;
        let node = lab.role(role).into_iter().find(|node| Some(*node) != leader).unwrap();
        assert!(api.healthy(Some(&lab.nodes[node].name)).await);
        let names = ["a", "b", "c", "d", "e", "f", "g", "h"];
        let databases = join_all(names.map(|name| api.create(name))).await;
        join_all(databases.iter().map(|it| it.run("CREATE TABLE awake (x)"))).await;
        lab.fill_disk(node);
        // All at once and with no wake to wait for, so that some reach a log node before it has seen that its disk is full.
        join_all(databases.iter().map(|it| it.run("CREATE TABLE t AS SELECT randomblob(500000)"))).await;
        for name in names {
            // A member's log has some room in advance.
            let sql = format!("CREATE TABLE u (x DEFAULT '{}');", "x".repeat(60_000));
            api.post("migrations", json!({"name": name, "sql": sql, "prefix": name})).await;
        }
        lab.mend_disk(node);
        sleep_ms(60_000).await;
        assert!(api.healthy(Some(&lab.nodes[node].name)).await, "the full disk has ended the node");
        let log =
            std::fs::read_to_string(lab.dir.join(format!("logs/{}.log", lab.nodes[node].name))).unwrap();
        assert!(log.contains("No space left"), "no write has failed");
    });
}

/// The others have a later vote, which it saves before Raft starts.
#[test]
fn a_catalog_member_outlives_a_disk_that_fills_as_it_starts() {
    play_without_detours(&[], async |scene| {
        let (lab, api, members) = (&scene.lab, api(&scene.lab, 0), scene.lab.role("catalog"));
        for delay_ms in 0..24 {
            let node = patiently(|| lab.leader_among(&members)).await.unwrap();
            lab.kill(node);
            if delay_ms % 2 == 0 {
                lab.wipe(node);
            }
            sleep_ms(5000).await;
            lab.start_node(node).await;
            sleep_ms(delay_ms / 2).await;
            lab.fill_disk(node);
            sleep_ms(2000).await;
            lab.mend_disk(node);
            sleep_ms(10_000).await;
            assert!(api.healthy(Some(&lab.nodes[node].name)).await, "a disk that filled has ended the node");
        }
    });
}
