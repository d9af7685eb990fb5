//! Clusters that releases have left on disk, each of which every later version must open.
//!
//! An archive in `tests/stored/` is the folder of a cluster that was killed in mid-work, and `expected.json`, which
//! says what plain SQLite made of the same statements. Its credentials open nothing else. Never replace one: when a
//! format gets a new version, add the next with the command in `docs/formats.md`.

mod features;

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::Path;

use futures::{StreamExt, TryStreamExt};
use object_store::ObjectStore;
use rusqlite::Connection;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tidewell_testkit::{Api, Cluster, eventually};
use tidewell_wire::version::Version;
use tokio::net::TcpSocket;
use tokio::process::Command;

use crate::catalog::BACKUP;
use crate::catalog_recovery::{fail_writes, flip};
use crate::{TIDEWELL, plain_rows, sqlite_file, succeeds};

/// A small log and a small tier have small files.
const FLAGS: [&str; 5] = [
    "--log-nodes=3",
    "--log-disk-limit-mb=16",
    "--node-option=page=--disk-cache-mb=64",
    "--no-restart",
    "--port=0",
];
/// The longest history there is. An archive older than this can't be asked for earlier positions.
const TEN_YEARS_MS: u64 = 10 * 366 * 24 * 3_600_000;
const ALL_ROWS: &str =
    "SELECT count(*), sum(id * round), sum(length(pad)), sum(id * unicode(substr(pad, -1))) FROM t";

#[derive(Default, Serialize, Deserialize)]
struct Expected {
    query: String,
    /// Each database's answer now.
    databases: BTreeMap<String, Value>,
    /// Its answers at earlier positions.
    history: Vec<(String, u64, Value)>,
    /// A database, and a token that must still open it.
    tokens: Vec<(String, String)>,
    /// Those of the databases that must first be undeleted.
    #[serde(default)]
    deleted: Vec<String>,
    /// A database, one of its settings, and that setting's value.
    #[serde(default)]
    settings: Vec<(String, String, Value)>,
    #[serde(default)]
    features: features::Expected,
}

#[tokio::test]
async fn every_stored_cluster_opens() {
    let archives = fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/stored")).unwrap();
    let archives: Vec<_> = archives.map(|entry| entry.unwrap().path()).collect();
    for release in [
        "0.1.0.tar.gz",
        "0.1.0-a34308e.tar.gz",
        "0.1.0-73f3dc6.tar.gz",
        "0.2.0.tar.gz",
        "0.2.0-dfb80bb.tar.gz",
        "0.2.0-b208504.tar.gz",
        "0.2.0-7bae59b3.tar.gz",
        "0.3.0.tar.gz",
        "0.4.0.tar.gz",
    ] {
        assert!(archives.iter().any(|archive| archive.ends_with(release)), "{release} is gone");
    }
    futures::stream::iter(&archives).for_each_concurrent(2, |archive| check(archive)).await;
}

#[tokio::test]
async fn a_cluster_stored_now_opens() {
    let scratch = tempfile::tempdir().unwrap();
    let archive = std::env::var_os("TIDEWELL_STORE_AS").map_or(scratch.path().join("now.tar.gz"), Into::into);
    assert!(!archive.exists(), "a stored cluster is never replaced");
    store(&archive).await;
    check(&archive).await;
}

