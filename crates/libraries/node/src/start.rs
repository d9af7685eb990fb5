//! Starts a node, and has it join the cluster.

use std::net::SocketAddr;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, OnceLock};

use anyhow::Context;
use parking_lot::Mutex;
use tidewell_core::Incarnation;
use tidewell_executor::Executor;
use tidewell_net::{Identity, Network, Router};
use tidewell_wire::Ping;
use tidewell_wire::fleet::{NodeInfo, ReadClock, ReadProgress, Role};
use tidewell_wire::row::Process;
use tokio::net::{TcpListener, TcpSocket};
use tokio::sync::{Notify, watch};

use crate::atlas::FleetAtlas;
use crate::clock::Clock;
use crate::cpu::CpuMeter;
use crate::identity::Allegiance;
use crate::link_state::Links;
use crate::metrics::Metrics;
use crate::node::{Node, Supervision};
use crate::stamp::Stamp;
use crate::store_check::StoreCheck;
use crate::witness::Witness;
use crate::{Catalog, NodeArgs, RoleCredentials, confinement, disk, heartbeat, joined, logs, name, version};

impl Node {
    /// Starts logs and metrics, and claims the data folder. Other nodes don't hear of it yet.
    pub async fn start(mut args: NodeArgs, role: Role) -> anyhow::Result<Arc<Self>> {
        args.store.store_plain_http |= args.plaintext;
        logs::start()?;

        // Amazon's bucket names are global, so a default could be a stranger's bucket.
        anyhow::ensure!(
            role == Role::Store || args.store.store_url.is_empty() || args.store.store_bucket.is_some(),
            "name the cluster's bucket with --store-bucket. If the cluster has run without that option, its bucket is `tidewell`"
        );
        anyhow::ensure!(
            !args.zone_required || args.zone.as_ref().is_some_and(|zone| !zone.is_empty()),
            "this node has no zone, and --zone-required says that the others have one. Give it --zone, which the Helm chart \
             takes from the pod's label topology.kubernetes.io/zone. For a cluster without zones, set the chart's zones=false"
        );
        let credentials = RoleCredentials::load(&args.credentials, role)?;
        let store_access = RoleCredentials::store_access(&args.credentials, role)?;
        let unusable = || format!("can't use the data folder {}", args.data_dir.display());
        let (disk, folder_lock) = disk::claim(&args.data_dir).with_context(unusable)?;
        let (name, has_named_folder) = name::load(&args).with_context(unusable)?;
        let versions = version::load(&args).with_context(unusable)?;
        anyhow::ensure!(
            args.advertise.is_some() || !args.listen.ip().is_unspecified(),
            "a node that listens on {} needs --advertise",
            args.listen.ip()
        );
        let address = args.advertise.clone().unwrap_or_else(|| args.listen.to_string());
        let host = address.rsplit_once(':').context("--advertise needs a port")?.0;
        let info = NodeInfo {
            name,
            role,
            machine: args.machine.as_deref().unwrap_or(host).to_owned(),
            address,
            // A supervisor may fill the option from a label that is missing.
            zone: args.zone.clone().filter(|zone| !zone.is_empty()),
            incarnation: Incarnation::random(),
            disk,
        };
        let store_check = Arc::new(StoreCheck::new(role, args.store.to_string()));
        let allegiance = Allegiance::load(&args.data_dir, info.clone(), store_check.clone());
        let allegiance = Arc::new(allegiance.with_context(unusable)?);
        let executor = match role {
            Role::Gateway | Role::Compute | Role::Log => {
                Executor::start(args.thread_count()?.get(), args.spin_max())?
            }
            Role::Page | Role::Catalog | Role::Store => Executor::tokio(),
        };
        let network = Network::on(
            executor,
            Identity {
                process: Process { node: info.name.clone(), incarnation: info.incarnation },
                keys: credentials.link_keys()?,
                plaintext: args.plaintext,
                versions: watch::Sender::new(versions),
                // Log nodes compare their rosters before their first heartbeat.
                waits_for_version: match role {
                    Role::Compute | Role::Page => |caller| caller != Role::Catalog,
                    Role::Log => |caller| !matches!(caller, Role::Catalog | Role::Log),
                    Role::Gateway | Role::Catalog | Role::Store => |_| false,
                },
            },
        );
        let fleet = watch::Sender::default();
        if !args.no_detours {
            network.steer_by(FleetAtlas {
                own: info.clone(),
                members: args.catalog.clone(),
                fleet: fleet.subscribe(),
            });
        }
        let metrics = Metrics::default();
        metrics.register(
            "dropped_log_lines",
            "Lines of its log that their reader was too slow for",
            logs::DROPPED.clone(),
        );
        metrics
            .gauge(
                "holds_every_secret",
                "1 if it was given the cluster's own credentials file, and not its role's",
            )
            .set(credentials.holds_every_secret().into());
        confinement::report(&metrics);
        tracing::info!(name = %info.name, role = role.as_str(), address = info.address, %disk, "starting");
        let members =
            [args.catalog.clone(), joined::remembered(&args.data_dir).with_context(unusable)?].concat();
        let node = Arc::new(Self {
            catalog: Catalog::new(network.clone(), &members).bound_by(allegiance.clone()),
            store_check,
            clock: Clock::start(),
            links: Links::new(&metrics),
            leaders_fleet: Mutex::default(),
            has_whole_fleet: watch::Sender::new(false),
            witness: Witness::default(),
            allegiance,
            args,
            info,
            has_named_folder,
            credentials,
            store_access,
            network,
            metrics,
            fleet,
            stamp: Stamp::new(),
            beat_now: Notify::new(),
            unanswered_since: Mutex::default(),
            is_disk_judged: watch::Sender::new(role != Role::Log),
            era_ended: Notify::new(),
            cpu: CpuMeter::default(),
            vitals: OnceLock::new(),
            has_said_ready: AtomicBool::new(false),
            has_an_alert: AtomicBool::new(false),
            suspected: Mutex::default(),
            supervision: Supervision::default(),
            _folder_lock: folder_lock,
        });
        if let Some(address) = node.args.metrics_listen {
            node.serve_probes(bind(address)?)?;
        }
        if matches!(role, Role::Log | Role::Page | Role::Catalog) {
            node.exit_once_drained()?;
        }
        Ok(node)
    }

