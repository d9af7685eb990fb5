//! The threads on which transfers do their long work.

use std::sync::LazyLock;

use tokio::runtime::Handle;

use crate::Error;
use crate::job::{abandonment, carry};

/// Spools are compressed and checked on this many threads at most, however many transfers are under way.
pub(crate) const THREADS_MAX: usize = 8;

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
pub(crate) async fn work<T: Send + 'static>(job: impl FnOnce() -> T + Send + 'static) -> T {
    let (reply, result) = tokio::sync::oneshot::channel();
    POOL.spawn(carry(move || _ = reply.send(job())));
    result.await.expect("a job doesn't panic")
}

/// Runs work whose length a tenant decides on a thread of its own, so that it holds up no other transfer.
pub async fn work_alone<T: Send + 'static>(job: impl FnOnce() -> T + Send + 'static) -> T {
    tokio::task::spawn_blocking(carry(job)).await.expect("a job doesn't panic")
}

/// For the parts of such work that the transfers' threads can share.
pub(crate) fn in_parallel<T: Send>(job: impl FnOnce() -> T + Send) -> T {
    POOL.install(carry(job))
}

/// On a thread of its own, since one tenant's SQL must not hold up the others' transfers. It stops if its caller goes.
pub(crate) async fn run_sql<T: Send + 'static>(
    sql: impl Future<Output = Result<T, Error>> + Send + 'static,
) -> Result<T, Error> {
    let sql =
        async { abandonment().run_until_cancelled(sql).await.unwrap_or_else(|| Err(Error::abandoned())) };
    work_alone(move || Handle::current().block_on(sql)).await
}

#[tokio::test]
async fn a_thread_keeps_its_jobs_turn_and_learns_that_the_caller_has_gone() {
    use std::pin::pin;

    use futures::FutureExt;
    use tidewell_core::DatabaseId;

    use crate::job::{Job, is_abandoned};

    let (turn, turn_ends) = tokio::sync::oneshot::channel::<()>();
    let ((go_on, held_up), (tell, told)) = (std::sync::mpsc::channel(), std::sync::mpsc::channel());
    let job = Job {
        database: DatabaseId(7),
        team: None,
        sql_bytes_max: 0,
        held: Box::new(turn),
        count_cpu: Box::new(drop),
    };
    let work = work_alone(move || {
        held_up.recv().unwrap();
        tell.send((is_abandoned(), tidewell_sqlite::crash::suspect())).unwrap();
    });
    assert!(job.run(work).now_or_never().is_none());
    let mut turn_ends = pin!(turn_ends);
    assert!(turn_ends.as_mut().now_or_never().is_none(), "the turn has ended before the thread");
    go_on.send(()).unwrap();
    turn_ends.await.unwrap_err();
    assert_eq!(told.recv().unwrap(), (true, Some(DatabaseId(7))));
}
