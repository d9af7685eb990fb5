//! What the management calls say of databases, teams and tokens: lists, usage, quotas and revocations.

use futures::future::join_all;
use serde_json::{Value, json};

use super::operator::passing;
use super::{Database, Session};
use crate::client::{Client, Stream, Transport, malformed};
use crate::model::{self, Change};
use crate::record::Source::{self, Primary};
use crate::record::{Failure, Micros, What};
use crate::statement::Statement;
use crate::{REPLICA_LAG_MS, patiently, sleep_ms};

const QUOTA: usize = 3;
const TOKEN_LIFE_MS: u64 = 1000;
const CLOCK_MARGIN_MS: u64 = 100;

/// Of the first six, half are on sockets and a third on replicas.
fn nth_stream(client: &Client, name: &str, number: usize) -> Stream {
    let source = if number % 3 == 2 { Source::Replica { min_position: None } } else { Primary };
    Stream::new(client, name, source, if number < 3 { Transport::Socket } else { Transport::Pipeline })
}

impl Client {
    /// The names that begin with `prefix`, in pages of `page` names.
    pub async fn list(&self, prefix: &str, page: usize) -> Result<Vec<String>, Failure> {
        let (mut names, mut after) = (Vec::new(), String::new());
        loop {
            let path = format!("databases?prefix={prefix}&limit={page}{after}");
            let listed = self.call("GET", &path, Value::Null).await?;
            let databases = listed["databases"].as_array().ok_or_else(|| malformed(&listed))?;
            names.extend(databases.iter().filter_map(|database| database["name"].as_str().map(String::from)));
            let Some(next) = listed["next"].as_str() else { return Ok(names) };
            after = format!("&after={next}");
        }
    }
}

impl Session {
    /// Asks for the database's usage. Its name must not come to mean another life meanwhile.
    pub async fn meter(&self, database: &Database) {
        let start = self.record.now();
        let shown = self.client.call("GET", &format!("databases/{}/usage", database.name), Value::Null).await;
        let result = shown.and_then(|shown| serde_json::from_value(shown).map_err(malformed));
        self.record.add(start, database.life, What::Usage { result });
    }

    /// Lists a family, whose names nobody else creates or deletes.
    pub(super) async fn list(&self, prefix: &str, required: Vec<String>, doubtful: &[String]) {
        let (start, optional) = (self.record.now(), doubtful.to_vec());
        let result = self.client.list(prefix, 2).await;
        self.record.add(start, 0, What::List { required, optional, most: None, result });
    }

    /// A team races to create more databases than its quota allows, lists them, and deletes them.
    pub(super) async fn press_quota(&self, team: &str) -> Option<()> {
        let _ = self.client.call("POST", "teams", json!({"name": team, "quota": {"databases": QUOTA}})).await;
        let issued = self.client.call("POST", &format!("teams/{team}/tokens"), Value::Null).await.ok()?;
        let client = self.client.with_token(issued["token"].as_str()?);
        let names: Vec<_> = (0..QUOTA * 2).map(|number| format!("{team}-{number}")).collect();
        join_all(names.iter().map(|name| client.call("POST", "databases", json!({"name": name})))).await;
        let (start, result) = (self.record.now(), client.list("", 100).await);
        let list = What::List { required: Vec::new(), optional: names.clone(), most: Some(QUOTA), result };
        self.record.add(start, 0, list);
        let paths: Vec<_> = names.iter().map(|name| format!("databases/{name}")).collect();
        join_all(paths.iter().map(|path| client.call("DELETE", path, Value::Null))).await;
        Some(())
    }

    /// Uses a team's token, revokes it, and tries it again. The team has a database of the same name.
    pub async fn revoke(&self, team: &str) -> Option<()> {
        // Each takes effect once, and is a conflict from then on.
        let _ = self.client.call("POST", "teams", json!({"name": team})).await;
        let _ = self.client.call("POST", "databases", json!({"name": team, "team": team})).await;
        self.outlive(team, &format!("teams/{team}/tokens"), Value::Null).await.map(drop)
    }

    /// The same with the token of a database, which is kept awake.
    pub async fn revoke_for_database(&self, name: &str) -> Option<()> {
        let _ = self.client.call("POST", "databases", json!({"name": name, "idle_timeout_ms": 60_000})).await;
        let path = format!("databases/{name}/tokens");
        let client = self.outlive(name, &path, json!({"access": "read_write"})).await?;
        // By then no replica is still on the lease that it had.
        sleep_ms(REPLICA_LAG_MS).await;
        self.try_in_vain(&path, [2, 5].map(|number| nth_stream(&client, name, number)).into()).await;
        Some(())
    }

    /// The token is tried at once: on new streams, and on ones that it opened while it was good. Gives its client.
    async fn outlive(&self, name: &str, path: &str, body: Value) -> Option<Client> {
        self.outlive_at(name, [path, path], body).await
    }

    /// The same for a token that is made at one path and revoked at another.
    pub(super) async fn outlive_at(
        &self,
        name: &str,
        [made_at, path]: [&str; 2],
        body: Value,
    ) -> Option<Client> {
        let issued = self.client.call("POST", made_at, body).await.ok()?;
        let client = self.client.with_token(issued["token"].as_str()?);
        let open = |number| nth_stream(&client, name, number);
        let select = async |stream: &mut Stream| self.try_token(stream, "SELECT 1").await;
        let mut streams: Vec<_> = (0..6).map(open).collect();
        let mut used = join_all(streams.iter_mut().map(select)).await.into_iter();
        streams.retain(|_| used.next().is_some_and(|(_, failure)| failure.is_none()));
        streams.first()?;
        self.client.call("DELETE", path, Value::Null).await.ok()?;
        streams.extend((2..8).map(open));
        self.try_in_vain(path, streams).await;
        Some(client)
    }

