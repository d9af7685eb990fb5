//! The promises for a local copy, in both protocols. `clients::sync` has the published clients.

mod added_columns;
mod formula;
mod partial;
mod rights;
mod stops;

use rusqlite::Connection;
use serde_json::{Value, json};
use tidewell_faults::client::Client;
use tidewell_faults::client::local_copy::{LocalCopy, PAGE_BYTES, only};
use tidewell_testkit::{Api, Cluster, Database, eventually};

use crate::{plain_rows, sqlite_file, start};

const NOTES: &str = "SELECT id, length(text), substr(text, -20) FROM notes";
const TABLE: &str = "CREATE TABLE notes (id INTEGER PRIMARY KEY, text)";

struct Shop {
    cluster: Cluster,
    api: Api,
    database: Database,
    client: Client,
}

impl Shop {
    async fn open() -> Self {
        Self::with(&[]).await
    }

    async fn with(options: &[&str]) -> Self {
        let cluster = start(options).await;
        let api = cluster.api();
        let (database, client) =
            (api.create("shop").await, Client::new(vec![api.url.clone()], api.token.clone()));
        database.run(TABLE).await;
        Self { cluster, api, database, client }
    }

    async fn add(&self, count: u32, text: &str) -> u64 {
        let numbers = format!("WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT {count})");
        self.database.run(&format!("INSERT INTO notes (text) {numbers} SELECT {text} FROM n")).await
    }

    async fn commit(&self, times: u32) {
        for _ in 0..times {
            self.add(1, "'short'").await;
        }
    }

    async fn configure(&self, settings: Value) {
        self.api.call("PATCH", "databases/shop", settings).await.unwrap();
    }

    async fn reader(&self) -> Client {
        let token = self.api.post("databases/shop/tokens", json!({"access": "read_only"})).await;
        self.client.with_token(token["token"].as_str().unwrap())
    }

    async fn copies(&self) -> [LocalCopy; 2] {
        let mut copies = LocalCopy::both();
        self.catch_up(&mut copies).await;
        copies
    }

    /// One that has asked for page 1 alone.
    async fn partial_copy(&self) -> LocalCopy {
        let [_, mut copy] = LocalCopy::both();
        copy.request.only = only(1);
        copy.pull(&self.client, "shop").await.unwrap();
        copy.request.only.clear();
        copy
    }

    /// Holds each against the server, and byte for byte against a new copy. Gives the most pages that one was sent.
    async fn catch_up(&self, copies: &mut [LocalCopy]) -> usize {
        let [_, mut fresh] = LocalCopy::both();
        for copy in copies.iter_mut().chain([&mut fresh]) {
            copy.pages_received = 0;
            copy.pull(&self.client, "shop").await.unwrap();
        }
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, &fresh.file).unwrap();
        let (local, served) =
            (Connection::open(&file).unwrap(), self.database.execute(NOTES, &[]).await.unwrap());
        assert_eq!(plain_rows(&local, "PRAGMA integrity_check"), json!([["ok"]]));
        assert_eq!(plain_rows(&local, NOTES), served.rows);
        for copy in &*copies {
            assert!(
                unstamped(copy) == unstamped(&fresh) && copy.position == served.position,
                "{:?} differs",
                copy.protocol
            );
        }
        copies.iter().map(|copy| copy.pages_received).max().unwrap()
    }
}

/// Ends the generation at the tip, by asking for frames with a count that no stop can have.
pub async fn end_generation(api: &Api) {
    let get = async |path: &str| Api::send(api.request("GET", &format!("/db/shop/{path}"))).await.unwrap();
    let generation = async || get("info").await.json::<Value>().await.unwrap()["current_generation"].take();
    let before = generation().await;
    get(&format!("sync/{before}/2/130")).await;
    assert_ne!(generation().await, before);
}

/// Leaves out the schema version, which tells when page 1 was last sent.
fn unstamped(copy: &LocalCopy) -> [&[u8]; 2] {
    [&copy.file[..40], &copy.file[44..]]
}

/// A copy whose next pull fetches a page that it lacks.
fn fetch_of(copy: &LocalCopy, page: u8) -> LocalCopy {
    let mut fetch = copy.clone();
    fetch.request.wanted_revision = std::mem::take(&mut fetch.request.held_revision);
    fetch.request.only = only(page);
    fetch
}

async fn refusal(copy: &LocalCopy, client: &Client) -> String {
    copy.clone().pull(client, "shop").await.unwrap_err().code
}

fn holds(copy: &LocalCopy, text: &str) -> bool {
    copy.file.windows(text.len()).any(|bytes| bytes == text.as_bytes())
}

