//! What rests on a column's values: generated columns, foreign keys and full-text indexes.

use std::collections::BTreeSet;

use tidewell_hrana::{Error, Value};
use tidewell_sql_text::{Definition, quoted, tokens};
use tidewell_sqlite::{Statement, sys};

use super::mentions::{Mentions, Words};
use super::{Target, misfit, refuse};
use crate::references::{self, Orphans, Reference};
use crate::schema::text;

/// A trigger without any of these only copies values.
const COMPARING: [&str; 12] =
    ["=", "<", ">", "between", "case", "distinct", "in", "is", "max", "min", "nullif", "select"];

impl Target<'_> {
    /// The column, and the generated ones that are computed from it.
    pub fn with_derived_columns(&self) -> Result<Vec<String>, Error> {
        let (mut mentions, mut others) = (Mentions::new(self.connection), Vec::new());
        for other in Definition::all_in(&self.create_table).filter(|it| it.name() != self.column) {
            others.push((Some(other.name()), mentions.words(&String::from_iter(other.expressions("AS")))?));
        }
        let derived = mentions.spread(&others, |(_, words)| words.contains(&self.column))?;
        Ok([&self.column]
            .into_iter()
            .chain(derived.into_iter().flat_map(|(name, _)| name))
            .cloned()
            .collect())
    }

    /// A full-text index with a `content` option keeps no copy of its text, and is damaged if that changes behind its
    /// back. This fails if one may be fed from `columns`: directly, through views, or by a trigger. If the column
    /// `compares_anew`, that alone changes what a view or a trigger may choose.
    pub fn check_text_indexes(&self, columns: &[String], compares_anew: bool) -> Result<(), Error> {
        if !compares_anew && columns.is_empty()
            || self.value_of(&format!("SELECT 1 FROM {} LIMIT 1", self.quoted().0))? == Value::Null
        {
            return Ok(());
        }
        let objects = "SELECT type, lower(name), sql FROM main.sqlite_schema WHERE ifnull(rootpage, 0) = 0";
        let objects = self.connection.run_own(objects, &[])?;
        let of_kind = |kind| objects.iter().filter(move |row| row[0].as_text() == Some(kind));
        let (mut mentions, mut indexes, mut feeds) = (Mentions::new(self.connection), Vec::new(), Vec::new());
        for row in of_kind("table") {
            let mut words = mentions.words(&text(&row[2]))?;
            if (words.contains("fts4") || words.contains("fts5")) && has_content_option(&text(&row[2])) {
                // FTS4 can take its columns from the table.
                let own = "SELECT lower(name) FROM pragma_table_info(?, 'main')";
                words.extend(self.connection.run_own(own, &row[1..2])?.iter().map(|row| text(&row[0])));
                indexes.push((text(&row[1]), words));
            }
        }
        if indexes.is_empty() {
            return Ok(());
        }
        for kind in ["view", "trigger"] {
            for row in of_kind(kind) {
                feeds.push(((kind == "view").then(|| text(&row[1])), mentions.words(&text(&row[2]))?));
            }
        }
        let names = |words: &Words, column: &String| {
            words.contains(&self.table) && (words.contains("*") || words.contains(column))
        };
        let reads = |words: &Words| columns.iter().any(|it| names(words, it));
        let compares = |is_view: bool, words: &Words| {
            compares_anew
                && names(words, &self.column)
                && (is_view || COMPARING.iter().any(|it| words.contains(*it)))
        };
        let (mut views, mut written) = (BTreeSet::new(), BTreeSet::new());
        for feed in
            mentions.spread(&feeds, |(view, words)| reads(words) || compares(view.is_some(), words))?
        {
            match feed {
                (Some(view), _) => _ = views.insert(view),
                (None, words) => words.iter().for_each(|word| _ = written.insert(word)),
            }
        }
        let is_fed = |(name, words): &&(String, Words)| {
            written.contains(name) || reads(words) || words.iter().any(|word| views.contains(word))
        };
        match indexes.iter().find(is_fed) {
            Some((index, _)) => Err(refuse(format!(
                "the new definition changes values of {} that the full-text index {index} holds. Drop {index}, \
                 alter the column, and then create and fill {index} again",
                self.table
            ))),
            None => Ok(()),
        }
    }
}

/// FTS5 takes any start of that word.
fn has_content_option(create_table: &str) -> bool {
    tokens(create_table)
        .zip(tokens(create_table).skip(1))
        .any(|(name, next)| "content".starts_with(&name.text.to_ascii_lowercase()) && next.is("="))
}

/// The foreign keys from and to the table, before the change.
pub(super) struct Keys(Vec<(Reference, Option<Health>)>);

/// It is known only for the keys that the change can affect.
struct Health {
    orphans: Orphans,
    /// Whether SQLite finds the unique indexes that it needs to check the child's keys.
    is_usable: bool,
}

impl Health {
    fn of(target: &Target<'_>, reference: &Reference) -> Result<Self, Error> {
        let check = format!("PRAGMA main.foreign_key_check({})", quoted(&reference.child));
        let connection = target.connection;
        let is_usable = connection.aside(|| match Statement::prepare(connection.handle(), &check) {
            Err(error) if error.extended_code != sys::SQLITE_ERROR => Err(error),
            prepared => Ok(prepared.is_ok()),
        });
        Ok(Self {
            is_usable: is_usable.map_err(|error| connection.explain(error))?,
            orphans: Orphans::by_row(connection, reference)?,
        })
    }
}

impl Keys {
    /// `columns` are those whose values or comparisons may change.
    pub fn survey(target: &Target<'_>, columns: &[String]) -> Result<Self, Error> {
        let is_affected =
            |table: &str, key: &[String]| table == target.table && key.iter().any(|it| columns.contains(it));
        let mut keys = Vec::new();
        for reference in references::involving(target.connection, "main", &target.table)? {
            let to = reference.key_in(target.connection, &reference.parent)?.unwrap_or_default();
            let matters =
                is_affected(&reference.child, &reference.from) || is_affected(&reference.parent, &to);
            let health = matters.then(|| Health::of(target, &reference)).transpose()?;
            keys.push((reference, health));
        }
        Ok(Self(keys))
    }

    /// Fails if the change has broken a key, or has added one that doesn't hold while `checks_new_keys`.
    pub fn check(&self, target: &Target<'_>, checks_new_keys: bool) -> Result<(), Error> {
        for reference in references::involving(target.connection, "main", &target.table)? {
            let before = match self.0.iter().find(|(old, _)| *old == reference) {
                Some((_, Some(health))) => health,
                None if checks_new_keys => {
                    &Health { orphans: Orphans::none(target.connection), is_usable: false }
                }
                _ => continue,
            };
            let (after, Reference { child, parent, .. }) = (Health::of(target, &reference)?, &reference);
            if !after.orphans.are_among(&before.orphans) {
                return Err(misfit(format!(
                    "FOREIGN KEY constraint failed: rows of {child} would have no parent in {parent}"
                )));
            }
            if before.is_usable && !after.is_usable {
                return Err(refuse(format!(
                    "foreign key mismatch: {child} refers to {parent}, whose unique index has another collation"
                )));
            }
        }
        Ok(())
    }
}
