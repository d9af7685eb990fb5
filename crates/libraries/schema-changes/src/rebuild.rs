//! Recognises the one sequence whose drop keeps the rows that its actions would reach: copy a table into a new one, drop
//! it, and give the copy its name. Alembic, Django, drizzle-kit, Knex, Payload and Prisma send that with keys on.
//!
//! In a transaction, no other write may come between the three. Outside one, the drop commits before the rename is seen,
//! and an archive would look the same. So the copy must then have a tool's name, and only it may take the table's place.
//!
//! A program that counts on the cascade may put the children back. So the transaction can't add to the *spared* rows,
//! and a later one is stopped by their own key, which they must have unless the tool never counts on the cascade. Nor may a
//! table hold them without that key. See journal/decisions/sql/table-rebuilds.md.

use std::collections::BTreeMap;
use std::mem;
use std::sync::Arc;

use parking_lot::Mutex;
use tidewell_engine::{Access, Connection};
use tidewell_hrana::Error;
use tidewell_sql_text::{Copying, Table, TableChange, Term, quoted};
use tidewell_sqlite::sys;

use super::drops::{refusal, violation};
use super::references::{Action, OldOrphans, Reference, involving, referring_to};
use super::saved_children;
use super::schema::{self, column_names, inspect};

/// drizzle-kit's and Payload's, and Django's.
const PREFIXES: [&str; 2] = ["__new_", "new__"];
/// Alembic's and Knex's. They expect the drop to run no action, and write no script that a person could add to.
const GENERATED_PREFIXES: [&str; 2] = ["_alembic_tmp_", "_knex_temp_alter"];
/// A longer statement isn't remembered.
const COPY_BYTES_MAX: usize = 64 << 10;

/// The table of which a tool's copy would have this name, in lower case.
pub fn original_of(copy: &str) -> Option<String> {
    PREFIXES.iter().find_map(|prefix| Some(copy.to_ascii_lowercase().strip_prefix(prefix)?.to_owned()))
}

/// Those of the open transaction.
#[derive(Clone, Default)]
pub struct Rebuilds {
    last_write: Stage,
    spared: BTreeMap<Table, Spared>,
}

#[derive(Clone, Default)]
enum Stage {
    #[default]
    Other,
    Copied(Copy),
    Dropped(Copy),
}

/// About a table with rows that an action would have reached.
#[derive(Clone)]
struct Spared {
    rebuilt: String,
    would_be_deleted: bool,
    needs_own_key: bool,
}

/// A bare `INSERT … SELECT`. Most lead to no drop, so nothing is looked up until one comes.
#[derive(Clone)]
pub struct Copy {
    copying: Arc<Copying>,
    rows: i64,
}

/// What the guards need of a database, beside a connection to it.
pub trait Guarded {
    /// Tells the running request's client from others.
    fn client(&self) -> u64;

    fn lone_copy(&self) -> &Mutex<Option<LoneCopy>>;
}

/// One into a table with a tool's name, that was a transaction of its own. The database remembers the last, while awake.
#[derive(Clone)]
pub struct LoneCopy(Copy, Occasion);

#[derive(Clone, Copy, PartialEq, Eq)]
struct Occasion {
    client: u64,
    epoch: u64,
    schema_version: i32,
}

impl Occasion {
    fn now(connection: &Connection, database: &dyn Guarded) -> Result<Self, Error> {
        let schema_version = schema::version(connection)?;
        let epoch = connection.file().snapshot().epoch();
        Ok(Self { client: database.client(), epoch, schema_version })
    }
}

/// A table that only a rebuild may drop, because of rows in `child`.
pub struct Parent<'a> {
    pub table: &'a Table,
    pub child: &'a str,
    pub references: &'a [Reference],
    pub orphans: &'a OldOrphans,
}

impl Rebuilds {
    pub fn is_idle(&self) -> bool {
        matches!(self.last_write, Stage::Other) && self.spared.is_empty()
    }

