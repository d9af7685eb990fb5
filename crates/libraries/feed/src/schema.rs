//! The tables that are followed, at one position.

use std::collections::HashSet;
use std::sync::Arc;

use rustc_hash::FxHashMap;
use tidewell_core::Position;
use tidewell_sqlite_file::{Digits, Header, empty_database};
use tidewell_transfer::{SchemaRow, index_option};

use crate::definitions::Definitions;
use crate::history::{Error, History};
use crate::pages::Pages;
use crate::scratch::Conventions;
use crate::table::Table;
use crate::walk::{Front, Walk};

pub const SCHEMA_ROOT: u32 = 1;
/// FTS3 makes this table only once it needs it, so the name may be a user's.
const FTS3_STAT_COLUMNS: &str = "(id INTEGER PRIMARY KEY, value BLOB)";

pub struct Schema {
    pub header: Header,
    pub conventions: Conventions,
    /// Each with its root, in the order of `sqlite_schema`.
    pub tables: Vec<(u32, Arc<Table>)>,
    pub by_root: FxHashMap<u32, usize>,
}

impl Schema {
    pub fn empty() -> Self {
        let header = Header::parse(&empty_database()).expect("an empty database has a header");
        Self {
            header,
            conventions: Conventions::default(),
            tables: Vec::new(),
            by_root: FxHashMap::default(),
        }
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
        let first_page = pages.get(SCHEMA_ROOT, at).await?;
        let header = Header::parse(&first_page).map_err(|it| Error::Damaged(it.0))?;
        let conventions = Conventions { encoding: header.encoding, digits: Digits::of_stored(&first_page) };
        let is_wanted = |row: &SchemaRow| {
            only.is_none_or(|only| only.iter().any(|it| it.eq_ignore_ascii_case(&row.name)))
        };
        let (mut walk, mut rows, mut bytes) = (Walk::empty(at, header), Vec::new(), 0);
        walk.start(pages, SCHEMA_ROOT, None).await?;
        loop {
            match walk.front()? {
                Front::End => break,
                Front::Tree(child) => walk.enter(pages, child, |_| true).await?,
                Front::Row(_) => {
                    let row = SchemaRow::parse(&walk.entry(pages).await?.record, header.encoding);
                    let row = row.ok_or_else(|| Error::Damaged("its schema has a malformed row".into()))?;
                    if row.kind == "table" && (row.root == 0 || is_wanted(&row)) {
                        // A load takes a copy.
                        bytes += 2 * (size_of_val(&row) + 2 * row.name.len() + row.sql.len());
                        pages.make_room_for_schema(bytes)?;
                        rows.push(row);
                    }
                    walk.advance();
                }
            }
        }
        let like_stats = rows.iter().filter(|row| row.sql.ends_with(FTS3_STAT_COLUMNS));
        let like_stats = HashSet::from_iter(like_stats.map(|row| row.name.to_ascii_lowercase()));
        let shadows = pages.history.in_one_go(bytes, || {
            HashSet::<_>::from_iter(rows.iter().flat_map(|row| shadows_of(row, &like_stats)))
        });
        rows.retain(|row| {
            let name = row.name.to_ascii_lowercase();
            row.root != 0 && !name.starts_with("sqlite_") && !shadows.contains(&name)
        });
        let mut tables = Vec::new();
        while let rest @ [_, ..] = &rows[tables.len()..] {
            for (row, table) in rest.iter().zip(definitions.of_first(pages.history, conventions, rest).await?)
            {
                bytes += table.bytes(&row.sql);
                tables.push((row.root, table));
            }
            pages.make_room_for_schema(bytes)?;
            pages.share_thread().await;
        }
        Ok(Self { header, conventions, by_root: tables.iter().map(|it| it.0).zip(0..).collect(), tables })
    }
}

/// The tables in which a virtual table keeps its data, in lower case. A name that its options leave unused is the user's.
fn shadows_of(row: &SchemaRow, like_stats: &HashSet<String>) -> Vec<String> {
    let Some(module) = row.module() else { return Vec::new() };
    let name = |ending: &str| format!("{}_{ending}", row.name.to_ascii_lowercase());
    let option = |name| index_option(&row.sql, name);
    let is = |name, value| option(name).is_some_and(|it| it == value);
    let (always, perhaps): (&[&str], &[(&str, bool)]) = match &*module {
        "fts3" => (&["content", "segdir", "segments"], &[("stat", like_stats.contains(&name("stat")))]),
        "fts4" => (
            &["segdir", "segments", "stat"],
            &[("content", option("content").is_none()), ("docsize", option("matchinfo").is_none())],
        ),
        "fts5" => (
            &["config", "data", "idx"],
            &[
                ("content", option("content").is_none() || is("contentless_unindexed", "1")),
                ("docsize", !is("columnsize", "0")),
            ],
        ),
        "rtree" | "rtree_i32" | "geopoly" => (&["node", "parent", "rowid"], &[]),
        _ => (&[], &[]),
    };
    always.iter().copied().chain(perhaps.iter().filter(|it| it.1).map(|it| it.0)).map(name).collect()
}