/// The copy's revision, with another position put in.
fn revision_at(copy: &LocalCopy, position: u64) -> String {
    let mut parts = Vec::from_iter(copy.request.held_revision.split('.').map(String::from));
    parts[2] = position.to_string();
    parts.join(".")
}

fn repeated(word: &str, times: u32) -> String {
    format!("replace(hex(zeroblob({times})), '00', '{word}')")
}

#[tokio::test]
async fn a_copy_gets_only_what_changed_and_its_polls_cost_a_sleeping_database_nothing() {
    let shop = Shop::open().await;
    shop.add(3000, "hex(randomblob(1500))").await;
    let mut copies = shop.copies().await;
    for _ in 0..2 {
        // Enough for a checkpoint, so that the changes span epochs.
        shop.add(300, "hex(randomblob(1500))").await;
        shop.api.evict("shop").await;
        shop.commit(40).await;
    }
    assert!(shop.catch_up(&mut copies).await < 700);
    shop.commit(1).await;
    shop.api.evict("shop").await;
    let wakes = shop.api.get("databases/shop/usage").await["wakes"].clone();
    for mut copy in copies {
        copy.pages_received = 0;
        copy.pull(&shop.client, "shop").await.unwrap();
        assert!((1..4).contains(&copy.pages_received));
        shop.api.evict("shop").await;
        shop.cluster.store().set_faults(json!({"error_rate": 1})).await;
        for wait_ms in [0, 10] {
            copy.request.wait_ms = wait_ms;
            copy.pull(&shop.client, "shop").await.unwrap();
        }
        shop.cluster.store().set_faults(json!({"error_rate": 0})).await;
    }
    assert_eq!(shop.api.get("databases/shop/usage").await["wakes"], wakes);
    assert_eq!(shop.api.show("shop").await["state"], "idle");
}

#[tokio::test]
async fn an_update_that_is_too_large_for_memory_is_whole() {
    let shop = Shop::open().await;
    let mut copies = shop.copies().await;
    for rows in [7000, 2100] {
        shop.add(rows, "format('%.3000c%d', 'x', random())").await;
        assert!(shop.catch_up(&mut copies).await < rows as usize + 100);
    }
}

#[tokio::test]
async fn a_copy_whose_history_has_expired_gets_every_page() {
    let shop = Shop::open().await;
    shop.add(20, "hex(randomblob(1500))").await;
    let mut copies = shop.copies().await;
    let mut partial = copies[1].clone();
    partial.request.wanted_revision = std::mem::take(&mut partial.request.held_revision);
    shop.database.run("UPDATE notes SET text = 'early' WHERE id = 3").await;
    shop.commit(140).await;
    partial.clone().pull(&shop.client, "shop").await.unwrap();
    let last = shop.add(300, "hex(randomblob(1500))").await;
    shop.configure(json!({"history_ms": 0})).await;
    shop.api.evict("shop").await;
    let before = format!("databases/shop/commit?position={}", last - 1);
    eventually("expiry", async || shop.api.call("GET", &before, Value::Null).await.is_err()).await;
    assert_eq!(refusal(&partial, &shop.client).await, "START_AFRESH");
    assert_eq!(shop.catch_up(&mut copies).await, copies[0].file.len() / PAGE_BYTES);
}

#[tokio::test]
async fn a_copy_of_an_earlier_database_of_the_name_is_told_to_start_afresh() {
    let shop = Shop::open().await;
    let copies = shop.copies().await;
    shop.api.erase("shop").await;
    shop.api.create("shop").await.run(TABLE).await;
    shop.copies().await;
    for commits in [0, 3] {
        shop.commit(commits).await;
        for copy in &copies {
            assert_eq!(refusal(copy, &shop.client).await, "START_AFRESH");
        }
    }
}

#[tokio::test]
async fn a_copy_has_no_deleted_rows_and_gets_a_page_that_comes_back_unchanged() {
    let shop = Shop::open().await;
    let add = async || {
        shop.add(3, "'secret'").await;
        shop.add(3, &repeated("secret", 4000)).await
    };
    shop.commit(1).await;
    let before = add().await;
    shop.database.run("DELETE FROM notes WHERE id > 1").await;
    let mut copies = shop.copies().await;
    assert!(!holds(&copies[0], "secret"));

    let [_, mut older] = LocalCopy::both();
    older.request.wanted_revision = revision_at(&copies[1], before);
    assert_eq!(refusal(&older, &shop.reader().await).await, "START_AFRESH");

    for _ in 0..2 {
        add().await;
        shop.catch_up(&mut copies).await;
        shop.database.run("DELETE FROM notes WHERE id > 1").await;
        shop.catch_up(&mut copies).await;
    }
}

