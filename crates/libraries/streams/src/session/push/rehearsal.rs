//! Runs changes, notes the rows that they leave, and undoes them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::LazyLock;

use regex_automata::meta::Regex;
use tidewell_budget::fiber;
use tidewell_engine::{Connection, Effects};
use tidewell_hrana::{Error, Stmt, Value};
use tidewell_sql_text::quoted;
use tidewell_sqlite::{RowChange, sys};

use super::change::{Change, hash};
use crate::session::request::Request;
use crate::session::standing::is_hosts;

/// Where some rows were read.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub enum Place {
    /// Those of its rows that changed.
    Table(String),
    /// The one that has the key of this probe.
    Probe(usize),
}

/// The columns whose values come from a clock or from chance.
pub type Volatile = BTreeSet<(Place, usize)>;

#[derive(Default)]
pub struct Outcome {
    /// How often a row changed.
    pub count: usize,
    /// SQLite names no row of a table without rowids, nor those that a `DELETE` with no `WHERE` removes.
    pub has_unnamed_rows: bool,
    /// The tables and rowids of the older rows among those that changed.
    reached: BTreeSet<(String, i64)>,
    /// See [`hashes`].
    rows: BTreeMap<Place, Vec<Vec<u64>>>,
}

/// A savepoint. After an error the whole push is rolled back, and it with that.
pub struct Rehearsal<'r, 'a> {
    request: &'r mut Request<'a>,
    changes_before: i64,
}

impl<'r, 'a> Rehearsal<'r, 'a> {
    pub fn begin(request: &'r mut Request<'a>, effects: Effects, rows_max: usize) -> Result<Self, Error> {
        let connection = request.stream.held();
        connection.command("SAVEPOINT rehearsal")?;
        connection.allow(effects);
        connection.handle().watch_rows(rows_max);
        Ok(Self { changes_before: connection.handle().counters().total_changes, request })
    }

    /// Gives how often a row has changed so far, or `None` if the statement fails.
    pub fn run(&mut self, stmt: &Stmt) -> Result<Option<usize>, Error> {
        // Each try draws other numbers.
        self.request.stream.lookout.random.next_statement();
        match self.request.execute(stmt, None) {
            Ok(_) => Ok(Some(self.count())),
            Err(error) if is_hosts(&error) || !self.request.stream.has_live_transaction() => Err(error),
            Err(_) => Ok(None),
        }
    }

    pub fn read<T>(&mut self, read: impl FnOnce(&Connection) -> Result<T, Error>) -> Result<T, Error> {
        self.request.between_steps(read)
    }

    fn count(&mut self) -> usize {
        (self.request.stream.held().handle().counters().total_changes - self.changes_before) as usize
    }

