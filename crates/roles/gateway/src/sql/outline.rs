//! The results of a request that failed as a whole, and where they leave its stream.

use serde::de::value::StringDeserializer;
use serde::{Deserialize, Deserializer};
use tidewell_engine::{script_verb, verb};
use tidewell_hrana::{
    BatchResult, ConditionKind, DescribeResult, Dialect, Error, Event, Manner, Remains, RequestKind as Kind,
    Ruling, StmtResult, StreamRequest, StreamResponse, StreamResult, StreamState, Verb, refuse_to_close,
};

/// As much of a request as its answer depends on. That can often be read when the whole is malformed.
#[derive(Default, Deserialize)]
pub struct Outline {
    requests: Option<Vec<Request>>,
    batch: Option<Batch>,
}

#[derive(Deserialize)]
pub struct Request {
    #[serde(rename = "type", deserialize_with = "if_known")]
    kind: Option<Kind>,
    #[serde(default)]
    stmt: Stmt,
    #[serde(default, deserialize_with = "of_script")]
    sql: Option<Verb>,
    batch: Option<Batch>,
}

#[derive(Deserialize)]
struct Batch {
    steps: Vec<Step>,
}

#[derive(Deserialize)]
struct Step {
    condition: Option<Condition>,
    stmt: Stmt,
}

/// A stored text isn't looked up. To take it for a write is always safe.
#[derive(Default, Deserialize)]
struct Stmt {
    #[serde(default, deserialize_with = "of_statement")]
    sql: Option<Verb>,
}

#[derive(Deserialize)]
struct Condition {
    #[serde(rename = "type", deserialize_with = "if_known")]
    kind: Option<ConditionKind>,
    cond: Option<Box<Condition>>,
}

fn if_known<'de, D: Deserializer<'de>, T: Deserialize<'de>>(from: D) -> Result<Option<T>, D::Error> {
    Ok(T::deserialize(StringDeserializer::<D::Error>::new(String::deserialize(from)?)).ok())
}

fn of_statement<'de, D: Deserializer<'de>>(from: D) -> Result<Option<Verb>, D::Error> {
    Ok(Option::<String>::deserialize(from)?.as_deref().map(verb))
}

fn of_script<'de, D: Deserializer<'de>>(from: D) -> Result<Option<Verb>, D::Error> {
    Ok(Option::<String>::deserialize(from)?.as_deref().map(script_verb))
}

impl From<&StreamRequest> for Request {
    fn from(request: &StreamRequest) -> Self {
        let other = Self { kind: None, stmt: Stmt::default(), sql: None, batch: None };
        match request {
            StreamRequest::Execute { stmt } => Self { kind: Some(Kind::Execute), stmt: stmt.into(), ..other },
            StreamRequest::Batch { batch } => batch.into(),
            StreamRequest::Sequence { sql, .. } => {
                Self { kind: Some(Kind::Sequence), sql: sql.as_deref().map(script_verb), ..other }
            }
            _ => other,
        }
    }
}

impl From<&tidewell_hrana::Batch> for Request {
    fn from(batch: &tidewell_hrana::Batch) -> Self {
        let steps = batch.steps.iter().map(|step| Step {
            condition: step.condition.as_ref().map(|_| Condition { kind: None, cond: None }),
            stmt: (&step.stmt).into(),
        });
        Self {
            kind: Some(Kind::Batch),
            stmt: Stmt::default(),
            sql: None,
            batch: Some(Batch { steps: steps.collect() }),
        }
    }
}

impl From<&tidewell_hrana::Stmt> for Stmt {
    fn from(stmt: &tidewell_hrana::Stmt) -> Self {
        Self { sql: stmt.sql.as_deref().map(verb) }
    }
}

impl Outline {
    pub fn closes(&self) -> bool {
        self.requests.iter().flatten().last().is_some_and(|request| request.kind == Some(Kind::Close))
    }

    pub fn has_commit(&self) -> bool {
        let requests = self.requests.iter().flatten().filter(|request| request.kind != Some(Kind::Describe));
        let batches = requests.clone().map(|request| &request.batch).chain([&self.batch]).flatten();
        let steps = batches.flat_map(|batch| &batch.steps).map(|step| step.stmt.sql);
        requests
            .flat_map(|request| [request.stmt.sql, request.sql])
            .chain(steps)
            .any(|verb| verb == Some(Verb::Commit))
    }

    pub fn errors_max(&self) -> usize {
        let steps = |batch: &Option<Batch>| 1 + batch.as_ref().map_or(0, |batch| batch.steps.len());
        steps(&self.batch)
            + self.requests.iter().flatten().map(|request| steps(&request.batch)).sum::<usize>()
    }
}

impl Condition {
    /// `None` if it depends on other steps, which may have run unseen.
    fn holds(&self, is_autocommit: bool) -> Option<bool> {
        match self.kind? {
            ConditionKind::IsAutocommit => Some(is_autocommit),
            ConditionKind::Not => self.cond.as_ref()?.holds(is_autocommit).map(|holds| !holds),
            _ => None,
        }
    }
}