async fn check(archive: &Path) {
    for rebuild in [false, true] {
        let mut cluster = Cluster::stopped(TIDEWELL, &[]).await;
        succeeds(
            Command::new("tar").args(["--no-same-owner", "-xzf"]).arg(archive).arg("-C").arg(cluster.dir()),
        )
        .await;
        let read = |file| fs::read(cluster.dir().join(file)).unwrap();
        let expected: Expected = serde_json::from_slice(&read("expected.json")).unwrap();
        // Some of its old ports would be taken now and then, so all of them are.
        let ports: BTreeMap<String, u16> = serde_json::from_slice(&read("ports.json")).unwrap();
        let _taken: Vec<_> = ports.into_values().map(take_port).collect();
        // One of them may come free again. With only the store where it was, a rebuild would pass for a rehearsal.
        fs::remove_file(cluster.dir().join("ports.json")).unwrap();
        let mut flags = [&FLAGS[..], &["--store-latency-ms=0..2", "--store-error-rate=0"]].concat();
        // The catalog's backup has formats of its own.
        if rebuild {
            (1..=3).for_each(|n| fs::remove_dir_all(cluster.dir().join(format!("catalog-{n}"))).unwrap());
            flags.push("--node-option=catalog-1=--rebuild");
        }
        let has_notes = cluster.dir().join("log-1/notes").exists();
        cluster.start_again_with(&flags).await;
        if rebuild {
            // Stored notes are read, and show no lost end. But restarted log nodes prove nothing.
            let rebuilt = cluster.api().get("rebuild").await;
            assert_eq!([&rebuilt["tokens_suspended"], &rebuilt["deletion_held"]], [true; 2], "{archive:?}");
            let report = rebuilt["report"].to_string();
            let doubts =
                ["have restarted", "have given their notes", "lost the end"].map(|it| report.contains(it));
            assert_eq!(doubts, [has_notes, !has_notes, false], "{archive:?}: {report}");
            cluster.api().post("rebuild/accept", json!({"tokens": "keep", "allow_deletion": true})).await;
        }
        let version = cluster.api().get("upgrade").await["cluster_version"].as_u64().unwrap();
        assert!(version >= Version::OLDEST.0.into(), "{archive:?} is still at version {version}");
        check_databases(&cluster, &expected).await;
    }
}

fn take_port(port: u16) -> TcpSocket {
    let socket = TcpSocket::new_v4().unwrap();
    // If this fails, somebody else has taken it.
    socket.bind(SocketAddr::from((Ipv4Addr::LOCALHOST, port))).ok();
    socket
}

async fn check_databases(cluster: &Cluster, expected: &Expected) {
    let (api, Expected { query, databases, history, tokens, deleted, settings, features }) =
        (cluster.api(), expected);
    for name in deleted {
        let found = api.get(&format!("deleted?name={name}")).await;
        api.post(&format!("deleted/{}/undelete", found["deleted"][0]["id"].as_str().unwrap()), json!({}))
            .await;
    }
    for (name, setting, value) in settings {
        assert_eq!(&api.show(name).await[setting], value, "{name}");
    }
    let listed = api.get("databases").await;
    let listed: Vec<_> = listed["databases"].as_array().unwrap().iter().map(|row| &row["name"]).collect();
    let names: BTreeSet<_> = databases.keys().chain(settings.iter().map(|(name, ..)| name)).collect();
    assert_eq!(json!(listed), json!(names));
    for (name, token) in tokens {
        assert_eq!(api.with_token(token).database(name).rows(query).await, databases[name], "{name}");
    }
    features.check(cluster).await;
    for (name, position, rows) in history {
        let branch = format!("{name}-at-{position}");
        api.post("databases", json!({"name": branch, "from": {"database": name, "position": position}}))
            .await;
        assert_eq!(&api.database(&branch).rows(query).await, rows, "{branch}");
    }
    for (name, rows) in databases {
        let database = api.database(name);
        assert_eq!(&database.rows(query).await, rows, "{name}");
        // New layers go on top of the old ones.
        database.run("UPDATE t SET round = -round; UPDATE t SET round = -round").await;
        api.evict(name).await;
        assert_eq!(&database.rows(query).await, rows, "{name}, once written to");
        succeeds(&mut cluster.command(&["check", name])).await;
    }
}

/// Runs statements on a cluster and on plain SQLite, and notes what the latter answers.
struct Author {
    api: Api,
    /// Everything that each database has been sent.
    scripts: BTreeMap<String, String>,
    expected: Expected,
}

