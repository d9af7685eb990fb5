//! Recognises the requests of `@tursodatabase/serverless` by their form.

use tidewell_engine::{script_verb, verb};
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

    /// Whether it starts with `BEGIN`, and so is no part of an earlier transaction.
    pub fn begins(self) -> bool {
        let (Self::Pipeline([StreamRequest::Batch { batch }, ..]) | Self::Cursor(batch)) = self else {
            return self.is_script(Verb::Begin);
        };
        batch.steps.first().and_then(|step| step.stmt.sql.as_deref()).map(verb) == Some(Verb::Begin)
    }
}
