//! Copies that push their sales as Turso's sync does, and push again after any failure.
//!
//! The server's trigger enters each sale in a ledger with no key, so a change that runs twice shows. Each sale has a line, and every
//! second one deletes the sale before it, whose line only the server's cascade removes. Whatever has failed, the database
//! must hold exactly the sales up to the copy's mark, and that mark must cover every push that succeeded.

use std::ops::RangeInclusive;

use fastrand::Rng;
use serde_json::{Value, json};

use super::{Session, Workload};
use crate::client::{Client, Stream, Transport};
use crate::promise::Promise;
use crate::record::Source;
use crate::sleep_ms;
use crate::statement::Statement;

/// Before it, copies run their own triggers, and rowids may commit out of order.
const VERSION_MIN: u64 = 9;
const COPIES: u64 = 2;
/// A database is then replaced, so that its audits stay short.
const PUSHES_MAX: usize = 100;
/// A sale takes so many of its copy's numbers: one for each change, and one for its commit.
const NUMBERS: u64 = 5;
const SCHEMA: [&str; 5] = [
    "CREATE TABLE IF NOT EXISTS sales (id INTEGER PRIMARY KEY, sale)",
    "CREATE TABLE IF NOT EXISTS lines (id INTEGER PRIMARY KEY, sale REFERENCES sales ON DELETE CASCADE)",
    "CREATE TABLE IF NOT EXISTS ledger (id)",
    "CREATE TRIGGER IF NOT EXISTS sold BEFORE INSERT ON sales BEGIN INSERT INTO ledger VALUES (new.id); END",
    CREATE_MARKS,
];
const CREATE_MARKS: &str = "CREATE TABLE IF NOT EXISTS turso_sync_last_change_id \
    (client_id TEXT PRIMARY KEY, pull_gen INTEGER, change_id INTEGER)";

struct Pusher<'a> {
    session: &'a Session,
    database: &'a str,
    /// Has the database's own token, since no other may push.
    client: &'a Client,
    copy: u64,
}

impl Workload {
    pub(super) fn add_pushes(&self, mut rng: Rng) {
        let session = self.session.clone();
        self.tasks.spawn(self.stop.clone().run_until_cancelled_owned(async move {
            loop {
                session.push_to_a_new_database(&mut rng).await;
                sleep_ms(500).await;
            }
        }));
    }
}

impl Session {
    async fn push_to_a_new_database(&self, rng: &mut Rng) {
        if let Some(database) = &self.create_apart(&SCHEMA.map(Statement::new)).await {
            let path = format!("databases/{database}/tokens");
            let made =
                self.client.call("POST", &path, json!({"access": "read_write"})).await.unwrap_or_default();
            if let Some(client) = &made["token"].as_str().map(|token| self.client.with_token(token)) {
                let sell = |copy| Pusher { session: self, database, client, copy }.sell(rng.fork());
                futures::future::join_all((0..COPIES).map(sell)).await;
            }
            self.erase(database).await;
        }
    }

    /// Makes a database that is outside the model, and gives its name.
    pub(super) async fn create_apart(&self, schema: &[Statement]) -> Option<String> {
        let upgrade = self.client.call("GET", "upgrade", Value::Null).await.ok()?;
        upgrade["cluster_version"].as_u64().filter(|&it| it >= VERSION_MIN)?;
        let database = format!("p{:x}", fastrand::u64(..));
        self.client.call("POST", "databases", json!({"name": database})).await.ok()?;
        let mut stream = Stream::new(&self.client, &database, Source::Primary, Transport::Pipeline);
        if stream.run(schema, true).await.is_err() {
            self.erase(&database).await;
            return None;
        }
        Some(database)
    }

    pub(super) async fn erase(&self, database: &str) {
        _ = self.client.call("DELETE", &format!("databases/{database}?erase=true"), Value::Null).await;
    }
}

fn integer(number: u64) -> Value {
    json!({"type": "integer", "value": number.to_string()})
}

fn step(sql: &str, args: impl IntoIterator<Item = Value>) -> Value {
    let condition = json!({"type": "not", "cond": {"type": "is_autocommit"}});
    json!({"stmt": {"sql": sql, "args": Value::from_iter(args)}, "condition": condition})
}

