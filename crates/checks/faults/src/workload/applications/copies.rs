//! Local copies that the published clients keep of one database, while it is written, restored, vacuumed and evicted.
//!
//! After each pull the client's file is read whole, and recorded as a read at the position that the client's own files name.
//! A client that fails is started again on the same files, so a copy that is stuck breaks the promise of progress.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Context, Result};
use fastrand::Rng;
use parking_lot::Mutex;
use serde_json::Value;
use tempfile::TempDir;
use tokio::process::Command;

use super::{Application, RETRY_MS};
use crate::client::local_copy::{excuse_a_new_history, history_of};
use crate::client::malformed;
use crate::model::{self, KEYS};
use crate::promise::Promise;
use crate::record::{Failure, Source, Target, What};
use crate::sleep_ms;
use crate::workload::operator::Point;
use crate::workload::session::query_path;
use crate::workload::{Database, Family, Operator, Origin, Session, Workload};

const IDLE_TIMEOUT_MS: u64 = 400;
const HISTORY_MS: u64 = 4000;
const NODE: [&str; 2] = ["node", "replica.js"];
const PYTHON: [&str; 2] = [".venv/bin/python", "replica.py"];
/// Each has a label, a program and its script, and the script's argument.
const KINDS: [(&str, [&str; 2], &str); 4] = [
    ("@libsql/client", NODE, "libsql"),
    ("Python libsql", PYTHON, "libsql"),
    ("@tursodatabase/sync", NODE, "turso"),
    ("pyturso", PYTHON, "turso"),
];

struct Follower {
    session: Session,
    database: Arc<Database>,
    label: &'static str,
    command: Command,
    application: Option<Application>,
    /// Absent until a pull has succeeded.
    folder: Option<TempDir>,
    /// The database's, just before the folder was made.
    history: String,
}

impl Workload {
    /// `scripts` is a copy of `clients/sync` with its packages installed.
    pub(super) async fn add_published_copies(&mut self, scripts: &Path, mut rng: Rng) -> Result<()> {
        let mut operator = Operator::new(self.session.clone(), IDLE_TIMEOUT_MS, HISTORY_MS);
        operator.suits_libsql = true;
        let name = format!("c{:x}", fastrand::u32(..));
        let database = operator.create(&name, Origin::Empty).await.context("a create failed")?;
        let token =
            self.session.issue(&format!("databases/{name}/tokens")).await.context("no token was issued")?;
        self.resting.push(Arc::new(Mutex::new(Family { live: vec![database.clone()], ..Family::default() })));
        let gateways = self.session.client.gateways().to_vec();
        for ((label, [program, script], kind), gateway) in KINDS.into_iter().zip(gateways.iter().cycle()) {
            let mut command =
                Command::new(if program == NODE[0] { PathBuf::from(program) } else { scripts.join(program) });
            command.arg(scripts.join(script)).arg(kind).env("DATABASE_TOKEN", &token);
            command.env("DATABASE_URL", format!("{}/db/{name}", gateway.trim_end_matches('/')));
            let (session, database) = (self.session.clone(), database.clone());
            self.keep_following(
                Follower {
                    session,
                    database,
                    label,
                    command,
                    application: None,
                    folder: None,
                    history: String::new(),
                },
                gateway,
                rng.fork(),
            );
        }
        let stop = self.stop.clone();
        self.spawn(async move {
            while !stop.is_cancelled() {
                change(&mut operator, &database, &mut rng).await;
            }
        });
        Ok(())
    }

    fn keep_following(&mut self, mut follower: Follower, gateway: &str, mut rng: Rng) {
        let (stop, pulls) = (self.stop.clone(), self.enlist(gateway, &follower.database));
        self.spawn(async move {
            while !stop.is_cancelled() {
                match follower.pull().await {
                    Ok(pulled) => _ = pulls.fetch_add(pulled.into(), Relaxed),
                    Err(error) => {
                        let evidence = format!("{} stopped: {error:#}", follower.label);
                        return follower.session.record.broken(
                            follower.database.life,
                            Promise::Progress,
                            evidence,
                        );
                    }
                }
                // Some pauses outlast the history window.
                sleep_ms(RETRY_MS + (rng.f64().powi(16) * 6000.0) as u64).await;
            }
        });
    }
}