    /// All that it keeps, with an empty one for each term of a copy that has none.
    pub fn names(&self) -> Vec<&str> {
        let mut names =
            Vec::from_iter(self.spared.iter().flat_map(|((_, child), it)| [&**child, &it.rebuilt]));
        if let Stage::Copied(Copy { copying, .. }) | Stage::Dropped(Copy { copying, .. }) = &self.last_write {
            names.extend(
                [&copying.into, &copying.from].into_iter().chain(&copying.columns).map(String::as_str),
            );
            names.extend(
                copying.terms.iter().map(|term| if let Term::Column(name) = term { &**name } else { "" }),
            );
        }
        names
    }

    /// Due before any write. Gives the write before it, if that was a copy.
    pub fn admit(&mut self, change: Option<&TableChange>) -> Result<Option<Copy>, Error> {
        match (mem::take(&mut self.last_write), change) {
            (Stage::Other, _) => Ok(None),
            (Stage::Copied(copy), _) => Ok(Some(copy)),
            (Stage::Dropped(Copy { copying, .. }), Some(TableChange::Rename(old, new)))
                if old.name.eq_ignore_ascii_case(&copying.into)
                    && new.eq_ignore_ascii_case(&copying.from) =>
            {
                Ok(None)
            }
            (Stage::Dropped(copy), _) => Err(copy.rename_is_due()),
        }
    }

    /// Due before an `INSERT`, `UPDATE` or `DELETE`.
    pub fn before_rows(
        &mut self,
        connection: &Connection,
        database: &dyn Guarded,
        sql: &str,
    ) -> Result<Option<LoneCopy>, Error> {
        let lone = database.lone_copy().lock().as_ref().map(|LoneCopy(copy, _)| copy.copying.clone());
        if lone.is_some() || !self.spared.is_empty() {
            for write in connection.writes_of(sql)? {
                if let Some(lone) = lone.as_ref().filter(|lone| lone.into == write.table.1) {
                    check_not_awaited(connection, &lone.into, &lone.from)?;
                    database.lone_copy().lock().take();
                }
                if write.action == sys::SQLITE_INSERT {
                    self.admit_insert(connection, &write.table)?;
                }
            }
        }
        let Some(copying) = (sql.len() <= COPY_BYTES_MAX).then(|| Copying::parse(sql)).flatten() else {
            return Ok(None);
        };
        let Copying { into, from, .. } = &copying;
        if let Some((schema, _)) = self.spared.keys().find(|(_, name)| name == from)
            && involving(connection, schema, into)?.iter().any(|it| it.child == *into)
        {
            self.follow_rows(from, into);
        }
        let is_lone = connection.handle().is_autocommit();
        if !copying.is_bare || is_lone && original_of(into).as_ref() != Some(from) {
            return Ok(None);
        }
        let copy = Copy { copying: copying.into(), rows: 0 };
        if is_lone {
            return Ok(Some(LoneCopy(copy, Occasion::now(connection, database)?)));
        }
        self.last_write = Stage::Copied(copy);
        Ok(None)
    }

    /// Due after a write has succeeded, and changed so many rows.
    pub fn after(&mut self, database: &dyn Guarded, lone_copy: Option<LoneCopy>, rows: i64) {
        if let Some(LoneCopy(copy, occasion)) = lone_copy {
            *database.lone_copy().lock() = Some(LoneCopy(Copy { rows, ..copy }, occasion));
        } else if let Stage::Copied(copy) = &mut self.last_write {
            copy.rows = rows;
        }
    }

    fn admit_insert(
        &mut self,
        connection: &Connection,
        table @ (schema, child): &Table,
    ) -> Result<(), Error> {
        match self.spared.remove(table) {
            Some(Spared { rebuilt, .. }) if schema::has_rows(connection, schema, child)? => {
                Err(violation(format!(
                    "the rebuild of {rebuilt} kept the rows of {child}, where SQLite runs their ON DELETE action, so this \
                 INSERT could double them. To put saved rows back, run DELETE FROM {child} first. To add others, commit \
                 the rebuild first, or send PRAGMA foreign_keys = OFF before BEGIN"
                )))
            }
            _ => Ok(()),
        }
    }

