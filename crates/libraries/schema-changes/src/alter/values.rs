//! Keeping a column's values through a change of its default or its type.

use tidewell_hrana::{Error, Value};
use tidewell_sql_text::{Definition, quoted};

use super::shape::{Affinity, Shape};
use super::{Target, bystanders, misfit, refuse};
use crate::schema;

impl Target<'_> {
    /// Reads the table if a new default will need that, so that writers don't wait while it comes from the store.
    pub fn fetch_rows_for(&self, new: &Definition<'_>) -> Result<(), Error> {
        if new.expressions("DEFAULT").ne(self.old_definition()?.expressions("DEFAULT")) {
            self.value_of(&format!("SELECT count(1) FROM {}", self.own_tree()?))?;
        }
        Ok(())
    }

    fn own_tree(&self) -> Result<String, Error> {
        bystanders::own_tree(self.connection, &self.table)
    }

    /// A row that is older than an `ADD COLUMN` holds no value for the column, and reads as whatever the default is.
    /// This writes the present default into such rows. The schema can't tell whether there are any, since
    /// `INSERT INTO a SELECT * FROM b` copies them as they are. So they are found by a default that no row can hold.
    pub fn store_implied_values(&self, shape: &Shape) -> Result<(), Error> {
        let (old, (table, column)) = (self.old_definition()?, self.quoted());
        let marker = format!("x'{:032x}'", rand::random::<u128>());
        let rowid = shape.rowid.unwrap_or("0");
        // Of two defaults, the last counts.
        self.define(&format!("{} DEFAULT {marker}", old.text))?;
        // Neither `typeof` nor `length` reads a long value.
        let find = format!(
            "SELECT min({rowid}), max({rowid}) FROM {}
            WHERE typeof({column}) = 'blob' AND length({column}) = 16 AND {column} = {marker}",
            self.own_tree()?
        );
        let range = self.connection.run_own(&find, &[])?.remove(0);
        self.define(old.text)?;
        if range[0] != Value::Null {
            let store =
                format!("UPDATE OR ABORT {table} SET {column} = {column} WHERE {rowid} BETWEEN ? AND ?");
            bystanders::update(self.connection, &self.table, &[], (&store, &range))?;
        }
        Ok(())
    }

    /// Writes the defaults of a list of definitions into the rows that lack those columns. Their indexes must have
    /// these values already. An update stores all of a row, so the defaults are put in place together.
    pub fn store_defaults(&self, list: &str) -> Result<(), Error> {
        let (mut create_table, (table, column)) = (self.create_table.clone(), self.quoted());
        for new in Definition::all_in(&format!("({list})")) {
            let old = Definition::all_in(&create_table).find(|old| old.name() == new.name());
            let old = old.ok_or_else(|| refuse(format!("no such column: {}", new.name())))?;
            let default = new.expressions("DEFAULT").last().unwrap_or("NULL");
            create_table = old.replaced_in(&create_table, &format!("{} DEFAULT {default}", old.text));
        }
        schema::replace(self.connection, &self.schema_row, &create_table)?;
        let store = format!("UPDATE OR ABORT {table} SET {column} = {column}");
        bystanders::update(self.connection, &self.table, &[], (&store, &[]))?;
        schema::replace(self.connection, &self.schema_row, &self.create_table)
    }

    /// Whether the new affinity converts any value. Fails if one could not be converted back.
    pub fn check_conversion(&self, old: Affinity, new: Affinity) -> Result<bool, Error> {
        let (table, column) = self.quoted();
        // The comparison converts text just if storing it would.
        let is_number = "typeof(old) <> 'blob' AND old = CAST(old AS NUMERIC)";
        let whole = "CAST(CAST(old AS NUMERIC) AS INTEGER)";
        let converted = match new {
            // A REAL column stores 5.0 as 5, and only its definition says otherwise.
            Affinity::None => return Ok(old == Affinity::Real),
            Affinity::Text => "iif(typeof(old) = 'blob', old, CAST(old AS TEXT))".to_owned(),
            Affinity::Real => format!("iif({is_number}, CAST(old AS REAL), old)"),
            Affinity::Numeric => format!(
                "iif({is_number}, iif({whole} = CAST(old AS NUMERIC), {whole}, CAST(old AS NUMERIC)), old)"
            ),
        };
        let changes = format!(
            "FROM (SELECT old, {converted} AS new FROM (SELECT +{column} COLLATE BINARY AS old FROM {table}))
            WHERE typeof(new) <> typeof(old)"
        );
        let loss = format!(
            "SELECT substr(quote(old), 1, 60) || ' would become ' || quote(new) {changes} AND NOT CASE
                WHEN typeof(old) = 'text' THEN CAST(new AS TEXT) = old
                WHEN typeof(new) = 'text' THEN CAST(new AS NUMERIC) = old OR CAST(new AS REAL) = old
                ELSE new = old END LIMIT 1"
        );
        if let Value::Text(loss) = self.value_of(&loss)? {
            return Err(misfit(format!(
                "the new type would change values of {}.{}: {loss}. If that is meant, first convert them with \
                 UPDATE and CAST",
                self.table, self.column
            )));
        }
        Ok(self.value_of(&format!("SELECT 1 {changes} LIMIT 1"))? != Value::Null)
    }

    /// Brings the indexes, and the values of the `affected` columns, into line with the new definition.
    pub fn rewrite(&self, was: &Shape, affected: &[String]) -> Result<(), Error> {
        let (table, column) = (self.quoted().0, quoted(&was.settable));
        // An update must find each row's entries where the new definition would put them.
        let reindex = format!("REINDEX {table}");
        self.value_of(&reindex)?;
        if !affected.is_empty() {
            let value = match was.affinity {
                Affinity::Real if !was.is_generated => {
                    format!("iif(typeof({column}) = 'integer', CAST({column} AS REAL), {column})")
                }
                _ => column.clone(),
            };
            let convert = format!("UPDATE OR ABORT {table} SET {column} = {value}");
            bystanders::update(self.connection, &self.table, affected, (&convert, &[]))?;
            self.value_of(&reindex)?;
        }
        Ok(())
    }
}
