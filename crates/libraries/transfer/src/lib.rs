//! SQLite files into and out of the store.
//!
//! Layers are in tree order and files in page order, so each direction passes through a spool: a compressed
//! temporary file of pages. Memory stays bounded, and the disk holds only the compressed size. The catalog is
//! the caller's business: it creates the row after an import, and pins the position during an export.

mod export;
mod file;
mod import;
mod local_copy;
mod survey;

use std::path::Path;
use std::sync::{Arc, LazyLock};

use bytes::Bytes;
pub use export::{Export, check, export};
use file::Doubts;
pub use file::{
    LIBSQLS_VECTOR_TABLE, ReadPages, Tables, VECTOR_INDEX_MARK, Verified, content_option, misread_column,
    misread_column_in_spool, note_reader, take_reader,
};
pub use import::{Imported, InWalMode, import};
pub use local_copy::{Keeper, LocalCopy};
pub use survey::survey;
use tidewell_core::PageNo;
use tidewell_layer_writer::Spool;
use tidewell_sqlite::crash::carry_blame;
use tokio::runtime::Handle;

/// Spools are compressed and checked on this many threads at most, however many transfers are under way.
const THREADS_MAX: usize = 8;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The file is not SQLite's, is cut short or damaged, or has a schema that can't be used here.
    #[error("{0}")]
    Invalid(String),
    #[error("the database file is larger than the limit of {bytes_max} bytes")]
    TooLarge { bytes_max: u64 },
    #[error("the upload broke off: {0}")]
    Body(std::io::Error),
    #[error(transparent)]
    Layers(#[from] tidewell_layer_format::Error),
}

static POOL: LazyLock<rayon::ThreadPool> = LazyLock::new(|| {
    let threads = std::thread::available_parallelism().map_or(1, usize::from).min(THREADS_MAX);
    let pool = rayon::ThreadPoolBuilder::new().num_threads(threads).thread_name(|_| "transfer".into());
    // A thread that waits for a subtree takes on others meanwhile, so stacks go deeper than trees do.
    pool.stack_size(64 << 20).build().expect("threads can be started")
});

/// Starts the transfers' threads, which otherwise start with the first. The simulator's nodes all share them.
pub fn start_threads() {
    LazyLock::force(&POOL);
}

/// Runs CPU-bound work on the transfers' own threads, so that it holds up no request.
async fn work<T: Send + 'static>(job: impl FnOnce() -> T + Send + 'static) -> T {
    let (reply, result) = tokio::sync::oneshot::channel();
    POOL.spawn(carry_blame(move || _ = reply.send(job())));
    result.await.expect("a job doesn't panic")
}

/// Runs work whose length a tenant decides on a thread of its own, so that it holds up no other transfer.
async fn work_alone<T: Send + 'static>(job: impl FnOnce() -> T + Send + 'static) -> T {
    tokio::task::spawn_blocking(carry_blame(job)).await.expect("a job doesn't panic")
}

/// For the parts of such work that the transfers' threads can share.
fn in_parallel<T: Send>(job: impl FnOnce() -> T + Send) -> T {
    POOL.install(carry_blame(job))
}

impl file::Pages for Spool {
    fn read(&self, page: PageNo) -> Result<Bytes, Error> {
        Spool::read(self, page)?.ok_or_else(|| Error::Invalid(format!("page {page} is missing")))
    }
}

async fn walk(spool: &Arc<Spool>, page_count: u32) -> Result<(Verified, Vec<Doubts>), Error> {
    let spool = spool.clone();
    work_alone(move || file::verify(&*spool, page_count)).await
}

async fn resolve(spool: &Arc<Spool>, doubts: Vec<Doubts>, temp_dir: &Path) -> Result<(), Error> {
    if doubts.is_empty() {
        return Ok(());
    }
    let (spool, temp_dir) = (spool.clone(), temp_dir.to_owned());
    run_sql(async move { file::evaluate(spool, &doubts, &temp_dir).await }).await
}

/// On a thread of its own, since one tenant's SQL must not hold up the others' transfers.
async fn run_sql<T: Send + 'static>(
    sql: impl Future<Output = Result<T, Error>> + Send + 'static,
) -> Result<T, Error> {
    work_alone(move || Handle::current().block_on(sql)).await
}
