//! Raft has threads and links of its own.
//!
//! When a zone is lost, tens of thousands of calls reach the leader at once. Each entry passes through several tasks, and
//! so does each heartbeat. If those queued behind the calls, the leader would apply nothing, and then lose its office.

use tidewell_executor::Executor;
use tidewell_net::{Network, Router};
use tokio::runtime::{Builder, Handle};

/// One of them may be applying an entry.
const THREADS: usize = 2;

pub struct Threads {
    pub runtime: Handle,
    pub network: Network,
}

impl Threads {
    /// They run until the process ends.
    pub fn start(network: &Network) -> std::io::Result<Self> {
        let runtime =
            Builder::new_multi_thread().worker_threads(THREADS).thread_name("raft").enable_all().build()?;
        let runtime = Box::leak(Box::new(runtime)).handle().clone();
        let entered = runtime.enter();
        let network = network.sibling(Executor::tokio());
        network.route(Router::new());
        drop(entered);
        Ok(Self { runtime, network })
    }
}
