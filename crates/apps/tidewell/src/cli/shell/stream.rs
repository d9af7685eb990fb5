//! One libSQL stream. It uses the cursor, whose results have no size limit.
//!
//! The baton is never dropped, since the session's PRAGMAs live in it. After a request that got no whole answer, the
//! next goes on from the same baton, and the server refuses it if temporary objects have been lost.

use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use reqwest::{Method, RequestBuilder};
use serde_json::json;
use tidewell_hrana::{CursorEntry, CursorResponse, Error, Stmt, StmtResult, Value, Verb, code, from_json};
use tidewell_sql_text::{tokens, verb};
use tokio_util::sync::CancellationToken;

use crate::cli::Client;
use crate::cli::client::Refused;

const CLOSE_TIME_MAX: Duration = Duration::from_secs(10);
const CUT_SHORT: &str = "the answer was cut short";
const IN_DOUBT: &str = "it is unknown whether the transaction committed";

#[derive(Clone, Copy, PartialEq)]
enum Transaction {
    None,
    Open,
    /// One of its statements went unanswered, so it must never commit.
    Broken,
    /// The statement that was to commit it has an unknown outcome.
    InDoubt,
}

pub struct Stream {
    client: Client,
    name: String,
    replica: bool,
    baton: Option<String>,
    transaction: Transaction,
    /// How many statements are known to have committed something.
    pub commits: usize,
    /// Gives up on the statement under way.
    pub interrupt: CancellationToken,
}

struct Answer {
    baton: String,
    outcome: Result<StmtResult, Error>,
    in_transaction: bool,
}

impl Stream {
    pub fn new(client: Client, name: &str, replica: bool) -> Self {
        let (name, interrupt) = (name.into(), CancellationToken::new());
        Self { client, name, replica, baton: None, transaction: Transaction::None, commits: 0, interrupt }
    }

    pub fn in_transaction(&self) -> bool {
        self.transaction != Transaction::None
    }

    fn request(&self, endpoint: &str) -> Result<RequestBuilder> {
        let replica: &[&str] = if self.replica { &["replica"] } else { &[] };
        self.client.request(Method::POST, &[&["db", &self.name], replica, &["v3", endpoint]].concat())
    }

    pub async fn execute(&mut self, sql: &str, args: Vec<Value>) -> Result<StmtResult> {
        let (verb, before) = (verb(sql), self.transaction);
        match before {
            _ if self.interrupt.is_cancelled() => bail!("interrupted before the statement was sent"),
            _ if verb == Verb::Rollback => {}
            Transaction::Broken => bail!("not run, since the transaction can't go on: end it with ROLLBACK"),
            Transaction::InDoubt => {
                bail!("not run, since {IN_DOUBT}: enter ROLLBACK, and then read the data")
            }
            Transaction::None | Transaction::Open => {}
        }
        let may_commit =
            before == Transaction::Open && (verb == Verb::Commit || tokens(sql).accept("RELEASE"));
        let exchange = self.exchange(Stmt { sql: Some(sql.into()), args, ..Stmt::default() });
        let answer = self.interrupt.run_until_cancelled(exchange).await.context("interrupted").flatten();
        let Answer { baton, outcome, in_transaction } =
            answer.map_err(|cause| self.unanswered(cause, verb, may_commit))?;
        self.baton = Some(baton);
        let is_unknown = outcome.as_ref().is_err_and(|error| error.code == code::OUTCOME_UNKNOWN);
        self.transaction = match before {
            _ if !in_transaction => Transaction::None,
            _ if is_unknown && may_commit => Transaction::InDoubt,
            Transaction::None => Transaction::Open,
            _ => before,
        };
        let has_ended = before != Transaction::None && !in_transaction;
        match outcome {
            Ok(result) => {
                self.commits += usize::from(!in_transaction && [Verb::Write, Verb::Commit].contains(&verb));
                if before == Transaction::InDoubt {
                    eprintln!("note: {IN_DOUBT} before this ROLLBACK, which can't undo that");
                }
                Ok(result)
            }
            Err(Error { message, .. }) if has_ended && !is_unknown && before != Transaction::InDoubt => {
                bail!("{message}. The transaction has been rolled back")
            }
            Err(Error { message, code, .. })
                if [code::STREAM_EXPIRED, code::PROTOCOL_ERROR].contains(&&*code) =>
            {
                bail!("{message}. This session can't go on without its temporary objects, so start another")
            }
            Err(error) => bail!(error.message),
        }
    }

