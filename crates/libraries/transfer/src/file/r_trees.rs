//! Hides what lies past the last cell of an R-Tree's nodes: the cells that a release before 0.3.0 has deleted.
//!
//! Each node is a row of the table `NAME_node`. Its third and fourth bytes count its cells, which follow them. It is
//! small enough never to overflow a local copy's page.

use std::collections::BTreeMap;

use roaring::RoaringBitmap;
use tidewell_sql_text::tokens;
use tidewell_sqlite_file::fields;

use super::{ReadPages, SchemaRow, Tables, TreePage, is_r_tree, u16_at};

const NODES: &str = "_node";

/// What a schema's rows have said so far, by each tree's name in lower case.
#[derive(Default)]
pub struct RTrees {
    cell_bytes: BTreeMap<String, usize>,
    roots: BTreeMap<String, u32>,
}

/// For each tree, the pages with its nodes, and the size of a cell.
pub struct NodePages(Vec<(RoaringBitmap, usize)>);

impl RTrees {
    pub fn note(&mut self, row: &SchemaRow) {
        let name = row.name.to_ascii_lowercase();
        if is_r_tree(row) {
            self.cell_bytes.insert(name, cell_bytes(&row.sql));
        } else if let Some(tree) = name.strip_suffix(NODES).filter(|_| row.kind == "table") {
            self.roots.insert(tree.to_owned(), row.root);
        }
    }

    pub async fn find<R: ReadPages>(self, tables: &Tables<R>) -> Result<NodePages, R::Error> {
        let mut trees = Vec::new();
        for (name, root) in self.roots {
            if let Some(cell_bytes) = self.cell_bytes.get(&name) {
                trees.push((tables.leaves(root).await?, *cell_bytes));
            }
        }
        Ok(NodePages(trees))
    }
}

impl NodePages {
    pub fn hide_ends(&self, number: u32, page: &mut [u8]) {
        let Some((_, cell_bytes)) = self.0.iter().find(|(pages, _)| pages.contains(number)) else { return };
        TreePage::cut_records(number, page, |record| {
            // The node's number is the rowid, and takes no bytes.
            let (node, _) = fields(record)?;
            Some(node + 4 + u16_at(record, node + 2)? * cell_bytes)
        });
    }
}

/// A cell is an id of eight bytes, and four for each later argument that isn't an auxiliary column.
fn cell_bytes(definition: &str) -> usize {
    let (mut depth, mut is_due, mut columns) = (0, true, 0);
    for token in tokens(definition).skip_while(|token| !token.is("(")) {
        if depth == 1 && !token.is(")") {
            columns += usize::from(is_due && !token.is_any(&[",", "+"]));
            is_due = token.is(",");
        }
        depth += token.nesting();
    }
    4 + 4 * columns
}