    /// Refuses the drop, unless it is a rebuild's. `copy` is from [`Self::admit`].
    pub fn before_drop(
        &mut self,
        connection: &Connection,
        database: &dyn Guarded,
        parent: &Parent<'_>,
        copy: Option<&Copy>,
    ) -> Result<(), Error> {
        let (Parent { table: (_, table), child, .. }, is_lone) =
            (parent, connection.handle().is_autocommit());
        let lone = database.lone_copy().lock().clone().filter(|_| is_lone);
        let copy = match lone {
            Some(LoneCopy(copy, occasion)) if occasion == Occasion::now(connection, database)? => Some(copy),
            _ => copy.cloned(),
        };
        let copy = match copy {
            Some(copy) if copy.is_whole(connection, parent)? => copy,
            _ => {
                let cause =
                    format!("rows of {child} refer to {table}, and this drop follows no rebuild's copy");
                return Err(refusal(table, &cause));
            }
        };
        self.spare(connection, parent.table, &copy.copying.into)?;
        if is_lone {
            self.check_commit(connection)?;
        }
        self.last_write = Stage::Dropped(copy);
        Ok(())
    }

    /// Notes the tables that the drop's actions would reach, through cascades too.
    fn spare(&mut self, connection: &Connection, (schema, table): &Table, copy: &str) -> Result<(), Error> {
        let (mut emptied, mut next) = (vec![table.clone()], 0);
        while let Some(parent) = emptied.get(next).cloned() {
            for reference in referring_to(connection, schema, &parent)? {
                let Reference { child, on_delete, .. } = &reference;
                // The copy of a table that refers to itself is one of its children.
                if child == table
                    || child == copy
                    || *on_delete == Action::None
                    || !reference.is_used(connection)?
                {
                    continue;
                }
                let spared = Spared { rebuilt: table.clone(), would_be_deleted: false, needs_own_key: false };
                let spared = self.spared.entry((schema, child.clone())).or_insert(spared);
                if *on_delete == Action::Cascade && !emptied.contains(child) {
                    spared.would_be_deleted = true;
                    spared.needs_own_key |= !GENERATED_PREFIXES.iter().any(|it| copy.starts_with(it));
                    emptied.push(child.clone());
                }
            }
            next += 1;
        }
        Ok(())
    }

    /// The rows of one table are now in another.
    pub fn follow_rows(&mut self, from: &str, into: &str) {
        for schema in ["main", "temp"] {
            if let Some(spared) = self.spared.get(&(schema, from.to_owned())).cloned() {
                self.spared.insert((schema, into.to_owned()), spared);
            }
        }
    }

    pub fn check_commit(&self, connection: &Connection) -> Result<(), Error> {
        if let Stage::Dropped(copy) = &self.last_write {
            return Err(copy.rename_is_due());
        }
        for ((schema, child), Spared { rebuilt, would_be_deleted, needs_own_key }) in &self.spared {
            if !would_be_deleted || !schema::has_rows(connection, schema, child)? {
                continue;
            }
            if let Some(saved) = saved_children::table_of(connection, schema, child)? {
                let cause = format!(
                    "SQLite's drop of {rebuilt} would delete rows of {child}. They can't be kept, since {saved} holds some \
                     of them without a primary key, and putting those back would double them"
                );
                return Err(refusal(rebuilt, &cause));
            } else if *needs_own_key && !schema::has_own_key(connection, schema, child)? {
                let cause = format!(
                    "SQLite's drop of {rebuilt} would delete rows of {child}. They can't be kept, since {child} has \
                     no primary key to stop them from being put back twice. Give it one, or a unique index on NOT NULL \
                     columns"
                );
                return Err(refusal(rebuilt, &cause));
            }
        }
        Ok(())
    }
}

impl Copy {
    pub fn name(&self) -> &str {
        &self.copying.into
    }

