//! What a rebuilt catalog recovers from the log nodes and the store, and what it must not bring back.

use std::fs;
use std::process::Stdio;

use serde_json::{Value, json};
use tidewell_testkit::{Api, Cluster, eventually};
use tokio::process::Child;
use tokio::time::{sleep, timeout};

use crate::catalog::{
    A_WHILE, BACKUP, command_of, keys, lose_the_catalog, names, rebuild_from, upload_a_forgetful_head,
    whole_backup,
};
use crate::start;

pub const STAY_AWAKE: [&str; 2] = ["--idle-timeout-ms", "600000"];

/// Starts every member with `--rebuild` and these options.
pub fn start_members(cluster: &Cluster, options: &[&str]) -> Vec<Child> {
    let start = |name: &String| {
        let mut command = command_of(cluster, name, &[]);
        command.arg("--rebuild").args(options).stderr(Stdio::null()).spawn().unwrap()
    };
    cluster.names("catalog").iter().map(start).collect()
}

pub fn report(cluster: &Cluster) -> String {
    find_report(cluster).unwrap()
}

/// Any member may have it, since a leader whose disk is slow hands over.
pub fn find_report(cluster: &Cluster) -> Option<String> {
    let read =
        |name: &String| fs::read_to_string(cluster.node(name).data_dir.join("rebuild-report.txt")).ok();
    cluster.names("catalog").iter().find_map(read)
}

pub async fn until_it_serves(api: &Api) {
    eventually("the catalog serves", async || api.call("GET", "databases", Value::Null).await.is_ok()).await;
}

pub async fn restart_all(cluster: &mut Cluster, role: &str) {
    for name in cluster.names(role) {
        cluster.restart(&name).await;
    }
}

pub async fn kill_all(cluster: &Cluster, role: &str) {
    for name in cluster.names(role) {
        cluster.kill(&name).await;
    }
}

pub async fn recovered_name(api: &Api, name: &str) -> String {
    format!("recovered-{}", api.show(name).await["id"].as_str().unwrap())
}

/// Checks that the table holds 1 to `last`, and goes on working from cold.
pub async fn holds(api: &Api, name: &str, last: u64) {
    let (database, rows) = (api.database(name), |last| json!(Vec::from_iter((1..=last).map(|x| [x]))));
    assert_eq!(database.rows("SELECT x FROM t").await, rows(last), "{name}");
    database.run(&format!("INSERT INTO t (x) VALUES ({})", last + 1)).await;
    api.evict(name).await;
    assert_eq!(database.rows("SELECT x FROM t").await, rows(last + 1), "{name}");
    assert_eq!(database.value("PRAGMA integrity_check").await, "ok");
}

pub async fn create(api: &Api, name: &str) {
    api.create(name).await.run("CREATE TABLE t(x, pad); INSERT INTO t (x) VALUES (1)").await;
}

pub async fn add(api: &Api, name: &str, x: u64) {
    api.database(name).run(&format!("INSERT INTO t (x) VALUES ({x})")).await;
}

#[tokio::test]
async fn segments_and_databases_that_the_backup_lacks_are_recovered_after_every_node_has_died() {
    let mut cluster = start(&[&STAY_AWAKE[..], &["--log-nodes", "5"]].concat()).await;
    let (api, store) = (cluster.api(), cluster.store());
    for name in ["idle", "awake"] {
        create(&api, name).await;
    }
    api.suspend("idle").await;
    let backup = whole_backup(&cluster).await;
    add(&api, "idle", 2).await;
    api.suspend("idle").await;

    // From here on commits are only in the log, in a segment for each take-over.
    store.set_faults(json!({"put_error_rate": 1.0, "put_error_keys": "db/"})).await;
    create(&api, "new").await;
    for round in 2..=4 {
        for (name, x) in [("idle", round + 1), ("awake", round), ("new", round)] {
            add(&api, name, x).await;
        }
        restart_all(&mut cluster, "compute").await;
    }
    let new = recovered_name(&api, "new").await;
    lose_the_catalog(&cluster, &backup).await;
    for role in ["compute", "page", "log"] {
        restart_all(&mut cluster, role).await;
    }
    store.set_faults(json!({"put_error_rate": 0.0})).await;
    let _members = start_members(&cluster, &[]);
    api.wait_until_healthy().await;

    for (name, last) in [("idle", 5), ("awake", 4), (&new, 4)] {
        holds(&api, name, last).await;
    }
    let report = report(&cluster);
    assert!(report.contains("Findings: 1.") && report.contains(&new), "{report}");
}

