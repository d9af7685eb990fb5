//! A consumer's copy of a database's tables, kept by its feed of changed rows. It refuses any change that doesn't fit.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail, ensure};
use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use rusqlite::Connection;
use rusqlite::types::{Value as Stored, ValueRef};
use serde_json::{Map, Value, json};

use super::{Client, malformed, position, send};
use crate::record::Failure;

const PLAIN_INTEGER_MAX: u64 = (1 << 53) - 1;

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Table {
    pub columns: Vec<String>,
    /// By their keys' JSON.
    pub rows: BTreeMap<String, Value>,
}

pub type Tables = BTreeMap<String, Table>;

#[derive(Clone, Default)]
pub struct Mirror {
    pub tables: Tables,
    /// Absent before its snapshot is whole, and within a transaction.
    pub position: Option<u64>,
    /// Empty before the first answer.
    pub cursor: String,
    /// The last transaction, and whether it was complete.
    last: Option<(u64, bool)>,
    goal: Goal,
}

/// For [`Mirror::overtake`].
#[derive(Clone, Default)]
enum Goal {
    #[default]
    None,
    /// The newest position at the next call.
    Next,
    At(u64),
    Passed(Box<Mirror>),
}

/// serde_json has no infinity, so that becomes an object, as [`tables_of`] has it.
pub fn parse(answer: &[u8]) -> Result<Value> {
    let text = str::from_utf8(answer)?.replace(":1e999", r#":{"infinity":1}"#);
    Ok(serde_json::from_str(&text.replace(":-1e999", r#":{"infinity":-1}"#))?)
}

impl Mirror {
    /// Asks once, applies the answer, and gives that. `query` has any parameters but the cursor.
    pub async fn ask(&mut self, client: &Client, name: &str, query: &str) -> Result<Value, Failure> {
        let request = client.request("GET", &format!("/db/{name}/changes?cursor={}&{query}", self.cursor));
        let response = send(request).await?;
        if let Goal::Next = self.goal {
            self.goal = Goal::At(position(&response)?);
        }
        let answer = parse(&response.bytes().await?).map_err(malformed)?;
        self.take(&answer).map_err(|error| malformed(format!("{error:#}")))?;
        Ok(answer)
    }

    /// Asks until it has every commit, and gives its position.
    pub async fn catch_up(&mut self, client: &Client, name: &str, query: &str) -> Result<u64, Failure> {
        while self.ask(client, name, query).await?["more"] != false {}
        self.position.ok_or_else(|| malformed("a feed has no more, within a transaction"))
    }

    /// Gives itself as it was once it had every commit from before the call. A busy database may always have more.
    pub async fn overtake(&mut self, client: &Client, name: &str, query: &str) -> Result<Self, Failure> {
        self.goal = Goal::Next;
        loop {
            let has_more = self.ask(client, name, query).await?["more"] != false;
            match std::mem::take(&mut self.goal) {
                Goal::Passed(then) => return Ok(*then),
                _ if !has_more => return Err(malformed("a feed has no more, short of its newest position")),
                goal => self.goal = goal,
            }
        }
    }

    fn note_position(&mut self, position: Option<u64>) {
        self.position = position;
        if matches!(self.goal, Goal::At(goal) if position >= Some(goal)) {
            self.goal = Goal::Passed(self.clone().into());
        }
    }

    fn take(&mut self, answer: &Value) -> Result<()> {
        for transaction in answer["transactions"].as_array().context("no transactions")? {
            self.apply(transaction)?;
        }
        match (answer["position"].as_u64(), self.last) {
            (Some(position), Some((last, true))) if position >= last => self.last = Some((position, true)),
            (None, Some((_, false))) => {}
            (position, last) => bail!("the position is {position:?} after {last:?}"),
        }
        self.note_position(answer["position"].as_u64());
        self.cursor = answer["cursor"].as_str().context("no cursor")?.into();
        Ok(())
    }

    pub fn apply(&mut self, transaction: &Value) -> Result<()> {
        let position = transaction["position"].as_u64().context("no position")?;
        let is_complete = transaction["complete"].as_bool().context("no word on whether it is complete")?;
        transaction["committed_at"].as_str().context("no time")?.parse::<jiff::Timestamp>()?;
        let is_in_order = self
            .last
            .is_none_or(|(last, was_complete)| if was_complete { position > last } else { position == last });
        ensure!(is_in_order, "position {position} follows {:?}", self.last);
        self.last = Some((position, is_complete));
        for change in transaction["changes"].as_array().context("no changes")? {
            self.change(change)
                .with_context(|| format!("at position {position}, {:.300}", change.to_string()))?;
        }
        self.note_position(is_complete.then_some(position));
        Ok(())
    }

    pub fn change(&mut self, change: &Value) -> Result<()> {
        let name = change["source"]["table"].as_str().context("no table")?;
        if change["op"] == "t" {
            match serde_json::from_value(change["columns"].clone())? {
                Some(columns) => {
                    drop(self.tables.insert(name.into(), Table { columns, rows: BTreeMap::new() }))
                }
                None => drop(self.tables.remove(name).context("no such table")?),
            }
            return Ok(());
        }
        let (table, key) = (self.tables.get_mut(name).context("no such table")?, change["key"].to_string());
        let (before, after) = (change.get("before"), change.get("after"));
        let has_both = match change["op"].as_str() {
            Some("c" | "r") => [false, true],
            Some("u") => [true, true],
            Some("d") => [true, false],
            _ => bail!("no such op"),
        };
        ensure!(
            [before.is_some(), after.is_some()] == has_both && before != after,
            "its rows don't fit its op"
        );
        let held = match after {
            Some(after) => table.rows.insert(key, after.clone()),
            None => table.rows.remove(&key),
        };
        ensure!(held.as_ref() == before, "the copy had {:.300}", json!(held).to_string());
        Ok(())
    }

    /// Fails unless it has just what the file has.
    pub fn require_same(&self, file: &Connection) -> Result<()> {
        let expected = tables_of(file)?;
        let columns =
            |tables: &Tables| Vec::from_iter(tables.iter().map(|it| (it.0.clone(), it.1.columns.clone())));
        let (own, theirs) = (columns(&self.tables), columns(&expected));
        ensure!(own == theirs, "the copy has the tables {own:?}, and the file {theirs:?}");
        for ((name, own), theirs) in self.tables.iter().zip(expected.values()) {
            for key in own.rows.keys().chain(theirs.rows.keys()) {
                let text = |table: &Table| json!(table.rows.get(key)).to_string();
                let is_same = own.rows.get(key) == theirs.rows.get(key);
                ensure!(
                    is_same,
                    "{name} {key:.200}: the copy has {:.300}, and the file {:.300}",
                    text(own),
                    text(theirs)
                );
            }
        }
        Ok(())
    }

    /// Makes its tables in a file, with no types or keys.
    pub fn store(&self, file: &Connection) -> Result<()> {
        file.execute_batch("BEGIN")?;
        for (name, Table { columns, rows }) in &self.tables {
            let (name, list) = (quoted(name), Vec::from_iter(columns.iter().map(|it| quoted(it))).join(", "));
            file.execute(&format!("CREATE TABLE {name} ({list})"), [])?;
            let mut insert =
                file.prepare(&format!("INSERT INTO {name} VALUES ({})", vec!["?"; columns.len()].join(",")))?;
            for row in rows.values() {
                let values: Vec<_> =
                    columns.iter().map(|column| stored(&row[column])).collect::<Result<_>>()?;
                insert.execute(rusqlite::params_from_iter(values))?;
            }
        }
        Ok(file.execute_batch("COMMIT")?)
    }
}

fn quoted(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}

fn stored(value: &Value) -> Result<Stored> {
    Ok(match (value, value["value"].as_str(), value["base64"].as_str()) {
        (Value::Null, ..) => Stored::Null,
        (Value::String(text), ..) => Stored::Text(text.clone()),
        (Value::Number(number), ..) => number.as_i64().map_or(number.as_f64().into(), Stored::Integer),
        (_, Some(digits), _) => Stored::Integer(digits.parse()?),
        (_, _, Some(base64)) => Stored::Blob(STANDARD.decode(base64)?),
        _ => Stored::Real(value["infinity"].as_f64().context("no such value")? * f64::INFINITY),
    })
}

fn plain(value: ValueRef<'_>) -> Value {
    match value {
        ValueRef::Null => Value::Null,
        ValueRef::Integer(integer) if integer.unsigned_abs() <= PLAIN_INTEGER_MAX => integer.into(),
        ValueRef::Integer(integer) => json!({"type": "integer", "value": integer.to_string()}),
        ValueRef::Real(real) if real.is_infinite() => json!({"infinity": real.signum() as i64}),
        ValueRef::Real(real) => real.into(),
        ValueRef::Text(bytes) if let Ok(text) = str::from_utf8(bytes) => text.into(),
        ValueRef::Text(bytes) | ValueRef::Blob(bytes) => {
            json!({"type": "blob", "base64": STANDARD.encode(bytes)})
        }
    }
}

/// What a feed should make of a file, as plain SQLite reads it.
pub fn tables_of(file: &Connection) -> Result<Tables> {
    let list = "SELECT name, wr FROM pragma_table_list WHERE schema = 'main' AND type = 'table' AND name NOT GLOB 'sqlite_*'";
    let names: Vec<(String, bool)> =
        file.prepare(list)?.query_map([], |row| Ok((row.get(0)?, row.get(1)?)))?.collect::<Result<_, _>>()?;
    names
        .into_iter()
        .map(|(name, lacks_rowid)| Ok((name.clone(), table_of(file, &name, lacks_rowid)?)))
        .collect()
}

fn table_of(file: &Connection, name: &str, lacks_rowid: bool) -> Result<Table> {
    let mut columns = file.prepare("SELECT name, pk > 0 FROM pragma_table_xinfo(?) WHERE hidden = 0")?;
    let columns: Vec<(String, bool)> =
        columns.query_map([name], |row| Ok((row.get(0)?, row.get(1)?)))?.collect::<Result<_, _>>()?;
    let list = Vec::from_iter(columns.iter().map(|it| quoted(&it.0))).join(", ");
    let rowid = if lacks_rowid { "NULL" } else { "_rowid_" };
    let mut select = file.prepare(&format!("SELECT {list}, {rowid} FROM {} NOT INDEXED", quoted(name)))?;
    let rows = select.query_map([], |row| {
        let fields = || columns.iter().enumerate().map(|(at, it)| (it, plain(row.get_ref_unwrap(at))));
        let mut key =
            Map::from_iter(fields().filter(|(column, _)| column.1).map(|(it, value)| (it.0.clone(), value)));
        if key.is_empty() || key.values().any(Value::is_null) {
            let name = if key.len() == 1 && key.contains_key("rowid") { "_rowid_" } else { "rowid" };
            key.retain(|_, _| name != "rowid");
            key.insert(name.into(), plain(row.get_ref_unwrap(columns.len())));
        }
        Ok((
            Value::from(key).to_string(),
            Value::from_iter(fields().map(|(it, value)| (it.0.clone(), value))),
        ))
    });
    let rows = rows?.collect::<Result<_, _>>()?;
    Ok(Table { columns: columns.into_iter().map(|it| it.0).collect(), rows })
}
