//! Reads and writes, each sent once and recorded with its answer.

use std::collections::HashSet;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use tokio::sync::OwnedRwLockWriteGuard;

use super::overloads;
use crate::client::{Answer, Client, Dialect, Stream, Transport, malformed};
use crate::model::{self, ANOTHER_LIFE, Change, KEYS, Life};
use crate::promise::Promise;
use crate::record::{Ack, Failure, Link, Micros, Recorder, Seen, Source, What};
use crate::statement::Statement;
use crate::{library, patiently, sleep_ms};

/// One life of a database, and what its clients know of it.
pub struct Database {
    pub name: String,
    pub life: Life,
    /// It has the tables of a [`library`](crate::library).
    pub(super) is_library: bool,
    /// The highest position whose history is in the record.
    known: AtomicU64,
    /// The highest position that anyone has heard of.
    newest: AtomicU64,
    /// Positions that the primary gave, with a time at or after which each was current. Thinned, and bounded.
    past: Mutex<Vec<(u64, Micros)>>,
}

impl Database {
    pub(super) fn new(name: &str, life: Life, is_library: bool) -> Self {
        Self {
            name: name.into(),
            life,
            is_library,
            known: 0.into(),
            newest: 0.into(),
            past: Mutex::default(),
        }
    }

    /// The same life, under the name that a rebuild gave it.
    pub fn renamed(&self, name: &str) -> Self {
        Self { newest: self.newest().into(), ..Self::new(name, self.life, self.is_library) }
    }

    pub fn newest(&self) -> u64 {
        self.newest.load(Relaxed)
    }

    pub(super) fn known(&self) -> u64 {
        self.known.load(Relaxed)
    }

    fn audit(&self) -> Statement {
        let audit = model::view(0..KEYS, self.known(), true);
        if self.is_library { library::with_scans(audit) } else { audit }
    }

    pub(super) fn past(&self) -> Vec<(u64, Micros)> {
        self.past.lock().clone()
    }

