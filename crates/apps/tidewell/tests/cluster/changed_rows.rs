//! A database's feed of changed rows. The crate `tidewell-feed` checks it under random SQL.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use serde_json::{Value, json};
use tidewell_faults::client::Client;
use tidewell_faults::client::mirror::Mirror;
use tidewell_testkit::{Api, Database, eventually};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::start;

const SHOP: &str =
    "CREATE TABLE docs (id INTEGER PRIMARY KEY, n); CREATE TABLE jobs (name TEXT PRIMARY KEY, pad);
    INSERT INTO docs VALUES (7, 1)";

#[derive(Clone)]
struct Consumer {
    client: Client,
    name: &'static str,
    mirror: Mirror,
}

impl Consumer {
    fn of(api: &Api, name: &'static str) -> Self {
        Self {
            client: Client::new(vec![api.url.clone()], api.token.clone()),
            name,
            mirror: Mirror::default(),
        }
    }

    fn with_token(&self, token: &str) -> Self {
        Self { client: self.client.with_token(token), ..self.clone() }
    }

    async fn ask(&mut self, query: &str) -> Value {
        self.mirror.ask(&self.client, self.name, query).await.unwrap()
    }

    /// As `410 START_AFRESH`.
    async fn refusal(&mut self, query: &str) -> String {
        let failure = self.mirror.ask(&self.client, self.name, query).await.unwrap_err();
        format!("{} {}", failure.status, failure.code)
    }

    async fn equals_the_export(&mut self, api: &Api, query: &str) {
        let position = self.mirror.catch_up(&self.client, self.name, query).await.unwrap();
        assert_eq!(api.show(self.name).await["position"], position);
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, api.export(self.name).await.unwrap()).unwrap();
        self.mirror.require_same(&rusqlite::Connection::open(&file).unwrap()).unwrap();
    }
}

async fn shop(api: &Api) -> (Database, Consumer) {
    assert_eq!(
        api.post("databases", json!({"name": "shop", "row_changes": true})).await["row_changes"],
        true
    );
    api.database("shop").run(SHOP).await;
    (api.database("shop"), Consumer::of(api, "shop"))
}

async fn token(api: &Api) -> String {
    api.post("databases/shop/tokens", json!({"access": "read_only"})).await["token"].as_str().unwrap().into()
}

async fn configure(api: &Api, settings: Value) {
    api.call("PATCH", "databases/shop", settings).await.unwrap();
}

fn jobs(first: u32, count: u32, bytes: u32) -> String {
    format!(
        "WITH RECURSIVE n (i) AS (SELECT {first} UNION ALL SELECT i + 1 FROM n LIMIT {count})
         INSERT OR REPLACE INTO jobs SELECT 'job ' || i, randomblob({bytes}) FROM n"
    )
}

/// Runs `event` once the call has gone unanswered for a while. The call must end alike if it is only slow to begin.
pub async fn during<T>(call: impl Future<Output = T>, event: impl Future) -> T {
    let mut call = std::pin::pin!(call);
    assert!(tokio::time::timeout(Duration::from_millis(300), &mut call).await.is_err(), "it didn't wait");
    tokio::join!(call, event).0
}