    /// Listens for other nodes, and starts heartbeats.
    pub fn serve(self: &Arc<Self>, router: Router) -> anyhow::Result<()> {
        self.network.listen(self.bind()?);
        self.join(router)
    }

    /// Starts heartbeats without listening, for a role whose address serves HTTP.
    pub fn join(self: &Arc<Self>, router: Router) -> anyhow::Result<()> {
        let incarnation = self.info.incarnation;
        let node = self.clone();
        let router =
            self.link_routes(router).call(move |asked: ReadClock| std::future::ready(node.tell_time(asked)));
        let node = self.clone();
        let router = router.call(move |ReadProgress(cluster)| {
            std::future::ready(node.witness.heard().filter(|_| node.cluster() == Some(cluster)))
        });
        self.network.route(router.call(move |Ping| async move { incarnation }));
        if !self.args.catalog.is_empty() {
            heartbeat::start(self.clone())?;
            if self.info.role == Role::Page {
                self.delete_only_within_era();
            }
            match self.info.role {
                Role::Gateway | Role::Compute | Role::Page => self.check_store_with_leader()?,
                Role::Log | Role::Catalog | Role::Store => {}
            }
        }
        Ok(())
    }

    /// Binds the `--listen` address.
    pub fn bind(&self) -> anyhow::Result<TcpListener> {
        bind(self.args.listen)
    }
}

/// Deep enough for a storm of clients that all connect at once.
const BACKLOG: u32 = 8192;

pub(crate) fn bind(address: SocketAddr) -> anyhow::Result<TcpListener> {
    let listen = || {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        socket.listen(BACKLOG)
    };
    listen().with_context(|| format!("can't listen on {address}"))
}