/// Takes a stream through the statements of a failed request.
pub struct Walk<'a> {
    pub state: StreamState,
    dialect: Dialect,
    error: &'a Error,
    /// The client may decide what becomes of the transaction. Otherwise not even its `ROLLBACK` succeeds.
    has_say: bool,
    /// Whether the first statement succeeded, which only a `ROLLBACK` can.
    first: Option<bool>,
}

impl<'a> Walk<'a> {
    pub fn new(state: StreamState, manner: Manner, error: &'a Error, has_say: bool) -> Self {
        let Manner { dialect, expects_transaction, .. } = manner;
        Self {
            state: state.step(dialect, Event::Request { expects_transaction }).0,
            dialect,
            error,
            has_say,
            first: None,
        }
    }

    /// A pipeline's results, and whether its stream is closed.
    pub fn pipeline(&mut self, outline: &Outline) -> (Vec<StreamResult>, bool) {
        let Some(requests) = &outline.requests else { return (vec![Err(self.error.clone()).into()], false) };
        let before = self.state;
        let mut results: Vec<StreamResult> = requests.iter().map(|it| self.request(it).into()).collect();
        if let [
            _,
            ..,
            Request { kind: Some(Kind::GetAutocommit), .. },
            Request { kind: Some(Kind::Close), .. },
        ] = &requests[..]
        {
            if before.standing.in_transaction() && self.first == Some(false) {
                refuse_to_close(&mut results, self.error);
                self.state = before;
                return (results, false);
            }
            results[requests.len() - 2] = Ok(StreamResponse::GetAutocommit { is_autocommit: true }).into();
        }
        (results, outline.closes())
    }

    /// The outcome of each of a cursor's steps that isn't skipped.
    pub fn cursor(&mut self, outline: &Outline) -> Vec<(u32, Result<StmtResult, Error>)> {
        let Some(batch) = &outline.batch else { return vec![(0, Err(self.error.clone()))] };
        (0..).zip(&batch.steps).filter_map(|(index, step)| Some((index, self.step(step)?))).collect()
    }

    pub fn request(&mut self, request: &Request) -> Result<StreamResponse, Error> {
        Ok(match (request.kind, &request.batch) {
            (Some(Kind::Execute), _) => StreamResponse::Execute { result: self.statement(request.stmt.sql)? },
            (Some(Kind::Sequence), _) => self.statement(request.sql).map(|_| StreamResponse::Sequence)?,
            // The Rust and Python clients read `get_autocommit` only if no whole request has failed.
            (Some(Kind::Batch), Some(batch)) if !batch.steps.is_empty() => {
                let outcomes = batch.steps.iter().map(|step| self.step(step));
                let (step_results, step_errors) =
                    outcomes.map(|it| (it.clone().and_then(Result::ok), it.and_then(Result::err))).unzip();
                StreamResponse::Batch { result: BatchResult { step_results, step_errors } }
            }
            // They also describe a statement before they send it.
            (Some(Kind::Describe), _) if request.sql == Some(Verb::Rollback) => {
                StreamResponse::Describe { result: DescribeResult::default() }
            }
            (Some(Kind::GetAutocommit), _) => {
                StreamResponse::GetAutocommit { is_autocommit: self.state.standing.shows_autocommit() }
            }
            (Some(Kind::Close), _) => StreamResponse::Close,
            // `store_sql` too: the baton doesn't hold its text, and the id may still name an older one.
            _ => return Err(self.error.clone()),
        })
    }

    /// `None` if it is skipped, by which clients learn whether they are in a transaction.
    fn step(&mut self, Step { condition, stmt }: &Step) -> Option<Result<StmtResult, Error>> {
        match condition.as_ref().map_or(Some(true), |it| it.holds(self.state.standing.shows_autocommit())) {
            Some(runs) => runs.then(|| self.statement(stmt.sql)),
            // Nothing is taken to have ended by a step that may not have been meant to run.
            None => Some(self.statement(stmt.sql.filter(|verb| *verb == Verb::Begin))),
        }
    }

    fn statement(&mut self, verb: Option<Verb>) -> Result<StmtResult, Error> {
        let verb = verb.filter(|verb| self.has_say || *verb != Verb::Rollback).unwrap_or(Verb::Write);
        let (state, ruling) = match self.state.step(self.dialect, Event::Meets(verb)) {
            // The connection is given up, so its transaction can never commit from now on.
            (state, Ruling::Run) => {
                state.step(self.dialect, Event::Failed { verb, remains: Remains::Unknown })
            }
            (state, Ruling::Fail) => (state.having_told(self.dialect, self.error), Ruling::Fail),
            succeeded => succeeded,
        };
        self.state = state;
        let succeeds = ruling == Ruling::Succeed;
        self.first.get_or_insert(succeeds);
        if succeeds { Ok(StmtResult::default()) } else { Err(self.error.clone()) }
    }
}