#[tokio::test]
async fn a_snapshot_and_each_transaction_come_in_the_documented_form() {
    let cluster = start(&[]).await;
    let api = cluster.api();
    let (database, mut consumer) = shop(&api).await;
    let snapshot = consumer.ask("tables=docs").await;
    let source = json!({"table": "docs"});
    assert_eq!(
        snapshot["transactions"][0]["changes"],
        json!([
            {"op": "t", "source": source, "columns": ["id", "n"]},
            {"op": "r", "source": source, "key": {"id": 7}, "after": {"id": 7, "n": 1}},
        ])
    );
    let position = database.run("UPDATE docs SET n = 2").await;
    database.run("INSERT INTO jobs VALUES ('other', 0)").await;
    let mut again = consumer.clone();
    let answer = consumer.ask("tables=DOCS").await;
    let committed_at = &api.get(&format!("databases/shop/commit?position={position}")).await["committed_at"];
    let time = |it: &Value| it.as_str().unwrap().parse::<jiff::Timestamp>().unwrap();
    assert_eq!(time(&answer["transactions"][0]["committed_at"]), time(committed_at));
    let change = json!({"op": "u", "source": source, "key": {"id": 7}, "before": {"id": 7, "n": 1}, "after": {"id": 7, "n": 2}});
    let transaction = json!({"position": position, "committed_at": answer["transactions"][0]["committed_at"],
        "complete": true, "changes": [change]});
    let expected = json!({"transactions": [transaction], "position": position + 1, "cursor": answer["cursor"], "more": false});
    assert_eq!((&answer, &again.ask("tables=docs").await), (&expected, &expected));

    for query in [
        "tables=jobs",
        "tables=docs&limit=0",
        "tables=docs&limit=10001",
        "tables=docs&wait_ms=60001",
        "table=docs",
    ] {
        assert_eq!(consumer.refusal(query).await, "400 BAD_REQUEST", "{query}");
    }
    consumer.mirror.cursor.truncate(30);
    assert_eq!(consumer.refusal("tables=docs").await, "400 BAD_REQUEST");
}

#[tokio::test]
async fn a_cursor_goes_through_large_transactions_restores_fail_overs_and_sleep() {
    let mut cluster = start(&["--gateways", "2"]).await;
    let api = cluster.api();
    let (database, mut consumer) = shop(&api).await;
    consumer.client = Client::new(cluster.manifest().gateways, api.token.clone());
    consumer.equals_the_export(&api, "limit=1").await;
    let mut from_the_start = consumer.clone();
    let small = database.run(&jobs(0, 300, 10)).await;
    consumer.equals_the_export(&api, "limit=70").await;
    // These are too large to send whole, and too large for the log.
    for sql in [
        jobs(100, 400, 3000),
        jobs(200, 60, 1_000_000),
        "DELETE FROM jobs WHERE length(pad) > 5000; VACUUM".into(),
    ] {
        database.run(&sql).await;
        consumer.equals_the_export(&api, "limit=300").await;
    }
    api.post("databases/shop/restore", json!({"position": small})).await;
    database.run("UPDATE jobs SET name = upper(name)").await;
    assert_eq!(consumer.ask("limit=5").await["position"], Value::Null);
    let compute = api.compute_of("shop").await;
    cluster.kill(&compute).await;
    eventually("it commits", async || database.script("UPDATE docs SET n = random()").await.is_ok()).await;
    consumer.equals_the_export(&api, "").await;

    database.run("ALTER TABLE docs ADD COLUMN title DEFAULT 'none'").await;
    cluster.crash().await;
    cluster.start_again().await;
    let api = cluster.api();
    eventually("it commits", async || api.database("shop").script("DROP TABLE jobs").await.is_ok()).await;
    api.evict("shop").await;
    let wakes = api.get("databases/shop/usage").await["wakes"].clone();
    for consumer in [&mut consumer, &mut from_the_start] {
        consumer.client = Consumer::of(&api, "shop").client;
        consumer.equals_the_export(&api, "").await;
    }
    assert_eq!(api.get("databases/shop/usage").await["wakes"], wakes);
}

#[tokio::test]
async fn a_wait_wakes_nothing_and_ends_with_its_own_tables_change() {
    let cluster = start(&[]).await;
    let api = cluster.api();
    let (database, mut consumer) = shop(&api).await;
    consumer.ask("tables=jobs").await;
    api.evict("shop").await;
    cluster.store().set_faults(json!({"error_rate": 1.0})).await;
    assert_eq!(consumer.ask("tables=jobs&wait_ms=200").await["transactions"], json!([]));
    assert_eq!(api.show("shop").await["state"], "idle");
    cluster.store().set_faults(json!({"error_rate": 0.0})).await;

    let writes = database.run("UPDATE docs SET n = 2; INSERT INTO jobs VALUES ('new', 0)");
    let answer = during(consumer.ask("tables=jobs&wait_ms=60000"), writes).await;
    assert_eq!(answer["transactions"][0]["changes"][0]["key"], json!({"name": "new"}));
}

