//! Transactions over libSQL's JSON pipeline. Each one opens and closes a stream, as `@libsql/client` does.
//! A refusal is retried after its hint, and so is an unknown outcome, which the answer then counts.

mod stream;

use std::{
    borrow::Cow,
    io::Write,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, anyhow};
use base64::{Engine, engine::general_purpose::STANDARD_NO_PAD as BASE64};
use serde::Deserialize;

pub use self::stream::Stream;
use super::{
    Answer, Opening, Outcome, Session, Statement, Value,
    http::{Broken, Pool},
};
use crate::report::Waits;

/// A request with no answer after this long, retries included, is a failure.
const PATIENCE: Duration = Duration::from_secs(300);
const PAUSE_WITHOUT_HINT: Duration = Duration::from_millis(20);

/// What a client that expects refusals does about them.
#[derive(Clone)]
pub struct Refusals {
    /// How long each refused attempt took.
    pub waits: Waits,
    /// From then on it fails with [`GaveUp`].
    pub retry_until: Instant,
}

#[derive(Debug, thiserror::Error)]
#[error("refused, and not tried again")]
pub struct GaveUp;

#[derive(Debug, thiserror::Error)]
#[error("after a try whose outcome was unknown")]
pub struct AfterDoubt;

#[derive(Clone)]
pub struct Database {
    pub name: Arc<str>,
    path: Arc<str>,
    pool: Arc<Pool>,
    /// In place of the admin's.
    token: Option<Arc<str>>,
    patience: Duration,
    refusals: Option<Refusals>,
    opening: Opening,
}

enum Failure {
    Refused(String),
    Conflict(String),
    Unknown(String),
    Fatal(anyhow::Error),
}

impl Database {
    pub fn primary(pool: &Arc<Pool>, name: &str) -> Self {
        Self {
            name: name.into(),
            path: format!("/db/{name}/v2/pipeline").into(),
            pool: pool.clone(),
            token: None,
            patience: PATIENCE,
            refusals: None,
            opening: Opening { sql: "BEGIN IMMEDIATE", is_joined: false },
        }
    }

    pub fn with_token(self, token: Arc<str>) -> Self {
        Self { token: Some(token), ..self }
    }

    pub fn with_patience(&self, patience: Duration) -> Self {
        Self { patience, ..self.clone() }
    }

    pub fn with_refusals(&self, refusals: Refusals) -> Self {
        Self { refusals: Some(refusals), ..self.clone() }
    }

    pub fn with_opening(self, opening: Opening) -> Self {
        Self { opening, ..self }
    }

    pub fn replica(&self) -> Self {
        Self { path: format!("/db/{}/replica/v2/pipeline", self.name).into(), ..self.clone() }
    }

    pub async fn execute(&self, statement: Statement) -> Result<Answer> {
        self.transact(&[statement]).await
    }

    pub async fn transact(&self, statements: &[Statement]) -> Result<Answer> {
        let body = match statements {
            [only] => pipeline(None, true, |out| write_execute(out, only)),
            _ => pipeline(None, true, |out| write_transaction(out, statements)),
        };
        self.retry(|| async {
            let (_, mut answer) = self.send(&body).await?;
            if statements.len() > 1 {
                // Only BEGIN and COMMIT stand around the caller's statements.
                expect_count(&answer, statements.len() + 2)?;
                answer.outcomes.pop();
                answer.outcomes.remove(0);
            }
            expect_count(&answer, statements.len()).map(|()| answer)
        })
        .await
    }

    async fn attempt_stepwise(
        &self,
        mut baton: Option<String>,
        statements: &[Statement],
    ) -> Result<Answer, Failure> {
        let mut outcomes = Vec::new();
        for trip in self.opening.round_trips(statements) {
            let body = pipeline(baton.as_deref(), false, |out| {
                for statement in &*trip {
                    write_execute(out, statement);
                    out.push(b',');
                }
                out.pop();
            });
            let (next, answer) = self.send(&body).await?;
            expect_count(&answer, trip.len())?;
            outcomes.extend(answer.outcomes);
            baton = next;
        }
        outcomes.remove(0);
        let commit = Statement::new("COMMIT", []);
        let (_, end) =
            self.send(&pipeline(baton.as_deref(), true, |out| write_execute(out, &commit))).await?;
        Ok(Answer { outcomes, ..end })
    }