    /// Also reads the rows that `probes` name.
    pub fn outcome(&mut self, probes: &[&Change<'_>]) -> Result<Outcome, Error> {
        let (count, changed) = (self.count(), self.request.stream.held().handle().watched_rows());
        let mut outcome = Outcome { count, has_unnamed_rows: changed.len() < count, ..Outcome::default() };
        self.request.between_steps(|connection| outcome.read(connection, &changed, probes))?;
        Ok(outcome)
    }

    pub fn undo(self) -> Result<(), Error> {
        let connection = self.request.stream.held();
        connection.allow(Effects::None);
        connection.command("ROLLBACK TO rehearsal")?;
        connection.command("RELEASE rehearsal")
    }
}

impl Drop for Rehearsal<'_, '_> {
    fn drop(&mut self) {
        self.request.time = fiber::Time::Running;
        if let Some(connection) = &self.request.stream.connection {
            connection.handle().watched_rows();
        }
    }
}

impl Outcome {
    fn read(
        &mut self,
        connection: &Connection,
        changed: &[RowChange],
        probes: &[&Change<'_>],
    ) -> Result<(), Error> {
        let mut seen = BTreeSet::new();
        for RowChange { action, table, rowid } in
            changed.iter().filter(|it| seen.insert((&it.table, it.rowid)))
        {
            fiber::share_thread()?;
            if *action != sys::SQLITE_INSERT {
                self.reached.insert((table.clone(), *rowid));
            }
            let find = format!("SELECT * FROM main.{} WHERE _rowid_ = {rowid}", quoted(table));
            for row in connection.run_own(&find, &[])? {
                self.rows.entry(Place::Table(table.clone())).or_default().push(hashes(&row));
            }
        }
        for (at, probe) in probes.iter().enumerate() {
            fiber::share_thread()?;
            if let Some(row) = probe.read_after(connection, "*")? {
                self.rows.insert(Place::Probe(at), vec![hashes(&row)]);
            }
        }
        Ok(())
    }

    /// Whether it changes as many rows as `due`, and the same older ones.
    pub fn has_rows_of(&self, due: &Self) -> bool {
        due.reached.is_subset(&self.reached)
            && due.rows.iter().all(|(place, rows)| self.rows.get(place).map(Vec::len) == Some(rows.len()))
    }

    /// Whether it changes no other rows than `due`. Its `probes` name those that it has replaced, and the unnamed ones.
    pub fn keeps_within(&self, due: &Self, probes: &[&Change<'_>]) -> bool {
        // A new row's key may be a random one.
        let is_new =
            |place: &Place| matches!(*place, Place::Probe(at) if probes[at].action() == sys::SQLITE_INSERT);
        (due.has_unnamed_rows || self.reached.len() <= due.reached.len() + probes.len())
            && self.rows.keys().all(|place| due.rows.contains_key(place) || is_new(place))
    }

    pub fn has_values_of(&self, due: &Self, volatile: &Volatile) -> bool {
        due.rows.keys().all(|place| {
            let is_steady = |column| !volatile.contains(&(place.clone(), column));
            self.sorted(place, is_steady) == due.sorted(place, is_steady)
        })
    }

    /// The columns in which another run of the same statement differs.
    pub fn differences(&self, other: &Self) -> Volatile {
        let rows = self.rows.iter().filter(|_| other.has_rows_of(self));
        let columns = rows.flat_map(|(place, rows)| (0..rows[0].len()).map(|column| (place.clone(), column)));
        columns
            .filter(|(place, at)| self.sorted(place, |it| it == *at) != other.sorted(place, |it| it == *at))
            .collect()
    }

    fn sorted(&self, place: &Place, is_wanted: impl Fn(usize) -> bool) -> Vec<Vec<u64>> {
        let narrow = |row: &Vec<u64>| (0..row.len()).filter(|&at| is_wanted(at)).map(|at| row[at]).collect();
        let mut rows: Vec<_> = self.rows[place].iter().map(narrow).collect();
        rows.sort_unstable();
        rows
    }
}

/// Each value counts as two columns: itself, and what is left of it without its numbers. The clock changes only the first,
/// so a time doesn't excuse a NULL, or the text around it.
fn hashes(row: &[Value]) -> Vec<u64> {
    let form = |value: &Value| match value {
        Value::Null => Value::Null,
        _ => value.as_text().unwrap_or_default().replace(|it| "0123456789.+-eE".contains(it), "").into(),
    };
    row.iter().flat_map(|value| [hash_of_value(value), hash(&[form(value)])]).collect()
}

/// Engines write a real as text in their own ways, which agree in the first 15 digits.
fn hash_of_value(value: &Value) -> u64 {
    static REAL: LazyLock<Regex> =
        LazyLock::new(|| Regex::new(r"[0-9]+(\.[0-9]+(e[+-][0-9]+)?|e[+-][0-9]+)").expect("it is valid"));
    let Value::Text(text) = value else { return hash(std::slice::from_ref(value)) };
    let (mut plain, mut end) = (String::new(), 0);
    // A shorter one may be part of a version or an address, and a longer one an exact amount.
    let is_printed =
        |it: &str| it.len() > 15 && (it.contains('e') || it.trim_start_matches(['0', '.']).len() <= 18);
    for found in REAL.find_iter(text).filter(|it| is_printed(&text[it.range()])) {
        let real: f64 = text[found.range()].parse().expect("it is a number");
        let rounded: f64 = format!("{real:.14e}").parse().expect("it is a number");
        plain += &format!("{}{rounded:?}", &text[end..found.start()]);
        end = found.end();
    }
    hash(&[(plain + &text[end..]).into()])
}
