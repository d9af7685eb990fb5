//! Recognises the requests of `@tursodatabase/serverless` by their form.

use tidewell_engine::{script_verb, statements, verb};
use tidewell_hrana::{Batch, Condition, StreamRequest, Verb};

#[derive(Clone, Copy)]
pub enum Sent<'a> {
    Pipeline(&'a [StreamRequest]),
    Cursor(&'a Batch),
}

impl Sent<'_> {
    /// That client asks after everything but `close` whether a transaction is open, and again after an error.
    pub fn may_be_serverless(self) -> bool {
        match self {
            Self::Pipeline(requests) => {
                use StreamRequest::{Batch, Describe, GetAutocommit, Sequence};
                matches!(
                    requests,
                    [Batch { .. } | Sequence { .. } | Describe { .. }, GetAutocommit] | [GetAutocommit]
                )
            }
            Self::Cursor(batch) => {
                matches!(&batch.steps[..], [_, probe] if probe.condition == Some(Condition::IsAutocommit))
            }
        }
    }

    pub fn is_close(self) -> bool {
        matches!(self, Self::Pipeline([StreamRequest::Close]))
    }

    /// Whether it is one script with this meaning.
    pub fn is_script(self, meaning: Verb) -> bool {
        matches!(self, Self::Pipeline([StreamRequest::Sequence { sql: Some(sql), .. }, StreamRequest::GetAutocommit])
            if script_verb(sql) == meaning)
    }

    /// Whether it is a lone `COMMIT`, in either way that this client sends one.
    pub fn is_commit(self) -> bool {
        match self {
            Self::Pipeline(_) => self.is_script(Verb::Commit),
            Self::Cursor(batch) => {
                matches!(&batch.steps[..], [step, _] if step.stmt.sql.as_deref().map(verb) == Some(Verb::Commit))
            }
        }
    }

    /// Whether it is a `BEGIN` just as `transactionAsync` writes it.
    pub fn begins_async(self) -> bool {
        const MODES: [&str; 5] = ["", "DEFERRED", "CONCURRENT", "IMMEDIATE", "EXCLUSIVE"];
        matches!(self, Self::Pipeline([StreamRequest::Sequence { sql: Some(sql), .. }, StreamRequest::GetAutocommit])
            if sql.strip_prefix("BEGIN ").is_some_and(|mode| MODES.contains(&mode)))
    }

    /// Whether it is how that client sends a query, or asks a question.
    pub fn only_reads(self) -> bool {
        match self {
            Self::Pipeline(requests) => requests
                .iter()
                .all(|it| matches!(it, StreamRequest::Describe { .. } | StreamRequest::GetAutocommit)),
            Self::Cursor(batch) => {
                batch.steps.iter().all(|step| step.stmt.sql.as_deref().map(verb) == Some(Verb::Read))
            }
        }
    }

    /// Whether it has a `BEGIN` near its start, and so is no part of an earlier transaction.
    pub fn begins(self) -> bool {
        const STATEMENTS_MAX: usize = 32;
        let is_begin = |sql| verb(sql) == Verb::Begin;
        match self {
            Self::Pipeline([StreamRequest::Batch { batch }, ..]) | Self::Cursor(batch) => batch
                .steps
                .iter()
                .take(STATEMENTS_MAX)
                .filter_map(|step| step.stmt.sql.as_deref())
                .any(is_begin),
            Self::Pipeline(
                [StreamRequest::Sequence { sql: Some(sql), .. }, StreamRequest::GetAutocommit],
            ) => statements(sql).take(STATEMENTS_MAX).any(is_begin),
            Self::Pipeline(_) => false,
        }
    }
}
