//! A head and a position become a spool, which is then streamed in page order, or verified.

use std::io;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use futures::stream::{self, BoxStream, StreamExt};
use tidewell_core::{DatabaseId, HeadRef, PageNo, Position};
use tidewell_layer_reader::{Head, Store};
use tidewell_layer_writer::{Audit, Spool, to_spool};
use tidewell_sqlite_file::{Digits, note_export};

use crate::Error;
use crate::file::{
    Leftovers, OwnValues, Pages, VectorIndexes, Verified, empty_database, may_have_remnants, normalize,
    note_reader, remove_remnants, schema_rows, store_own_values,
};
use crate::import::djangos_hashes::refuse_djangos_hashes;
use crate::spooled::{resolve, walk};
use crate::threads::{in_parallel, run_sql, work, work_alone};

const CHUNK_BYTES: usize = 1 << 20;
const CHUNKS_AHEAD: usize = 4;

pub struct Export {
    pub size_bytes: u64,
    pub stream: BoxStream<'static, io::Result<Bytes>>,
}

struct Rebuilt {
    spool: Arc<Spool>,
    page_bytes: usize,
    page_count: u32,
}

/// Reads every page at `position`. Gives `None` for a database that has none.
async fn rebuild(
    store: &Store,
    database: DatabaseId,
    head: Option<&HeadRef>,
    position: Position,
    temp_dir: &Path,
) -> Result<Option<Rebuilt>, Error> {
    let Some(head) = head else {
        assert_eq!(position, Position(0), "only position 0 needs no head");
        return Ok(None);
    };
    let view = Head::open(store, database, head).await?.view(position).await?;
    if view.page_count() == 0 {
        return Ok(None);
    }
    let spool = to_spool(&view, temp_dir).await?;
    Ok(Some(Rebuilt { spool, page_bytes: view.page_size().bytes(), page_count: view.page_count() }))
}

/// Gives the pages that are left once SQLite's own tables have forgotten deleted rows, and what to wipe in them.
async fn forget(spool: &Arc<Spool>, page_count: u32, temp_dir: &Path) -> Result<(u32, Leftovers), Error> {
    let read = spool.clone();
    let schema = work_alone(move || in_parallel(|| Leftovers::schema(&*read, page_count))).await?;
    if may_have_remnants(&schema) {
        let (edited, temp_dir) = (spool.clone(), temp_dir.to_owned());
        run_sql(async move { remove_remnants(edited, &schema, &temp_dir).await }).await?;
    }
    let (read, page_count) = (spool.clone(), spool.page_count());
    Ok((page_count, work_alone(move || in_parallel(|| Leftovers::of(&*read, page_count))).await?))
}

/// The database at `position` as a SQLite file, with nothing of its deleted rows.
/// The store is not read again once this returns.
pub async fn export(
    store: &Store,
    database: DatabaseId,
    head: Option<&HeadRef>,
    position: Position,
    temp_dir: &Path,
) -> Result<Export, Error> {
    let Some(Rebuilt { spool, page_bytes, page_count }) =
        rebuild(store, database, head, position, temp_dir).await?
    else {
        let file = empty_database();
        return Ok(Export { size_bytes: file.len() as u64, stream: stream::iter([Ok(file.into())]).boxed() });
    };
    let needs_note = has_djangos_hashes(&spool, page_count).await;
    set_vector_indexes_aside(&spool, page_count, temp_dir).await?;
    let (edited, folder) = (spool.clone(), temp_dir.to_owned());
    let values = run_sql(async move { store_own_values(edited, &folder).await }).await?;
    let (page_count, leftovers) = forget(&spool, spool.page_count(), temp_dir).await?;
    let leftovers = Arc::new(leftovers);
    let chunk_pages = CHUNK_BYTES / page_bytes;
    let read_chunk = move |first: u32| {
        let (spool, leftovers) = (spool.clone(), leftovers.clone());
        work(move || {
            let mut chunk = Vec::with_capacity(CHUNK_BYTES);
            for page in (first..=page_count).take(chunk_pages) {
                let start = chunk.len();
                chunk.extend_from_slice(&Pages::read(&*spool, PageNo(page)).map_err(io::Error::other)?);
                leftovers.wipe(page, &mut chunk[start..]);
            }
            if first == 1 {
                normalize(&mut chunk, page_count);
                Digits::of_stored(&chunk).mark_file(&mut chunk);
                // The header may now name an older SQLite, whose reading of those rows an import would keep.
                if values == OwnValues::Left {
                    note_reader(&mut chunk, rusqlite::version_number() as u32);
                }
                if needs_note {
                    note_export(&mut chunk);
                }
            }
            Ok(chunk.into())
        })
    };
    let stream = stream::iter((1..=page_count).step_by(chunk_pages)).map(read_chunk).buffered(CHUNKS_AHEAD);
    Ok(Export { size_bytes: u64::from(page_count) * page_bytes as u64, stream: stream.boxed() })
}

/// A schema that can't be read stops no export.
async fn has_djangos_hashes(spool: &Arc<Spool>, page_count: u32) -> bool {
    let read = spool.clone();
    work(move || schema_rows(&*read, page_count).is_ok_and(|it| refuse_djangos_hashes(&it).is_err())).await
}

/// A file that is too damaged for this goes out as it is, so that it can be salvaged.
async fn set_vector_indexes_aside(spool: &Arc<Spool>, page_count: u32, temp_dir: &Path) -> Result<(), Error> {
    let (spool, temp_dir) = (spool.clone(), temp_dir.to_owned());
    let edit = async move {
        let indexes = VectorIndexes::of(&schema_rows(&*spool, page_count)?);
        if !indexes.need_setting_aside() {
            return Ok(());
        }
        indexes.set_aside(spool.clone(), &temp_dir).await
    };
    match run_sql(edit).await {
        Err(Error::Invalid(cause)) => {
            tracing::warn!(cause, "a file is exported with any vector indexes as they are stored");
            Ok(())
        }
        outcome => outcome,
    }
}

/// Rebuilds the database at its head's position, and verifies every page's checksum and the file's structure.
/// [`Audit::the_rest`] reads what else the head needs.
pub async fn check(
    store: &Store,
    database: DatabaseId,
    head: &HeadRef,
    temp_dir: &Path,
    audit: &mut Audit,
) -> Result<Verified, Error> {
    let view = Head::open(store, database, head).await?.view(head.position).await?;
    if view.page_count() == 0 {
        return Ok(Verified::default());
    }
    let spool = audit.pages(&view, temp_dir).await?;
    let (verified, doubts) = walk(&spool, view.page_count()).await?;
    resolve(&spool, doubts, temp_dir).await.map(|()| verified)
}
