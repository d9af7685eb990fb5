//! `tidewell node ROLE`: one node, with explicit addresses.

use anyhow::Result;
use rustix::process::{Resource, getrlimit};
use tidewell_engine::follow_route;
use tidewell_executor::never_preempt;
use tidewell_node::{NodeArgs, is_disk_fault, recover_from};
use tidewell_sqlite_file::TREE_SHAPE;
use tokio::signal::unix::{SignalKind, signal};

const LAST_WORDS_S_MAX: u32 = 10;
/// A storm's worth of connections.
const FILES_EXPECTED: u64 = 32_000;
/// The allocator keeps about 5 MB for each thread that has worked on a checkpoint, and a burst would start hundreds.
const PAGE_BLOCKING_THREADS_MAX: usize = 12;
/// A storm turns a page server's cache over every second, and memory costs far more to get back from the kernel than to
/// fill. So the allocator waits this long to return what is freed, and four times as long for whole stretches.
const PAGE_PURGE_DELAY_MS: std::ffi::c_long = 10_000;
/// A smaller budget has no room for what is kept so.
const PAGE_ROOMY_BYTES: u64 = 1 << 30;

#[derive(clap::Parser)]
pub enum Role {
    /// Checks tokens, routes requests and serves the management calls
    Gateway(Arguments<tidewell_gateway::Options>),
    /// Runs SQL
    Compute(Arguments<tidewell_compute::Options>),
    /// Makes commits durable until they are uploaded
    Log(Arguments<tidewell_log::Options>),
    /// Serves pages, and turns the log into layers in the store
    Page(Arguments<tidewell_page::Options>),
    /// Keeps a row for each database, replicated by Raft
    Catalog(Arguments<tidewell_catalog::Options>),
    /// Stands in for S3
    Store(Arguments<tidewell_store::Options>),
}

#[derive(clap::Args)]
pub struct Arguments<O: clap::Args> {
    #[command(flatten)]
    node: NodeArgs,
    #[command(flatten)]
    options: O,
    #[arg(skip)]
    never_preempts: bool,
    #[arg(skip = 512usize)]
    blocking_threads_max: usize,
}

pub fn run(role: Role) -> Result<()> {
    // A broken invariant ends the process in every kind of build: a restart is safe, and carrying on may not be.
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        prepare_to_end();
        report(panic);
        std::process::abort()
    }));
    if matches!(role, Role::Gateway(_) | Role::Page(_) | Role::Store(_)) {
        widen_file_table()?;
    }
    if let Role::Page(arguments) = &role {
        fit_allocator(arguments.options.budget_bytes());
    }
    confine(&role)?;
    let ended = serve(role, async {
        _ = signal(SignalKind::terminate()).expect("SIGTERM can be caught").recv().await
    });
    prepare_to_end();
    ended
}

fn confine(role: &Role) -> Result<()> {
    use tidewell_node::confine;
    use tidewell_wire::fleet::Role as Kind;

    match role {
        Role::Gateway(Arguments { node, options, .. }) => {
            confine(node, Kind::Gateway, options.tls_cert.iter().chain(&options.tls_key).cloned().collect())
        }
        Role::Compute(arguments) => confine(&arguments.node, Kind::Compute, Vec::new()),
        Role::Log(arguments) => confine(&arguments.node, Kind::Log, Vec::new()),
        Role::Page(arguments) => confine(&arguments.node, Kind::Page, Vec::new()),
        Role::Catalog(arguments) => confine(&arguments.node, Kind::Catalog, Vec::new()),
        Role::Store(arguments) => confine(&arguments.node, Kind::Store, Vec::new()),
    }
}

/// The process's last words go straight to its standard error. If nobody reads that, the alarm ends it.
fn prepare_to_end() {
    nix::unistd::alarm::set(LAST_WORDS_S_MAX);
    tidewell_node::flush_log();
}