#[tokio::test]
async fn computes_may_run_on_and_page_servers_give_new_databases_their_names() {
    let cluster = start(&STAY_AWAKE).await;
    let api = cluster.api();
    for name in ["idle", "awake"] {
        create(&api, name).await;
    }
    api.suspend("idle").await;
    let backup = whole_backup(&cluster).await;
    create(&api, "new").await;
    // An export waits for the page server, which therefore has the row.
    api.export("new").await.unwrap();
    add(&api, "idle", 2).await;
    lose_the_catalog(&cluster, &backup).await;
    for (name, x) in [("idle", 3), ("awake", 2), ("new", 2)] {
        add(&api, name, x).await;
    }

    let _members = start_members(&cluster, &[]);
    api.wait_until_healthy().await;
    for (name, last) in [("idle", 3), ("awake", 2), ("new", 2)] {
        holds(&api, name, last).await;
    }
    assert!(report(&cluster).contains("Findings: 0."), "{}", report(&cluster));
}

#[tokio::test]
async fn a_branch_that_the_backup_lacks_keeps_its_parents_packs() {
    let mut cluster = start(&["--node-option", "page=--grace-ms=300"]).await;
    let api = cluster.api();
    create(&api, "shop").await;
    api.database("shop").run("UPDATE t SET pad = randomblob(8000000)").await;
    api.suspend("shop").await;
    let backup = whole_backup(&cluster).await;
    api.post("databases", json!({"name": "branch", "from": {"database": "shop"}})).await;
    let branch = recovered_name(&api, "branch").await;
    kill_all(&cluster, "page").await;
    let _first = rebuild_from(&mut cluster, &backup).await;
    restart_all(&mut cluster, "page").await;
    api.wait_until_healthy().await;
    api.post("rebuild/accept", json!({"allow_deletion": true})).await;

    api.database("shop").run("UPDATE t SET pad = randomblob(8000000)").await;
    api.suspend("shop").await;
    api.erase("shop").await;
    sleep(A_WHILE).await;
    holds(&api, &branch, 1).await;
}

#[tokio::test]
async fn a_rebuild_waits_for_log_nodes_and_one_that_went_without_them_can_be_done_again() {
    let mut cluster = start(&[&STAY_AWAKE[..], &["--log-nodes", "3"]].concat()).await;
    let (api, bucket) = (cluster.api(), cluster.store().bucket());
    create(&api, "old").await;
    api.suspend("old").await;
    let backup = whole_backup(&cluster).await;
    cluster.store().set_faults(json!({"put_error_rate": 1.0, "put_error_keys": "db/"})).await;
    add(&api, "old", 2).await;
    create(&api, "new").await;
    let new = recovered_name(&api, "new").await;
    lose_the_catalog(&cluster, &backup).await;
    kill_all(&cluster, "log").await;
    for role in ["compute", "page"] {
        restart_all(&mut cluster, role).await;
    }
    cluster.store().set_faults(json!({"put_error_rate": 0.0})).await;

    let members = start_members(&cluster, &[]);
    let answer = timeout(2 * A_WHILE, api.call("GET", "databases", Value::Null)).await;
    assert!(!matches!(answer, Ok(Ok(_))), "answered without the log nodes: {answer:?}");
    end(&cluster, members).await;

    let members = start_members(&cluster, &["--rebuild-without", &cluster.names("log").join(",")]);
    until_it_serves(&api).await;
    assert_eq!(names(&api).await, ["old"]);
    assert!(report(&cluster).contains("commits may be lost unseen"), "{}", report(&cluster));
    restart_all(&mut cluster, "log").await;
    api.wait_until_healthy().await;
    assert_eq!(api.database("old").rows("SELECT x FROM t").await, json!([[1]]));
    // The log nodes ask about their segments after 3 s.
    sleep(2 * A_WHILE).await;
    eventually("the new catalog is backed up", async || keys(&bucket, BACKUP).await.len() > backup.len())
        .await;
    let later = keys(&bucket, BACKUP).await;
    assert!(backup.iter().all(|key| later.contains(key)), "{later:?}");
    end(&cluster, members).await;

    restart_all(&mut cluster, "compute").await;
    let _members = start_members(&cluster, &[]);
    api.wait_until_healthy().await;
    holds(&api, "old", 2).await;
    holds(&api, &new, 1).await;
}

pub async fn end(cluster: &Cluster, members: Vec<Child>) {
    for (name, mut member) in cluster.names("catalog").iter().zip(members) {
        member.kill().await.unwrap();
        fs::remove_dir_all(cluster.node(name).data_dir).unwrap();
    }
}

