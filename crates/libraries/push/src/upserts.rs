//! Runs an insert that finds its key as the update that it stands for.
//!
//! A client sends an upsert as an insert of the whole row that it left. That has neither the values which the program tried to
//! insert, nor the columns which it set. Only a `BEFORE INSERT` trigger sees the first. The second are taken to be those that
//! differ from the server's row, but for what the copy [lags in](super::lag).

use parking_lot::Mutex;
use tidewell_hrana::{Error, Stmt, StmtResult};
use tidewell_sql_text::quoted;

use crate::change::{Change, list};
use crate::lag::Lag;
use crate::refusal::{START_AFRESH, refusal};
use crate::steps::Steps;
use crate::triggers::{Triggers, belongs_to_the_server};

pub struct Upsert<'a> {
    pub change: &'a Change<'a>,
    pub key: &'a [String],
    pub row: u64,
    /// The columns in which the server's row has other values.
    pub differing: Vec<String>,
}

impl Upsert<'_> {
    pub fn run(
        self,
        request: &mut dyn Steps,
        triggers: &mut Triggers,
        lag: &Mutex<Lag>,
    ) -> Result<StmtResult, Error> {
        let Self { change, row, ref differing, .. } = self;
        let (table, kinds) = (&change.table, triggers.on(&change.table));
        if kinds.needs_tried_values || kinds.may_keep_a_row {
            return Err(refusal(format_args!(
                "it inserts a key that {table} has, as an upsert does, and a trigger there needs the values that were \
                 tried, or may have kept a deleted row. {START_AFRESH}. Save such a row by UPDATE"
            )));
        }
        let (mut set, mut doubtful) = (Vec::new(), Vec::new());
        for (column, value) in &change.row {
            let mut lag = lag.lock();
            if lag.is_stale(table, row, column, value) {
                continue;
            }
            lag.catch_up(table, row, column);
            match (differing.contains(column), triggers.set(table, column)) {
                (true, true) => doubtful.push((column, value)),
                (true, false) => set.push(column.clone()),
                _ => {}
            }
        }
        if set.is_empty() {
            set.extend(self.idle_column(triggers)?);
        }
        // Such a value is either stale or the program's own. Neither matters if it is overwritten unread.
        for (column, _) in &doubtful {
            if set.is_empty() || request.between_steps(|it| triggers.heed(it, table, &set, column))? {
                return Err(belongs_to_the_server(table, column));
            }
        }
        let result =
            if set.is_empty() { StmtResult::default() } else { request.execute(&self.update(&set))? };
        let lost =
            doubtful.iter().find(|(column, value)| !lag.lock().has_overwritten(table, row, column, value));
        lost.map_or(Ok(result), |(column, _)| Err(belongs_to_the_server(table, column)))
    }

    /// An upsert that changes nothing still fires the triggers that name no column. This one fires only those.
    fn idle_column(&self, triggers: &Triggers) -> Result<Option<String>, Error> {
        let (table, kinds) = (&self.change.table, triggers.on(&self.change.table));
        if !kinds.fires_at_any_update {
            return Ok(None);
        }
        let columns = self.change.row.iter().map(|it| &it.0);
        let idle = columns.filter(|it| !kinds.named.contains(*it) && !self.differing.contains(it));
        let column = idle.min_by_key(|it| self.key.contains(it)).ok_or_else(|| {
            refusal(format_args!(
                "it saves a row of {table} unchanged, and triggers there go by which columns were set. {START_AFRESH}. \
                 Save such a row by UPDATE"
            ))
        })?;
        Ok(Some(column.clone()))
    }

    fn update(&self, columns: &[String]) -> Stmt {
        let sql = format!(
            "UPDATE OR ABORT main.{} SET {} WHERE {}",
            quoted(&self.change.table),
            list(columns, ", ", |name, _| name + " = ?"),
            list(self.key, " AND ", |name, _| name + " IS ?"),
        );
        Stmt::new(sql)
            .with_args(columns.iter().chain(self.key).filter_map(|it| self.change.given(it).cloned()))
    }
}
