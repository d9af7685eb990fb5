//! The command-line options that every role shares.

use std::net::SocketAddr;
use std::path::PathBuf;

use crate::StoreArgs;

#[derive(Clone, Debug, clap::Args)]
pub struct NodeArgs {
    /// The node's name, unique in the cluster. A folder that has joined the cluster keeps the name that it has
    #[arg(long)]
    pub name: String,
    /// The address to listen on
    #[arg(long, value_name = "IP:PORT")]
    pub listen: SocketAddr,
    /// The address that other nodes dial [default: the one that it listens on]
    #[arg(long, value_name = "HOST:PORT")]
    pub advertise: Option<String>,
    /// The address to serve /metrics, /live and /ready on
    #[arg(long, value_name = "IP:PORT")]
    pub metrics_listen: Option<SocketAddr>,
    /// The node's own folder, created if it is missing
    #[arg(long, value_name = "DIR")]
    pub data_dir: PathBuf,
    /// The credentials file of the node's role, or the cluster's own
    #[arg(long, value_name = "FILE")]
    pub credentials: PathBuf,
    /// The addresses of the catalog's members
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',')]
    pub catalog: Vec<String>,
    #[command(flatten)]
    pub store: StoreArgs,
    /// Nodes that fail together share this label [default: the advertised host]
    #[arg(long)]
    pub machine: Option<String>,
    /// Log segments spread over zones where they can
    #[arg(long)]
    pub zone: Option<String>,
    /// Refuse to start if --zone is missing or empty, as when a supervisor fills it from a label that isn't there
    #[arg(long)]
    pub zone_required: bool,
    /// Skip encryption between machines, on a network that you trust. Nodes still authenticate each other
    #[arg(long)]
    pub plaintext: bool,
    /// Neither go round a cut link through a third node, nor pass others' links on
    // Off by default, since a cut then costs seconds, and moves work. It is for tests of what happens behind a cut, and
    // for networks whose rules forbid it. See journal/decisions/operations/detours.md.
    #[arg(long)]
    pub no_detours: bool,
    /// Set no limits on the node's own files and system calls
    // Off by default, since those limits keep a captured node from the rest of its machine. It is for a system whose
    // resolver or certificates need more. See journal/decisions/operations/confinement.md.
    #[arg(long)]
    pub unconfined: bool,
    /// Worker threads [default: one for each core]
    #[arg(long)]
    pub threads: Option<std::num::NonZeroUsize>,
    /// While clients send requests back to back, a gateway, compute or log node polls this long for its next message
    /// instead of sleeping. 0 saves up to a core then, and adds a thread's wake-up to each hop [default: 500, or 0 on a
    /// machine with fewer than 8 cores]
    #[arg(long, value_name = "MICROSECONDS")]
    pub spin_us: Option<u32>,
    /// At SIGTERM, first move the node's work away, for up to this long. A gateway serves on for this long, while it
    /// tells its balancer that it isn't ready
    // Off by default, since it delays a stop of the whole cluster, where work has nowhere to go. Turn it on under a
    // supervisor that restarts one node at a time: no request then fails. See journal/decisions/operations/supervisors.md.
    #[arg(long, value_name = "MS")]
    pub drain_ms: Option<u64>,
    /// Claim to know versions up to this one
    // Off by default, since the claim is untrue. It lets tests roll a cluster from one version to the next with one
    // binary. See journal/decisions/operations/cluster-version.md.
    #[arg(long, hide = true)]
    pub newest_version: Option<u16>,
}

impl NodeArgs {
    pub fn thread_count(&self) -> std::io::Result<std::num::NonZeroUsize> {
        self.threads.map_or_else(std::thread::available_parallelism, Ok)
    }

    pub fn spin_max(&self) -> std::time::Duration {
        // With few cores, the one that spins is taken from real work.
        let has_cores_to_spare = std::thread::available_parallelism().is_ok_and(|cores| cores.get() >= 8);
        std::time::Duration::from_micros(
            self.spin_us.unwrap_or(if has_cores_to_spare { 500 } else { 0 }).into(),
        )
    }
}