impl Pusher<'_> {
    async fn sell(self, mut rng: Rng) {
        let (mut sold, mut stored) = (0, 0);
        for _ in 0..PUSHES_MAX {
            sold += rng.u64(1..4);
            if self.push(sold, rng.u8(..8) == 0).await.is_some() {
                stored = sold;
            }
            stored = self.audit(stored..=sold).await.unwrap_or(stored);
            // Some pauses let the database fall asleep.
            sleep_ms((rng.f64().powi(8) * 3000.0) as u64).await;
        }
    }

    fn id(&self, sale: u64) -> u64 {
        sale * COPIES + self.copy
    }

    /// A proxy may send the same request `twice`.
    async fn push(&self, sold: u64, twice: bool) -> Option<()> {
        let client = json!({"type": "text", "value": format!("copy-{}", self.copy)});
        let read = "SELECT pull_gen, change_id FROM turso_sync_last_change_id WHERE client_id = ?";
        let marks = self.batch(&[json!({"stmt": {"sql": read, "args": [client]}})]).await?;
        let mark: u64 = marks["rows"][0][1]["value"].as_str().unwrap_or("0").parse().ok()?;
        let mut steps = vec![json!({"stmt": {"sql": "BEGIN IMMEDIATE"}}), step(CREATE_MARKS, [])];
        for sale in mark / NUMBERS + 1..=sold {
            for table in ["sales", "lines"] {
                let upsert = format!(
                    "INSERT INTO {table}(id, sale) VALUES (?,?) ON CONFLICT(id) DO UPDATE SET id = excluded.id,sale = excluded.sale"
                );
                steps.push(step(&upsert, [self.id(sale); 2].map(integer)));
            }
            if sale % 2 == 0 {
                steps.push(step("DELETE FROM sales WHERE id IS ?", [integer(self.id(sale - 1))]));
            }
        }
        let write = "INSERT INTO turso_sync_last_change_id(client_id, pull_gen, change_id) VALUES (?, ?, ?) \
            ON CONFLICT(client_id) DO UPDATE SET pull_gen=excluded.pull_gen, change_id=excluded.change_id";
        steps.extend([step(write, [client, integer(0), integer(sold * NUMBERS)]), step("COMMIT", [])]);
        let tries = futures::future::join_all((0..=u8::from(twice)).map(|_| self.batch(&steps))).await;
        tries.iter().any(Option::is_some).then_some(())
    }

    /// The result of the last step, if that succeeded.
    async fn batch(&self, steps: &[Value]) -> Option<Value> {
        let body = json!({"requests": [{"type": "batch", "batch": {"steps": steps}}]});
        let request = self.client.request("POST", &format!("/db/{}/v2/pipeline", self.database));
        let answer: Value = request.json(&body).send().await.ok()?.json().await.ok()?;
        let last = &answer["results"][0]["response"]["result"]["step_results"][steps.len() - 1];
        last.is_object().then(|| last.clone())
    }

    /// Gives the last sale that is stored, which must be one of those `allowed`.
    async fn audit(&self, allowed: RangeInclusive<u64>) -> Option<u64> {
        let Self { session, database, copy, .. } = *self;
        let ids = ["ledger", "sales", "lines"].map(|table| {
            format!(
                "json((SELECT json_group_array(id ORDER BY id) FROM {table} WHERE id % {COPIES} = {copy}))"
            )
        });
        let mark = format!("SELECT change_id FROM turso_sync_last_change_id WHERE client_id = 'copy-{copy}'");
        let query = Statement::new(&format!(
            "SELECT json_array(coalesce(({mark}), 0), json_array({}))",
            ids.join(", ")
        ));
        let mut stream = Stream::new(&session.client, database, Source::Primary, Transport::Pipeline);
        let answer = stream.run(&[query], true).await.ok()?;
        let verdict = serde_json::from_str(&answer.values[0]).map_err(|it| (Promise::Errors, it.to_string()));
        let verdict = verdict.and_then(|(mark, tables)| judge(mark, tables, allowed, |sale| self.id(sale)));
        verdict
            .map_err(|(promise, what)| {
                session.record.broken(0, promise, format!("copy {copy} of {database}: {what}"))
            })
            .ok()
    }
}

/// `tables` has a copy's ids in the ledger, the sales and the lines.
fn judge(
    mark: u64,
    tables: [Vec<u64>; 3],
    allowed: RangeInclusive<u64>,
    id: impl Fn(u64) -> u64,
) -> Result<u64, (Promise, String)> {
    let last = mark / NUMBERS;
    let left = Vec::from_iter((1..=last).filter(|&sale| sale % 2 == 0 || sale == last).map(&id));
    if !allowed.contains(&last) {
        Err((Promise::OneHistory, format!("its mark is at sale {last}, and not within {allowed:?}")))
    } else if tables != [(1..=last).map(&id).collect(), left.clone(), left] {
        Err((Promise::Contents, format!("its mark is at sale {last}, and its rows are {tables:?}")))
    } else {
        Ok(last)
    }
}

#[test]
fn a_push_that_is_lost_doubled_or_torn_breaks_a_promise() {
    let passes =
        |last: u64, tables: [&[u64]; 3]| judge(last * NUMBERS, tables.map(Vec::from), 2..=3, |it| it).is_ok();
    assert!(passes(3, [&[1, 2, 3], &[2, 3], &[2, 3]]));
    assert!(!passes(1, [&[1], &[1], &[1]]));
    assert!(!passes(2, [&[1, 2, 2], &[2], &[2]]));
    assert!(!passes(2, [&[1, 2], &[2], &[1, 2]]));
    assert!(!passes(3, [&[1, 2, 3], &[2, 3], &[2]]));
}