#[tokio::test]
async fn an_awake_database_whose_log_disks_are_lost_waits_until_they_are_given_up() {
    let mut cluster = start(&STAY_AWAKE).await;
    let api = cluster.api();
    create(&api, "shop").await;
    api.export("shop").await.unwrap();
    let backup = whole_backup(&cluster).await;
    add(&api, "shop", 2).await;
    lose_the_catalog(&cluster, &backup).await;
    for name in cluster.names("log") {
        cluster.wipe(&name).await;
    }
    for role in ["compute", "page", "log"] {
        restart_all(&mut cluster, role).await;
    }
    let members = start_members(&cluster, &[]);
    until_it_serves(&api).await;
    assert!(report(&cluster).contains("shop waits for missing log disks"), "{}", report(&cluster));
    end(&cluster, members).await;

    restart_all(&mut cluster, "compute").await;
    let _members = start_members(&cluster, &["--rebuild-without", &cluster.names("log").join(",")]);
    api.wait_until_healthy().await;
    assert!(report(&cluster).contains("shop may have lost commits after position 2"), "{}", report(&cluster));
    holds(&api, "shop", 1).await;
}

#[tokio::test]
async fn commits_that_nothing_holds_are_named() {
    let mut cluster = start(&STAY_AWAKE).await;
    let (api, bucket) = (cluster.api(), cluster.store().bucket());
    create(&api, "shop").await;
    api.suspend("shop").await;
    let (backup, before) = (whole_backup(&cluster).await, keys(&bucket, "db").await);
    add(&api, "shop", 2).await;
    api.suspend("shop").await;
    for name in cluster.names("log") {
        cluster.kill(&name).await;
        let files = fs::read_dir(cluster.node(&name).data_dir).unwrap().map(|file| file.unwrap().path());
        let frames = files.filter(|path| path.extension().is_some_and(|it| it == "frames"));
        frames.for_each(|path| fs::remove_file(path).unwrap());
        cluster.restart(&name).await;
    }
    api.wait_until_healthy().await;
    add(&api, "shop", 3).await;
    kill_all(&cluster, "page").await;
    for lost in keys(&bucket, "db").await.iter().filter(|key| !before.contains(key)) {
        object_store::ObjectStoreExt::delete(&bucket, lost).await.unwrap();
    }

    let _first = rebuild_from(&mut cluster, &backup).await;
    restart_all(&mut cluster, "page").await;
    api.wait_until_healthy().await;
    let report = report(&cluster);
    assert!(report.contains("shop has lost commits after position 2, up to 4"), "{report}");
    holds(&api, "shop", 1).await;
}

#[tokio::test]
async fn a_head_that_gave_up_needed_history_is_passed_over() {
    let mut cluster = start(&STAY_AWAKE).await;
    let (api, store) = (cluster.api(), cluster.store());
    let mut target = 0;
    for name in ["lengthened", "restored"] {
        let database = api.create(name).await;
        target = database.run("CREATE TABLE t AS SELECT 1 AS x, randomblob(500000) AS pad").await;
        api.suspend(name).await;
        database.run("UPDATE t SET x = 2, pad = randomblob(500000)").await;
        api.suspend(name).await;
    }
    let backup = whole_backup(&cluster).await;
    store.set_faults(json!({"put_error_rate": 1.0, "put_error_keys": "db/"})).await;
    api.post("databases/restored/restore", json!({"position": target})).await;
    kill_all(&cluster, "page").await;
    store.set_faults(json!({"put_error_rate": 0.0})).await;
    for name in ["lengthened", "restored"] {
        let head = api.show(name).await["head"]["object"]["key"].take();
        upload_a_forgetful_head(&cluster, head.as_str().unwrap(), false).await;
    }

    let _first = rebuild_from(&mut cluster, &backup).await;
    restart_all(&mut cluster, "page").await;
    api.wait_until_healthy().await;
    api.post("databases/lengthened/restore", json!({"position": target})).await;
    for name in ["lengthened", "restored"] {
        holds(&api, name, 1).await;
    }
}

#[tokio::test]
async fn an_acknowledged_revocation_or_deletion_is_in_the_backup() {
    let mut cluster = start(&[]).await;
    let (api, store) = (cluster.api(), cluster.store());
    for name in ["deleted", "revoked", "unsaved"] {
        create(&api, name).await;
    }
    let token = async |name| {
        let token =
            api.post(&format!("databases/{name}/tokens"), json!({"access": "read_write"})).await["token"]
                .take();
        api.with_token(token.as_str().unwrap()).database(name)
    };
    let (revoked, unsaved) = (token("revoked").await, token("unsaved").await);
    store.set_faults(json!({"put_error_rate": 1.0, "put_error_keys": BACKUP})).await;
    let refusal = api.call("DELETE", "databases/unsaved/tokens", Value::Null).await.unwrap_err();
    assert!(refusal.outcome_unknown(), "{refusal:?}");
    assert_eq!(unsaved.execute("SELECT 1", &[]).await.unwrap_err().status, 401);
    store.set_faults(json!({"put_error_rate": 0.0})).await;

    api.delete("deleted").await;
    api.call("DELETE", "databases/revoked/tokens", Value::Null).await.unwrap();
    let backup = keys(&store.bucket(), BACKUP).await;
    lose_the_catalog(&cluster, &backup).await;
    for role in ["compute", "page", "gateway"] {
        restart_all(&mut cluster, role).await;
    }
    let _members = start_members(&cluster, &[]);
    api.wait_until_healthy().await;
    assert_eq!(names(&api).await, ["revoked", "unsaved"]);
    assert_eq!(revoked.execute("SELECT 1", &[]).await.unwrap_err().status, 401);
}

