//! A byte stream becomes a spool, the spool is verified, and only then is anything uploaded.

pub(crate) mod djangos_hashes;

use std::io;
use std::ops::Range;
use std::path::Path;
use std::pin::pin;
use std::sync::Arc;

use bytes::{Bytes, BytesMut};
use futures::{Stream, StreamExt};
use tidewell_core::{DatabaseId, HeadRef, PageNo, PageSize};
use tidewell_layer_reader::Store;
use tidewell_layer_writer::{Import, Spool};
use tidewell_sql_text::{TooNew, too_new};
use tidewell_sqlite_file::{Digits, TREE_SHAPE, take_export_note};
use tokio::task::JoinSet;

use crate::file::{
    HEADER_BYTES, Header, OwnValues, Pages, Reader, is_r_tree, normalize, remove_remnants, schema_rows,
    store_added_columns, store_own_values, take_reader,
};
use crate::spooled::{resolve, walk};
use crate::threads::{THREADS_MAX, run_sql, work};
use crate::{Error, survey};

/// A whole number of pages of any size.
const CHUNK_BYTES: usize = 1 << 20;
const UNUSABLE_NOTES_MAX: usize = 20;
const WAL_REFUSAL: &str = "the file is in WAL mode, so its latest commits may be in a -wal file beside it. Import it by \
    its name with `tidewell db import`. Or close it, see that no -wal file is left, and send it with `closed=true`";
const WAL_NOTE: &str = "the file was in WAL mode. If a -wal file lay beside it, the commits in that one are missing \
    here: delete this database, and import the file by its name with `tidewell db import`";

/// What to do with a file in WAL mode. Nothing in it says whether it was closed, or copied without its log.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum InWalMode {
    Refuse,
    /// Its sender says that it has no log.
    Accept,
    /// For a protocol that demands the mode, and has no way to say that.
    Note,
}

pub struct Imported {
    pub head: HeadRef,
    pub page_size: PageSize,
    /// What the user should know of how it may differ from the file.
    pub notes: Vec<String>,
    /// The newest function that its definitions call, if some release lacks that.
    pub newest_call: Option<TooNew>,
}

/// Stores a SQLite file as `database`'s layers and head, at position 0.
///
/// If it fails, or is dropped, whatever it has uploaded is left for a page server to delete.
pub async fn import(
    store: &Store,
    database: DatabaseId,
    body: impl Stream<Item = io::Result<Bytes>> + Send,
    bytes_max: u64,
    in_wal_mode: InWalMode,
    temp_dir: &Path,
) -> Result<Imported, Error> {
    let (spool, page_size, page_count) = receive(body, bytes_max, in_wal_mode, temp_dir).await?;
    let mut first_page = Pages::read(&*spool, PageNo(1))?.to_vec();
    let was_in_wal_mode = Header::parse(&first_page)?.is_in_wal_mode;
    let reader = Reader::Version(take_reader(&mut first_page));
    let is_own_export = take_export_note(&mut first_page);
    normalize(&mut first_page, page_count);
    Digits::of_file(&first_page).mark_stored(&mut first_page);
    spool.write(PageNo(1), &first_page)?;
    let (mut verified, mut doubts) = walk(&spool, page_count).await?;
    if !is_own_export {
        let read = spool.clone();
        work(move || djangos_hashes::refuse_djangos_hashes(&schema_rows(&*read, page_count)?)).await?;
    }
    let (edited, ends) = (spool.clone(), std::mem::take(&mut verified.stale_ends));
    work(move || ends.into_iter().try_for_each(|(page, end)| zero_end(&edited, page, end))).await?;
    let mut notes = Vec::new();
    if verified.vector_indexes.need_building() {
        let (edited, indexes, temp_dir) = (spool.clone(), verified.vector_indexes, temp_dir.to_owned());
        notes = run_sql(async move { indexes.build(edited, &temp_dir).await }).await?;
        (verified, doubts) = walk(&spool, spool.page_count()).await?;
    }
    let (edited, folder) = (spool.clone(), temp_dir.to_owned());
    let store_values = async move {
        Ok(store_added_columns(edited.clone(), reader, &folder).await?
            | (store_own_values(edited, &folder).await? != OwnValues::NoneLacking))
    };
    if run_sql(store_values).await? {
        (verified, doubts) = walk(&spool, spool.page_count()).await?;
    }
    resolve(&spool, doubts, temp_dir).await?;
    erase_deleted_places(&spool, temp_dir).await?;
    notes.extend(verified.unusable.iter().take(UNUSABLE_NOTES_MAX).map(|(table, module)| {
        format!("the virtual table {table:.100} needs the module {module:.100}, which is absent, so it can only be dropped")
    }));
    let read = spool.clone();
    let schema = work(move || schema_rows(&*read, read.page_count())).await?;
    let newest_call = schema.iter().filter_map(|row| too_new(&row.sql, 0)).max_by_key(|call| call.version);
    drop(schema);

    let import = Import::begin(store, database, spool, verified.roots).await?;
    let (trees, generation) = import.trees();
    let head = import.finish(survey(trees, generation, temp_dir).await?).await?;
    notes.extend((was_in_wal_mode && in_wal_mode == InWalMode::Note).then(|| WAL_NOTE.to_owned()));
    Ok(Imported { head, page_size, notes, newest_call })
}

