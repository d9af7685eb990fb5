//! Which family of clients a stream belongs to, and what else its requests say about their sender.
//!
//! A gateway names the family that a request's version and headers suggest. A stream's first request confirms that by
//! its form, and the baton remembers the result.

use serde::{Deserialize, Serialize};

use crate::{Batch, Condition, StreamRequest};

/// A family of clients that believe the same about their transactions. Batons hold these numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, prost::Enumeration)]
pub enum Dialect {
    /// Version 3, from a client with no known habit.
    Plain = 0,
    /// Version 1 or 2, as from `@libsql/client` and Knex. It can't ask whether a transaction is open.
    Blind = 1,
    /// Rust `libsql` and the packages built on it. They keep their baton through any failure.
    Libsql = 2,
    /// Turso's serverless drivers. After a network error they forget their baton, but keep their `base_url`.
    Serverless = 3,
    /// Python's serverless driver, which also sends a `BEGIN` of its own before a write.
    ServerlessPython = 4,
}

impl Dialect {
    pub fn forgets_its_baton(self) -> bool {
        matches!(self, Self::Serverless | Self::ServerlessPython)
    }

    /// Whether a stream that starts with this request is one that the driver uses for a single transaction.
    pub fn opens_for_one_transaction(self, form: Form) -> bool {
        match self {
            Self::Blind => form.begins_transaction_object(),
            _ => self.forgets_its_baton() && form.begins_async(),
        }
    }

    /// Whether a `BEGIN` that asks for no rows is the driver's, which sends one only if it knows of no transaction.
    /// Such a `BEGIN` doesn't show that the program has left its last transaction.
    pub fn adds_begin_to(self, form: Form) -> bool {
        match form {
            Form::Pipeline([StreamRequest::Batch { .. }, ..]) => self.forgets_its_baton(),
            Form::Pipeline(_) => false,
            Form::Cursor(_) => self == Self::ServerlessPython,
        }
    }
}

/// A request, without its baton.
#[derive(Clone, Copy)]
pub enum Form<'a> {
    Pipeline(&'a [StreamRequest]),
    Cursor(&'a Batch),
}

impl Form<'_> {
    /// The serverless drivers ask after everything but `close` whether a transaction is open, and again after an error.
    pub fn is_serverless(self) -> bool {
        use StreamRequest::{Batch, Describe, GetAutocommit, Sequence};
        match self {
            Self::Pipeline(requests) => matches!(
                requests,
                [Batch { .. } | Sequence { .. } | Describe { .. }, GetAutocommit] | [GetAutocommit]
            ),
            Self::Cursor(batch) => {
                matches!(&batch.steps[..], [_, probe] if probe.condition == Some(Condition::IsAutocommit))
            }
        }
    }

    /// Whether `@tursodatabase/serverless` 1.1 could have sent it to begin a transaction. Other clients could have too.
    fn suits_old_serverless(self) -> bool {
        match self {
            Self::Pipeline(requests) => matches!(requests, [StreamRequest::Sequence { .. }]),
            Self::Cursor(batch) => batch.steps.iter().all(|step| step.condition.is_none()),
        }
    }

    /// Whether it starts with a `BEGIN` just as `transaction()`, `batch()` and `migrate()` of `@libsql/client` write it.
    fn begins_transaction_object(self) -> bool {
        const BEGINS: [&str; 3] = ["BEGIN IMMEDIATE", "BEGIN DEFERRED", "BEGIN TRANSACTION READONLY"];
        let Self::Pipeline(requests) = self else { return false };
        let first = match requests.iter().find(|it| !matches!(it, StreamRequest::StoreSql { .. })) {
            Some(StreamRequest::Execute { stmt }) => stmt,
            Some(StreamRequest::Batch { batch }) => match &batch.steps[..] {
                [first, step, ..] if first.stmt.sql.as_deref() == Some("PRAGMA foreign_keys=off") => {
                    &step.stmt
                }
                [step, ..] => &step.stmt,
                [] => return false,
            },
            _ => return false,
        };
        first.want_rows == Some(false) && first.sql.as_deref().is_some_and(|sql| BEGINS.contains(&sql))
    }

    /// Whether it is a `BEGIN` just as `transactionAsync` writes it, on the stream that it opens for a transaction.
    fn begins_async(self) -> bool {
        const MODES: [&str; 5] = ["", "DEFERRED", "CONCURRENT", "IMMEDIATE", "EXCLUSIVE"];
        matches!(self, Self::Pipeline([StreamRequest::Sequence { sql: Some(sql), .. }, StreamRequest::GetAutocommit])
            if sql.strip_prefix("BEGIN ").is_some_and(|mode| MODES.contains(&mode)))
    }
}

/// What a client's URL says about the stream that it had. It counts only if the client has lost its baton.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    /// The stream that held a transaction open, if one did.
    pub stream: Option<u64>,
    pub is_for_one_transaction: bool,
}

/// Why a gateway can't give a client a URL with a [`Mark`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum NoUrl {
    /// The request may have come through a proxy, and the gateway has no `--public-url`.
    Unknown,
    /// The client used another address than `--public-url`.
    Elsewhere,
}

impl NoUrl {
    pub fn explanation(self) -> &'static str {
        match self {
            Self::Unknown => {
                "the gateway can't keep this client's transaction whole across requests, since it doesn't know the URL \
                by which the client reaches it. Give the gateways --public-url, or send the transaction as one \
                batch with a mode"
            }
            Self::Elsewhere => {
                "this client must continue a transaction at the gateways' --public-url, but it came by another address \
                and may not reach that one. Connect to that URL, correct --public-url, or have the proxy pass on Host"
            }
        }
    }
}

/// What is known of a request's client.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manner {
    /// As the version and the headers suggest, until [`Manner::recognise`] has settled it.
    pub dialect: Dialect,
    /// The client sent this request before it could know that its transaction was forfeited.
    pub expects_transaction: bool,
    pub mark: Option<Mark>,
    /// The `fetch` of Node, Bun, Deno, a Cloudflare Worker or a browser sent it.
    pub is_fetch: bool,
    /// Present if the client would lose a transaction unseen, and so may not leave one open.
    pub no_url: Option<NoUrl>,
}

impl Manner {
    pub fn of_version(is_blind: bool) -> Self {
        Self { dialect: if is_blind { Dialect::Blind } else { Dialect::Plain }, ..Self::default() }
    }

    /// Settles the dialect. `known` is the baton's, and the request's form counts only where that is absent.
    #[must_use]
    pub fn recognise(self, known: Option<Dialect>, form: Option<Form>) -> Self {
        let is_confirmed = match known {
            Some(known) => known.forgets_its_baton(),
            None => self.mark.is_some() || form.is_some_and(Form::is_serverless),
        };
        let no_url = self.no_url.filter(|_| self.is_fetch && form.is_some_and(Form::suits_old_serverless));
        match self.dialect.forgets_its_baton() {
            true if is_confirmed => self,
            true => Self { dialect: Dialect::Plain, mark: None, no_url, ..self },
            false => Self { mark: None, no_url: None, ..self },
        }
    }
}
