//! Transactions through the published clients, which keep streams, roll back and reconnect in ways of their own.
//!
//! Each application is a process with one database and one gateway. It reads a line of JSON for each statement, and `null`
//! for the commit, and answers each with `{"Ok": VALUE}` or `{"Err": TEXT}`. After an error it has done what its client does to
//! end a transaction, and the next statement begins the next try. Each try is a write of its own in the record.

mod copies;

use std::fmt::Display;
use std::path::Path;
use std::process::Stdio;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Context, Result};
use fastrand::Rng;
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader, Lines};
use tokio::process::{Child, ChildStdout, Command};

use super::session::decode;
use super::{Database, Family, Operator, Origin, Session, Workload};
use crate::model::{self, Change};
use crate::promise::Promise;
use crate::record::{Ack, Failure, What};
use crate::{PATIENCE, patiently, sleep_ms};

/// Few, so that every transaction reads back whatever an earlier try may have left.
const KEYS: u64 = 16;
/// Long beside the gap between transactions, so that a fault nearly always finds one open.
const THINK_MS_MAX: u64 = 200;
const RETRY_MS: u64 = 100;
/// With these words, Tidewell's driver for JavaScript promises that a write is absent.
const UNSENT: &str = "so nothing was sent";

const PYTHON: [&str; 3] = ["python/.venv/bin/python", "-c", include_str!("with_db.py")];
const NODE: [&str; 4] = ["node", "--input-type=module", "-e", include_str!("transaction.js")];
const PYTHON_PACKAGE: [&str; 2] = ["-c", include_str!("with_package.py")];
const NODE_PACKAGE: [&str; 3] = ["--input-type=module", "-e", include_str!("package.js")];

pub(super) struct Application {
    label: &'static str,
    child: Child,
    output: Lines<BufReader<ChildStdout>>,
}

/// An application or a follower, which knows only one gateway.
pub(super) struct Running {
    gateway: String,
    database: Arc<Database>,
    successes: Arc<AtomicU64>,
}

impl Workload {
    /// Adds an application for each client on each gateway. `clients` is a copy of `clients/` with its packages installed.
    pub async fn with_applications(mut self, clients: Option<&Path>, seed: u64) -> Result<Self> {
        let Some(clients) = clients else { return Ok(self) };
        let (clients, mut rng) = (std::path::absolute(clients)?, Rng::with_seed(seed.rotate_left(16)));
        let python = clients.join(PYTHON[0]);
        let kinds = [
            ("Python libsql", "http", &*python, &PYTHON[1..]),
            ("@libsql/client", "http", Path::new(NODE[0]), &NODE[1..]),
            ("@libsql/client on a WebSocket", "ws", Path::new(NODE[0]), &NODE[1..]),
            ("Python tidewell", "http", &*python, &PYTHON_PACKAGE[..]),
            ("@tidewell/client", "http", Path::new(NODE[0]), &NODE_PACKAGE[..]),
        ];
        let family = Arc::<Mutex<Family>>::default();
        let mut operator = Operator::new(self.session.clone(), 600_000, 1000);
        for gateway in &self.session.client.gateways().to_vec() {
            for (label, scheme, program, arguments) in kinds {
                let name = format!("a{:x}", fastrand::u32(..));
                let database = operator.create(&name, Origin::Empty).await.context("a create failed")?;
                let token = self.session.issue(&format!("databases/{name}/tokens")).await;
                let url = format!("{}/db/{name}/", gateway.trim_end_matches('/')).replacen("http", scheme, 1);
                let mut command = Command::new(program);
                command.args(arguments).current_dir(clients.join("node"));
                command.env("DATABASE_URL", url).env("DATABASE_TOKEN", token.context("no token was issued")?);
                family.lock().live.push(database.clone());
                self.keep_running(Application::start(label, &mut command)?, gateway, database, rng.fork());
            }
        }
        self.resting.push(family);
        self.add_published_copies(&clients.join("sync"), rng).await?;
        Ok(self)
    }

    /// Gives the count of its commits or pulls.
    fn enlist(&mut self, gateway: &str, database: &Arc<Database>) -> Arc<AtomicU64> {
        let (gateway, database, successes) =
            (gateway.to_owned(), database.clone(), Arc::<AtomicU64>::default());
        self.applications.push(Running { gateway, database, successes: successes.clone() });
        successes
    }

    fn keep_running(
        &mut self,
        mut application: Application,
        gateway: &str,
        database: Arc<Database>,
        mut rng: Rng,
    ) {
        let (session, stop, commits) =
            (self.session.clone(), self.stop.clone(), self.enlist(gateway, &database));
        self.spawn(async move {
            while !stop.is_cancelled() {
                match application.transact(&session, &database, rng.fork()).await {
                    Ok(true) => _ = commits.fetch_add(1, Relaxed),
                    Ok(false) => sleep_ms(RETRY_MS).await,
                    Err(error) => {
                        let evidence = format!("{} stopped: {error:#}", application.label);
                        return session.record.broken(database.life, Promise::Progress, evidence);
                    }
                }
            }
        });
    }