async fn change(operator: &mut Operator, database: &Database, rng: &mut Rng) {
    for _ in 0..rng.u8(1..40) {
        if operator.session.touch(database).await.is_err() {
            break;
        }
    }
    match (rng.u8(..6), database.past().iter().nth_back(rng.usize(..4))) {
        (0 | 1, Some(&(position, since))) => {
            operator.restore(database, Point { target: Target::Position(position), since }).await;
        }
        (2, _) => operator.vacuum(database).await,
        (3, _) => _ = operator.session.suspend(database, rng.bool()).await,
        _ => {}
    }
    sleep_ms(rng.u64(RETRY_MS..800)).await;
}

/// A client shows an error only as text. A fault may cause a refusal or a broken connection, and nothing else.
fn interpret(text: &str) -> Failure {
    let refusals = ["UNAVAILABLE", "OVERLOADED"];
    // libSQL tries gRPC if its first request is refused.
    let libsqls = [
        "HttpDispatch",
        "HttpBody",
        "http dispatch error",
        "body error",
        "hyper::Error",
        "connection closed",
        "PrimaryHandshakeTimeout",
    ];
    let tursos = [
        "fetch failed",
        "terminated",
        "IncompleteRead",
        "http error",
        "no header returned",
        "Remote end closed",
        "Connection refused",
        "Connection reset",
        "Broken pipe",
    ];
    let code = match refusals.iter().chain(&libsqls).chain(&tursos).any(|words| text.contains(words)) {
        _ if text.contains("START_AFRESH") => "START_AFRESH",
        true => Failure::NO_ANSWER,
        false => "an unknown error",
    };
    Failure::local(code, text)
}

impl Follower {
    /// Says whether it succeeded.
    async fn pull(&mut self) -> Result<bool> {
        let is_new = self.folder.is_none();
        let folder = self.folder.take().map_or_else(TempDir::new, Ok)?;
        let spawn = || Application::start(self.label, self.command.current_dir(&folder));
        let mut application = self.application.take().map_or_else(spawn, Ok)?;
        let (session, database) = (&self.session, &self.database);
        if is_new {
            let Ok(history) = history_of(&session.client, &database.name).await else { return Ok(false) };
            self.history = history;
        }
        let (start, statement) = (session.record.now(), model::view(0..KEYS, database.known(), true));
        let seen = match application.ask("pull").await? {
            Value::String(text) if self.label.contains("libsql") => {
                Err(excuse_a_new_history(&session.client, &database.name, &self.history, interpret(&text))
                    .await)
            }
            Value::String(text) => Err(interpret(&text)),
            _ => {
                // The client holds locks on its own files.
                let twin = TempDir::new()?;
                for name in ["local.db", "local.db-wal", "local.db-info"] {
                    tokio::fs::copy(folder.path().join(name), twin.path().join(name)).await?;
                }
                let query =
                    move || query_path(&twin.path().join("local.db"), position_in(twin.path())?, statement);
                let json = tokio::task::spawn_blocking(query).await?.map_err(malformed);
                json.and_then(|json| session.seen(database, &json, None))
            }
        };
        let how = format!("{} through {}", What::PULL, self.label);
        let failure = session.record_read(database, start, how, Source::Primary, vec![seen]).err();
        self.application = failure.is_none().then_some(application);
        self.folder =
            failure.as_ref().is_none_or(|it| !is_new && it.code != Failure::TOO_OLD).then_some(folder);
        Ok(failure.is_none())
    }
}

/// It asks no server, so every pull that succeeds is checked, even if its stop or its history has gone since.
fn position_in(folder: &Path) -> Result<u64> {
    let notes: Value = serde_json::from_slice(&std::fs::read(folder.join("local.db-info"))?)?;
    if notes["generation"].is_u64() {
        // A write notes its position in the journal. Any other commit changes page 1, whose schema version then has it.
        let sql = "SELECT max(schema_version - 1, (SELECT ifnull(max(position), 0) FROM journal)) FROM pragma_schema_version";
        let file = rusqlite::Connection::open(folder.join("local.db"))?;
        return Ok(file.query_row(sql, [], |row| row.get::<_, i64>(0))? as u64);
    }
    let position = notes["synced_revision"]["revision"].as_str().and_then(|it| it.split('.').nth(2));
    Ok(position.with_context(|| format!("{notes} names no position"))?.parse()?)
}