#[tokio::test]
async fn a_page_that_one_transaction_frees_and_uses_again_has_no_deleted_text() {
    let shop = Shop::open().await;
    let long = repeated("x", 4100);
    shop.database
        .run(&format!("{}; INSERT INTO spare VALUES (1, {long})", TABLE.replace("notes", "spare")))
        .await;
    // SQLite copies a whole table's cells by a path of its own.
    for rows in [&*format!("VALUES (1, {long})"), "SELECT * FROM spare"] {
        shop.add(3, &repeated("secret", 4000)).await;
        let replace = format!("DELETE FROM notes WHERE id > 0; INSERT INTO notes {rows}");
        shop.database.run(&format!("BEGIN; SELECT max(text) FROM notes; {replace}; COMMIT")).await;
        assert!(!holds(&shop.copies().await[0], "secret"), "the end of an overflow page has deleted text");
    }
}

#[tokio::test]
async fn an_imported_files_overflow_pages_lose_their_deleted_text() {
    let shop = Shop::open().await;
    let [old, new] = [repeated("secret", 12_000), repeated("x", 4100)]
        .map(|text| format!("INSERT INTO notes (text) VALUES ({text})"));
    let file = sqlite_file(&format!("{TABLE}; BEGIN; {old}; DELETE FROM notes WHERE id > 0; {new}; COMMIT"));
    shop.api.erase("shop").await;
    shop.api.import("shop", file).await.unwrap();
    assert!(!holds(&shop.copies().await[0], "secret"));
}

#[tokio::test]
async fn a_revocation_ends_polls_and_cuts_a_transfer_so_that_it_fails() {
    let shop = Shop::open().await;
    let (mut copies, reader) = (shop.copies().await, shop.reader().await);
    shop.configure(json!({"block_reads": true})).await;
    for copy in &copies {
        assert_eq!(refusal(copy, &reader).await, "BLOCKED");
    }
    shop.configure(json!({"block_reads": false})).await;
    shop.add(12, "zeroblob(5000000)").await;
    copies[1].pull(&reader, "shop").await.unwrap();
    copies[1].request.wait_ms = 300_000;
    let transfer = Api::send(reader.request("POST", "/db/shop/pull-updates")).await.unwrap();
    let revoke = shop.api.call("DELETE", "databases/shop/tokens", Value::Null);
    assert_eq!(tokio::join!(refusal(&copies[1], &reader), revoke).0, "AUTH_JWT_INVALID");
    assert_eq!(refusal(&copies[0], &reader).await, "AUTH_JWT_INVALID");
    assert!(transfer.bytes().await.is_err());
}

#[tokio::test]
async fn imports_and_branches_are_copied_and_the_rest_is_refused_with_its_reason() {
    let shop = Shop::open().await;
    let fill = format!("{TABLE}; INSERT INTO notes (text) VALUES ({})", repeated("long", 1_000_000));
    shop.api.erase("shop").await;
    shop.api.import("parent", sqlite_file(&format!("PRAGMA auto_vacuum = 1; {fill}"))).await.unwrap();
    shop.api.database("parent").run("INSERT INTO notes (text) SELECT substr(text, 3000000) FROM notes").await;
    shop.api.post("databases", json!({"name": "shop", "from": {"database": "parent"}})).await;
    let mut copies = shop.copies().await;
    shop.database.run("DELETE FROM notes WHERE id = 1").await;
    shop.catch_up(&mut copies).await;

    shop.api.import("wide", sqlite_file(&format!("PRAGMA page_size = 8192; {TABLE}"))).await.unwrap();
    for mut copy in LocalCopy::both() {
        assert!(copy.pull(&shop.client, "wide").await.unwrap_err().message.contains("have 8192"));
    }
    let generation = copies[0].generation;
    for (method, path, body, cause) in [
        ("POST", format!("sync/{generation}/1/2/baton"), "", "takes no frames"),
        ("GET", format!("sync/{generation}/1/2"), "", "upgrade it"),
        ("GET", format!("export/{}", generation + 1), "", "delete its files"),
        ("POST", "pull-updates".into(), "{}", "not valid"),
        ("POST", "pull-updates".into(), "\x2a\x01x", "bitmap"),
        ("POST", "pull-updates".into(), "\x1a\x017", "delete its files"),
    ] {
        let failure =
            Api::send(shop.api.request(method, &format!("/db/shop/{path}")).body(body)).await.unwrap_err();
        assert!(failure.message.contains(cause), "{path}: {failure:?}");
    }
}

