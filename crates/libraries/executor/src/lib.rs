//! Runs short tasks on as few threads as keep up with them.
//!
//! Each step of a commit takes a few microseconds, and waking a thread can take fifty. Tokio wakes another worker
//! whenever two tasks are ready, so on the commit path it spends more on wake-ups than on work. Here one thread
//! polls the sockets and then runs all that they made ready, and calls on a second only once it has fallen behind.
//!
//! This stands beside the process's tokio runtime, not in its place. Its tasks can use that runtime's timers, and
//! whatever they pass to `tokio::spawn` runs there. They get no cooperative budget, so a loop that may never have
//! to wait must yield by itself.

mod alarm;
mod desk;
mod haste;
mod hogs;
mod line;
mod pool;
mod priority;
mod queue;
mod spin;

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tidewell_core::TeamId;
use tokio::net::TcpStream;
use tokio::runtime::Handle;

use crate::desk::Manner;
pub use crate::line::{enter_line, is_beside_line, leave_line};
use crate::pool::Pool;
pub use crate::pool::{block_in_place, wake_out_of_line};
pub use crate::priority::never_preempt;
pub use crate::spin::Spin;

/// A timer that the calling thread's executor keeps, if it has one.
///
/// It is for short ones that are set often. One of the runtime's that is due before all its others wakes one of its
/// threads when it is set, and again when it is due, even if it has been dropped by then.
pub fn sleep_until(deadline: tokio::time::Instant) -> tokio::time::Sleep {
    Pool::current().map_or_else(|| tokio::time::sleep_until(deadline), |pool| pool.sleep_until(deadline))
}

#[derive(Clone, Copy, Default)]
pub struct Place {
    /// For tasks that would otherwise contend for something. Those of one line start in order, and are polled one
    /// at a time, as a rule by one thread. That is no lock: a poll that lasts a millisecond is passed. A task that
    /// yields leaves its line for good.
    pub line: Option<u64>,
    /// It needs its line only from [`enter_line`] on, and holds little until then. So it may start early, out of order.
    pub may_start_beside: bool,
    /// As in [`Executor::run_in_group`].
    pub group: Option<TeamId>,
}

#[derive(Clone)]
pub struct Executor(Kind);

#[derive(Clone)]
enum Kind {
    Tokio(Handle),
    Pool(Arc<Pool>),
}

impl Executor {
    /// Leaves everything to the current runtime, which suits work that takes longer than a wake-up.
    pub fn tokio() -> Self {
        Self(Kind::Tokio(Handle::current()))
    }

    /// Starts threads as they are needed, of which `threads` may run at once. See [`Spin`] for `spin_max`.
    pub fn start(threads: usize, spin_max: Duration) -> io::Result<Self> {
        Pool::start(threads, spin_max, false).map(|pool| Self(Kind::Pool(pool)))
    }

    /// The same with threads that give way to others on a contested core, and never spin.
    pub fn start_giving_way(threads: usize) -> io::Result<Self> {
        Pool::start(threads, Duration::ZERO, true).map(|pool| Self(Kind::Pool(pool)))
    }

    /// Whether the calling thread is one that this executor started.
    pub fn is_current(&self) -> bool {
        matches!((&self.0, Pool::current()), (Kind::Pool(own), Some(current)) if Arc::ptr_eq(own, &current))
    }

    /// Runs a task here, and waits for it from anywhere. Dropping the result doesn't stop the task.
    pub fn run<T: Send + 'static, F: Future<Output = T> + Send + 'static>(
        &self,
        task: F,
    ) -> impl Future<Output = T> + use<T, F> {
        self.run_in_manner(task, Manner::default())
    }

    /// The same for one of a `group`. Groups take turns, so a flood of one's tasks waits behind itself.
    pub fn run_in_group<T: Send + 'static, F: Future<Output = T> + Send + 'static>(
        &self,
        group: TeamId,
        task: F,
    ) -> impl Future<Output = T> + use<T, F> {
        self.run_in_manner(task, Manner { group: Some(group), ..Manner::default() })
    }

    fn run_in_manner<T: Send + 'static, F: Future<Output = T> + Send + 'static>(
        &self,
        task: F,
        manner: Manner,
    ) -> impl Future<Output = T> + use<T, F> {
        let (done, outcome) = tokio::sync::oneshot::channel();
        self.launch(async move { _ = done.send(task.await) }, manner);
        async { outcome.await.expect("a task runs to its end") }
    }

