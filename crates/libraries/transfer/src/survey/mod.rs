//! A survey: makes a database's signposts, which lead from each key of its indexes to the group that has the row.
//!
//! It reads each index whole, and of each table only the pages above its groups. The pages are a tenant's, so they
//! are read in safe Rust, and whatever makes no sense is passed over.

mod indexes;

use std::collections::HashSet;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tidewell_core::{Clue, Generation, PageNo, Signposts};
use tidewell_layer_writer::{SignpostWriter, Trees};
use tidewell_lookahead::clue;
use tidewell_sqlite::crash::{blamed, suspect};
use tidewell_sqlite_file::{KeyPart, key_parts};
use tokio_util::task::AbortOnDropHandle;

use self::indexes::{Index, Table};
use crate::Error;
use crate::file::{Header, SCHEMA_BYTES_MAX, SchemaRow, TreePage, with_schema};
use crate::threads::{work, work_alone};

const GROUPS_IN_FLIGHT: usize = 48;
const READS_IN_FLIGHT: usize = 16;
/// SQLite's own limit.
const DEPTH_MAX: usize = 20;
/// Twice the largest group. A subtree with more is cut short.
const SUBTREE_BYTES_MAX: usize = 8 << 20;
/// A key with more entries than this doesn't find single rows.
const ENTRIES_A_KEY_MAX: usize = 2;

/// Makes and uploads the signposts, unless nothing would have one.
pub async fn survey(
    trees: Trees,
    generation: Generation,
    scratch: &Path,
) -> Result<Option<Signposts>, Error> {
    if !trees.is_worth_a_survey() {
        return Ok(None);
    }
    let header = Header::parse(&trees.read(PageNo(1)).await?)?;
    let walker = Walker { trees, header };
    let rows = walker.schema().await?;
    let tables = work_alone(move || {
        with_schema(&rows, |schema| {
            let tables = rows.iter().filter(|row| row.kind == "table" && row.root != 0);
            Ok(tables.filter_map(|table| indexes::of_table(schema, &rows, table).ok()?).collect::<Vec<_>>())
        })
    });
    let writer = Arc::new(Mutex::new(SignpostWriter::new(scratch)));
    for Table { root, key_fields, indexes } in tables.await? {
        let table = Arc::new(walker.groups(root, key_fields).await?);
        // A table that is one page travels with the head.
        if walker.children(root, &walker.read(root).await?).is_empty() {
            continue;
        }
        for (number, index) in indexes.into_iter().map(Arc::new).enumerate() {
            // Any index holds the table's own keys too, which spares reading the table.
            let own_keys = table.is_tall && number == 0;
            let signpost = |leader| {
                let (walker, table, index, writer) =
                    (walker.clone(), table.clone(), index.clone(), writer.clone());
                async move {
                    let pages = walker.subtree(leader).await?;
                    work(move || {
                        let posts = table.signposts(&index, &pages, own_keys);
                        let mut writer = writer.lock();
                        Ok::<_, Error>(posts.into_iter().try_for_each(|(clue, page)| writer.add(clue, page))?)
                    })
                    .await
                }
            };
            let leaders = walker.groups(index.root, 0).await?.leaders;
            let tasks = stream::iter(leaders)
                .map(|leader| AbortOnDropHandle::new(tokio::spawn(blamed(suspect(), signpost(leader)))));
            let done =
                tasks.buffer_unordered(GROUPS_IN_FLIGHT).map(|task| task.expect("a survey doesn't panic"));
            done.try_collect::<()>().await?;
        }
    }
    let writer = std::mem::replace(&mut *writer.lock(), SignpostWriter::new(scratch));
    Ok(walker.trees.store(writer, generation).await?)
}

#[derive(Clone)]
struct Walker {
    trees: Trees,
    header: Header,
}

/// A tree's groups in key order.
struct Groups {
    leaders: Vec<u32>,
    /// The highest key under each but the last.
    bounds: Vec<Bound>,
    key_fields: usize,
    /// Some page above them doesn't travel with the head, so even its own key takes a further round.
    is_tall: bool,
}

#[derive(Clone)]
enum Bound {
    Rowid(i64),
    Record(Bytes),
}

impl Walker {
    async fn read(&self, page: u32) -> Result<Bytes, Error> {
        Ok(self.trees.read(PageNo(page)).await?.slice(..self.header.usable_bytes))
    }

    fn children(&self, number: u32, bytes: &[u8]) -> Vec<u32> {
        let children = tidewell_sqlite_file::TREE_SHAPE.children(PageNo(number), bytes).unwrap_or_default();
        children.iter().map(|child| child.0).collect()
    }

    /// A page and all below it, a level at a time. Large leaves are in no group, and each may take a request.
    async fn subtree(&self, top: u32) -> Result<Vec<(u32, Bytes)>, Error> {
        let (mut pages, mut level) = (Vec::new(), vec![top]);
        while !level.is_empty() {
            let reads = stream::iter(level)
                .map(|number| async move { self.read(number).await.map(|it| (number, it)) });
            let read: Vec<_> = reads.buffered(READS_IN_FLIGHT).try_collect().await?;
            let room =
                (SUBTREE_BYTES_MAX / self.header.usable_bytes).saturating_sub(pages.len() + read.len());
            level =
                read.iter().flat_map(|(number, bytes)| self.children(*number, bytes)).take(room).collect();
            pages.extend(read);
        }
        Ok(pages)
    }