    async fn retry<F>(&self, attempt: impl Fn() -> F) -> Result<Answer>
    where
        F: Future<Output = Result<Answer, Failure>>,
    {
        let (mut unknown_attempts, mut conflicts, mut reason) = (0, 0, String::new());
        let attempts = async {
            loop {
                let sent = Instant::now();
                reason = match attempt().await {
                    Ok(answer) => return Ok(Answer { unknown_attempts, conflicts, ..answer }),
                    Err(Failure::Fatal(error)) if unknown_attempts > 0 => {
                        return Err(error.context(AfterDoubt));
                    }
                    Err(Failure::Fatal(error)) => return Err(error),
                    Err(Failure::Conflict(why)) => {
                        (conflicts, reason) = (conflicts + 1, why);
                        continue;
                    }
                    Err(Failure::Refused(reason)) => {
                        self.refusals.iter().for_each(|refusals| refusals.waits.record(sent.elapsed()));
                        reason
                    }
                    Err(Failure::Unknown(reason)) => {
                        unknown_attempts += 1;
                        reason
                    }
                };
                tokio::time::sleep(retry_hint(&reason).unwrap_or(PAUSE_WITHOUT_HINT)).await;
                if self.refusals.as_ref().is_some_and(|refusals| Instant::now() > refusals.retry_until) {
                    return Err(GaveUp.into());
                }
            }
        };
        let result = tokio::time::timeout(self.patience, attempts).await;
        result
            .unwrap_or_else(|_| Err(anyhow!("no answer in {:?}. {reason}", self.patience)))
            .with_context(|| format!("database {}", self.name))
    }

    /// Sends one pipeline, and gives its baton and results.
    async fn send(&self, body: &[u8]) -> Result<(Option<String>, Answer), Failure> {
        let response =
            self.pool.post(&self.path, self.token.as_deref(), body).await.map_err(|broken| match broken {
                Broken::NotSent(error) => Failure::Refused(error.to_string()),
                Broken::NoAnswer(error) => Failure::Unknown(error.to_string()),
            })?;
        let malformed = |error: serde_json::Error| {
            Failure::Fatal(anyhow!("malformed answer with status {}: {error}", response.status))
        };
        if response.status != 200 {
            return Err(serde_json::from_slice::<Error>(&response.body).map_or_else(malformed, Failure::from));
        }
        let reply: Reply = serde_json::from_slice(&response.body).map_err(malformed)?;
        let mut outcomes = Vec::new();
        for entry in reply.results {
            let result = entry.response.and_then(|response| response.result);
            if let Some(failure) = entry.error.map(Failure::from) {
                // Its transaction is still open, and would hold a place on the server.
                if let (Failure::Conflict(_), Some(baton)) = (&failure, &reply.baton) {
                    let rollback = |out: &mut Vec<u8>| write_execute(out, &Statement::new("ROLLBACK", []));
                    _ = self
                        .pool
                        .post(&self.path, self.token.as_deref(), &pipeline(Some(baton), true, rollback))
                        .await;
                }
                return Err(failure);
            }
            result.map_or(Ok(()), |result| result.collect_into(&mut outcomes))?;
        }
        let position = response.position.context("no Tidewell-Position header").map_err(Failure::Fatal)?;
        Ok((reply.baton, Answer { outcomes, position, ..Answer::default() }))
    }
}

impl Session for Database {
    async fn run(&mut self, statements: &[Statement]) -> Result<Answer> {
        self.transact(statements).await
    }

    async fn run_stepwise(&mut self, statements: &[Statement]) -> Result<Answer> {
        self.retry(|| self.attempt_stepwise(None, statements)).await
    }
}

fn expect_count(answer: &Answer, count: usize) -> Result<(), Failure> {
    match answer.outcomes.len() {
        got if got == count => Ok(()),
        got => Err(Failure::Fatal(anyhow!("wrong answer: {got} results for {count} statements"))),
    }
}

fn retry_hint(message: &str) -> Option<Duration> {
    let (_, hint) = message.rsplit_once("retry after ")?;
    hint.strip_suffix(" ms")?.parse().ok().map(Duration::from_millis)
}

// Requests are written straight to bytes: the generator shares its cores with what it measures.

macro_rules! put {
    ($out:expr, $($format:tt)*) => { write!($out, $($format)*).expect("a vector takes any bytes") };
}

fn write_json(out: &mut Vec<u8>, value: impl serde::Serialize) {
    serde_json::to_writer(out, &value).expect("a vector takes any bytes");
}

