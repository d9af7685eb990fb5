//! Sends a change on to a row whose key a cascade has changed on the server. The copy has the old key until it pulls.
//!
//! Each move is a row beside the client's mark: `CLIENT/moved/` with the table, its columns and their old values, NULL, and
//! the new values. The row `CLIENT/moved/` has the generation, and lists those tables and columns.

use std::collections::BTreeSet;

use tidewell_engine::Connection;
use tidewell_hrana::push::Push;
use tidewell_hrana::{Error, Stmt, Value};
use tidewell_schema_changes::references::Action;
use tidewell_schema_changes::schema::primary_key;

use super::change::{Change, Found};
use super::keys::Keys;
use super::notes;

type Columns = (String, Vec<String>);

pub struct Forwarding {
    prefix: String,
    generation: i64,
    moved: BTreeSet<Columns>,
}

impl Forwarding {
    pub fn load(connection: &Connection, push: Push<'_>) -> Result<Self, Error> {
        let (prefix, generation) = (format!("{}/moved/", push.client), push.mark.generation);
        let moved = match notes::read::<(i64, _)>(connection, &prefix)? {
            Some((of, moved)) if of == generation => moved,
            Some(_) => notes::clear(connection, &prefix).map(|()| BTreeSet::new())?,
            None => BTreeSet::new(),
        };
        Ok(Self { prefix, generation, moved })
    }

    fn name(&self, columns: &Columns, old: &[Value]) -> String {
        self.prefix.clone() + &notes::json(&(columns, old))
    }

    /// A cascade has changed these columns of some rows, and so those of their descendants that refer to them.
    pub fn note(
        &mut self,
        connection: &Connection,
        columns: Columns,
        old: &[Value],
        new: &[Value],
    ) -> Result<(), Error> {
        let (mut due, mut seen) = (vec![columns], BTreeSet::new());
        while let Some(columns) = due.pop() {
            let (table, names) = &columns;
            let primary = primary_key(connection, "main", table)?;
            if names.iter().all(|it| primary.contains(it)) {
                notes::write(connection, &self.name(&columns, old), &new)?;
                if self.moved.insert(columns.clone()) {
                    notes::write(connection, &self.prefix, &(self.generation, &self.moved))?;
                }
            }
            for key in Keys::of(connection, table)?.referred_to {
                for child in key.children.iter().filter(|it| it.on_update == Action::Cascade) {
                    let in_child =
                        |name| Some(child.from[key.columns.iter().position(|it| it == name)?].clone());
                    let next =
                        names.iter().map(in_child).collect::<Option<_>>().map(|it| (child.child.clone(), it));
                    due.extend(next.filter(|it: &Columns| seen.insert(it.clone())));
                }
            }
        }
        Ok(())
    }

    /// The same update or deletion under its row's present key, if that is another.
    pub fn forward(
        &self,
        connection: &Connection,
        change: &Change<'_>,
        stmt: &Stmt,
    ) -> Result<Option<Stmt>, Error> {
        let moved = || self.moved.iter().filter(|it| it.0 == change.table && !change.key.is_empty());
        let (mut due, mut seen) = (Vec::from_iter(moved().next().map(|_| stmt.clone())), BTreeSet::new());
        while let Some(next) = due.pop() {
            let Some(there) = Change::of(&next) else { break };
            if there.find(connection)? != Found::Nothing {
                return Ok((!seen.is_empty()).then_some(next));
            }
            for columns in moved() {
                let place = |name| Some(change.set.len() + change.key.iter().position(|it| &it.0 == name)?);
                let Some(places) = columns.1.iter().map(place).collect::<Option<Vec<_>>>() else { continue };
                let old = Vec::from_iter(places.iter().map(|&at| next.args[at].clone()));
                if let Some(new) = notes::read::<Vec<Value>>(connection, &self.name(columns, &old))? {
                    let mut further = next.clone();
                    places.into_iter().zip(new).for_each(|(at, value)| further.args[at] = value);
                    due.extend(seen.insert(notes::json(&further.args)).then_some(further));
                }
            }
        }
        Ok(None)
    }
}