    /// Notes that a statement got no whole answer, and says what may have become of it.
    fn unanswered(&mut self, cause: anyhow::Error, verb: Verb, may_commit: bool) -> anyhow::Error {
        let may_have_run = !cause.is::<Refused>();
        if self.transaction == Transaction::Open {
            self.transaction =
                if may_commit && may_have_run { Transaction::InDoubt } else { Transaction::Broken };
        }
        match self.transaction {
            Transaction::InDoubt => anyhow!("{cause:#}; {IN_DOUBT}"),
            Transaction::Broken => anyhow!("{cause:#}; the transaction can only be rolled back"),
            _ if verb == Verb::Write && may_have_run => {
                anyhow!("{cause:#}; it is unknown whether the statement committed")
            }
            _ => cause,
        }
    }

    async fn exchange(&self, stmt: Stmt) -> Result<Answer> {
        // Just one of the last two steps runs. That shows whether a transaction is open, and that the answer is whole.
        let outside = json!({"type": "is_autocommit"});
        let probe = |condition| json!({"condition": condition, "stmt": {"sql": "SELECT 1"}});
        let steps = [json!({"stmt": stmt}), probe(json!({"type": "not", "cond": outside})), probe(outside)];
        let body = json!({"baton": self.baton, "batch": {"steps": steps}});
        let response = self.client.send(self.request("cursor")?.json(&body)).await?;
        read(&response.bytes().await.context(CUT_SHORT)?)
    }

    /// Fails if that ends a transaction, and says what became of it.
    pub async fn close(self) -> Result<()> {
        if let (Some(baton), Ok(request)) = (&self.baton, self.request("pipeline")) {
            // The server closes a forgotten stream by itself, only later.
            let close = request.json(&json!({"baton": baton, "requests": [{"type": "close"}]}));
            let _ = close.timeout(CLOSE_TIME_MAX).send().await;
        }
        match self.transaction {
            Transaction::None => Ok(()),
            Transaction::InDoubt => bail!("{IN_DOUBT}: read the data to find out"),
            _ => bail!("a transaction was left open, and has been rolled back"),
        }
    }
}

fn read(answer: &[u8]) -> Result<Answer> {
    let mut lines = answer.split(|byte| *byte == b'\n').filter(|line| !line.is_empty());
    let opening = from_json::<CursorResponse>(lines.next().context(CUT_SHORT)?).context(CUT_SHORT)?;
    let (mut result, mut failure, mut step) = (StmtResult::default(), None, 0);
    let mut has_ended = [false; 3];
    let mut end =
        |step: u32| has_ended.get_mut(step as usize).map(|it| *it = true).context("the answer is malformed");
    for line in lines {
        match from_json(line).context(CUT_SHORT)? {
            CursorEntry::StepBegin { step: 0, cols } => result.cols = cols,
            CursorEntry::StepBegin { step: probe, .. } => step = probe,
            CursorEntry::Row { row } => result.rows.extend((step == 0).then_some(row)),
            CursorEntry::StepEnd { .. } => end(step)?,
            CursorEntry::StepError { step, error } => {
                failure = failure.or((step == 0).then_some(error));
                end(step)?
            }
            CursorEntry::Error { error } => bail!(error.message),
        }
    }
    let [statement, inside, outside] = has_ended;
    ensure!(statement && (inside || outside), failure.map_or(CUT_SHORT.into(), |error| error.message));
    let baton = opening.baton.context("the server has closed the session")?;
    // A failure just after a commit is given for every later step, whatever its condition.
    Ok(Answer { baton, outcome: failure.map_or(Ok(result), Err), in_transaction: !outside })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_answer_that_stops_anywhere_before_its_end_is_refused() {
        let step = |number| {
            format!(
                "{{\"type\":\"step_begin\",\"step\":{number},\"cols\":[]}}\n{{\"type\":\"row\",\"row\":[]}}\n\
                {{\"type\":\"step_end\",\"affected_row_count\":0,\"last_insert_rowid\":null}}"
            )
        };
        for probe in [1, 2] {
            let whole = format!("{{\"baton\":\"b\",\"base_url\":null}}\n{}\n{}", step(0), step(probe));
            let answer = read(whole.as_bytes()).unwrap();
            assert_eq!((answer.in_transaction, answer.outcome.unwrap().rows.len()), (probe == 1, 1));
            for length in 0..whole.len() {
                assert!(read(&whole.as_bytes()[..length]).is_err(), "{}", &whole[..length]);
            }
        }
    }
}