impl Author {
    fn note(&mut self, name: &str, sql: &str) -> Value {
        let script = self.scripts.entry(name.into()).or_default();
        *script += &format!("{sql};");
        let plain = Connection::open_in_memory().unwrap();
        plain.execute_batch(script).unwrap();
        let rows = plain_rows(&plain, ALL_ROWS);
        self.expected.databases.insert(name.into(), rows.clone());
        rows
    }

    async fn run(&mut self, name: &str, sql: &str) {
        let position = self.api.database(name).run(sql).await;
        let rows = self.note(name, sql);
        self.expected.history.push((name.into(), position, rows));
    }

    async fn create(&self, name: &str, mut fields: Value) {
        (fields["name"], fields["history_ms"]) = (name.into(), TEN_YEARS_MS.into());
        self.api.post("databases", fields).await;
    }

    async fn import(&mut self, name: &str, sql: &str) {
        self.api.import(name, sqlite_file(sql)).await.unwrap();
        self.api
            .call("PATCH", &format!("databases/{name}"), json!({"history_ms": TEN_YEARS_MS}))
            .await
            .unwrap();
        self.note(name, sql);
    }

    async fn branch(&mut self, parent: &str, name: &str) {
        self.create(name, json!({"from": {"database": parent}})).await;
        self.note(name, &self.scripts[parent].clone());
    }
}

/// A table and its indexes. Every hundredth row overflows its page.
fn table(rows: u32) -> String {
    format!(
        "BEGIN; CREATE TABLE t (id INTEGER PRIMARY KEY, round, pad, code); CREATE INDEX by_round ON t (round);
         CREATE UNIQUE INDEX by_code ON t (code);
         WITH RECURSIVE n (i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n WHERE i < {rows})
         INSERT INTO t SELECT i, 0, format('%.*c%d', iif(i % 100, 900, 9000), 'x', i), 'c' || i FROM n; COMMIT"
    )
}

fn change(round: u32, one_in: u32) -> String {
    format!(
        "UPDATE t SET round = {round}, pad = format('%.900c%d', '{round}', id + {round}) WHERE id % {one_in} = 1"
    )
}

/// Enough for a checkpoint, since it doesn't compress.
fn with_noise(round: u32) -> String {
    format!("{}; CREATE TABLE noise_{round} AS SELECT randomblob(300000)", change(round, 2))
}

