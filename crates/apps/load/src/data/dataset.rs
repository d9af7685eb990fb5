//! A database's rows as a pure function of the row's number, and the checked queries on them.

use anyhow::{Context, Result, ensure};

use super::{
    field::{Field, values},
    schema::{Layout, Schema},
};
use crate::{
    client::{Statement, Value, hrana::Database},
    pace::mix,
};

const ROWS_PER_OWNER: u64 = 40;
const JOINED_ROWS: u64 = 20;
/// A prime above any count of owners, so that multiplying by it permutes them.
const OWNER_STRIDE: u64 = 2_654_435_761;
const FIRST_SECOND: u64 = 1_700_000_000;

#[derive(Clone, Copy)]
pub struct Dataset {
    pub schema: Schema,
    pub size_mb: u64,
    /// One part in this many of each body is random, and the rest repeats.
    pub compressibility: u64,
    /// How many commits have each amended one row since the load.
    pub amendments: u64,
}

fn uuid(seed: u64) -> Value {
    Field::Uuid { seed }.into()
}

impl Dataset {
    /// A name that differs whenever the contents do.
    pub fn name(&self) -> String {
        format!(
            "{}-{}m-c{}-a{}",
            self.schema.layout().name,
            self.size_mb,
            self.compressibility,
            self.amendments
        )
    }

    fn owners(&self) -> u64 {
        ((self.size_mb << 20) / self.schema.layout().file_bytes_per_row).div_ceil(ROWS_PER_OWNER).max(1)
    }

    pub fn rows(&self) -> u64 {
        self.owners() * ROWS_PER_OWNER
    }

    pub fn related_rows(&self) -> u64 {
        self.rows() / 10
    }

    pub fn history_rows(&self) -> u64 {
        self.rows() / 4
    }

    pub fn id(&self, row: u64) -> Field {
        match self.schema {
            Schema::Shop => Field::Integer(row + 1),
            Schema::Chat => Field::Uuid { seed: row | 1 << 60 },
            Schema::Sensors => Field::Integer(FIRST_SECOND + row),
            Schema::Wiki => Field::Integer((FIRST_SECOND + row) << 22 | mix(row) >> 42),
        }
    }

    fn owner(&self, row: u64) -> Field {
        Field::Integer(row % self.owners() * OWNER_STRIDE % self.owners())
    }

    /// The columns of the large table's primary key.
    pub fn key_fields(&self, row: u64) -> impl Iterator<Item = Field> {
        [self.owner(row), self.id(row)].into_iter().skip(usize::from(self.schema != Schema::Sensors))
    }

    fn key(&self, row: u64) -> Vec<Value> {
        self.key_fields(row).map(Value::from).collect()
    }

    fn body_bytes(&self, row: u64) -> u64 {
        let range = self.schema.layout().body_bytes;
        range.start + mix(row | 2 << 60) % (range.end - range.start)
    }

    pub fn related_fields(&self, number: u64) -> [Field; 2] {
        let id = match self.schema {
            Schema::Chat => Field::Uuid { seed: number | 3 << 60 },
            _ => Field::Integer(number),
        };
        [id, Field::Name { number, table: self.schema.layout().related }]
    }

    fn related_to(&self, row: u64) -> [Field; 2] {
        self.related_fields(mix(row | 4 << 60) % self.related_rows())
    }

    /// The large table's first six columns.
    pub fn fields(&self, row: u64) -> [Field; 6] {
        let bytes = self.body_bytes(row) as usize;
        let body = Field::Body { row, bytes, random_bytes: bytes / self.compressibility as usize };
        let (lookup, created) = (Field::Uuid { seed: row }, Field::Integer(FIRST_SECOND + row));
        [self.id(row), self.owner(row), lookup, self.related_to(row)[0], created, body]
    }

    pub fn history_fields(&self, number: u64) -> [Field; 3] {
        let subject = Field::Uuid { seed: mix(number) % self.rows() };
        [Field::Integer(number + 1), subject, Field::Integer(FIRST_SECOND + number)]
    }

    /// The row that the given amendment changes. They are spread evenly over the table.
    pub fn amended_row(&self, amendment: u64) -> u64 {
        amendment * self.amendment_stride() % self.rows()
    }

    fn amendment_stride(&self) -> u64 {
        (self.rows() / self.amendments.max(1)).max(1)
    }

    fn is_amended(&self, row: u64) -> bool {
        row.is_multiple_of(self.amendment_stride()) && row / self.amendment_stride() < self.amendments
    }

    fn update(&self, assignment: &str, row: u64) -> Statement {
        let (table, condition) = (self.schema.layout().table, self.schema.key_condition());
        Statement::new(format!("UPDATE {table} SET {assignment} WHERE {condition}"), self.key(row))
    }

    pub async fn amend(&self, database: &Database, amendment: u64) -> Result<()> {
        database.execute(self.update("amended = 1", self.amended_row(amendment))).await?.expect_changed(0, 1)
    }

