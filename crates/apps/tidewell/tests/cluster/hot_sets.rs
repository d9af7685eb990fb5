//! What a session's wake fetches ahead of need, and that no answer depends on it. Nothing here is timed.

use object_store::ObjectStoreExt;
use serde_json::{Value, json};
use tidewell_testkit::{Cluster, Database, eventually};

use crate::{sqlite_file, start};

const TABLES: usize = 8;
const ROWS: usize = 3000;
/// With this, the pages that sessions read are all that a wake fetches ahead.
const ONLY_PAGES: [&str; 4] = ["--node-option", "page=--no-hedge", "--node-option", "page=--warm-mb=0"];

/// About 12 MB that don't compress. Each table's rows lead to the next's.
fn application() -> Vec<u8> {
    let table = |table| {
        format!(
            "CREATE TABLE t{table} (id INTEGER PRIMARY KEY, next, note, pad);
             WITH RECURSIVE n (i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n WHERE i < {ROWS})
             INSERT INTO t{table} SELECT i, 1 + i * 7 % 2000, 'new', randomblob(450) FROM n;"
        )
    };
    sqlite_file(&(0..TABLES).map(table).collect::<String>())
}

/// A user's first page, a statement at a time. Gives each row's note.
async fn first_page(database: &Database, user: u64) -> Vec<Value> {
    let (mut id, mut notes) = (json!(user), Vec::new());
    for table in 0..TABLES {
        let rows = database.rows(&format!("SELECT next, note FROM t{table} WHERE id = {id}")).await;
        id = rows[0][0].clone();
        notes.push(rows[0][1].clone());
    }
    notes
}

async fn metric(cluster: &Cluster, name: &str) -> u64 {
    let mut total = 0.0;
    for server in cluster.names("page") {
        total += cluster.metric(&server, name).await.unwrap_or(0.0);
    }
    total as u64
}

async fn hot_set(cluster: &Cluster, name: &str) -> Value {
    cluster.api().show(name).await["head"]["hot_set"].clone()
}

/// The bytes that the store sends for some work, which begins with an eviction.
async fn bytes_for(cluster: &Cluster, name: &str, work: impl Future) -> u64 {
    cluster.api().evict(name).await;
    let before = cluster.store().total("bytes_out").await;
    work.await;
    cluster.store().total("bytes_out").await - before
}

/// Wakes it, and waits until its hot set's pages have come.
async fn wake(cluster: &Cluster, name: &str) {
    const ASKED: &str = r#"tidewell_page_prefetch_asked_bytes_total{predictor="hot_pages"}"#;
    let expected =
        metric(cluster, ASKED).await + hot_set(cluster, name).await["pages"]["length"].as_u64().unwrap();
    cluster.api().database(name).rows("SELECT count(*) FROM sqlite_schema").await;
    eventually("the hot pages come", async || metric(cluster, ASKED).await >= expected).await;
}

/// A returning user's first page, which must need no group.
async fn assert_remembered(cluster: &Cluster, name: &str, user: u64, note: &str) {
    let session = async {
        wake(cluster, name).await;
        assert_eq!(
            first_page(&cluster.api().database(name), user).await,
            vec![json!(note); TABLES],
            "{name}"
        );
    };
    let bytes = bytes_for(cluster, name, session).await;
    assert!(bytes < 600_000, "{name} fetched {bytes} bytes");
}

#[tokio::test]
async fn a_returning_user_needs_no_group_whatever_has_happened_to_the_database() {
    let cluster = start(&ONLY_PAGES).await;
    let api = cluster.api();
    let database = api.import("app", application()).await.unwrap();
    let cold = bytes_for(&cluster, "app", first_page(&database, 100)).await;
    assert!(cold > 8_000_000, "{cold}");
    assert_remembered(&cluster, "app", 100, "new").await;

    bytes_for(&cluster, "app", database.rows("SELECT sum(length(pad)) FROM t3")).await;
    assert_remembered(&cluster, "app", 100, "new").await;

    // Enough for a checkpoint, which changes every page that the hot set has.
    let before = database.run("CREATE TABLE filler (pad)").await;
    for table in 0..TABLES {
        database.run(&format!("UPDATE t{table} SET note = 'old'")).await;
    }
    database.run("INSERT INTO filler VALUES (randomblob(200000))").await;
    api.suspend("app").await;
    assert_remembered(&cluster, "app", 100, "old").await;

    api.post("databases", json!({"name": "copy", "from": {"database": "app", "copy": true}})).await;
    api.post("databases", json!({"name": "branch", "from": {"database": "app"}})).await;
    api.post("databases", json!({"name": "past", "from": {"database": "app", "position": before}})).await;
    for name in ["copy", "branch"] {
        assert_eq!(hot_set(&cluster, name).await["habit"], "Unknown", "{name} has had no session");
    }
    assert_remembered(&cluster, "copy", 100, "old").await;
    assert_remembered(&cluster, "branch", 100, "old").await;
    assert!(hot_set(&cluster, "past").await.is_null(), "it names pages from after its position");
    assert_eq!(first_page(&api.database("past"), 100).await, vec![json!("new"); TABLES]);
    // At first it then has copies of pages that aren't its own.
    cluster.store().set_faults(json!({"put_bytes_per_s": 0})).await;
    api.post("databases/app/restore", json!({"position": before})).await;
    assert_eq!(first_page(&database, 100).await, vec![json!("new"); TABLES]);
    // The wake ends while the restore's checkpoint is on its way.
    tokio::join!(api.suspend("app"), async {
        eventually("it sleeps", async || api.show("app").await["compute"].is_null()).await;
        cluster.store().set_faults(json!({"put_bytes_per_s": null})).await;
    });
    assert_remembered(&cluster, "app", 100, "new").await;
}