#[tokio::test]
async fn a_deletion_that_the_backup_lacks_is_never_acknowledged_and_destroys_nothing() {
    let mut cluster = start(&STAY_AWAKE).await;
    let (api, store) = (cluster.api(), cluster.store());
    for name in ["repeated", "waiting"] {
        create(&api, name).await;
        api.suspend(name).await;
        add(&api, name, 2).await;
    }
    let (backup, objects) = (whole_backup(&cluster).await, keys(&store.bucket(), "db").await);
    store.set_faults(json!({"put_error_rate": 1.0, "put_error_keys": BACKUP})).await;
    for _ in 0..2 {
        let refusal = api.call("DELETE", "databases/repeated", Value::Null).await.unwrap_err();
        assert!(refusal.outcome_unknown(), "{refusal:?}");
    }
    let left = keys(&store.bucket(), "db").await;
    assert!(objects.iter().all(|object| left.contains(object)));

    let rebuild = async {
        eventually("the deletion is in force", async || names(&api).await.is_empty()).await;
        lose_the_catalog(&cluster, &backup).await;
        restart_all(&mut cluster, "page").await;
        store.set_faults(json!({"put_error_rate": 0.0})).await;
        start_members(&cluster, &[])
    };
    let (deletion, _members) = tokio::join!(api.call("DELETE", "databases/waiting", Value::Null), rebuild);
    assert!(deletion.unwrap_err().outcome_unknown());
    api.wait_until_healthy().await;
    for name in ["repeated", "waiting"] {
        holds(&api, name, 2).await;
    }
}

#[tokio::test]
async fn a_disk_from_before_a_rebuild_is_set_aside_and_never_leads() {
    let mut cluster = start(&[]).await;
    let (api, names_of_members) = (cluster.api(), cluster.names("catalog"));
    create(&api, "deleted").await;
    // The old log is to be the longer, and to have the later term.
    for _ in 0..2 {
        let leader = cluster.catalog_leader().await;
        cluster.restart(&leader).await;
        api.wait_until_healthy().await;
    }
    for number in 0..40 {
        api.create(&format!("filler-{number}")).await;
    }
    let (backup, old) = (whole_backup(&cluster).await, tempfile::tempdir().unwrap());
    let (stale, files) = (&names_of_members[2], ["raft.log", "state.redb"]);
    let folder = cluster.node(stale).data_dir;
    cluster.kill(stale).await;
    files.iter().for_each(|file| _ = fs::copy(folder.join(file), old.path().join(file)).unwrap());
    cluster.restart(stale).await;
    lose_the_catalog(&cluster, &backup).await;
    let mut members = start_members(&cluster, &[]);
    api.wait_until_healthy().await;
    create(&api, "later").await;
    api.delete("deleted").await;

    members[2].kill().await.unwrap();
    files.iter().for_each(|file| _ = fs::copy(old.path().join(file), folder.join(file)).unwrap());
    cluster.restart(stale).await;
    eventually("it starts afresh", async || folder.join("before-rebuild/state.redb").exists()).await;
    for member in [0, 1] {
        api.wait_until_healthy().await;
        members[member].kill().await.unwrap();
        cluster.restart(&names_of_members[member]).await;
    }
    api.wait_until_healthy().await;
    holds(&api, "later", 1).await;
    assert!(!names(&api).await.contains(&"deleted".to_owned()));
}

#[tokio::test]
async fn a_rebuilt_catalog_serves_only_once_the_store_has_its_era() {
    let cluster = start(&[]).await;
    let (api, bucket) = (cluster.api(), cluster.store().bucket());
    create(&api, "kept").await;
    let backup = whole_backup(&cluster).await;
    lose_the_catalog(&cluster, &backup).await;
    let _members = start_members(&cluster, &[]);
    until_it_serves(&api).await;
    let is_of_next_era = |key: &str| key.contains("/000001-") && key.ends_with("-end");
    assert!(keys(&bucket, BACKUP).await.iter().any(|key| is_of_next_era(key.as_ref())));
}