async fn store(archive: &Path) {
    let mut cluster = Cluster::stopped(TIDEWELL, &FLAGS).await;
    let faketime = std::env::var("TIDEWELL_FAKETIME").ok();
    if let Some(library) = &faketime {
        features::work_days_ago(&mut cluster, library).await;
    }
    cluster.start_again().await;
    let api = cluster.api();
    let expected = Expected { query: ALL_ROWS.into(), ..Expected::default() };
    let mut author = Author { api: api.clone(), scripts: BTreeMap::new(), expected };

    // Idle, with imported layers and signposts, checkpoints above them, and history.
    author.import("imported", &table(4500)).await;
    for (round, one_in) in [(1, 10), (2, 15), (3, 1000)] {
        author.run("imported", &change(round, one_in)).await;
        api.suspend("imported").await;
    }

    // A branch whose parent is a tombstone, and whose grandparent lives.
    author.branch("imported", "deleted").await;
    author.run("deleted", &change(4, 12)).await;
    author.branch("deleted", "branch").await;
    author.run("branch", &change(5, 500)).await;
    api.suspend("branch").await;
    api.erase("deleted").await;
    author.expected.databases.remove("deleted");
    author.expected.history.retain(|(name, ..)| name != "deleted");

    // Each restore ends an epoch, and so many of those fill a volume of the ledger.
    author.create("aged", json!({})).await;
    author.run("aged", &table(10)).await;
    author.run("aged", &change(8, 2)).await;
    for position in [1, 2].repeat(80) {
        api.post("databases/aged/restore", json!({"position": position})).await;
    }
    api.suspend("aged").await;

    // Its last head carries the ledger of the one before, which was damaged at the time.
    author.import("carried", &table(1000)).await;
    author.run("carried", &change(9, 1000)).await;
    author.run("carried", &with_noise(10)).await;
    api.evict("carried").await;
    let head = api.show("carried").await["head"]["object"]["key"].as_str().unwrap().into();
    flip(&cluster, &head, 30).await;
    author.run("carried", &with_noise(11)).await;
    api.evict("carried").await;
    let restore = api.call("POST", "databases/carried/restore", json!({"position": 1})).await;
    assert_eq!(restore.unwrap_err().code, "DAMAGED");
    flip(&cluster, &head, 30).await;

    author.create("trashed", json!({"concurrent_transactions": true})).await;
    author.run("trashed", &table(20)).await;
    api.call("DELETE", "databases/trashed", Value::Null).await.unwrap();
    author.expected.deleted.push("trashed".into());
    api.call("PATCH", "databases/imported", json!({"delete_protection": true})).await.unwrap();
    author.expected.settings = [("trashed", "concurrent_transactions"), ("imported", "delete_protection")]
        .map(|(name, setting)| (name.into(), setting.into(), json!(true)))
        .into();

    author.use_features().await;
    if faketime.is_some() {
        author.note_stored_usage(&cluster).await;
    }

    let team = api.post("teams", json!({"name": "red", "quota": {"databases": 100}})).await;
    author.create("logged", json!({"team": "red"})).await;
    let own = api.post("databases/logged/tokens", json!({"access": "read_only"})).await;
    author.expected.tokens =
        [team, own].map(|made| ("logged".into(), made["token"].as_str().unwrap().into())).into();
    author.run("logged", &table(200)).await;
    // The export has this uploaded, in a head that isn't settled.
    api.export("logged").await.unwrap();
    author.create("large", json!({})).await;
    author.run("large", &table(1)).await;

    // What follows stays in the log: small records, and one that names a large transaction's uploads.
    for name in cluster.names("page") {
        cluster.kill(&name).await;
    }
    author.run("logged", &change(6, 7)).await;
    author.run("logged", "DELETE FROM t WHERE id > 150").await;
    author.run("large", "INSERT INTO t VALUES (2, 7, format('%.52000000c', 'y'), NULL)").await;
    for name in ["logged", "large"] {
        let shown = api.show(name).await;
        assert!(
            shown["uploaded_position"].as_u64().unwrap() < shown["position"].as_u64().unwrap(),
            "{shown}"
        );
    }
    let objects: Vec<_> = cluster.store().bucket().list(None).try_collect().await.unwrap();
    assert!(objects.iter().any(|object| object.location.as_ref().contains("/large/")));
    let leader = cluster.catalog_leader().await;
    let backed_up = async || cluster.metric(&leader, "tidewell_catalog_backup_behind").await == Some(0.0);
    eventually("the catalog's backup is whole", backed_up).await;
    // Outside the catalog, only log nodes know this one's name.
    fail_writes(&cluster, Some(BACKUP)).await;
    api.post("databases", json!({"name": "unsaved", "idle_timeout_ms": 7000})).await;
    author.expected.settings.push(("unsaved".into(), "idle_timeout_ms".into(), json!(7000)));
    cluster.crash().await;

    fs::write(cluster.dir().join("expected.json"), serde_json::to_vec_pretty(&author.expected).unwrap())
        .unwrap();
    let mut tar = Command::new("tar");
    tar.args([
        "--exclude=./logs",
        "--exclude=./cluster.json",
        "--owner=0",
        "--group=0",
        "--numeric-owner",
        "-Sczf",
    ]);
    succeeds(tar.arg(archive).arg("-C").arg(cluster.dir()).arg(".")).await;
}
