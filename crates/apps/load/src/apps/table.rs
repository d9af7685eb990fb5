//! An application's tables, described so that each row is a function of its number.
//!
//! Every table grows evenly through the same two years, so a row's number also gives its age.

use std::sync::Arc;

use crate::{
    data::{field::Field, stream::Source},
    pace::mix,
};

const FIRST_MS: u64 = 1_700_000_000_000;
const SPAN_MS: u64 = 730 * 86_400_000;
/// A prime above any count of rows, so that multiplying by it permutes them.
const STRIDE: u64 = 2_654_435_761;

/// A table, by its place in the schema.
pub type Id = usize;

/// The kind of every table's `id`.
#[derive(Clone, Copy, PartialEq)]
pub enum Key {
    /// Random text, in an index beside the table.
    Uuid,
    /// Dense rowids.
    Serial,
    /// Sparse rowids that begin with the time.
    Snowflake,
    /// Text that begins with the time. Tables with short rows are WITHOUT ROWID.
    Ulid,
}

/// How a row chooses the row that it refers to.
#[derive(Clone, Copy)]
pub enum Choice {
    /// Each in turn.
    Cycle,
    /// Each in turn, in a scrambled order.
    Shuffle,
    Any,
    /// Some are far busier than the rest.
    Skewed,
    /// The one made at the same moment.
    InStep,
    /// An older one, most often a recent one.
    Recent,
    /// One that belongs to this row's team, in a table that cycles through the teams.
    OfTeam,
    /// A user who is a member of this row's team.
    Member,
}

#[derive(Clone, Copy)]
pub enum Kind {
    /// A table's first reference leads, through others, to the team that owns the row.
    Refers(Id, Choice),
    Created,
    Token,
    Email,
    /// Below this.
    Number(u64),
    OneOf(&'static [&'static str]),
    /// With a length between these, and more often short than long.
    Text(u64, u64),
}

pub struct Table {
    pub name: &'static str,
    pub rows: u64,
    /// Those after `id`.
    pub columns: Vec<(&'static str, Kind)>,
    /// Columns by their place. Any after the second must grow with the row's number.
    indexes: Vec<Vec<usize>>,
}

pub struct Schema {
    key: Key,
    /// Whether times are text, and not milliseconds.
    text_times: bool,
    compressibility: u64,
    users: u64,
    pub tables: Vec<Table>,
}

/// Every schema begins with these tables. Tokens cycle through the users. Memberships cycle through the teams and
/// shuffle through the users.
pub const USERS: Id = 0;
pub const TOKENS: Id = 1;
pub const TEAMS: Id = 2;
pub const MEMBERSHIPS: Id = 3;

const MINOR_TABLES: &str = "settings migrations feature_flags roles plans webhooks api_keys jobs invitations \
    exports imports templates locales currencies countries time_zones oauth_clients oauth_grants email_templates \
    redirects announcements coupons tax_rates integrations schedules reports dashboards saved_filters devices \
    domains blocks consents surveys themes quotas invoices credits referrals regions licences policies holidays \
    banners snippets";

impl Schema {
    pub fn new(key: Key, text_times: bool, users: u64, compressibility: u64) -> Self {
        Self { key, text_times, compressibility, users, tables: Vec::new() }
    }