    /// Empty unless its text is UTF-8, as requests' is.
    async fn schema(&self) -> Result<Vec<SchemaRow>, Error> {
        let (mut rows, mut room) = (Vec::new(), SCHEMA_BYTES_MAX);
        for (number, bytes) in self.subtree(1).await?.iter().filter(|_| self.header.encoding == 1) {
            let cells = TreePage::parse(*number, bytes).map(|page| page.cells).unwrap_or_default();
            for payload in cells.into_iter().filter_map(|cell| cell.payload) {
                let Some(left) = room.checked_sub(payload.total_bytes) else { return Ok(Vec::new()) };
                let (mut record, mut next) = (payload.local.to_vec(), payload.first_overflow);
                while (record.len() as u64) < payload.total_bytes {
                    let page = self.read(next).await?;
                    next = tidewell_sqlite_file::next_overflow(&page);
                    record.extend_from_slice(&page[4..]);
                }
                room = left;
                rows.extend(SchemaRow::parse(&record, self.header.encoding));
            }
        }
        Ok(rows)
    }

    /// Descends a level at a time, replacing each page that is above the groups by its children.
    async fn groups(&self, root: u32, key_fields: usize) -> Result<Groups, Error> {
        let (mut level, mut seen) = (vec![(root, None)], HashSet::new());
        for _ in 0..DEPTH_MAX {
            let is_upper: Vec<_> = level
                .iter()
                .map(|&(page, _)| self.trees.is_above_groups(PageNo(page)) && seen.insert(page))
                .collect();
            if !is_upper.contains(&true) {
                break;
            }
            let open = |((number, bound), is_upper): ((u32, Option<Bound>), bool)| async move {
                if !is_upper {
                    return Ok::<_, Error>(vec![(number, bound)]);
                }
                let bytes = self.read(number).await?;
                let Ok(page) = TreePage::parse(number, &bytes) else { return Ok(Vec::new()) };
                let cells = page.cells.iter().filter_map(|cell| {
                    let record = || Some(Bound::Record(Bytes::copy_from_slice(cell.payload.as_ref()?.local)));
                    Some((cell.child?, cell.rowid.map(Bound::Rowid).or_else(record)))
                });
                Ok(cells.chain(page.last_child.map(|child| (child, bound))).collect())
            };
            let opening: Vec<_> = level.into_iter().zip(is_upper).map(open).collect();
            level = stream::iter(opening).buffered(READS_IN_FLIGHT).try_concat().await?;
        }
        let (leaders, bounds): (_, Vec<_>) = level.into_iter().unzip();
        let is_tall = seen.iter().any(|&page| !self.trees.travels_with_head(PageNo(page)));
        Ok(Groups { leaders, bounds: bounds.into_iter().flatten().collect(), key_fields, is_tall })
    }
}

impl Groups {
    fn leader_of(&self, key: &[KeyPart]) -> Option<PageNo> {
        let at = self.bounds.partition_point(|bound| match bound {
            Bound::Rowid(rowid) => [KeyPart::Integer(*rowid)][..] < *key,
            Bound::Record(record) => {
                key_parts(record).take(self.key_fields).lt(key.iter().copied().map(Some))
            }
        });
        self.leaders.get(at).copied().map(PageNo).filter(|page| page.0 != 0)
    }

    /// For the entries in some pages of one of this table's indexes.
    fn signposts(&self, index: &Index, pages: &[(u32, Bytes)], own_keys: bool) -> Vec<(Clue, PageNo)> {
        let mut own = Vec::new();
        let (mut posts, mut entry, mut key) = (Vec::new(), Vec::new(), Vec::new());
        for page in pages.iter().filter_map(|(number, bytes)| TreePage::parse(*number, bytes).ok()) {
            posts.extend(page.cells.iter().filter_map(|cell| {
                entry.clear();
                entry.extend(key_parts(cell.payload.as_ref()?.local));
                let row = pick(&entry, index.row_fields.iter().copied(), &mut key)?;
                let leader = self.leader_of(row)?;
                own.extend(own_keys.then(|| Some((clue(row)?, leader))).flatten());
                Some((clue(pick(&entry, 0..index.key_fields, &mut key)?)?, leader))
            }));
        }
        let rare = posts.chunk_by(|a, b| a.0 == b.0).filter(|same| same.len() <= ENTRIES_A_KEY_MAX);
        rare.flatten().copied().chain(own).collect()
    }
}

fn pick<'a, 'k>(
    entry: &[Option<KeyPart<'a>>],
    fields: impl Iterator<Item = usize>,
    key: &'k mut Vec<KeyPart<'a>>,
) -> Option<&'k [KeyPart<'a>]> {
    key.clear();
    for field in fields {
        key.push((*entry.get(field)?)?);
    }
    Some(key)
}