async fn erase_deleted_places(spool: &Arc<Spool>, temp_dir: &Path) -> Result<(), Error> {
    let (spool, temp_dir) = (spool.clone(), temp_dir.to_owned());
    run_sql(async move {
        let mut trees = schema_rows(&*spool, spool.page_count())?;
        trees.retain(is_r_tree);
        if trees.is_empty() { Ok(()) } else { remove_remnants(spool, &trees, &temp_dir).await }
    })
    .await
}

/// A local copy gets an overflow page as it is stored, so its end must hold no deleted text.
fn zero_end(spool: &Spool, page: PageNo, end: Range<u32>) -> Result<(), Error> {
    let mut bytes = Pages::read(spool, page)?.to_vec();
    bytes[end.start as usize..end.end as usize].fill(0);
    Ok(spool.write(page, &bytes)?)
}

async fn receive(
    body: impl Stream<Item = io::Result<Bytes>> + Send,
    bytes_max: u64,
    in_wal_mode: InWalMode,
    temp_dir: &Path,
) -> Result<(Arc<Spool>, PageSize, u32), Error> {
    let mut body = pin!(body.fuse());
    let mut buffer = BytesMut::new();
    fill(&mut body, &mut buffer, HEADER_BYTES).await?;
    let Header { page_size, page_count, usable_bytes, is_in_wal_mode, .. } = Header::parse(&buffer)?;
    if is_in_wal_mode && in_wal_mode == InWalMode::Refuse {
        return Err(Error::Invalid(WAL_REFUSAL.into()));
    }
    let page_bytes = page_size.bytes() as u64;
    let bytes_max = bytes_max.min(u64::from(u32::MAX - 1) * page_bytes);
    let stated_bytes = page_count.map(|count| u64::from(count) * page_bytes);
    if stated_bytes > Some(bytes_max) {
        return Err(Error::TooLarge { bytes_max });
    }

    let shape = TREE_SHAPE.reserving((page_size.bytes() - usable_bytes) as u8);
    let spool = Arc::new(Spool::new(temp_dir, page_size, Some(shape)));
    let mut writes = JoinSet::new();
    let mut received = 0;
    while !buffer.is_empty() {
        fill(&mut body, &mut buffer, CHUNK_BYTES + 1).await?;
        let mut chunk = buffer.split_to(buffer.len().min(CHUNK_BYTES));
        let offset = received;
        received += chunk.len() as u64;
        if received > bytes_max {
            return Err(Error::TooLarge { bytes_max });
        }
        // Like SQLite, ignore what follows the last page: a file may have been grown ahead of need.
        let wanted = received.min(stated_bytes.unwrap_or(u64::MAX)).saturating_sub(offset);
        chunk.truncate((wanted - wanted % page_bytes) as usize);
        if !chunk.is_empty() {
            let (spool, first) = (spool.clone(), PageNo((offset / page_bytes) as u32 + 1));
            writes.spawn(work(move || spool.write(first, &chunk)));
        }
        while writes.len() > if buffer.is_empty() { 0 } else { THREADS_MAX } {
            writes.join_next().await.expect("a write is under way").expect("a write doesn't panic")?;
        }
    }
    let needed = stated_bytes.unwrap_or(received.next_multiple_of(page_bytes));
    if received < needed {
        return Err(Error::Invalid(format!(
            "the database file is cut short: it has {received} of {needed} bytes"
        )));
    }
    Ok((spool, page_size, (needed / page_bytes) as u32))
}

/// Reads until `buffer` holds `bytes`, or the body ends.
async fn fill(
    body: &mut (impl Stream<Item = io::Result<Bytes>> + Unpin),
    buffer: &mut BytesMut,
    bytes: usize,
) -> Result<(), Error> {
    while buffer.len() < bytes
        && let Some(piece) = body.next().await
    {
        buffer.extend_from_slice(&piece.map_err(Error::Body)?);
    }
    Ok(())
}