    /// The first task that a running one wakes goes next on the same thread, while what they share is in its cache.
    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.launch(task, Manner::default());
    }

    pub fn spawn_in(
        &self,
        Place { line, may_start_beside, group }: Place,
        task: impl Future<Output = ()> + Send + 'static,
    ) {
        self.launch(
            task,
            Manner {
                line: line.map_or(0, |line| line.max(1)).into(),
                may_start_beside,
                group,
                ..Manner::default()
            },
        );
    }

    /// For a task that gains from running after all that are ready, such as one that writes out what they queue.
    pub fn spawn_patient(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.launch(task, Manner { is_patient: true, ..Manner::default() });
    }

    /// How long its own threads have spent in tasks. Unlike their CPU time, that includes their waits for a core.
    pub fn busy_time(&self) -> Duration {
        if let Kind::Pool(pool) = &self.0 { pool.busy_time() } else { Duration::ZERO }
    }

    /// Spinning is a waste while what arrives has to wait anyway.
    pub fn allow_spinning(&self, allowed: bool) {
        if let Kind::Pool(pool) = &self.0 {
            pool.may_spin.store(allowed, std::sync::atomic::Ordering::Relaxed);
        }
    }

    /// Notes a request for `source`, such as a database. It polls only while most are for one that has just had another.
    pub fn note_request(&self, source: u64) {
        if let Kind::Pool(pool) = &self.0 {
            pool.haste.note(source, Instant::now());
        }
    }

    /// Moves a socket to where this executor's tasks hear of it without another thread's help.
    pub fn adopt(&self, socket: TcpStream) -> io::Result<TcpStream> {
        match &self.0 {
            Kind::Tokio(_) => Ok(socket),
            Kind::Pool(pool) => pool.adopt(socket),
        }
    }

    fn launch(&self, task: impl Future<Output = ()> + Send + 'static, manner: Manner) {
        match &self.0 {
            Kind::Tokio(runtime) => drop(runtime.spawn(task)),
            Kind::Pool(pool) => pool.spawn(task, manner),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpListener;
    use tokio::sync::{Notify, oneshot};
    use tokio::time::{sleep, timeout};

    use super::*;

    const PATIENCE: Duration = Duration::from_secs(60);

    /// Makes many round trips through a task of the executor, with some pauses that let all its threads sleep.
    async fn echoes(executor: &Executor) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let mut server = executor.adopt(listener.accept().await.unwrap().0).unwrap();
        let noting = executor.clone();
        executor.spawn(async move {
            while let Ok(number) = server.read_u16().await {
                noting.note_request(1);
                if number % 100 == 1 {
                    sleep(Duration::from_millis(1)).await;
                    sleep_until(tokio::time::Instant::now() + Duration::from_millis(1)).await;
                }
                server.write_u16(number).await.unwrap();
            }
        });
        for number in 0..300 {
            if number % 100 == 0 {
                sleep(Duration::from_millis(120)).await;
            }
            client.write_u16(number).await.unwrap();
            assert_eq!(timeout(PATIENCE, client.read_u16()).await.unwrap().unwrap(), number);
        }
    }

    #[tokio::test]
    async fn only_the_executor_that_gives_way_is_nicer() {
        let niceness = || rustix::process::getpriority_process(None).unwrap();
        let both = [Executor::start(1, Duration::ZERO).unwrap(), Executor::start_giving_way(1).unwrap()];
        for (at, expected) in [niceness(), 19.min(niceness() + 5)].into_iter().enumerate() {
            let inside = both.clone();
            let seen = both[at].run(async move { (niceness(), inside.map(|it| it.is_current())) }).await;
            assert_eq!(seen, (expected, [at == 0, at == 1]));
        }
    }

    #[tokio::test]
    async fn tasks_that_never_rest_starve_nothing() {
        for threads in [1, 3] {
            let executor = Executor::start(threads, Duration::from_micros(500)).unwrap();
            let (running, ends) = (Arc::new(()), Arc::new([Notify::new(), Notify::new()]));
            for side in 0..2 {
                let (running, ends) = (Arc::downgrade(&running), ends.clone());
                executor.spawn(async move {
                    while running.strong_count() > 0 {
                        ends[1 - side].notify_one();
                        ends[side].notified().await;
                    }
                });
            }
            let yielding = Arc::downgrade(&running);
            executor.spawn(async move {
                while yielding.strong_count() > 0 {
                    tokio::task::yield_now().await;
                }
            });
            echoes(&executor).await;
        }
    }

    #[tokio::test]
    async fn a_line_loses_no_task_to_a_head_that_waits_blocks_or_yields() {
        for threads in [1, 3] {
            let executor = Executor::start(threads, Duration::ZERO).unwrap();
            let (done, mut ends) = tokio::sync::mpsc::unbounded_channel();
            let mut release = Vec::new();
            for number in 0..1000 {
                let ((sender, released), done) = (mpsc::channel::<()>(), done.clone());
                release.push(sender);
                executor.spawn_in(Place { line: Some(1 + number % 3), ..Place::default() }, async move {
                    done.send(()).unwrap();
                    match number % 200 {
                        0 => _ = released.recv(),
                        1 => _ = block_in_place(|| released.recv()),
                        2..50 => std::future::pending().await,
                        50..100 => sleep(Duration::from_millis(1)).await,
                        _ => tokio::task::yield_now().await,
                    }
                });
            }
            for _ in &release {
                timeout(PATIENCE, ends.recv()).await.unwrap();
            }
            echoes(&executor).await;
        }
    }

    #[tokio::test]
    async fn a_busy_line_keeps_only_the_middle_of_each_task_and_loses_none() {
        let executor = Executor::start(3, Duration::from_micros(500)).unwrap();
        let (mut tasks, mut ends) = (0.., tokio::task::JoinSet::new());
        let mut start = |ends: &mut tokio::task::JoinSet<_>| {
            let ((done, end), number) = (oneshot::channel(), tasks.next().unwrap());
            executor.note_request(1);
            executor.spawn_in(Place { line: Some(1), may_start_beside: true, group: None }, async move {
                let was_beside = is_beside_line();
                if number % 7 == 0 {
                    tokio::task::yield_now().await;
                }
                enter_line().await;
                assert!(!is_beside_line());
                let in_line = std::thread::current().id();
                match number % 97 {
                    0 => sleep(Duration::from_millis(1)).await,
                    1 => block_in_place(|| ()),
                    _ => std::thread::sleep(Duration::from_micros(20)),
                }
                leave_line().await;
                done.send(was_beside && number % 97 > 0 && std::thread::current().id() != in_line).unwrap();
            });
            ends.spawn(end);
        };
        (0..64).for_each(|_| start(&mut ends));
        let mut shared_out = 0;
        let clients = async {
            while let Some(end) = ends.join_next().await {
                shared_out += u32::from(end.unwrap().unwrap());
                if shared_out < 500 {
                    start(&mut ends);
                }
            }
        };
        timeout(PATIENCE, clients).await.unwrap();
        echoes(&executor).await;
    }

    #[tokio::test]
    async fn a_task_that_never_returns_gets_only_idle_cores_and_its_thread_is_not_used_again() {
        let niceness = || rustix::process::getpriority_process(None).unwrap();
        let (executor, usual) = (Executor::start(1, Duration::ZERO).unwrap(), niceness());
        let (sender, seen) = oneshot::channel();
        executor.spawn(async move {
            while niceness() < 19 {
                std::thread::sleep(Duration::from_millis(10));
            }
            tokio::task::yield_now().await;
            sender.send(niceness()).unwrap();
        });
        assert_eq!(timeout(PATIENCE, seen).await.unwrap().unwrap(), usual);
        echoes(&executor).await;
    }

    #[tokio::test]
    async fn a_group_whose_tasks_all_get_stuck_leaves_threads_for_the_others() {
        let executor = Executor::start(16, Duration::ZERO).unwrap();
        let [red, blue] = ["red", "blue"].map(TeamId::of);
        let (started, starts) = mpsc::channel();
        let stick = |_| {
            let ((release, released), started) = (mpsc::channel::<()>(), started.clone());
            (release, executor.run_in_group(red, async move { _ = (started.send(()), released.recv()) }))
        };
        let (releases, ends): (Vec<_>, Vec<_>) = (0..600).map(stick).unzip();
        // By the time that this one is demoted, the watchdog has had ten chances to replace each stuck thread.
        let other = executor.run_in_group(blue, async {
            while rustix::process::getpriority_process(None).unwrap() < 19 {
                std::thread::sleep(Duration::from_millis(10));
            }
        });
        timeout(PATIENCE, other).await.unwrap();
        let threads = starts.try_iter().count();
        assert!(threads <= 3 * 16 + 9, "one group took {threads} threads");
        drop(releases);
        for end in ends {
            timeout(PATIENCE, end).await.unwrap();
        }
    }

    #[tokio::test]
    async fn tasks_that_block_hold_up_only_themselves() {
        let (executor, mut release) = (Executor::start(2, Duration::ZERO).unwrap(), Vec::new());
        echoes(&executor).await;
        for says_so in [false, true, true, true, false, false, false] {
            let ((sender, released), (started, starts)) = (mpsc::channel::<()>(), oneshot::channel());
            let inner = executor.clone();
            executor.spawn(async move {
                // This would run next on the same thread.
                inner.spawn(async { started.send(()).unwrap() });
                _ = if says_so { block_in_place(|| released.recv()) } else { released.recv() };
            });
            release.push(sender);
            timeout(PATIENCE, starts).await.unwrap().unwrap();
        }
        echoes(&executor).await;
        drop(release);
    }
}