#[tokio::test]
async fn a_hot_set_that_is_damaged_or_gone_changes_no_answer_and_is_made_again() {
    let cluster = start(&ONLY_PAGES).await;
    let (api, bucket) = (cluster.api(), cluster.store().bucket());
    let database = api.import("app", application()).await.unwrap();
    first_page(&database, 100).await;
    for is_gone in [false, true] {
        api.evict("app").await;
        let (shown, pages) = (api.show("app").await, hot_set(&cluster, "app").await["pages"].clone());
        let folder = shown["head"]["object"]["key"].as_str().unwrap().rsplit_once('/').unwrap().0;
        let key =
            format!("{folder}/{}-{:016x}", pages["generation"], pages["nonce"].as_u64().unwrap()).into();
        let mut bytes = bucket.get(&key).await.unwrap().bytes().await.unwrap().to_vec();
        bytes[1000] ^= 1;
        match is_gone {
            true => bucket.delete(&key).await.unwrap(),
            false => drop(bucket.put(&key, bytes.into()).await.unwrap()),
        }
        assert_eq!(first_page(&database, 100).await, vec![json!("new"); TABLES]);
        assert_remembered(&cluster, "app", 100, "new").await;
    }
}

#[tokio::test]
async fn a_preamble_fetches_a_small_database_whole_until_that_has_been_in_vain() {
    let cluster = start(&["--node-option", "page=--no-hedge"]).await;
    let database = cluster.api().import("app", application()).await.unwrap();
    let one_row = || database.rows("SELECT note FROM t1 WHERE id IN (5)");
    assert!(bytes_for(&cluster, "app", one_row()).await < 3_000_000);

    let preamble = async {
        database.rows("PRAGMA foreign_keys = ON").await;
        const LANDED: &str = r#"tidewell_page_prefetch_asked_bytes_total{predictor="hot_groups"}"#;
        let is_whole = async || metric(&cluster, LANDED).await > 10_000_000;
        eventually("it is fetched whole", is_whole).await;
        let before = cluster.store().total("get").await;
        one_row().await;
        assert_eq!(cluster.store().total("get").await, before);
    };
    bytes_for(&cluster, "app", preamble).await;
    let light = async {
        database.rows("PRAGMA foreign_keys = ON").await;
        one_row().await;
    };
    assert!(bytes_for(&cluster, "app", light).await < 3_000_000);
    assert_eq!(hot_set(&cluster, "app").await["habit"], "Light");

    first_page(&database, 100).await;
    cluster.api().evict("app").await;
    assert_eq!(hot_set(&cluster, "app").await["habit"], "Sessions");
    eventually("an idle one holds nothing", async || {
        metric(&cluster, "tidewell_page_warm_up_bytes").await == 0
    })
    .await;
}

#[tokio::test]
async fn a_session_that_the_disk_serves_alone_leaves_the_hot_set_as_it_is() {
    let flags = ["--page-servers", "1", "--node-option", "page=--disk-cache-mb=100"];
    let cluster = start(&[ONLY_PAGES, flags].concat()).await;
    let (api, database) = (cluster.api(), cluster.api().import("app", application()).await.unwrap());
    let hot_pages_after = async |user| {
        first_page(&database, user).await;
        api.suspend("app").await;
        hot_set(&cluster, "app").await["pages"].clone()
    };
    for table in 0..TABLES {
        database.rows(&format!("SELECT sum(length(hex(pad))) FROM t{table}")).await;
    }
    api.suspend("app").await;
    let learned = hot_pages_after(100).await;
    assert_eq!(hot_pages_after(900).await, learned);
    api.evict("app").await;
    assert_ne!(hot_pages_after(1700).await, learned);
}
