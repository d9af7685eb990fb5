//! The results of a request that failed as a whole, and where they leave its stream.

use std::collections::BTreeSet;

use serde::de::value::StringDeserializer;
use serde::{Deserialize, Deserializer};
use tidewell_hrana::{
    BatchResult, ConditionKind, DescribeResult, Dialect, Error, Event, Manner, Remains, RequestKind as Kind,
    Ruling, StmtResult, StreamRequest, StreamResponse, StreamResult, StreamState, Verb, refuse_to_close,
};
use tidewell_sql_text::{SessionState, may_commit, script_verb, verb};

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
    sql: Option<Text>,
    sql_id: Option<i32>,
    batch: Option<Batch>,
}

#[derive(Deserialize)]
struct Batch {
    /// Absent if the body had to be boiled down that far.
    #[serde(default)]
    steps: Vec<Step>,
}

#[derive(Deserialize)]
struct Step {
    condition: Option<Condition>,
    stmt: Stmt,
}

/// What a text means to a transaction.
#[derive(Clone, Copy)]
struct Text {
    verb: Verb,
    may_commit: bool,
}

impl Text {
    fn of_statement(sql: &str) -> Self {
        Self { verb: verb(sql), may_commit: may_commit(sql) }
    }

    /// A long text of a body that found no room has been emptied.
    fn of_script(sql: &str) -> Self {
        Self { verb: script_verb(sql), may_commit: sql.is_empty() || may_commit(sql) }
    }
}

/// A stored text moves its stream as a write does, which is always safe.
#[derive(Default, Deserialize)]
struct Stmt {
    #[serde(default, deserialize_with = "of_statement")]
    sql: Option<Text>,
    sql_id: Option<i32>,
    want_rows: Option<bool>,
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

fn of_statement<'de, D: Deserializer<'de>>(from: D) -> Result<Option<Text>, D::Error> {
    Ok(Option::<String>::deserialize(from)?.as_deref().map(Text::of_statement))
}

fn of_script<'de, D: Deserializer<'de>>(from: D) -> Result<Option<Text>, D::Error> {
    Ok(Option::<String>::deserialize(from)?.as_deref().map(Text::of_script))
}

impl From<&StreamRequest> for Request {
    fn from(request: &StreamRequest) -> Self {
        let other = Self { kind: None, stmt: Stmt::default(), sql: None, sql_id: None, batch: None };
        match request {
            StreamRequest::Execute { stmt } => Self { kind: Some(Kind::Execute), stmt: stmt.into(), ..other },
            StreamRequest::Batch { batch } => batch.into(),
            StreamRequest::Sequence { sql, .. } => {
                Self { kind: Some(Kind::Sequence), sql: sql.as_deref().map(Text::of_script), ..other }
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
            sql_id: None,
            batch: Some(Batch { steps: steps.collect() }),
        }
    }
}

impl From<&tidewell_hrana::Stmt> for Stmt {
    fn from(stmt: &tidewell_hrana::Stmt) -> Self {
        Self {
            sql: stmt.sql.as_deref().map(Text::of_statement),
            sql_id: stmt.sql_id,
            want_rows: stmt.want_rows,
        }
    }
}

impl Request {
    /// Whether it could commit the transaction that it is sent in. `committing` names the stored texts that could.
    pub fn may_commit(&self, committing: &BTreeSet<i32>) -> bool {
        match self.kind {
            Some(Kind::Execute) => self.stmt.may_commit(committing),
            Some(Kind::Sequence) => self.script().may_commit(committing),
            _ => self.batch.as_ref().is_some_and(|batch| batch.may_commit(committing)),
        }
    }

    fn script(&self) -> Stmt {
        Stmt { sql: self.sql, sql_id: self.sql_id, want_rows: None }
    }
}

impl Batch {
    fn may_commit(&self, committing: &BTreeSet<i32>) -> bool {
        self.steps.is_empty() || self.steps.iter().any(|step| step.stmt.may_commit(committing))
    }
}

impl Stmt {
    fn may_commit(&self, committing: &BTreeSet<i32>) -> bool {
        self.sql.map_or_else(|| self.sql_id.is_none_or(|id| committing.contains(&id)), |text| text.may_commit)
    }

    fn verb(&self) -> Verb {
        self.sql.map_or(Verb::Write, |text| text.verb)
    }
}

impl Outline {
    pub fn closes(&self) -> bool {
        self.requests.iter().flatten().last().is_some_and(|request| request.kind == Some(Kind::Close))
    }

    /// Whether it could commit the transaction that it is sent in. One that can't be read could.
    pub fn may_commit(&self, session: &SessionState) -> bool {
        let mut requests = self.requests.iter().flatten();
        let stores = requests.clone().filter(|request| request.kind == Some(Kind::StoreSql));
        let new = stores.filter(|it| it.sql.is_some_and(|text| text.may_commit)).flat_map(|it| it.sql_id);
        let old = session.stored_sql().filter(|(_, sql)| may_commit(sql)).map(|(id, _)| id);
        let committing = &old.chain(new).collect();
        requests.any(|request| request.may_commit(committing))
            || self.batch.as_ref().map_or(self.requests.is_none(), |batch| batch.may_commit(committing))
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
        let Some(batch) = outline.batch.as_ref().filter(|batch| !batch.steps.is_empty()) else {
            return vec![(0, Err(self.error.clone()))];
        };
        (0..).zip(&batch.steps).filter_map(|(index, step)| Some((index, self.step(step)?))).collect()
    }

    pub fn request(&mut self, request: &Request) -> Result<StreamResponse, Error> {
        Ok(match (request.kind, &request.batch) {
            (Some(Kind::Execute), _) => StreamResponse::Execute { result: self.statement(&request.stmt)? },
            (Some(Kind::Sequence), _) => {
                self.statement(&request.script()).map(|_| StreamResponse::Sequence)?
            }
            // The Rust and Python clients read `get_autocommit` only if no whole request has failed.
            (Some(Kind::Batch), Some(batch)) if !batch.steps.is_empty() => {
                let outcomes = batch.steps.iter().map(|step| self.step(step));
                let (step_results, step_errors) =
                    outcomes.map(|it| (it.clone().and_then(Result::ok), it.and_then(Result::err))).unzip();
                StreamResponse::Batch { result: BatchResult { step_results, step_errors } }
            }
            // They also describe a statement before they send it.
            (Some(Kind::Describe), _) if request.script().verb() == Verb::Rollback => {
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
            Some(runs) => runs.then(|| self.statement(stmt)),
            None if stmt.verb() == Verb::Begin => Some(self.statement(stmt)),
            // Nothing is taken to have ended by a step that may not have been meant to run.
            None => Some(self.statement(&Stmt::default())),
        }
    }

    fn statement(&mut self, stmt: &Stmt) -> Result<StmtResult, Error> {
        let verb =
            Some(stmt.verb()).filter(|verb| self.has_say || *verb != Verb::Rollback).unwrap_or(Verb::Write);
        if stmt.want_rows == Some(false) && matches!(verb, Verb::Commit | Verb::Rollback) {
            self.state = self.state.step(self.dialect, Event::DriverEnds).0;
        }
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