fn pipeline(baton: Option<&str>, close: bool, request: impl FnOnce(&mut Vec<u8>)) -> Vec<u8> {
    let mut out = Vec::with_capacity(512);
    put!(out, r#"{{"baton":"#);
    write_json(&mut out, baton);
    put!(out, r#","requests":["#);
    request(&mut out);
    put!(out, "{}]}}", if close { r#",{"type":"close"}"# } else { "" });
    out
}

fn write_execute(out: &mut Vec<u8>, statement: &Statement) {
    put!(out, r#"{{"type":"execute","stmt":"#);
    write_statement(out, statement);
    out.push(b'}');
}

fn write_transaction(out: &mut Vec<u8>, statements: &[Statement]) {
    put!(out, r#"{{"type":"batch","batch":{{"steps":[{{"stmt":{{"sql":"BEGIN IMMEDIATE"}}}}"#);
    for (previous, statement) in statements.iter().chain([&Statement::new("COMMIT", [])]).enumerate() {
        put!(out, r#",{{"condition":{{"type":"ok","step":{previous}}},"stmt":"#);
        write_statement(out, statement);
        out.push(b'}');
    }
    let commit = statements.len() + 1;
    put!(out, r#",{{"condition":{{"type":"not","cond":{{"type":"ok","step":{commit}}}}},"#);
    put!(out, r#""stmt":{{"sql":"ROLLBACK"}}}}]}}}}"#);
}

pub(super) fn write_statement(out: &mut Vec<u8>, statement: &Statement) {
    put!(out, r#"{{"sql":"#);
    write_json(out, &statement.sql);
    put!(out, r#","args":["#);
    for (index, value) in statement.args.iter().enumerate() {
        if index > 0 {
            out.push(b',');
        }
        match value {
            Value::Null => put!(out, r#"{{"type":"null""#),
            Value::Integer(number) => put!(out, r#"{{"type":"integer","value":"{number}""#),
            Value::Blob(bytes) => put!(out, r#"{{"type":"blob","base64":"{}""#, BASE64.encode(bytes)),
            Value::Text(text) => {
                put!(out, r#"{{"type":"text","value":"#);
                write_json(out, text);
            }
        }
        out.push(b'}');
    }
    put!(out, "]}}");
}

#[derive(Deserialize)]
struct Reply<'a> {
    baton: Option<String>,
    #[serde(borrow)]
    results: Vec<Entry<'a>>,
}

#[derive(Deserialize)]
struct Entry<'a> {
    #[serde(borrow)]
    response: Option<EntryResponse<'a>>,
    error: Option<Error>,
}

#[derive(Deserialize)]
struct EntryResponse<'a> {
    #[serde(borrow)]
    result: Option<Results<'a>>,
}

/// A statement's result, or a batch's.
#[derive(Deserialize, Default)]
#[serde(default)]
struct Results<'a> {
    #[serde(borrow)]
    rows: Vec<Vec<Cell<'a>>>,
    affected_row_count: u64,
    #[serde(borrow)]
    step_results: Option<Vec<Option<Results<'a>>>>,
    step_errors: Vec<Option<Error>>,
}

impl Results<'_> {
    fn collect_into(self, outcomes: &mut Vec<Outcome>) -> Result<(), Failure> {
        self.step_errors.into_iter().flatten().next().map_or(Ok(()), Err)?;
        if let Some(steps) = self.step_results {
            return steps.into_iter().flatten().try_for_each(|step| step.collect_into(outcomes));
        }
        let rows = self.rows.into_iter().map(|row| row.into_iter().map(Cell::decode).collect());
        let rows = rows.collect::<Result<_>>().map_err(Failure::Fatal)?;
        outcomes.push(Outcome { rows, changed: self.affected_row_count });
        Ok(())
    }
}

#[derive(Deserialize)]
pub(super) struct Cell<'a> {
    r#type: &'a str,
    #[serde(borrow, default, alias = "base64")]
    value: Cow<'a, str>,
}

impl Cell<'_> {
    pub fn decode(self) -> Result<Value> {
        Ok(match self.r#type {
            "integer" => Value::Integer(self.value.parse()?),
            "text" => Value::Text(self.value.into_owned()),
            "blob" => Value::Blob(BASE64.decode(self.value.trim_end_matches('='))?),
            _ => Value::Null,
        })
    }
}

#[derive(Deserialize)]
struct Error {
    code: String,
    extended_code: Option<String>,
    message: String,
}

impl From<Error> for Failure {
    fn from(Error { code, extended_code, message }: Error) -> Self {
        match code.as_str() {
            _ if extended_code.as_deref() == Some("SQLITE_BUSY_SNAPSHOT") => Self::Conflict(message),
            "OVERLOADED" | "UNAVAILABLE" | "TRANSACTION_ABORTED" | "SQLITE_BUSY" => Self::Refused(message),
            "OUTCOME_UNKNOWN" => Self::Unknown(message),
            _ => Self::Fatal(anyhow!("{code}: {message}")),
        }
    }
}
