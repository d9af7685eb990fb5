//! One op in progress, and the one path by which every change reaches a row.
//!
//! `run` sorts the ops, and each other file here has those of one subject. What a subject keeps in the table, and its rules,
//! lie in the module of that name outside this one, which changes no row.

mod absentees;
mod budgets;
mod fences;
mod guard;
mod hold;
mod index;
mod loans;
mod names;
mod namesakes;
mod nodes;
mod pins;
mod previews;
mod room;
mod rows;
mod run;
mod siblings;
mod trash;

use std::collections::BTreeSet;

use tidewell_core::{DatabaseId, Timestamp};
use tidewell_wire::catalog::Refusal;
use tidewell_wire::row::Row;

pub use self::run::apply;
use crate::op::RowChange;
use crate::verdict::Verdict;
use crate::version::is_0_3;
use crate::{Entry, TableMut, ledger, migrations, quota, read};

pub(crate) struct Machine<'a, T> {
    pub table: &'a mut T,
    pub now: Timestamp,
    /// The row to answer with.
    pub row: Option<Row>,
    rows: Vec<RowChange>,
    pub node: Option<crate::NodeRecord>,
    /// The row that it creates, if that [inherits a migration's script](migrations::inherits_script).
    pub inherits_script: Option<DatabaseId>,
    /// The teams whose rows' allowances it has yet to renew.
    pub stale_teams: BTreeSet<String>,
    /// How many rows it has edited for that.
    pub renewed: usize,
}

impl<'a, T: TableMut> Machine<'a, T> {
    pub fn new(table: &'a mut T, now: Timestamp) -> Self {
        Self {
            table,
            now,
            row: None,
            rows: Vec::new(),
            node: None,
            inherits_script: None,
            stale_teams: BTreeSet::new(),
            renewed: 0,
        }
    }

    /// Changes a row, unless `change` refuses. `change` may write to the table only once it can't refuse.
    pub fn edit(&mut self, id: DatabaseId, change: impl FnOnce(&mut Self, &mut Entry) -> Verdict) -> Verdict {
        let before = read::entry(self.table, id).ok_or(Refusal::NotFound)?;
        let mut entry = before.clone();
        let verdict = change(self, &mut entry)
            .and_then(|()| entry.require_settled_since(&before))
            .and_then(|()| crate::terms::require_same_lineage(self.table, &before.row, &entry.row));
        if verdict.is_ok() {
            entry.tidy(self.now);
            if entry.row.extras.rewind != before.row.extras.rewind && is_0_3(self.table) {
                entry.row.extras.had_replicas = entry.replica_left > 0;
                crate::stops::outlast_rewind(self.table, &before.row, &entry.row);
            }
            if !entry.is_awake() {
                self.finish_renaming(&mut entry);
            }
            quota::release(self.table, &before, &mut entry);
            crate::budgets::stamp(self.table, self.now, &before.row, &mut entry);
        }
        if verdict.is_err() || entry == before {
            self.row = Some(before.row);
        } else {
            entry.row.version += u64::from(entry.row != before.row);
            self.save(Some(before), Some(entry));
        }
        verdict
    }

    pub fn save(&mut self, before: Option<Entry>, mut after: Option<Entry>) {
        if let Some(after) = &mut after {
            crate::namesakes::note(self.table, before.as_ref(), after);
            crate::names::note_renaming(self.table, self.now, before.as_ref(), after);
            crate::changes::number(self.table, self.now, before.as_ref(), after);
        }
        index::store(self.table, before.as_ref(), after.as_ref());
        ledger::account(self.table, self.now, before.as_ref(), after.as_ref());
        self.keep_tab(before.as_ref(), after.as_ref());
        if let Some(after) = &after {
            let is_rewound = before.as_ref().is_some_and(|it| it.row.history() != after.row.history());
            if after.has_come_to_its_name_since(before.as_ref()) || is_rewound && is_0_3(self.table) {
                migrations::note_newcomer(self.table, &after.row, self.inherits_script == Some(after.row.id));
            }
        }
        self.row = after.as_ref().map(|entry| entry.row.clone());
        self.rows.push(RowChange { before, after });
    }
}
