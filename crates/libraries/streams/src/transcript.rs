//! What a transaction without the write lock has been asked and has answered, so that it can be run again.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use sha2::{Digest, Sha256};
use tidewell_budget::{Budget, Reservation};
use tidewell_engine::{Reserved, Seed};
use tidewell_hrana::{Col, DescribeResult, Error, NamedArg, Stmt, StmtResult, Value};
use tidewell_sql_text::{Kind, SessionState};

/// For statements and their arguments. An answer of any size takes only its digest.
const BYTES_MAX: usize = 4 << 20;

pub struct Transcript {
    /// It may write without the lock.
    pub is_concurrent: bool,
    /// The stream's settings and counters when it began.
    pub start: SessionState,
    pub entries: Vec<Entry>,
    /// How often it has been replayed without the lock.
    pub moves: u8,
    bytes: usize,
    reservation: Reservation,
}

/// How much a client is told about a statement.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Form {
    #[default]
    Result,
    /// Only whether it succeeded, as in a script.
    Outcome,
    /// It is described, and not run.
    Description,
}

pub struct Entry {
    pub text: Box<str>,
    pub kind: Kind,
    pub form: Form,
    /// Only its arguments count.
    pub stmt: Stmt,
    // What it took from outside the database.
    pub seed: Seed,
    pub time: Option<i64>,
    pub rowids: Reserved,
    /// How many rows a query had given when something other than SQL stopped it.
    pub cut_at: Option<u64>,
    pub digest: [u8; 32],
    /// What it has been billed, which is its longest run.
    pub cpu: Mutex<Duration>,
}

impl Transcript {
    pub fn new(is_concurrent: bool, state: &SessionState, budget: Arc<Budget>) -> Self {
        let SessionState { pragmas, counters, own_commits, .. } = state;
        let start = SessionState {
            pragmas: pragmas.clone(),
            counters: *counters,
            own_commits: *own_commits,
            ..SessionState::default()
        };
        Self {
            is_concurrent,
            start,
            entries: Vec::new(),
            moves: 0,
            bytes: 0,
            reservation: Reservation::new(budget),
        }
    }

    /// Takes the memory for a statement's entry. False is a refusal.
    pub fn make_room(&mut self, text: &str, Stmt { args, named_args, .. }: &Stmt) -> bool {
        let named = named_args
            .iter()
            .map(|NamedArg { name, value }| size_of::<String>() + name.len() + bytes_of(value));
        // The list of entries doubles as it grows.
        self.bytes +=
            2 * size_of::<Entry>() + text.len() + args.iter().map(bytes_of).chain(named).sum::<usize>();
        self.bytes += Reserved::bytes_max(text);
        self.bytes <= BYTES_MAX && self.reservation.resize(self.bytes)
    }
}

fn bytes_of(value: &Value) -> usize {
    size_of::<Value>()
        + match value {
            Value::Text(text) => text.len(),
            Value::Blob(blob) => blob.len(),
            _ => 0,
        }
}

/// Takes in all that a client is told about one statement, statistics aside.
#[derive(Default)]
pub struct Answer {
    pub form: Form,
    hasher: Sha256,
    pub rows: u64,
    /// A replay reads no more rows than this.
    pub cut_at: Option<u64>,
}

impl Answer {
    pub fn new(form: Form, cut_at: Option<u64>) -> Self {
        Self { form, cut_at, ..Self::default() }
    }

    pub fn add_description(&mut self, DescribeResult { cols, is_readonly, .. }: &DescribeResult) {
        self.add_cols(cols);
        self.add_number(b'o', (*is_readonly).into());
    }

    pub fn add_cols(&mut self, cols: &[Col]) {
        for text in cols.iter().flat_map(|col| [&col.name, &col.decltype]) {
            self.add(b'c', text.as_deref().unwrap_or_default().as_bytes());
        }
    }

    pub fn add_row(&mut self, row: &[Value]) {
        self.rows += 1;
        for value in row {
            match value {
                Value::Null => self.hasher.update(b"n"),
                Value::Integer(integer) => self.add_number(b'i', *integer as u64),
                Value::Float(float) => self.add_number(b'f', float.to_bits()),
                Value::Text(text) => self.add(b't', text.as_bytes()),
                Value::Blob(blob) => self.add(b'b', blob),
            }
        }
    }

    /// An answer that was cut short has no end.
    pub fn digest(mut self, end: &Result<StmtResult, Error>) -> [u8; 32] {
        if self.form == Form::Outcome {
            self.hasher = Sha256::new();
        }
        match end {
            _ if self.cut_at.is_some() => {}
            Ok(_) if self.form != Form::Result => {}
            Ok(StmtResult { rows_read, affected_row_count, last_insert_rowid, .. }) => {
                self.add_number(b'r', *rows_read);
                self.add_number(b'a', *affected_row_count);
                self.add_number(b'l', last_insert_rowid.unwrap_or_default() as u64);
            }
            Err(Error { code, message, .. }) => {
                self.add(b'e', code.as_bytes());
                self.add(b'm', message.as_bytes());
            }
        }
        self.hasher.finalize().into()
    }

    fn add(&mut self, tag: u8, bytes: &[u8]) {
        self.add_number(tag, bytes.len() as u64);
        self.hasher.update(bytes);
    }

    fn add_number(&mut self, tag: u8, number: u64) {
        let mut bytes = [tag; 9];
        bytes[1..].copy_from_slice(&number.to_le_bytes());
        self.hasher.update(bytes);
    }
}