    /// Adds one to a column that no read here depends on.
    pub fn count_view(&self, row: u64) -> Statement {
        self.update("views = views + 1", row)
    }

    /// Moves the first character of a row's body to its end, and counts that in its views.
    pub fn turn_body(&self, row: u64) -> Statement {
        self.update("body = substr(body, 2) || substr(body, 1, 1), views = views + 1", row)
    }

    /// Reads a row whose body has been turned, and turns it back.
    pub async fn read_turned(&self, database: &Database, row: u64, by_index: bool) -> Result<()> {
        let mut select = match by_index {
            true => self.select_by_index(row),
            false => self.select(self.schema.key_condition(), self.key(row)),
        };
        let cut = "length(body) - views % length(body)";
        select.sql =
            select.sql.replace("body", &format!("substr(body, {cut} + 1) || substr(body, 1, {cut})")).into();
        database.execute(select).await?.expect_rows(0, &self.selected(row))
    }

    fn select(&self, condition: &str, args: Vec<Value>) -> Statement {
        let Layout { table, owner, lookup, .. } = self.schema.layout();
        let columns = format!("id, {owner}, {lookup}, related_id, created, body, amended");
        Statement::new(format!("SELECT {columns} FROM {table} WHERE {condition}"), args)
    }

    fn select_by_index(&self, row: u64) -> Statement {
        self.select(&format!("{} = ?1", self.schema.layout().lookup), vec![uuid(row)])
    }

    fn selected(&self, row: u64) -> [Vec<Value>; 1] {
        [[values(&self.fields(row)), vec![u64::from(self.is_amended(row)).into()]].concat()]
    }

    pub async fn read_by_key(&self, database: &Database, row: u64) -> Result<()> {
        let answer = database.execute(self.select(self.schema.key_condition(), self.key(row))).await?;
        answer.expect_rows(0, &self.selected(row))
    }

    pub async fn read_by_index(&self, database: &Database, row: u64) -> Result<()> {
        database.execute(self.select_by_index(row)).await?.expect_rows(0, &self.selected(row))
    }

    /// Reads a row through its index, updates it and appends to the history, under a mark of the caller's.
    pub async fn transact(&self, database: &Database, row: u64, mark: u64) -> Result<()> {
        let insert =
            Statement::new("INSERT INTO history (subject, at) VALUES (?1, ?2)", [uuid(row), mark.into()]);
        let answer = database.transact(&[self.select_by_index(row), self.count_view(row), insert]).await?;
        answer.expect_rows(0, &self.selected(row))?;
        answer.expect_changed(1, 1)?;
        answer.expect_changed(2, 1)
    }

    pub async fn check_transaction(&self, database: &Database, row: u64, mark: u64) -> Result<()> {
        let sql = "SELECT count(*) FROM history WHERE subject = ?1 AND at = ?2";
        let found = database.execute(Statement::new(sql, [uuid(row), mark.into()])).await?.number(0)?;
        ensure!(found > 0, "{} lost an acknowledged commit", database.name);
        Ok(())
    }

    /// The latest 20 rows of this row's owner, each joined to its related row.
    pub async fn join(&self, database: &Database, row: u64) -> Result<()> {
        let Layout { table, related, owner, lookup, .. } = self.schema.layout();
        let age = if self.schema == Schema::Sensors { "id" } else { "created" };
        let sql = format!(
            "SELECT t.{lookup}, r.name FROM {table} t JOIN {related} r ON r.id = t.related_id \
             WHERE t.{owner} = ?1 ORDER BY t.{age} DESC LIMIT {JOINED_ROWS}"
        );
        let answer = database.execute(Statement::new(sql, [self.owner(row).into()])).await?;
        let rows =
            (1..=JOINED_ROWS).map(|back| (ROWS_PER_OWNER - back) * self.owners() + row % self.owners());
        let expected: Vec<_> = rows.map(|row| vec![uuid(row), self.related_to(row)[1].into()]).collect();
        answer.expect_rows(0, &expected)
    }

    /// Reads every row of the large table. Gives the bytes of their bodies and the sum of their views.
    pub async fn scan(&self, database: &Database) -> Result<(u64, u64)> {
        let table = self.schema.layout().table;
        let sql = format!("SELECT count(*), sum(length(body)), sum(views) FROM {table} NOT INDEXED");
        let mut answer = database.execute(Statement::new(sql, [])).await?;
        let views = answer.outcomes[0].rows.first_mut().and_then(Vec::pop);
        let bytes = (0..self.rows()).map(|row| self.body_bytes(row)).sum::<u64>();
        answer.expect_rows(0, &[vec![self.rows().into(), bytes.into()]])?;
        let views = if let Some(Value::Integer(views)) = views { Some(views as u64) } else { None };
        Ok((bytes, views.context("wrong answer: the views have no sum")?))
    }
}
