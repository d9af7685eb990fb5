//! A request as a list of statements, for those that look ahead in it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, LazyLock};

use tidewell_hrana::{Batch, Condition, Step, Stmt, StreamRequest};

use crate::kind::{Kind, statements};

const STATEMENTS_MAX: usize = 256;
/// Naming a stored script costs a client nothing, and those that look ahead can't be stopped while they read it.
const STORED_SCRIPT_BYTES_MAX: usize = 1 << 20;

static NO_ARGUMENTS: LazyLock<Stmt> = LazyLock::new(Stmt::default);

/// The index in a pipeline, and that of a batch's step or a script's statement.
pub type Place = (usize, usize);

/// A statement or a script in a request.
pub struct Text<'a> {
    /// That of its first statement.
    pub place: Place,
    pub condition: Option<&'a Condition>,
    sql: Sql<'a>,
}

#[derive(Clone)]
enum Sql<'a> {
    Given(&'a str),
    Stored(Arc<str>),
}

impl Text<'_> {
    pub fn sql(&self) -> &str {
        match &self.sql {
            Sql::Given(sql) => sql,
            Sql::Stored(sql) => sql,
        }
    }
}

/// What the real run is working through.
#[derive(Clone, Copy)]
pub enum Work<'a> {
    Pipeline(&'a [StreamRequest]),
    Cursor(&'a Batch),
}

impl<'a> Work<'a> {
    /// The text of the statement that is sure to run first, if it is given directly.
    pub fn first(self) -> Option<&'a str> {
        let batch = match self {
            Self::Cursor(batch) => batch,
            Self::Pipeline(requests) => {
                match requests.iter().find(|it| !matches!(it, StreamRequest::StoreSql { .. }))? {
                    StreamRequest::Execute { stmt } => return stmt.sql.as_deref(),
                    StreamRequest::Sequence { sql, .. } => return statements(sql.as_deref()?).next(),
                    StreamRequest::Batch { batch } => batch,
                    _ => return None,
                }
            }
        };
        batch.steps.first().filter(|step| step.condition.is_none())?.stmt.sql.as_deref()
    }

    /// Whether it has one statement and no more.
    pub fn is_single(self) -> bool {
        let count = |request: &StreamRequest| match request {
            StreamRequest::Execute { .. } => 1,
            StreamRequest::Batch { batch } => batch.steps.len(),
            StreamRequest::Sequence { .. } => STATEMENTS_MAX,
            _ => 0,
        };
        match self {
            Self::Cursor(batch) => batch.steps.len() == 1,
            Self::Pipeline(requests) => requests.iter().map(count).sum::<usize>() == 1,
        }
    }

    /// Whether it has a statement of such a kind, whatever its condition. A stored text is read once at most.
    pub fn has(self, stored: &BTreeMap<i32, Arc<str>>, is_such: impl Fn(Kind) -> bool) -> bool {
        let mut read = BTreeSet::new();
        self.texts(stored)
            .iter()
            .rev()
            .filter(|text| read.insert(text.sql().as_ptr()))
            .any(|text| statements(text.sql()).any(|sql| is_such(Kind::of(sql))))
    }

    /// Whether it runs such a text, or stores one. Unless it names a stored text, this allocates nothing.
    pub fn has_text(self, stored: &BTreeMap<i32, Arc<str>>, is_such: impl Fn(&str) -> bool) -> bool {
        let mut read = BTreeSet::new();
        let mut test = |sql: Option<&str>, id: Option<i32>| {
            sql.or_else(|| Some(&**stored.get(&id.filter(|id| read.insert(*id))?)?)).is_some_and(&is_such)
        };
        let of_step = |step: &'a Step| (step.stmt.sql.as_deref(), step.stmt.sql_id);
        match self {
            Self::Cursor(batch) => batch.steps.iter().map(of_step).any(|(sql, id)| test(sql, id)),
            Self::Pipeline(requests) => requests.iter().any(|request| match request {
                StreamRequest::Execute { stmt } => test(stmt.sql.as_deref(), stmt.sql_id),
                StreamRequest::Batch { batch } => {
                    batch.steps.iter().map(of_step).any(|(sql, id)| test(sql, id))
                }
                StreamRequest::Sequence { sql, sql_id } => test(sql.as_deref(), *sql_id),
                StreamRequest::StoreSql { sql, .. } => test(Some(sql), None),
                _ => false,
            }),
        }
    }

    /// Its statements and scripts, in order.
    pub fn texts(self, stored: &BTreeMap<i32, Arc<str>>) -> Vec<Text<'a>> {
        let mut stored: BTreeMap<_, _> =
            stored.iter().map(|(id, text)| (*id, Sql::Stored(text.clone()))).collect();
        let mut texts = Vec::new();
        let mut add =
            |place, condition, sql: &'a Option<String>, id: Option<i32>, stored: &BTreeMap<i32, Sql<'a>>| {
                let sql = sql.as_deref().map(Sql::Given).or_else(|| stored.get(&id?).cloned());
                texts.extend(sql.map(|sql| Text { place, condition, sql }));
            };
        match self {
            Self::Cursor(batch) => {
                for (step, Step { stmt, condition }) in batch.steps.iter().enumerate() {
                    add((0, step), condition.as_ref(), &stmt.sql, stmt.sql_id, &stored);
                }
            }
            Self::Pipeline(requests) => {
                for (index, request) in requests.iter().enumerate() {
                    match request {
                        StreamRequest::Execute { stmt } => {
                            add((index, 0), None, &stmt.sql, stmt.sql_id, &stored)
                        }
                        StreamRequest::Sequence { sql, sql_id } => {
                            add((index, 0), None, sql, *sql_id, &stored)
                        }
                        StreamRequest::Batch { batch } => {
                            for (step, Step { stmt, condition }) in batch.steps.iter().enumerate() {
                                add((index, step), condition.as_ref(), &stmt.sql, stmt.sql_id, &stored);
                            }
                        }
                        StreamRequest::StoreSql { sql_id, sql } => {
                            _ = stored.insert(*sql_id, Sql::Given(sql))
                        }
                        _ => {}
                    }
                }
            }
        }
        texts
    }

    /// The statements from a place on, whatever their conditions.
    pub fn rest(self, from: Place, stored: &'a BTreeMap<i32, Arc<str>>) -> Vec<(&'a str, &'a Stmt)> {
        self.up_to(STATEMENTS_MAX, from, stored)
    }

    /// The same, with another limit on their count. The list also ends once its stored scripts are long.
    pub fn up_to(
        self,
        count_max: usize,
        (first_request, first_step): Place,
        stored: &'a BTreeMap<i32, Arc<str>>,
    ) -> Vec<(&'a str, &'a Stmt)> {
        let mut stored: BTreeMap<_, &str> = stored.iter().map(|(id, text)| (*id, &**text)).collect();
        let mut rest = Vec::new();
        let text_of = |sql: &'a Option<String>, id: Option<i32>, stored: &BTreeMap<i32, &'a str>| {
            sql.as_deref().or_else(|| stored.get(&id?).copied())
        };
        let mut add = |text: Option<&'a str>, stmt: &'a Stmt| {
            rest.extend(text.filter(|_| rest.len() < count_max).map(|text| (text, stmt)));
        };
        match self {
            Self::Cursor(batch) => {
                for Step { stmt, .. } in batch.steps.iter().skip(first_step) {
                    add(text_of(&stmt.sql, stmt.sql_id, &stored), stmt);
                }
            }
            Self::Pipeline(requests) => {
                let mut stored_bytes = 0;
                for (index, request) in requests.iter().enumerate().take(first_request + 2 * count_max) {
                    match request {
                        StreamRequest::StoreSql { sql_id, sql } => _ = stored.insert(*sql_id, sql),
                        _ if index < first_request => {}
                        StreamRequest::Execute { stmt } => {
                            add(text_of(&stmt.sql, stmt.sql_id, &stored), stmt)
                        }
                        StreamRequest::Batch { batch } => {
                            let done = if index == first_request { first_step } else { 0 };
                            for Step { stmt, .. } in batch.steps.iter().skip(done) {
                                add(text_of(&stmt.sql, stmt.sql_id, &stored), stmt);
                            }
                        }
                        StreamRequest::Sequence { .. } if stored_bytes >= STORED_SCRIPT_BYTES_MAX => break,
                        StreamRequest::Sequence { sql, sql_id } => {
                            let done = if index == first_request { first_step } else { 0 };
                            let script = text_of(sql, *sql_id, &stored).unwrap_or_default();
                            stored_bytes += if sql.is_none() { script.len() } else { 0 };
                            let texts = statements(script).skip(done).take(count_max);
                            texts.for_each(|text| add(Some(text), &NO_ARGUMENTS));
                        }
                        _ => {}
                    }
                }
            }
        }
        rest
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stored_script_is_read_only_so_often() {
        let listed = |blanks: usize| {
            let stored = BTreeMap::from([(1, Arc::from(" ".repeat(blanks) + "SELECT 1"))]);
            let requests =
                Vec::from_iter((0..100).map(|_| StreamRequest::Sequence { sql: None, sql_id: Some(1) }));
            Work::Pipeline(&requests).up_to(4096, (0, 0), &stored).len()
        };
        assert_eq!([0, STORED_SCRIPT_BYTES_MAX / 4, STORED_SCRIPT_BYTES_MAX].map(listed), [100, 4, 1]);
    }
}