    async fn try_in_vain(&self, path: &str, streams: Vec<Stream>) {
        let attempt = async |mut stream: Stream| {
            let how = format!("revoked at {path}, on {:?}", stream.source);
            let (start, failure) = self.try_token(&mut stream, "SELECT 1").await;
            self.record.add(start, 0, What::Trespass { how, failure });
        };
        join_all(streams.into_iter().map(attempt)).await;
    }

    /// Uses a token that lasts for a moment, and tries it again after that: on new streams, on old ones, and in an open
    /// transaction. The clocks must agree.
    pub(super) async fn outlast(&self, name: &str) -> Option<()> {
        let _ = self.client.call("POST", "databases", json!({"name": name, "idle_timeout_ms": 60_000})).await;
        let (asked, path) = (self.record.now(), format!("databases/{name}/tokens"));
        let body = json!({"access": "read_write", "expires_in_s": TOKEN_LIFE_MS / 1000});
        let issued = self.client.call("POST", &path, body).await.ok()?;
        let client = self.client.with_token(issued["token"].as_str()?);
        let open = |number| nth_stream(&client, name, number);
        let try_early = async |(number, stream): (usize, &mut Stream)| {
            let (start, failure) =
                self.try_token(stream, if number % 2 == 0 { "BEGIN" } else { "SELECT 1" }).await;
            let works = failure.is_none();
            if self.record.now() < asked + (TOKEN_LIFE_MS - CLOCK_MARGIN_MS) * 1000 {
                self.record.add(start, 0, What::Call { call: "a token in its time".into(), failure });
            }
            works
        };
        let mut streams: Vec<_> = (0..6).map(open).collect();
        let early = join_all(streams.iter_mut().enumerate().map(try_early));
        let mut works = tokio::join!(early, sleep_ms(TOKEN_LIFE_MS + CLOCK_MARGIN_MS)).0.into_iter();
        streams.retain(|_| works.next() == Some(true));
        streams.extend((2..8).map(open));
        let try_late = async |stream: &mut Stream| {
            let how = format!("{}, on {:?}", What::EXPIRED, stream.source);
            let (start, failure) = self.try_token(stream, "SELECT 1").await;
            self.record.add(start, 0, What::Trespass { how, failure });
        };
        join_all(streams.iter_mut().map(try_late)).await;
        Some(())
    }

    /// A token that can write, from a team's or a database's `path`.
    pub async fn issue(&self, path: &str) -> Option<String> {
        let body = if path.starts_with("teams") { Value::Null } else { json!({"access": "read_write"}) };
        let issued = patiently(|| async { self.client.call("POST", path, body.clone()).await.ok() }).await?;
        issued["token"].as_str().map(String::from)
    }

    /// Tries a token that was revoked at `path`, until it has a final answer.
    pub async fn try_revoked(&self, database: &Database, path: &str, token: &str) {
        let attempt = || async {
            let mut stream =
                Stream::new(&self.client.with_token(token), &database.name, Primary, Transport::Pipeline);
            let (start, failure) = self.try_token(&mut stream, "SELECT 1").await;
            let decided = !failure.as_ref().is_some_and(passing);
            let how = format!("revoked at {path}, some time ago");
            self.record.add(start, database.life, What::Trespass { how, failure });
            decided.then_some(())
        };
        self.require(database, "the check of a token", patiently(attempt).await);
    }

    pub(super) async fn try_token(&self, stream: &mut Stream, sql: &str) -> (Micros, Option<Failure>) {
        (self.record.now(), stream.run(&[Statement::new(sql)], false).await.err())
    }

    /// Tries a write with a token that `issuer` gave: a read-only one if that is the same database.
    pub async fn trespass(&self, database: &Database, issuer: &Database, transport: Transport) {
        let access = if issuer.life == database.life { "read_only" } else { "read_write" };
        let (start, path) = (self.record.now(), format!("databases/{}/tokens", issuer.name));
        let issued = self.client.call("POST", &path, json!({"access": access})).await;
        let failure = issued.as_ref().err().cloned();
        self.record.add(start, issuer.life, What::Call { call: "token".into(), failure });
        let Ok(issued) = issued else { return };
        let client = self.client.with_token(issued["token"].as_str().unwrap_or_default());
        self.write_in_vain(database, Stream::new(&client, &database.name, Primary, transport), access).await
    }

    pub(super) async fn write_to_replica(&self, database: &Database) {
        let replica = Source::Replica { min_position: Some(database.newest()) };
        let stream = Stream::new(&self.client, &database.name, replica, Transport::Pipeline);
        self.write_in_vain(database, stream, "replica").await
    }

    pub(super) async fn write_in_vain(&self, database: &Database, mut stream: Stream, how: &str) {
        let write = model::write(database.life, self.new_id(), &[Change { keys: 0..1, bytes: 1 }]);
        let (start, failure) = (self.record.now(), stream.run(&write, true).await.err());
        self.record.add(start, database.life, What::Trespass { how: how.into(), failure });
    }
}
