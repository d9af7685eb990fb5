//! The tables that are followed, at one position.

use std::collections::HashSet;
use std::sync::Arc;

use quick_cache::Weighter;
use quick_cache::sync::Cache;
use rustc_hash::FxHashMap;
use tidewell_core::Position;
use tidewell_sqlite_file::{Header, empty_database};
use tidewell_transfer::{SchemaRow, with_schema};

use crate::history::{Error, History};
use crate::pages::Pages;
use crate::table::Table;
use crate::walk::{Front, Walk};

pub const SCHEMA_ROOT: u32 = 1;
const DEFINITIONS_BYTES_MAX: u64 = 32 << 20;

/// What SQLite has made of the latest definitions, whichever databases have them.
pub struct Definitions(Cache<String, Arc<Table>, ByLength>);

#[derive(Clone)]
struct ByLength;

impl Weighter<String, Arc<Table>> for ByLength {
    fn weight(&self, sql: &String, table: &Arc<Table>) -> u64 {
        (256 + 2 * sql.len() + size_of_val(&table.columns[..])) as u64
    }
}

impl Default for Definitions {
    fn default() -> Self {
        Self(Cache::with_weighter(10_000, DEFINITIONS_BYTES_MAX, ByLength))
    }
}

impl Definitions {
    async fn of(&self, rows: &[SchemaRow]) -> Result<Vec<Arc<Table>>, Error> {
        let known =
            Vec::from_iter(rows.iter().map(|row| self.0.get(&row.sql).filter(|it| it.name == row.name)));
        let unknown =
            Vec::from_iter(rows.iter().zip(&known).filter(|it| it.1.is_none()).map(|it| it.0.clone()));
        let mut loaded = Vec::new().into_iter();
        if !unknown.is_empty() {
            let load = move || {
                with_schema(&unknown, |schema| {
                    unknown.iter().map(|row| Table::load(schema, &row.name)).collect()
                })
            };
            let tables =
                tokio::task::spawn_blocking(load).await.map_err(|it| Error::Schema(it.to_string()))?;
            loaded = Vec::into_iter(tables.map_err(|it| Error::Schema(it.to_string()))?);
        }
        let mut keep = |row: &SchemaRow| {
            let table = Arc::new(loaded.next().expect("each unknown table is loaded"));
            self.0.insert(row.sql.clone(), Arc::clone(&table));
            table
        };
        Ok(rows.iter().zip(known).map(|(row, known)| known.unwrap_or_else(|| keep(row))).collect())
    }
}

pub struct Schema {
    pub header: Header,
    /// Each with its root, in the order of `sqlite_schema`.
    pub tables: Vec<(u32, Arc<Table>)>,
    pub by_root: FxHashMap<u32, usize>,
}

impl Schema {
    pub fn empty() -> Self {
        let header = Header::parse(&empty_database()).expect("an empty database has a header");
        Self { header, tables: Vec::new(), by_root: FxHashMap::default() }
    }

    /// `only` has the names of the tables that are wanted, if not all are.
    pub async fn at<H: History>(
        pages: &mut Pages<'_, H>,
        at: Position,
        definitions: &Definitions,
        only: Option<&[String]>,
    ) -> Result<Self, H::Error> {
        if pages.page_count(at) == 0 {
            return Ok(Self::empty());
        }
        let header = Header::parse(&pages.get(SCHEMA_ROOT, at).await?).map_err(|it| Error::Damaged(it.0))?;
        let (mut walk, mut rows) = (Walk::empty(at, header), Vec::new());
        walk.start(pages, SCHEMA_ROOT, None).await?;
        loop {
            match walk.front()? {
                Front::End => break,
                Front::Tree(child) => walk.enter(pages, child, |_| true).await?,
                Front::Row(_) => {
                    let row = SchemaRow::parse(&walk.entry(pages).await?.record, header.encoding);
                    let row = row.ok_or_else(|| Error::Damaged("its schema has a malformed row".into()))?;
                    rows.extend(Some(row).filter(|row| row.kind == "table"));
                    walk.advance();
                }
            }
        }
        let shadows = HashSet::<_>::from_iter(rows.iter().flat_map(shadows_of));
        rows.retain(|row| {
            let name = row.name.to_ascii_lowercase();
            let is_wanted = only.is_none_or(|only| only.iter().any(|it| it.eq_ignore_ascii_case(&name)));
            is_wanted && row.root != 0 && !name.starts_with("sqlite_") && !shadows.contains(&name)
        });
        let tables = Vec::from_iter(rows.iter().map(|row| row.root).zip(definitions.of(&rows).await?));
        Ok(Self { header, by_root: tables.iter().map(|it| it.0).zip(0..).collect(), tables })
    }
}

/// The tables in which a virtual table keeps its data, in lower case.
fn shadows_of(row: &SchemaRow) -> impl Iterator<Item = String> {
    let endings: &[&str] = match row.module().as_deref() {
        Some("fts3" | "fts4") => &["content", "docsize", "segdir", "segments", "stat"],
        Some("fts5") => &["config", "content", "data", "docsize", "idx"],
        Some("rtree" | "rtree_i32" | "geopoly") => &["node", "parent", "rowid"],
        _ => &[],
    };
    endings.iter().map(|ending| format!("{}_{ending}", row.name.to_ascii_lowercase()))
}
