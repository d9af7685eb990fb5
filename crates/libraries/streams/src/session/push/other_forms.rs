//! Refuses a request that writes a copy's mark, unless it runs as a push. As plain SQL it would pass none of a push's checks.
//!
//! Two kinds of request are let through, since no copy can push by them. One holds nothing but marks, as after a restore.
//! The other inserts literal rows, as a dump does, which can't raise a mark.

use tidewell_hrana::push::{CREATE_MARKS, MARKS_TABLE};
use tidewell_hrana::{Error, StreamRequest, code};
use tidewell_push::sql_of;
use tidewell_sql_text::{Kind, TableName, Work, statements, tokens};

use crate::session::request::Request;

const REFUSAL: &str = "nothing of this request ran, since it writes to turso_sync_last_change_id and is not a push in a form \
    that Tidewell knows. Leave that table to Turso's sync, and use a release of it that the manual lists";

impl Request<'_> {
    /// Due before a request's first statement.
    pub(in crate::session) fn refuse_other_forms(&mut self) -> Result<(), Error> {
        if !self.work.has_text(&self.stream.state.stored_sql, writes_a_mark)
            || self.as_push().is_some()
            || self.has_only_marks()
        {
            return Ok(());
        }
        // Otherwise its earlier changes could be committed without the mark.
        if self.stream.has_live_transaction() {
            self.stream.abort(REFUSAL);
        }
        Err(Error::new(code::SQLITE_AUTH, REFUSAL))
    }

    fn has_only_marks(&self) -> bool {
        let Work::Pipeline(
            [StreamRequest::Batch { batch }] | [StreamRequest::Batch { batch }, StreamRequest::Close],
        ) = self.work
        else {
            return false;
        };
        let [begin, create, marks @ .., commit, rollback] = &batch.steps[..] else { return false };
        self.stream.is_autocommit()
            && [begin, create, commit, rollback].map(|it| sql_of(&it.stmt))
                == ["BEGIN IMMEDIATE", CREATE_MARKS, "COMMIT", "ROLLBACK"]
            && marks
                .iter()
                .map(|it| sql_of(&it.stmt))
                .all(|it| Kind::of(it) == Kind::Insert && writes_a_mark(it))
    }
}

/// Whether a script has a statement that does, itself or by a trigger that it creates.
fn writes_a_mark(script: &str) -> bool {
    // Every statement is searched, and few have many underscores.
    let (prefix, _) = MARKS_TABLE.split_once('_').expect("the name has one");
    let is_name = |at: usize| {
        let name =
            at.checked_sub(prefix.len()).and_then(|at| script.as_bytes().get(at..at + MARKS_TABLE.len()));
        name.is_some_and(|it| it.eq_ignore_ascii_case(MARKS_TABLE.as_bytes()))
    };
    memchr::memchr_iter(b'_', script.as_bytes()).any(is_name)
        && statements(script).any(|sql| has_marks_as_target(sql) && !is_of_a_dump(sql))
}

fn has_marks_as_target(sql: &str) -> bool {
    let mut rest = tokens(sql);
    while let Some(token) = rest.next() {
        if token.is("UPDATE") && rest.accept("OR") {
            rest.next();
        }
        if token.is_any(&["INTO", "UPDATE"])
            && TableName::parse(&mut rest.clone()).is_some_and(|it| it.name.eq_ignore_ascii_case(MARKS_TABLE))
        {
            return true;
        }
    }
    false
}

fn is_of_a_dump(sql: &str) -> bool {
    let mut rest = tokens(sql);
    rest.accept("INSERT")
        && rest.accept("INTO")
        && rest.all(|it| !it.is("CONFLICT") && !it.text.starts_with(['?', ':', '@', '$', '#']))
}