#[tokio::test]
async fn only_a_copy_with_the_newest_commit_is_told_that_nothing_is_new() {
    let shop = Shop::open().await;
    let [mut copy, _] = shop.copies().await;
    for commits in [1; 20].into_iter().chain([64; 10]) {
        shop.commit(commits).await;
        assert!(copy.ask_for_frames(&shop.client, "shop").await.unwrap(), "a pull that began here is stale");
    }
    shop.catch_up(&mut [copy]).await;
}

#[tokio::test]
async fn a_pull_that_follows_a_cancelled_one_shows_every_commit() {
    let shop = Shop::open().await;
    let [mut copy, _] = shop.copies().await;
    for (requests, commits) in (1..12).map(|requests| (requests, 3)).chain([(3, 64), (4, 64)]) {
        for _ in 0..requests {
            shop.commit(commits).await;
            copy.ask_for_frames(&shop.client, "shop").await.unwrap();
        }
        let owed = shop.add(1, "'owed'").await;
        copy.pull(&shop.client, "shop").await.unwrap();
        assert_eq!(copy.position, owed, "after {requests} requests");
    }
}

#[tokio::test]
async fn a_token_gets_no_rows_that_were_deleted_before_it_was_made() {
    let shop = Shop::open().await;
    let mut copies = shop.copies().await;
    let with_secret = shop.add(1, "'secret'").await;
    end_generation(&shop.api).await;
    shop.commit(130).await;
    shop.database.run("DELETE FROM notes WHERE text = 'secret'").await;
    let reader = shop.reader().await;

    let mut partial = copies[1].clone();
    partial.request.wanted_revision = std::mem::take(&mut partial.request.held_revision);
    partial.clone().pull(&shop.client, "shop").await.unwrap();
    partial.request.wanted_revision = revision_at(&copies[1], with_secret);
    assert_eq!(refusal(&partial, &reader).await, "START_AFRESH");

    let mut behind = copies[0].clone();
    while behind.ask_for_frames(&reader, "shop").await.unwrap() {
        assert!(!holds(&behind, "secret"));
        // A token that may read history takes over, wherever the pull was cut.
        shop.catch_up(&mut [behind.clone()]).await;
    }
    shop.add(1, "'secret'").await;
    end_generation(&shop.api).await;
    shop.database.run("DELETE FROM notes WHERE text = 'secret'").await;
    let export = shop.reader().await.request("GET", &format!("/db/shop/export/{}", behind.generation));
    behind.file = Api::send(export).await.unwrap().bytes().await.unwrap().into();
    assert!(!holds(&behind, "secret"));
    shop.catch_up(&mut copies).await;
}

/// Python takes a body that is short of its length for a whole one.
#[tokio::test]
async fn only_the_answers_whose_clients_check_it_have_a_length() {
    let shop = Shop::open().await;
    let export = format!("export/{}", shop.copies().await[0].generation);
    for (method, path, has_length) in [("POST", "pull-updates", false), ("GET", &export, true)] {
        let answer = Api::send(shop.api.request(method, &format!("/db/shop/{path}"))).await.unwrap();
        assert_eq!(answer.headers().contains_key("content-length"), has_length, "{path}");
        // As nginx asks by default.
        let request =
            shop.api.request(method, &format!("/db/shop/{path}")).version(reqwest::Version::HTTP_10);
        assert_eq!(
            Api::send(request).await.unwrap().headers().contains_key("content-length"),
            has_length,
            "{path}"
        );
    }
}

/// libSQL asks again only after a status above 500. It reports any other as the failure of the write before the pull.
#[tokio::test]
async fn an_overload_refuses_a_replicas_pull_with_a_status_that_its_client_retries() {
    let shop = Shop::with(&["--node-option", "gateway-1=--connections-max=32"]).await;
    let token = shop.api.post("databases/shop/tokens", json!({"access": "read_write"})).await["token"].take();
    let ([mut copy, _], mut connections) = (shop.copies().await, Vec::new());
    let refusal = loop {
        let client = Client::new(vec![shop.api.url.clone()], token.as_str().unwrap().into());
        match copy.pull(&client, "shop").await {
            Ok(()) if connections.len() < 32 => connections.push(client),
            outcome => break outcome.unwrap_err(),
        }
    };
    assert_eq!((refusal.status, &*refusal.code, refusal.retry_after), (503, "OVERLOADED", true));
}