/// Runs a role, and catches no signal and no panic. One that can hand its work on does so once `terminated`.
pub fn serve(role: Role, terminated: impl Future<Output = ()>) -> Result<()> {
    match role {
        Role::Gateway(arguments) => {
            arguments.run(|node, options| tidewell_gateway::run(node, options, terminated))
        }
        Role::Compute(arguments) => {
            arguments.run(|node, options| tidewell_compute::run(node, options, terminated))
        }
        Role::Log(arguments) => outlast_disk(arguments.run(tidewell_log::run)),
        // A commit waits for a log node, and as a rule not for a page server. But one that misses a page waits with the
        // write lock held, so a page server keeps its share of the CPU. See journal/decisions/commits/starvation.md.
        Role::Page(arguments) => {
            Arguments { never_preempts: true, blocking_threads_max: PAGE_BLOCKING_THREADS_MAX, ..arguments }
                .run(async |node, options| tidewell_page::run(node, options, TREE_SHAPE, follow_route).await)
        }
        Role::Catalog(arguments) => outlast_disk(arguments.run(tidewell_catalog::run)),
        Role::Store(arguments) => outlast_disk(arguments.run(tidewell_store::run)),
    }
}

fn fit_allocator(budget_bytes: u64) {
    let is_roomy = budget_bytes >= PAGE_ROOMY_BYTES;
    mimalloc::option_set(
        mimalloc::sys::mi_option_purge_delay,
        if is_roomy { PAGE_PURGE_DELAY_MS } else { 0 },
    );
    // A flood of reads takes fresh memory, and the kernel clears a whole huge page while every task on that thread waits.
    // See journal/decisions/wakes/floods.md.
    rustix::thread::disable_transparent_huge_pages(true).ok();
    // The allocator would otherwise go on sparing huge pages, and return only whole stretches of 2 MiB.
    mimalloc::option_set(mimalloc::sys::mi_option_allow_thp, 0);
}

/// A disk that made a node start again may still be bad when it does.
fn outlast_disk(ended: Result<()>) -> Result<()> {
    match ended {
        Err(error) if is_disk_fault(&error) => recover_from(format_args!("{error:#}")),
        ended => ended,
    }
}

/// Linux doubles a process's table of open files as it fills. Once there are threads, each doubling stops all that
/// open a connection for tens of milliseconds.
fn widen_file_table() -> Result<()> {
    let highest =
        getrlimit(Resource::Nofile).current.map_or(FILES_EXPECTED, |limit| limit.min(FILES_EXPECTED) - 1);
    rustix::io::fcntl_dupfd_cloexec(std::io::stderr(), highest as i32)?;
    Ok(())
}

impl<O: clap::Args> Arguments<O> {
    fn run(self, role: impl AsyncFnOnce(NodeArgs, O) -> Result<()>) -> Result<()> {
        let threads = self.node.thread_count()?;
        let never_preempts = self.never_preempts;
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(threads.get())
            .max_blocking_threads(self.blocking_threads_max)
            .on_thread_start(move || {
                if never_preempts {
                    never_preempt();
                }
            })
            .enable_all()
            .build()?;
        let ended = runtime.block_on(role(self.node, self.options));
        // The executor's threads run until the process ends, and would panic at the timers of a stopped runtime.
        std::mem::forget(runtime);
        ended
    }
}

/// The executor's threads use it until the process ends.
#[test]
fn the_runtime_outlasts_the_role() {
    use clap::Parser;

    let line = "node compute --name c --listen 127.0.0.1:0 --data-dir d --credentials c --threads 1";
    let Role::Compute(arguments) = Role::parse_from(line.split(' ')) else { unreachable!() };
    let mut runtime = None;
    let role = async |_, _| {
        runtime = Some(tokio::runtime::Handle::current());
        Ok(())
    };
    arguments.run(role).unwrap();
    let timer =
        runtime.unwrap().spawn(async { tokio::time::sleep(std::time::Duration::from_millis(1)).await });
    futures::executor::block_on(timer).expect("its timers still work");
}
