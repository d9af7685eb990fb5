//! Management calls, recorded.
//!
//! A call names a database, not one life of it, so one that went unanswered could land on a later database of that
//! name, and rightly. Such a name is never used again.

use std::sync::Arc;

use serde_json::{Value, json};

use super::session::{Database, Session, transaction};
use crate::client::{Stream, Transport};
use crate::model::{self, KEYS, Life};
use crate::promise::Promise;
use crate::record::{Failure, Micros, Source, Target, What};
use crate::statement::Statement;
use crate::{library, sleep_ms};

const RETRY_MS: u64 = 100;

/// How a new database begins.
pub enum Origin<'a> {
    Empty,
    /// From a [`model::file`].
    Import(Vec<u8>),
    /// Imported from a [`library::file`], or else filled through SQL.
    Library(Option<Vec<u8>>),
    Copy(&'a Database),
    Branch(&'a Database, Point),
}

/// A point in history, and a time from which on it was still the present.
#[derive(Clone, Copy)]
pub struct Point {
    pub target: Target,
    pub since: Micros,
}

/// Makes one call at a time. A create or delete goes on until its outcome is known.
pub struct Operator {
    pub session: Session,
    /// Settings of the databases that it creates.
    pub idle_timeout_ms: u64,
    pub history_ms: u64,
    /// The owner of those that it doesn't import.
    pub team: Option<String>,
    /// Whether the nodes' clocks agree with the clients'.
    pub clocks_agree: bool,
    /// Its databases' windows change, and are never shorter than `history_ms`.
    pub(super) windows_change: bool,
    /// Its databases take no doomed writes, since libSQL's older SQLite can raise only a fixed text.
    pub(super) suits_libsql: bool,
    /// Names with a call that may still be on its way.
    pub doubtful: Vec<String>,
}

impl Operator {
    pub fn new(session: Session, idle_timeout_ms: u64, history_ms: u64) -> Self {
        Self {
            session,
            idle_timeout_ms,
            history_ms,
            team: None,
            clocks_agree: true,
            windows_change: false,
            suits_libsql: false,
            doubtful: Vec::new(),
        }
    }

    /// Gives `None` if the point has left the history window, or after an answer that breaks a promise.
    pub async fn create(&mut self, name: &str, origin: Origin<'_>) -> Option<Arc<Database>> {
        let Session { client, record, .. } = self.session.clone();
        let (life, start) = (self.session.new_id(), record.now());
        let (source, from, point) = match origin {
            Origin::Empty | Origin::Import(_) | Origin::Library(_) => (None, Value::Null, None),
            Origin::Copy(source) => (Some(source), json!({"database": source.name, "copy": true}), None),
            Origin::Branch(source, point) => {
                let mut from = self.fields(point.target);
                from["database"] = source.name.clone().into();
                (Some(source), from, Some(point))
            }
        };
        let (idle, history) = (self.idle_timeout_ms, self.history_ms);
        let mut body = json!({"name": name, "idle_timeout_ms": idle, "history_ms": history, "from": from});
        if let Some(team) = &self.team {
            body["team"] = team.clone().into();
        }
        let (mut unanswered, mut sent) = (false, start);
        let settings = format!("idle_timeout_ms={idle}&history_ms={history}");
        let ask = || async {
            match &origin {
                Origin::Import(file) | Origin::Library(Some(file)) => {
                    client.import(name, &settings, file).await
                }
                _ => client.call("POST", "databases", body.clone()).await.map(drop),
            }
        };
        while let Err(failure) = ask().await {
            if failure.status == 409 && unanswered && !failure.message.contains("window") {
                break;
            }
            if failure.stopped_database().is_some_and(|name| source.is_none_or(|it| it.name != name)) {
                record.broken(life, Promise::Errors, format!("it blames what isn't its source: {failure:?}"));
            }
            let failure = self.explain(failure, source.zip(point));
            unanswered |= failure.may_have_committed();
            if !self.try_again(name, life, "create", &mut sent, failure).await {
                return None;
            }
        }

        let new_library = matches!(origin, Origin::Library(_));
        let database = Database::new(name, life, source.map_or(new_library, |source| source.is_library));
        let mut setup = source.map_or_else(|| model::schema(life), |source| model::adopt(life, source.life));
        if self.suits_libsql {
            setup.iter_mut().for_each(|it| it.sql = it.sql.replace("ABORT, NEW.report", "ABORT, 'doomed'"));
        }
        if new_library {
            setup.extend(library::schema());
        }
        if let Origin::Import(_) | Origin::Library(Some(_)) = origin {
            // The schema would hide it if the file's tables were missing.
            setup.insert(0, Statement::new("SELECT count(*) FROM ballast"));
        }
        let stream = || Stream::new(&client, name, Source::Primary, Transport::Pipeline);
        sent = record.now();
        while let Err(failure) = transaction(&mut stream(), setup.clone()).await {
            self.try_again(name, life, "set up", &mut sent, failure).await.then_some(())?;
        }
        let known = point.map_or(source.map_or(0, Database::known), |point| {
            let past = source.unwrap().past();
            past.iter().rfind(|(_, time)| *time <= point.since).map_or(0, |(position, _)| *position)
        });
        sent = record.now();
        let seen = loop {
            // A scan of a library would outlast the gaps between faults.
            let view = model::view(0..KEYS, known, !database.is_library);
            match self.session.view(&database, Source::Primary, view, Transport::Pipeline).await {
                Ok(seen) => break seen,
                Err(failure) => {
                    self.try_again(name, life, "first read", &mut sent, failure).await.then_some(())?
                }
            }
        };
        database.heard(seen.position, record.now());
        if self.windows_change {
            record.add(start, life, What::Window { history_ms: history, failure: None });
        }
        let from = source.map(|source| (source.life, point.map_or(Target::Now, |point| point.target)));
        record.add(start, life, What::Create { name: name.into(), from, seen });
        Some(Arc::new(database))
    }

    pub async fn delete(&mut self, database: &Database) {
        self.delete_or_erase(database, database.life.is_multiple_of(2)).await;
    }

    /// An erasure seals the log, and any other deletion suspends the database.
    pub async fn delete_or_erase(&mut self, database: &Database, erase: bool) {
        let Session { client, record, .. } = self.session.clone();
        let path = format!("databases/{}?erase={erase}", database.name);
        let mut unanswered = false;
        loop {
            let start = record.now();
            let failure = client.call("DELETE", &path, Value::Null).await.err();
            let gone = failure.as_ref().is_some_and(|failure| failure.status == 404);
            if gone && !unanswered {
                record.broken(
                    database.life,
                    Promise::Refusal,
                    "only refused deletes were sent, and it is gone".into(),
                );
            }
            unanswered |= self.note_doubt(&database.name, failure.as_ref().filter(|_| !gone));
            let done = !failure.as_ref().is_some_and(passing);
            record.add(start, database.life, What::Delete { failure });
            if done {
                return;
            }
            sleep_ms(RETRY_MS).await;
        }
    }

    pub async fn restore(&mut self, database: &Database, point: Point) -> bool {
        let Session { client, record, .. } = self.session.clone();
        let (start, path) = (record.now(), format!("databases/{}/restore", database.name));
        let failure = client.call("POST", &path, self.fields(point.target)).await.err();
        let failure = failure.map(|failure| self.explain(failure, Some((database, point))));
        self.note_doubt(&database.name, failure.as_ref());
        let done = failure.is_none();
        record.add(start, database.life, What::Restore { target: point.target, failure });
        done
    }

    pub async fn vacuum(&mut self, database: &Database) {
        let start = self.session.record.now();
        let mut stream =
            Stream::new(&self.session.client, &database.name, Source::Primary, Transport::Pipeline);
        let failure = stream.run(&[Statement::new("VACUUM")], true).await.err();
        self.note_doubt(&database.name, failure.as_ref());
        self.session.record.add(start, database.life, What::Vacuum { failure });
    }

    fn fields(&self, target: Target) -> Value {
        match target {
            Target::Now => json!({}),
            Target::Position(position) => json!({"position": position}),
            Target::Time(time) => json!({"timestamp": self.session.record.timestamp(time).to_string()}),
        }
    }

    /// An error that names the history window is in order only if the point may really have left it.
    fn explain(&self, failure: Failure, point: Option<(&Database, Point)>) -> Failure {
        let record = &self.session.record;
        let Some((database, Point { since, .. })) = point else { return failure };
        let old = !self.clocks_agree || (record.now() - since) / 1000 >= self.history_ms;
        if !(old && (400..500).contains(&failure.status) && failure.message.contains("window")) {
            return failure;
        }
        if self.windows_change && self.clocks_agree {
            record.add(record.now(), database.life, What::Expired { since });
        }
        Failure { code: Failure::TOO_OLD.into(), ..failure }
    }

    fn note_doubt(&mut self, name: &str, failure: Option<&Failure>) -> bool {
        let doubt = failure.is_some_and(Failure::may_have_committed);
        self.doubtful.extend(doubt.then(|| name.into()));
        doubt
    }

    /// Records an attempt that began at `sent`, and moves that on to the next one.
    async fn try_again(
        &mut self,
        name: &str,
        life: Life,
        step: &str,
        sent: &mut Micros,
        failure: Failure,
    ) -> bool {
        self.note_doubt(name, Some(&failure));
        let again = passing(&failure);
        let what = What::Call { call: format!("{step} {name}"), failure: Some(failure) };
        self.session.record.add(*sent, life, what);
        sleep_ms(RETRY_MS).await;
        *sent = self.session.record.now();
        again
    }
}

pub(super) fn passing(failure: &Failure) -> bool {
    let codes = [Failure::NOT_SENT, "TRANSACTION_ABORTED", "SQLITE_BUSY"];
    failure.may_have_committed() || failure.is_refusal() || codes.contains(&&*failure.code)
}

impl Session {
    /// Asks once for the database to be made a resident, which a small disk may refuse and an eviction may cut short.
    pub async fn warm(&self, database: &Database) {
        let (start, path) = (self.record.now(), format!("databases/{}/warm", database.name));
        let failure = self.client.call("POST", &path, json!({})).await.err();
        let failure = failure.filter(|failure| !["NO_ROOM", "EVICTED"].contains(&&*failure.code));
        self.record.add(start, database.life, What::Call { call: "warm".into(), failure });
    }

    /// Asks once for all but the database's foothold to be dropped, which an eviction may cut short. A gateway of
    /// 0.3.0 has no such call.
    pub async fn age(&self, database: &Database) {
        let (start, path) = (self.record.now(), format!("databases/{}/suspend", database.name));
        let failure = self.client.call("POST", &path, json!({"evict": "aged"})).await.err();
        let is_from_0_3 = |it: &Failure| it.status == 400 && it.message.contains("expected a boolean");
        if failure.as_ref().is_some_and(is_from_0_3) {
            return;
        }
        let failure = failure.filter(|failure| failure.code != "EVICTED");
        self.record.add(start, database.life, What::Call { call: "evict".into(), failure });
    }

    /// Asks once for the database to be suspended.
    pub async fn suspend(&self, database: &Database, evict: bool) -> bool {
        let (start, path) = (self.record.now(), format!("databases/{}/suspend", database.name));
        let failure = self.client.call("POST", &path, json!({"evict": evict})).await.err();
        let done = failure.is_none();
        let call = if evict { "evict" } else { "suspend" }.into();
        self.record.add(start, database.life, What::Call { call, failure });
        done
    }
}
