//! What a failure does to a stream, and what its client is told.

mod cursors;
mod endings;
mod go;
mod lone_commits;
mod lost;
mod refusals;
mod repeats;
mod room;
mod serverless;
mod serverless_losses;
mod tokens;

use serde_json::{Value, json};
use tidewell_testkit::{Api, Cluster, Database, eventually};

use crate::start;

const OK: &str = "ok";
const ABORTED: &str = "TRANSACTION_ABORTED";
const UNKNOWN: &str = "OUTCOME_UNKNOWN";
const CONSTRAINT: &str = "SQLITE_CONSTRAINT";
const DEBIT: &str = "INSERT INTO t VALUES ('debit')";
const CREDIT: &str = "INSERT INTO t VALUES ('credit')";
/// Only a `COMMIT` finds fault with it.
const ORPHAN: &str = "INSERT INTO child VALUES (404)";
const ENDLESS: &str = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i FROM n) SELECT count(*) FROM n";

async fn shop(flags: &[&str]) -> (Cluster, Database) {
    let cluster = start(&[&["--computes", "1"], flags].concat()).await;
    let shop = cluster.api().create("shop").await;
    shop.run(
        "CREATE TABLE t (v CHECK (v != 'bad')); CREATE TABLE parent (id INTEGER PRIMARY KEY);
         CREATE TABLE child (parent REFERENCES parent DEFERRABLE INITIALLY DEFERRED)",
    )
    .await;
    (cluster, shop)
}

async fn stored(shop: &Database) -> Value {
    shop.value("SELECT coalesce(group_concat(v), '') FROM t").await
}

async fn with_token(admin: &Api, path: &str, body: Value) -> Api {
    admin.with_token(admin.post(path, body).await["token"].as_str().unwrap())
}

async fn running(api: &Api) -> Vec<Value> {
    api.get("databases/shop/running").await["running"].as_array().unwrap().clone()
}

/// No writer waits meanwhile, so this isn't the work of the limit on idle transactions.
async fn until_the_lock_is_free(api: &Api) {
    let is_free = async || running(api).await.iter().all(|stream| stream["holds_lock"] != true);
    let patience = std::time::Duration::from_secs(40);
    tokio::time::timeout(patience, eventually("the lock is free", is_free)).await.expect("the lock is held");
}

/// A query that gives this many rows of 100 kB.
fn large(rows: u32) -> String {
    format!(
        "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < {rows}) SELECT zeroblob(75000) FROM n"
    )
}

fn execute(sql: &str) -> Value {
    json!({"type": "execute", "stmt": {"sql": sql}})
}

fn steps(statements: &[&str]) -> Value {
    json!({"steps": statements.iter().map(|sql| json!({"stmt": {"sql": sql}})).collect::<Value>()})
}

fn batch(statements: &[&str]) -> Value {
    json!({"type": "batch", "batch": steps(statements)})
}

/// What the Rust and Python clients send for `COMMIT` and `ROLLBACK`, and for any statement outside a transaction.
fn leaving(statements: &[&str]) -> Value {
    json!([batch(statements), {"type": "get_autocommit"}, {"type": "close"}])
}

/// A stream on the database `shop`. Each answer's status must be 200.
#[derive(Clone)]
struct Client {
    api: Api,
    /// Up to the endpoint's last segment.
    path: &'static str,
    baton: Value,
}

impl Client {
    fn new(api: &Api, path: &'static str) -> Self {
        Self { api: api.clone(), path, baton: Value::Null }
    }

    /// In a transaction that has made its debit.
    async fn begun(api: &Api, path: &'static str) -> Self {
        let mut client = Self::new(api, path);
        assert_eq!(client.run(&["BEGIN", DEBIT]).await, [OK; 2]);
        client
    }

    fn request(&self, endpoint: &str, key: &str, rest: &Value) -> reqwest::RequestBuilder {
        let body = format!(r#"{{"baton":{},"{key}":{rest}}}"#, self.baton);
        self.api.request("POST", &format!("/db/shop/{}/{endpoint}", self.path)).body(body)
    }

    async fn send(&mut self, requests: Value) -> Value {
        let response = Api::send(self.request("pipeline", "requests", &requests)).await.unwrap();
        let mut answer: Value = response.json().await.unwrap();
        self.baton = answer["baton"].take();
        answer["results"].take()
    }

    /// The outcome of each statement, in one pipeline.
    async fn run(&mut self, statements: &[&str]) -> Vec<String> {
        codes(&self.send(statements.iter().map(|sql| execute(sql)).collect()).await)
    }

    async fn is_autocommit(&mut self) -> bool {
        self.send(json!([{"type": "get_autocommit"}])).await[0]["response"]["is_autocommit"] == true
    }

    /// Reads as far as the baton, and gives the rest unread, after what came with that.
    async fn open(&mut self, batch: Value) -> (Vec<u8>, reqwest::Response) {
        let mut response = Api::send(self.request("cursor", "batch", &batch)).await.unwrap();
        let mut start = Vec::new();
        while !start.contains(&b'\n') {
            start.extend(response.chunk().await.unwrap().unwrap());
        }
        let rest = start.split_off(start.iter().position(|byte| *byte == b'\n').unwrap());
        self.baton = serde_json::from_slice::<Value>(&start).unwrap()["baton"].take();
        (rest, response)
    }

    async fn cursor(&mut self, batch: Value) -> Vec<Value> {
        entries(self.open(batch).await).await
    }
}

async fn entries((mut start, rest): (Vec<u8>, reqwest::Response)) -> Vec<Value> {
    start.extend(rest.bytes().await.unwrap());
    serde_json::Deserializer::from_slice(&start).into_iter().map(Result::unwrap).collect()
}

/// One for each result, or for each step of a batch.
fn codes(results: &Value) -> Vec<String> {
    let code = |error: &Value| error["code"].as_str().unwrap_or(OK).to_owned();
    let each = |result: &Value| match result["response"]["result"]["step_errors"].as_array() {
        Some(errors) => errors.iter().map(code).collect(),
        None => vec![code(&result["error"])],
    };
    results.as_array().unwrap().iter().flat_map(each).collect()
}