    /// Requires one more commit or pull of each application.
    pub async fn require_applications(&self) -> bool {
        self.require_applications_of(&self.session).await
    }

    /// The same, of those that use that session's gateways.
    pub(super) async fn require_applications_of(&self, session: &Session) -> bool {
        let commit = async |Running { database, successes, .. }: &Running| {
            let before = successes.load(Relaxed);
            let done = patiently(|| async { (successes.load(Relaxed) > before).then_some(()) });
            self.session.require(database, "an application's commit or pull", done.await)
        };
        let reached = self.applications.iter().filter(|it| session.client.gateways().contains(&it.gateway));
        futures::future::join_all(reached.map(commit)).await.into_iter().all(|done| done)
    }
}

impl Application {
    fn start(label: &'static str, command: &mut Command) -> Result<Self> {
        let child = command.kill_on_drop(true).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn();
        let mut child = child
            .with_context(|| format!("can't start {label} with {:?}", command.as_std().get_program()))?;
        Ok(Self { label, output: BufReader::new(child.stdout.take().unwrap()).lines(), child })
    }

    /// Makes one try, and says whether its commit was acknowledged.
    async fn transact(&mut self, session: &Session, database: &Database, mut rng: Rng) -> Result<bool> {
        let change = |first| Change { keys: first..first + 1, bytes: 40 };
        let changes: Vec<_> = (0..rng.u8(2..5)).map(|_| change(rng.u64(..KEYS))).collect();
        let (op, start) = (session.new_id(), session.record.now());
        // The journal's row comes last. Its key would otherwise stop a second try from joining the first.
        let mut journal_first = changes.clone();
        journal_first.rotate_right(1);
        let mut statements = model::write(database.life, op, &journal_first);
        statements.rotate_left(1);
        statements.push(model::view(0..KEYS, database.known(), false));

        let lines = statements
            .iter()
            .map(|statement| json!({"sql": statement.sql, "arguments": statement.arguments}));
        let (mut values, mut commit_sent, mut failure) = (Vec::new(), false, None);
        for line in lines.chain([Value::Null]) {
            if !values.is_empty() {
                sleep_ms(rng.u64(..THINK_MS_MAX)).await;
            }
            commit_sent = line.is_null();
            match self.ask::<Result<String, String>>(line).await? {
                Ok(value) => values.push(value),
                Err(text) => {
                    commit_sent &= !text.contains(UNSENT);
                    failure = Some(interpret(&text));
                    break;
                }
            }
        }
        let result = failure.map_or(Ok(()), Err).and_then(|()| {
            let [.., link, view, _] = &values[..] else { unreachable!("each line has its answer") };
            let ack = Ack::new(decode(link)?, None);
            Ok(Ack { seen: Some(session.seen(database, view, None)?), ..ack })
        });
        let (how, acknowledged) = (format!("{}{}", What::THROUGH, self.label), result.is_ok());
        session.record.add(start, database.life, What::Write { op, how, changes, commit_sent, result });
        Ok(acknowledged)
    }

    async fn ask<T: DeserializeOwned>(&mut self, line: impl Display) -> Result<T> {
        self.child.stdin.as_mut().unwrap().write_all(format!("{line}\n").as_bytes()).await?;
        let answer = tokio::time::timeout(PATIENCE, self.output.next_line()).await??;
        Ok(serde_json::from_str(&answer.context("its process ended")?)?)
    }
}

/// A client shows an error only as text, with the server's code somewhere in it if the server answered.
fn interpret(text: &str) -> Failure {
    let codes = ["TRANSACTION_ABORTED", "OUTCOME_UNKNOWN", "OVERLOADED", "UNAVAILABLE", "SQLITE_BUSY"];
    let network = [
        "http error",
        "fetch failed",
        "terminated",
        "by a network error",
        "HRANA_WEBSOCKET_ERROR",
        "HRANA_CLOSED_ERROR",
    ];
    // The serverless driver drops the body of a refusal.
    let bare = ["HTTP error! status: 429", "HTTP error! status: 503"];
    // Tidewell's driver gives codes of its own to a request that it couldn't send, or that got no answer.
    let is_drivers = [UNSENT, "this request with no answer"].iter().any(|it| text.contains(it));
    let code = match codes.into_iter().find(|code| text.contains(code)).filter(|_| !is_drivers) {
        Some(code) => code,
        None if is_drivers || network.iter().chain(&bare).any(|words| text.contains(words)) => {
            return Failure::local(Failure::NO_ANSWER, text);
        }
        None => "an unknown error",
    };
    // A refusal's message ends with its time to retry.
    let message = text.rfind(" ms").map_or(text, |end| &text[..end + " ms".len()]);
    Failure { status: 200, ..Failure::local(code, message) }
}
