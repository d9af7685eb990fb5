//! A PostgreSQL client as lean as the HTTP one: statements are prepared once, values travel in binary, and a
//! transaction's statements go in one write, ended by one Sync, which commits them.

use std::collections::HashMap;

use anyhow::{Context, Result, anyhow, bail, ensure};
use bytes::{BufMut, BytesMut};
use fallible_iterator::FallibleIterator;
use postgres_protocol::{
    IsNull,
    message::{backend::Message, frontend},
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};

use super::{Answer, Opening, Outcome, Session, Statement, Value};

const BYTEA: u32 = 17;
const INT8: u32 = 20;
const TEXT: u32 = 25;
const BINARY: [i16; 1] = [1];

/// The transaction could not be serialized, or was chosen to end a deadlock.
#[derive(Debug, thiserror::Error)]
#[error("PostgreSQL: the transaction conflicts with another")]
struct Conflict;

pub struct Postgres {
    pub database: String,
    pub opening: Opening,
    socket: TcpStream,
    to_send: BytesMut,
    received: BytesMut,
    /// For each SQL text, its place in `column_types`, which is also its name on the server.
    prepared: HashMap<String, usize>,
    column_types: Vec<Vec<u32>>,
}

impl Postgres {
    pub async fn connect(port: u16, database: &str) -> Result<Self> {
        let socket = TcpStream::connect(("127.0.0.1", port)).await?;
        socket.set_nodelay(true)?;
        let (to_send, received, prepared, column_types) = Default::default();
        let mut client = Self {
            database: database.into(),
            opening: Opening { sql: "BEGIN", is_joined: false },
            socket,
            to_send,
            received,
            prepared,
            column_types,
        };
        frontend::startup_message([("user", "postgres"), ("database", database)], &mut client.to_send)?;
        client.round_trip(&[]).await?;
        Ok(client)
    }

    /// Runs SQL that can't be inside a transaction.
    pub async fn command(&mut self, sql: &str) -> Result<()> {
        frontend::query(sql, &mut self.to_send)?;
        self.round_trip(&[]).await.map(drop)
    }

    async fn attempt_stepwise(&mut self, statements: &[Statement]) -> Result<Vec<Outcome>> {
        let mut outcomes = Vec::new();
        for trip in self.opening.round_trips(statements) {
            outcomes.extend(self.run(&trip).await?.outcomes);
        }
        outcomes.remove(0);
        self.command("COMMIT").await.map(|()| outcomes)
    }

    /// Queues one statement, and gives its number.
    fn queue(&mut self, statement: &Statement) -> Result<usize> {
        let known = self.prepared.get(&*statement.sql).copied();
        let number = known.unwrap_or(self.column_types.len());
        let name = format!("s{number}");
        if known.is_none() {
            let sql = statement
                .sql
                .replace('?', "$")
                .replace("INTEGER PRIMARY", "BIGSERIAL PRIMARY")
                .replace("BLOB", "BYTEA")
                // The tables that are updated keep room in each page, so that an update needn't touch the index.
                .replace("name TEXT NOT NULL)", "name TEXT NOT NULL) WITH (fillfactor = 90)");
            let types = statement.args.iter().map(|value| match value {
                Value::Integer(_) => INT8,
                Value::Blob(_) => BYTEA,
                Value::Text(_) | Value::Null => TEXT,
            });
            frontend::parse(&name, &sql, types, &mut self.to_send)?;
            frontend::describe(b'S', &name, &mut self.to_send)?;
            self.prepared.insert(statement.sql.to_string(), number);
            self.column_types.push(Vec::new());
        }
        let write = |value: &Value, out: &mut BytesMut| {
            match value {
                Value::Null => return Ok(IsNull::Yes),
                Value::Integer(number) => out.put_i64(*number),
                Value::Text(text) => out.put_slice(text.as_bytes()),
                Value::Blob(bytes) => out.put_slice(bytes),
            }
            Ok(IsNull::No)
        };
        frontend::bind("", &name, BINARY, &statement.args, write, BINARY, &mut self.to_send)
            .map_err(|_| anyhow!("the arguments are too large"))?;
        frontend::execute("", 0, &mut self.to_send)?;
        Ok(number)
    }

    /// Sends what is queued, and reads until the server is ready again.
    async fn round_trip(&mut self, statements: &[usize]) -> Result<Vec<Outcome>> {
        self.socket.write_all_buf(&mut self.to_send).await?;
        let (mut outcomes, mut rows, mut has_conflict) = (Vec::new(), Vec::new(), false);
        loop {
            let Some(message) = Message::parse(&mut self.received)? else {
                self.received.reserve(8192);
                ensure!(
                    self.socket.read_buf(&mut self.received).await? > 0,
                    "PostgreSQL closed the connection"
                );
                continue;
            };
            let current = statements.get(outcomes.len()).map(|&number| &mut self.column_types[number]);
            match (message, current) {
                (Message::ReadyForQuery(_), _) if has_conflict => bail!(Conflict),
                (Message::ReadyForQuery(_), _) => return Ok(outcomes),
                (Message::ErrorResponse(body), _)
                    if body
                        .fields()
                        .any(|it| Ok(it.type_() == b'C' && it.value_bytes().starts_with(b"40")))? =>
                {
                    has_conflict = true;
                }
                (Message::ErrorResponse(body), _) => {
                    let text =
                        body.fields().find(|field| Ok(field.type_() == b'M'))?.context("an empty error")?;
                    bail!("PostgreSQL: {}", String::from_utf8_lossy(text.value_bytes()));
                }
                (Message::RowDescription(body), Some(types)) => {
                    *types = body.fields().map(|field| Ok(field.type_oid())).collect()?;
                }
                (Message::DataRow(body), Some(types)) => {
                    let cells = body.ranges().iterator().zip(types.iter());
                    let cells =
                        cells.map(|(range, kind)| decode(range?.map(|range| &body.buffer()[range]), *kind));
                    rows.push(cells.collect::<Result<_>>()?);
                }
                (Message::CommandComplete(body), Some(_)) => {
                    let changed = body.tag()?.rsplit(' ').next().and_then(|count| count.parse().ok());
                    outcomes.push(Outcome { rows: std::mem::take(&mut rows), changed: changed.unwrap_or(0) });
                }
                _ => {}
            }
        }
    }
}

fn decode(bytes: Option<&[u8]>, kind: u32) -> Result<Value> {
    Ok(match (bytes, kind) {
        (None, _) => Value::Null,
        (Some(bytes), INT8) => Value::Integer(i64::from_be_bytes(bytes.try_into()?)),
        (Some(bytes), TEXT) => Value::Text(String::from_utf8(bytes.to_vec())?),
        (Some(bytes), _) => Value::Blob(bytes.to_vec()),
    })
}

impl Session for Postgres {
    async fn run(&mut self, statements: &[Statement]) -> Result<Answer> {
        let numbers = statements.iter().map(|statement| self.queue(statement)).collect::<Result<Vec<_>>>()?;
        frontend::sync(&mut self.to_send);
        Ok(Answer { outcomes: self.round_trip(&numbers).await?, ..Answer::default() })
    }

    async fn run_stepwise(&mut self, statements: &[Statement]) -> Result<Answer> {
        let mut conflicts = 0;
        loop {
            match self.attempt_stepwise(statements).await {
                Err(error) if error.is::<Conflict>() => self.command("ROLLBACK").await?,
                outcomes => return Ok(Answer { outcomes: outcomes?, conflicts, ..Answer::default() }),
            }
            conflicts += 1;
        }
    }
}