    /// Whether it took every row of the parent, with its keys, into an empty table.
    pub fn is_whole(&self, connection: &Connection, parent: &Parent<'_>) -> Result<bool, Error> {
        let (Copying { into, from, .. }, (schema, table)) = (&*self.copying, parent.table);
        if from != table || into == table {
            return Ok(false);
        }
        for name in [from, into] {
            let namesakes = connection.run_own(&format!("PRAGMA table_list({})", quoted(name)), &[])?;
            if namesakes.len() != 1 || !schema::has_table(connection, schema, name)? {
                return Ok(false);
            }
            let count = format!("SELECT count(*) FROM {}", quoted(name));
            if schema::value_of(connection, &count, &[])?.as_integer() != Some(self.rows) {
                return Ok(false);
            }
        }
        let origins = self.origins(connection, schema)?;
        for reference in parent.references {
            let key = reference.key_in(connection, into)?;
            let origin = key.and_then(|key| key.iter().map(|column| origins.get(column).cloned()).collect());
            if origin != reference.key_in(connection, table)? && reference.is_used(connection)? {
                return Ok(false);
            }
        }
        Ok(parent.orphans.child_with_another(connection, parent.references, into)?.is_none())
    }

    /// For each column that came straight from the source, the name that it had there.
    fn origins(&self, connection: &Connection, schema: &str) -> Result<BTreeMap<String, String>, Error> {
        let Copying { into, columns, terms, from, .. } = &*self.copying;
        let mut sources = Vec::new();
        for term in terms {
            match term {
                Term::All => sources.extend(schema::columns(connection, schema, from)?.into_iter().map(Some)),
                Term::Column(name) => sources.push(Some(name.clone())),
                Term::Other => sources.push(None),
            }
        }
        let mut targets = columns.clone();
        if targets.is_empty() {
            let mut all = inspect(connection, schema, "table_xinfo", into)?;
            // A generated column counts as hidden.
            all.retain(|column| column[6].as_integer() == Some(0));
            targets = column_names(&all);
        }
        Ok(targets.into_iter().zip(sources).filter_map(|(target, source)| Some((target, source?))).collect())
    }

    fn rename_is_due(&self) -> Error {
        let Copying { into, from, .. } = &*self.copying;
        let cause = format!(
            "the drop of {from} kept the rows that refer to it, as in a rebuild, so the next write must rename {into} \
             to {from}"
        );
        refusal(from, &cause)
    }
}

/// Due after a change of schema has succeeded. True if it gave a tool's copy the name of its original.
pub fn has_ended(database: &dyn Guarded, change: &TableChange) -> bool {
    let TableChange::Rename(copy, table) = change else { return false };
    database.lone_copy().lock().take_if(|LoneCopy(it, _)| it.copying.into.eq_ignore_ascii_case(&copy.name));
    original_of(&copy.name).is_some_and(|original| original.eq_ignore_ascii_case(table))
}

/// Keeps the name of a table that was dropped on its own for its copy, and the copy for that name. It goes by the
/// schema, so that it holds after a crash.
pub fn keep_place(connection: &Connection, change: &TableChange) -> Result<(), Error> {
    let (leaving, arriving) = match change {
        TableChange::Create(table) => (None, Some(table.name.to_ascii_lowercase())),
        TableChange::Drop(table) => (Some(&table.name), None),
        TableChange::Rename(table, name) => (Some(&table.name), Some(name.to_ascii_lowercase())),
    };
    if let Some(copy) = leaving
        && let Some(table) = original_of(copy)
    {
        if arriving.as_ref() == Some(&table) {
            return Ok(());
        }
        check_not_awaited(connection, copy, &table)?;
    }
    let Some(table) = arriving else { return Ok(()) };
    PREFIXES.iter().try_for_each(|prefix| check_not_awaited(connection, &format!("{prefix}{table}"), &table))
}

/// Fails if `table` is missing, `copy` exists, and rows refer to `table`.
fn check_not_awaited(connection: &Connection, copy: &str, table: &str) -> Result<(), Error> {
    let exists = |name| connection.handle().has_table(name).map_err(|error| connection.explain(error));
    let may_write = connection.file().access != Access::ReadOnly;
    if !may_write || !exists(copy)? || exists(table)? || !schema::checks_keys(connection)? {
        return Ok(());
    }
    for reference in referring_to(connection, "main", table)? {
        if !reference.child.eq_ignore_ascii_case(copy) && reference.is_used(connection)? {
            return Err(violation(format!(
                "rows of {} refer to {table}, whose rebuild has stopped half way. Finish it with ALTER TABLE {} \
                 RENAME TO {}",
                reference.child,
                quoted(copy),
                quoted(table)
            )));
        }
    }
    Ok(())
}