    pub(super) fn heard(&self, position: u64, start: Micros) {
        self.newest.fetch_max(position, Relaxed);
        let mut past = self.past.lock();
        if past.last().is_none_or(|last| start > last.1 + 100_000) {
            past.push((position, start));
            let excess = past.len().saturating_sub(200);
            past.drain(..excess);
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Style {
    /// One statement, outside any transaction.
    Single,
    /// The same, returning no row. It needs the pipeline, whose header gives its position.
    Blind,
    /// A whole transaction in one request.
    Batch,
    /// A batch that also makes a change, and rolls that back to a savepoint.
    Undoing,
    /// A batch that also replaces the ballast.
    WithBallast { rows: u64 },
    /// A batch that uses much CPU between its changes and its commit.
    Costly,
    /// A batch, but the client hangs up after this long.
    Abandoned { after_us: u64 },
    /// A request for each statement.
    Interactive { begin: &'static str, think_ms: u64, end: &'static str },
}

/// Sends requests and records them. Clones share the record.
#[derive(Clone)]
pub struct Session {
    pub client: Client,
    pub record: Arc<Recorder>,
    ids: Arc<AtomicU64>,
    links: Arc<Mutex<HashSet<Link>>>,
}

impl Session {
    pub fn new(client: Client, record: Arc<Recorder>) -> Self {
        Self { client, record, ids: Arc::new(1.into()), links: Arc::default() }
    }

    pub fn through(&self, gateway: usize) -> Self {
        Self { client: self.client.through(gateway), ..self.clone() }
    }

    /// See [`Client::hold_definitions`].
    pub async fn hold_definitions(&self) -> (OwnedRwLockWriteGuard<()>, Self) {
        let (held, client) = self.client.hold_definitions().await;
        (held, Self { client, ..self.clone() })
    }

    pub(super) fn speaking(&self, dialect: Dialect) -> Self {
        let mut session = self.clone();
        session.client.dialect = dialect;
        session
    }

    fn label(&self, transport: Transport) -> String {
        format!("{transport:?} in {:?}", self.client.dialect)
    }

    pub(super) fn new_id(&self) -> u64 {
        self.ids.fetch_add(1, Relaxed)
    }

    /// A small write. Gives the position that it made.
    pub async fn touch(&self, database: &Database) -> Result<u64, Failure> {
        let first = fastrand::u64(..KEYS - 2);
        let changes = vec![Change { keys: 0..1, bytes: 40 }, Change { keys: first..first + 2, bytes: 900 }];
        self.write(database, changes, Style::Batch, Transport::Pipeline).await
    }

    pub async fn write(
        &self,
        database: &Database,
        mut changes: Vec<Change>,
        style: Style,
        transport: Transport,
    ) -> Result<u64, Failure> {
        let single = [Style::Single, Style::Blind].contains(&style);
        if single {
            changes.truncate(1);
        }
        let (op, start) = (self.new_id(), self.record.now());
        let mut stream = Stream::new(&self.client, &database.name, Source::Primary, transport);
        let mut statements = model::write(database.life, op, &changes);
        match style {
            Style::Blind => statements[0].sql = statements[0].sql.split("RETURNING").next().unwrap().into(),
            Style::WithBallast { rows } => _ = statements.splice(1..1, model::ballast(op, rows)),
            Style::Costly => statements.push(overloads::costly_query()),
            Style::Undoing => {
                let mut again = model::write(database.life, op, &[changes[0].clone(), changes[0].clone()]);
                let undone =
                    [Statement::new("SAVEPOINT s"), again.remove(1), Statement::new("ROLLBACK TO s")];
                statements.splice(1..1, undone);
            }
            _ => {}
        }
        if !single {
            statements.push(model::view(changes.last().unwrap().keys.clone(), database.known(), false));
        }
        let mut commit_sent = true;
        let answer = match style {
            Style::Single | Style::Blind => stream.run(&statements, true).await,
            Style::Batch | Style::Undoing | Style::Costly | Style::WithBallast { .. } => {
                transaction(&mut stream, statements).await
            }
            Style::Abandoned { after_us } => {
                let cut = tokio::time::timeout(
                    Duration::from_micros(after_us),
                    transaction(&mut stream, statements),
                );
                cut.await.unwrap_or_else(|_| Err(Failure::local(Failure::NO_ANSWER, "the client hung up")))
            }
            Style::Interactive { begin, think_ms, end } => {
                commit_sent = false;
                let script = Script { begin, statements, think_ms, end };
                self.converse(database, &mut stream, script, &mut commit_sent).await
            }
        };
        let result = answer.and_then(|Answer { values, header }| {
            if style == Style::Blind {
                let link = Link { position: header.expect("the pipeline has the header"), op, parent: 0 };
                return Ok(Ack { blind: true, ..Ack::new(link, header) });
            }
            let view = (!single).then(|| self.seen(database, values.last().unwrap(), None));
            Ok(Ack { seen: view.transpose()?, ..Ack::new(decode(&values[0])?, header) })
        });
        let position = result.as_ref().map(|ack| ack.link.position).map_err(Failure::clone);
        let how = format!("{style:?} {}", self.label(transport));
        self.record.add(start, database.life, What::Write { op, how, changes, commit_sent, result });
        position.inspect(|position| database.heard(*position, start))
    }

    /// Sends each change as a transaction of its own, all in one request. Some may commit and others not.
    pub async fn write_each(&self, database: &Database, changes: Vec<Change>, transport: Transport) {
        let start = self.record.now();
        let writes: Vec<_> = changes.into_iter().map(|change| (self.new_id(), vec![change])).collect();
        let statements: Vec<_> =
            writes.iter().flat_map(|(op, changes)| model::write(database.life, *op, changes)).collect();
        let stream = Stream::new(&self.client, &database.name, Source::Primary, transport);
        for ((op, changes), value) in writes.into_iter().zip(stream.run_each(&statements).await) {
            let _ = self.record_write(
                database,
                start,
                op,
                &format!("Each {}", self.label(transport)),
                changes,
                value,
            );
        }
    }

    /// Runs a transaction a statement at a time. Like a careless client, it carries on after the server has
    /// aborted the transaction, when nothing more may succeed.
    async fn converse(
        &self,
        database: &Database,
        stream: &mut Stream,
        Script { begin, statements, think_ms, end }: Script,
        commit_sent: &mut bool,
    ) -> Result<Answer, Failure> {
        // What the transaction first reads must be committed, whatever becomes of the transaction.
        let start = self.record.now();
        let opening = [Statement::new(begin), model::view(0..8, database.known(), false)];
        let opened = stream.run(&opening, false).await;
        let opened = opened.and_then(|answer| self.seen(database, &answer.values[1], answer.header));
        if let Err(failure) = self.record_read(database, start, begin.into(), Source::Primary, vec![opened]) {
            stream.close().await;
            return Err(failure);
        }
        let (mut values, mut aborted) = (Vec::new(), None);
        let count = statements.len();
        for (index, statement) in statements.into_iter().chain([Statement::new(end)]).enumerate() {
            sleep_ms(fastrand::u64(..=think_ms)).await;
            let last = index == count;
            *commit_sent = last && end == "COMMIT" && aborted.is_none();
            match (stream.run(&[statement], last).await, &aborted) {
                (Ok(_), _) if last && end != "COMMIT" => break,
                (Ok(_), Some(failure)) => {
                    let evidence = format!("statement {index} of {} succeeded after {failure:?}", count + 1);
                    self.record.broken(database.life, Promise::Atomic, evidence);
                }
                (Ok(answer), None) if last => return Ok(Answer { values, header: answer.header }),
                (Ok(answer), None) => values.extend(answer.values),
                (Err(failure), _) if failure.code == "TRANSACTION_ABORTED" => aborted = Some(failure),
                (Err(failure), _) => {
                    stream.close().await;
                    return Err(Failure { in_transaction: true, ..failure });
                }
            }
        }
        Err(aborted.unwrap_or_else(|| Failure::local(Failure::NOT_SENT, "the client rolled back")))
    }

    /// Reads some cells in one statement. Gives the position that it saw.
    pub async fn read(
        &self,
        database: &Database,
        source: Source,
        keys: Range<u64>,
        transport: Transport,
    ) -> Result<u64, Failure> {
        let start = self.record.now();
        let seen = self.view(database, source, model::view(keys, database.known(), false), transport).await;
        self.record_read(database, start, self.label(transport), source, vec![seen])
    }

    /// Reads every page, and has SQLite check them.
    pub async fn audit(&self, database: &Database, source: Source) -> Result<u64, Failure> {
        let (start, statement) = (self.record.now(), database.audit());
        let seen = self.view(database, source, statement, Transport::Pipeline).await;
        self.record_read(database, start, "audit".into(), source, vec![seen])
    }

    /// The same, of an exported file.
    pub async fn export(&self, database: &Database) -> Result<u64, Failure> {
        let (start, statement) = (self.record.now(), model::view(0..KEYS, database.known(), true));
        let seen = async {
            let (file, position) = self.client.export(&database.name).await?;
            let query = tokio::task::spawn_blocking(move || query_file(&file, position, statement));
            self.seen(database, &query.await.unwrap().map_err(malformed)?, None)
        };
        self.record_read(database, start, "export".into(), Source::Primary, vec![seen.await])
    }

    /// Reads each range on one stream, with `snapshot` in one transaction, and awaits `between` before all but the first.
    pub async fn read_several<F: Future<Output = ()>>(
        &self,
        database: &Database,
        source: Source,
        ranges: Vec<Range<u64>>,
        snapshot: bool,
        transport: Transport,
        mut between: impl FnMut() -> F,
    ) -> Result<u64, Failure> {
        let start = self.record.now();
        let mut stream = Stream::new(&self.client, &database.name, source, transport);
        let mut views: Vec<Result<Seen, Failure>> = Vec::new();
        for keys in ranges {
            let in_transaction = snapshot && !views.is_empty();
            let mut statements = vec![model::view(keys, database.known(), false)];
            match views.last() {
                None if snapshot => statements.insert(0, Statement::new("BEGIN")),
                None => {}
                Some(Ok(_)) => between().await,
                Some(Err(_)) => break,
            }
            let answer = stream.run(&statements, false).await;
            let answer = answer.map_err(|failure| Failure { in_transaction, ..failure });
            views.push(
                answer.and_then(|answer| self.seen(database, answer.values.last().unwrap(), answer.header)),
            );
        }
        let how =
            if snapshot { format!("snapshot {}", self.label(transport)) } else { What::SEPARATELY.into() };
        let position = self.record_read(database, start, how, source, views);
        stream.close().await;
        position
    }

    pub(super) async fn view(
        &self,
        database: &Database,
        source: Source,
        statement: Statement,
        transport: Transport,
    ) -> Result<Seen, Failure> {
        let answer =
            Stream::new(&self.client, &database.name, source, transport).run(&[statement], true).await?;
        self.seen(database, &answer.values[0], answer.header)
    }

    pub(super) fn seen(&self, database: &Database, json: &str, header: Option<u64>) -> Result<Seen, Failure> {
        #[derive(serde::Deserialize)]
        struct Identity {
            life: Life,
        }
        let Identity { life } = decode(json)?;
        if life != database.life {
            return Err(Failure { status: 200, ..Failure::local("", format!("{ANOTHER_LIFE}: {life}")) });
        }
        let mut seen = Seen { header, ..decode(json)? };
        let mut recorded = self.links.lock();
        seen.links.retain(|link| recorded.insert(*link));
        database.known.fetch_max(seen.position, Relaxed);
        Ok(seen)
    }

    pub(super) fn record_read(
        &self,
        database: &Database,
        start: Micros,
        how: String,
        source: Source,
        views: Vec<Result<Seen, Failure>>,
    ) -> Result<u64, Failure> {
        let failure = views.last().unwrap().as_ref().err().cloned();
        let seen: Vec<Seen> = views.into_iter().flatten().collect();
        let result = failure.clone().map_or_else(|| Ok(seen[0].position), Err);
        self.record.add(start, database.life, What::Read { how, source, seen, failure });
        if let (Ok(position), Source::Primary) = (&result, source) {
            database.heard(*position, start);
        }
        result
    }
}

struct Script {
    begin: &'static str,
    statements: Vec<Statement>,
    think_ms: u64,
    end: &'static str,
}

/// Runs the statements as one transaction, in one request.
pub(super) async fn transaction(
    stream: &mut Stream,
    mut statements: Vec<Statement>,
) -> Result<Answer, Failure> {
    statements.insert(0, Statement::new("BEGIN IMMEDIATE"));
    statements.push(Statement::new("COMMIT"));
    let Answer { values, header } = stream.run(&statements, true).await?;
    Ok(Answer { values: values[1..values.len() - 1].into(), header })
}

pub(crate) fn query_file(bytes: &[u8], position: u64, statement: Statement) -> anyhow::Result<String> {
    let dir = tempfile::tempdir()?;
    let path = dir.path().join("export.db");
    std::fs::write(&path, bytes)?;
    query_path(&path, position, statement)
}

pub(super) fn query_path(path: &Path, position: u64, statement: Statement) -> anyhow::Result<String> {
    let sql = statement.sql.replace("tidewell_position()", &position.to_string());
    let arguments = rusqlite::params_from_iter(statement.arguments.iter().map(|number| *number as i64));
    Ok(rusqlite::Connection::open(path)?.query_row(&sql, arguments, |row| row.get(0))?)
}

pub(super) fn decode<T: DeserializeOwned>(json: &str) -> Result<T, Failure> {
    serde_json::from_str(json).map_err(|error| malformed(format!("{error}: {json}")))
}

pub async fn commit(session: &Session, database: &Database, count: usize) {
    for _ in 0..count {
        patiently(|| async { session.touch(database).await.ok() }).await.expect("the database commits");
    }
}