#[tokio::test]
async fn a_token_gets_no_change_from_before_its_time_or_after_its_end() {
    let cluster = start(&[]).await;
    let api = cluster.api();
    let (database, mut admin) = shop(&api).await;
    admin.ask("limit=1").await;
    let mut in_snapshot = admin.clone();
    admin.equals_the_export(&api, "").await;
    let early = token(&api).await;
    let mut own = Consumer::of(&api, "shop").with_token(&early);
    own.ask("").await;
    database.run("UPDATE docs SET n = n + 1").await;
    let late = token(&api).await;
    for consumer in [&own, &in_snapshot] {
        assert_eq!(consumer.with_token(&late).refusal("").await, "410 START_AFRESH");
    }
    own.equals_the_export(&api, "").await;
    in_snapshot.equals_the_export(&api, "").await;
    // One that has caught up may change tokens.
    own = own.with_token(&late);
    database.run("DELETE FROM docs").await;
    own.equals_the_export(&api, "").await;

    let revoke = api.call("DELETE", "databases/shop/tokens", Value::Null);
    assert!(during(own.refusal("wait_ms=60000"), revoke).await.starts_with("401"));
    configure(&api, json!({"block_reads": true})).await;
    assert_eq!(admin.refusal("").await, "409 BLOCKED");
}

#[tokio::test]
async fn a_cursor_ends_with_its_feed_its_database_or_its_history() {
    let cluster = start(&[]).await;
    let api = cluster.api();
    let (database, mut consumer) = shop(&api).await;
    api.create("plain").await;
    assert_eq!(Consumer::of(&api, "plain").refusal("").await, "409 FEED_OFF");
    consumer.ask("").await;

    api.post("databases", json!({"name": "preview", "from": {"database": "shop"}})).await;
    assert_eq!(Consumer { name: "preview", ..consumer.clone() }.refusal("").await, "410 START_AFRESH");
    let mut of_branch = Consumer::of(&api, "preview");
    of_branch.equals_the_export(&api, "").await;
    api.database("preview").run("DELETE FROM docs").await;
    of_branch.equals_the_export(&api, "").await;
    let reset = api.post("databases/preview/reset", json!({}));
    assert_eq!(during(of_branch.refusal("wait_ms=60000"), reset).await, "410 START_AFRESH");

    configure(&api, json!({"row_changes": true})).await;
    let turn_off = configure(&api, json!({"row_changes": false}));
    assert_eq!(during(consumer.refusal("wait_ms=60000"), turn_off).await, "409 FEED_OFF");
    // A transaction that began before the feed is followed too.
    let mut open = database.stream();
    open.rows("BEGIN").await;
    open.rows("UPDATE docs SET n = 5").await;
    configure(&api, json!({"row_changes": true})).await;
    assert_eq!(consumer.refusal("").await, "410 START_AFRESH");
    consumer = Consumer::of(&api, "shop");
    consumer.ask("").await;
    let mut behind = consumer.clone();
    let position = open.execute("COMMIT", &[]).await.unwrap().position;
    consumer.equals_the_export(&api, "").await;

    configure(&api, json!({"history_ms": 0})).await;
    api.suspend("shop").await;
    eventually("the history has expired", async || api.show("shop").await["oldest_position"] == position)
        .await;
    assert_eq!(behind.refusal("").await, "410 START_AFRESH");
    consumer.equals_the_export(&api, "").await;
    assert_eq!(during(consumer.refusal("wait_ms=60000"), api.erase("shop")).await, "404 NOT_FOUND");
}

#[tokio::test]
async fn a_token_gets_no_change_from_while_the_name_was_beyond_its_prefix() {
    let cluster = start(&[]).await;
    let team = cluster.api().post("teams", json!({"name": "acme"})).await;
    let api = cluster.api().with_token(team["token"].as_str().unwrap());
    let (database, whole) = shop(&api).await;
    let follow = async |prefix: &str| {
        let token =
            api.post("tokens", json!({"name": prefix, "access": "read_only", "prefix": prefix})).await;
        let mut consumer = whole.with_token(token["token"].as_str().unwrap());
        consumer.equals_the_export(&api, "").await;
        consumer
    };
    let (mut wide, mut narrow) = (follow("sh").await, follow("shop").await);
    api.post("databases/shop/rename", json!({"name": "shed"})).await;
    api.database("shed").run("UPDATE docs SET n = 'secret'; DELETE FROM docs").await;
    api.post("databases/shed/rename", json!({"name": "shop"})).await;
    wide.equals_the_export(&api, "").await;
    assert_eq!(narrow.refusal("").await, "410 START_AFRESH");
    narrow.mirror = Mirror::default();
    narrow.equals_the_export(&api, "").await;
    database.run("INSERT INTO docs VALUES (8, 1)").await;
    narrow.equals_the_export(&api, "").await;
}