    /// Adds a table with so many rows for each user. An index is the names of its columns, with spaces between.
    pub fn add(
        &mut self,
        name: &'static str,
        rows_a_user: f64,
        columns: &[(&'static str, Kind)],
        indexes: &[&str],
    ) -> Id {
        let rows = (self.users as f64 * rows_a_user).ceil() as u64;
        let place = |name| columns.iter().position(|column| column.0 == name).expect("it is a column");
        let indexes = indexes.iter().map(|index| index.split(' ').map(place).collect()).collect();
        self.tables.push(Table { name, rows, columns: columns.to_vec(), indexes });
        self.tables.len() - 1
    }

    /// Adds tables of a few dozen rows, as every application has, until there are so many in all.
    pub fn pad_to(&mut self, tables: usize) {
        let columns = [("key", Kind::Token), ("value", Kind::Text(10, 200)), ("changed", Kind::Created)];
        for name in MINOR_TABLES.split(' ').take(tables - self.tables.len()) {
            let id = self.add(name, 0.0, &columns, &["key"]);
            self.tables[id].rows = 5 + mix(id as u64) % 60;
        }
    }

    pub fn find(&self, name: &str) -> Id {
        self.tables.iter().position(|table| table.name == name).unwrap_or_else(|| panic!("no table {name}"))
    }

    pub fn assigns_ids(&self) -> bool {
        self.key == Key::Serial
    }

    fn is_clustered(&self, table: Id) -> bool {
        let is_long = |(_, kind): &(_, Kind)| matches!(kind, Kind::Text(_, 301..));
        self.key == Key::Ulid && !self.tables[table].columns.iter().any(is_long)
    }

    fn has_text_keys(&self) -> bool {
        matches!(self.key, Key::Uuid | Key::Ulid)
    }

    fn created_ms(&self, table: Id, row: u64) -> u64 {
        FIRST_MS + (u128::from(row) * u128::from(SPAN_MS) / u128::from(self.tables[table].rows)) as u64
    }

    pub fn id(&self, table: Id, row: u64) -> Field {
        let seed = (table as u64) << 40 | row;
        match self.key {
            Key::Uuid => Field::Uuid { seed },
            Key::Serial => Field::Integer(row + 1),
            Key::Snowflake => Field::Integer(self.created_ms(table, row) << 12 | mix(seed) >> 52),
            Key::Ulid => Field::Hex { first: self.created_ms(table, row) << 16, seed },
        }
    }

    /// A column's value. Rows past the table's count are those that sessions add.
    pub fn field(&self, table: Id, column: usize, row: u64) -> Field {
        let seed = (table as u64) << 40 | (column as u64 + 1) << 34 | row;
        match self.tables[table].columns[column].1 {
            Kind::Refers(parent, choice) => {
                self.id(parent, self.choose(table, row, parent, choice, mix(seed)))
            }
            Kind::Created if self.text_times => Field::Time { ms: self.created_ms(table, row) },
            Kind::Created => Field::Integer(self.created_ms(table, row)),
            Kind::Token => Field::Hex { first: mix(!seed), seed },
            Kind::Email => Field::Email { seed },
            Kind::Number(limit) => Field::Integer(mix(seed) % limit),
            Kind::OneOf(words) => Field::Word(words[mix(seed) as usize % words.len()]),
            Kind::Text(least, most) => {
                let bytes = (least + ((most - least) as f64 * fraction(mix(seed)).powi(3)) as u64) as usize;
                Field::Body { row: seed, bytes, random_bytes: bytes / self.compressibility as usize }
            }
        }
    }

    fn choose(&self, table: Id, row: u64, parent: Id, choice: Choice, luck: u64) -> u64 {
        let count = self.tables[parent].rows;
        let in_step = || (row * count / self.tables[table].rows).min(count - 1);
        let of_team = |count: u64| {
            let (teams, team) = (self.tables[TEAMS].rows, self.team(table, row));
            team + luck % (count - team).div_ceil(teams) * teams
        };
        match choice {
            Choice::Cycle => row % count,
            Choice::Shuffle => row % count * STRIDE % count,
            Choice::Any => luck % count,
            Choice::Skewed => (fraction(luck).powf(1.5) * count as f64) as u64 * STRIDE % count,
            Choice::InStep => in_step(),
            Choice::Recent => {
                (in_step() + 1).saturating_sub((in_step() as f64).powf(fraction(luck)).max(1.0) as u64)
            }
            Choice::OfTeam => of_team(count),
            Choice::Member => of_team(self.tables[MEMBERSHIPS].rows) % count * STRIDE % count,
        }
    }

    fn team(&self, table: Id, row: u64) -> u64 {
        if table == TEAMS {
            return row;
        }
        let Kind::Refers(parent, choice) = self.tables[table].columns[0].1 else {
            unreachable!("{} belongs to no team", self.tables[table].name)
        };
        self.team(parent, self.choose(table, row, parent, choice, mix((table as u64) << 40 | 1 << 34 | row)))
    }

    fn index_name(&self, table: &Table, index: &[usize]) -> String {
        let columns: Vec<_> = index.iter().map(|column| table.columns[*column].0).collect();
        format!("index_{}_on_{}", table.name, columns.join("_"))
    }

    pub fn statements(&self) -> Vec<String> {
        let key_type = if self.has_text_keys() { "TEXT" } else { "INTEGER" };
        let mut statements = Vec::new();
        for (id, table @ Table { name, columns, .. }) in self.tables.iter().enumerate() {
            let define = |(column, kind): &(_, Kind)| match kind {
                Kind::Refers(parent, _) => {
                    format!(
                        r#", "{column}" {key_type} NOT NULL REFERENCES "{}" ("id")"#,
                        self.tables[*parent].name
                    )
                }
                Kind::Created => format!(r#", "{column}" DATETIME NOT NULL"#),
                Kind::Number(_) => format!(r#", "{column}" INTEGER NOT NULL"#),
                _ => format!(r#", "{column}" TEXT NOT NULL"#),
            };
            statements.push(format!(
                r#"CREATE TABLE "{name}" ("id" {key_type} NOT NULL PRIMARY KEY{}{}){}"#,
                if self.assigns_ids() { " AUTOINCREMENT" } else { "" },
                columns.iter().map(define).collect::<String>(),
                if self.is_clustered(id) { " WITHOUT ROWID" } else { "" },
            ));
            for index in &table.indexes {
                let is_unique = matches!(columns[index[0]].1, Kind::Token | Kind::Email);
                let quoted: Vec<_> = index.iter().map(|column| format!("{:?}", columns[*column].0)).collect();
                statements.push(format!(
                    r#"CREATE {}INDEX "{}" ON "{name}" ({})"#,
                    if is_unique { "UNIQUE " } else { "" },
                    self.index_name(table, index),
                    quoted.join(", "),
                ));
            }
        }
        statements
    }

    /// A row's `id`, and then its other columns.
    pub fn row(&self, table: Id, row: u64) -> impl Iterator<Item = Field> {
        let others = (0..self.tables[table].columns.len()).map(move |column| self.field(table, column, row));
        [self.id(table, row)].into_iter().chain(others)
    }

    /// The b-trees of every table and index.
    pub fn sources(self: &Arc<Self>) -> Vec<Source> {
        let mut sources: Vec<Source> = Vec::new();
        for (id, table) in self.tables.iter().enumerate() {
            let (clustered, text_keys) = (self.is_clustered(id), self.has_text_keys());
            // What an index entry ends with.
            let locator = move |schema: &Self, row: u64| match text_keys && !clustered {
                true => Field::Integer(row + 1),
                false => schema.id(id, row),
            };
            let schema = self.clone();
            let whole = move |row, out: &mut Vec<Field>| {
                out.extend(schema.row(id, row));
                if !text_keys {
                    out[0] = Field::Null; // A record leaves out its rowid.
                }
                (!clustered).then(|| locator(&schema, row).order())
            };
            sources.push((table.name.into(), table.rows, Box::new(whole)));
            if text_keys && !clustered {
                let schema = self.clone();
                let by_id = move |row, out: &mut Vec<Field>| {
                    out.extend([schema.id(id, row), locator(&schema, row)]);
                    None
                };
                sources.push((format!("sqlite_autoindex_{}_1", table.name), table.rows, Box::new(by_id)));
            }
            for index in &table.indexes {
                let (schema, columns) = (self.clone(), index.clone());
                let entry = move |row, out: &mut Vec<Field>| {
                    out.extend(columns.iter().map(|column| schema.field(id, *column, row)));
                    out.push(locator(&schema, row));
                    None
                };
                sources.push((self.index_name(table, index), table.rows, Box::new(entry)));
            }
        }
        sources
    }
}

/// From 0 up to 1.
fn fraction(luck: u64) -> f64 {
    (luck >> 11) as f64 / (1u64 << 53) as f64
}