/// Calls for changes are served without hyper, which must give the connection back with no byte lost.
#[tokio::test]
async fn calls_for_changes_and_other_requests_take_turns_on_one_connection() {
    let cluster = start(&[]).await;
    let api = cluster.api();
    shop(&api).await.0.run("INSERT INTO jobs VALUES ('long', hex(randomblob(500000)))").await;
    let request = |call: &str, body: &str| {
        let length = if body.is_empty() { "".into() } else { format!("Content-Length: {}\r\n", body.len()) };
        format!("{call} HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {}\r\n{length}\r\n{body}", api.token)
    };
    let select = r#"{"requests": [{"type": "execute", "stmt": {"sql": "SELECT 6 * 7"}}]}"#;
    let calls = [
        (request("GET /api/v1/databases/shop", ""), r#""row_changes":true"#),
        (request("POST /db/shop/v1/execute", r#"{"stmt": {"sql": "SELECT * FROM jobs"}}"#), r#""long""#),
        (request("GET /db/shop/changes?tables=docs", ""), r#""after":{"id":7,"n":1}"#),
        (request("POST /db/shop/v3/pipeline", select), r#""42""#),
        (request("GET /db/shop/changes?limit=0", ""), "limit must be"),
    ];
    let calls = Vec::from_iter(calls.iter().cycle().take(8 * calls.len()));
    let mut socket = TcpStream::connect(api.url.trim_start_matches("http://")).await.unwrap();
    let sent = String::from_iter(calls.iter().map(|it| &*it.0));
    let ((mut reader, mut writer), mut received) = (socket.split(), String::new());
    let sent = sent + "GET /health HTTP/1.1\r\nConnection: close\r\n\r\n";
    tokio::try_join!(writer.write_all(sent.as_bytes()), reader.read_to_string(&mut received)).unwrap();
    let answers = Vec::from_iter(received.split("HTTP/1.1 ").skip(1));
    assert_eq!(answers.len(), calls.len() + 1);
    for (answer, (_, expected)) in answers.iter().zip(calls) {
        let (head, body) = answer.split_once("\r\n\r\n").unwrap();
        let length = format!("Content-Length: {}\r\n", body.len());
        assert!(head.contains(&length) || body.ends_with("\r\n0\r\n\r\n"), "it is cut short: {head}");
        assert!(body.contains(expected), "{answer:.500}");
    }
}

#[tokio::test]
async fn a_browsers_costly_filters_leave_turns_for_others() {
    let cluster = start(&[]).await;
    let api = cluster.api();
    let fill = "INSERT INTO jobs SELECT value, printf('%.*c', 20000, 'a') FROM generate_series(1, 150)";
    shop(&api).await.0.run(fill).await;
    let ask = async |filter: &str| {
        let pattern = format!("%25{}b", "a".repeat(98));
        let url =
            format!("{}/db/shop/v1/shape?table=jobs&offset=-1&where={filter}&params[1]={pattern}", api.url);
        let answer = reqwest::Client::new().get(url).bearer_auth(&api.token).send().await.unwrap();
        answer.text().await.unwrap()
    };
    // Each would take minutes.
    let filter = vec!["pad LIKE $1"; 300].join(" OR ");
    let mut costly = FuturesUnordered::from_iter((0..9).map(|_| ask(&filter)));
    let first = costly.next().await.unwrap();
    assert!(first.contains("too many costly filters are waiting"), "{first}");
    tokio::select! {
        cheap = ask("name = '7'") => assert!(cheap.contains(r#""name":"7""#), "{cheap:.500}"),
        ended = costly.next() => panic!("a cheap filter has waited for a costly one: {ended:?}"),
    }
}
