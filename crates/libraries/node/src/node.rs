//! One running node, as its role sees it.

use std::collections::HashMap;
use std::fs::File;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use anyhow::Context;
use parking_lot::Mutex;
use tidewell_core::{ClusterId, DiskId, Incarnation, NodeName};
use tidewell_executor::Executor;
use tidewell_net::{Identity, Network, Router};
use tidewell_store_client::Client;
use tidewell_wire::Ping;
use tidewell_wire::fleet::{
    Fleet, HEARTBEAT_INTERVAL, NodeInfo, ReadClock, ReadProgress, Role, Suspect, Vitals, heartbeat_interval,
};
use tidewell_wire::row::Process;
use tokio::net::{TcpListener, TcpSocket};
use tokio::sync::{Notify, watch};

use crate::atlas::FleetAtlas;
use crate::clock::Clock;
use crate::cpu::CpuMeter;
use crate::identity::Allegiance;
use crate::links::Links;
use crate::logs;
use crate::metrics::Metrics;
use crate::store_check::StoreCheck;
use crate::supervision::Supervision;
use crate::view::Stamp;
use crate::witness::Witness;
use crate::{
    Catalog, NodeArgs, RoleCredentials, StoreAccess, confinement, disk, heartbeat, joined, name, version,
};

/// Deep enough for a storm of clients that all connect at once.
const BACKLOG: u32 = 8192;

type VitalsSource = Box<dyn Fn() -> Vitals + Send + Sync>;

pub struct Node {
    pub args: NodeArgs,
    /// As it was at the start. A log node's disk may [get another id](Self::present_info).
    pub info: NodeInfo,
    /// Its folder had recorded its name before this start.
    pub(crate) has_named_folder: bool,
    pub credentials: RoleCredentials,
    store_access: Option<StoreAccess>,
    pub network: Network,
    pub catalog: Catalog,
    pub metrics: Metrics,
    pub(crate) fleet: watch::Sender<Arc<Fleet>>,
    pub(crate) leaders_fleet: Mutex<Arc<Fleet>>,
    /// Whether every part of the fleet has come, since a large one takes several heartbeats.
    pub(crate) has_whole_fleet: watch::Sender<bool>,
    pub(crate) links: Links,
    pub(crate) stamp: Stamp,
    pub(crate) beat_now: Notify,
    /// When the first heartbeat was sent that no leader has answered.
    pub(crate) unanswered_since: Mutex<Option<Instant>>,
    pub(crate) era_ended: Notify,
    pub(crate) store_check: Arc<StoreCheck>,
    pub(crate) clock: Clock,
    pub witness: Witness,
    pub(crate) allegiance: Arc<Allegiance>,
    /// A log node sends no heartbeat before this, so the leader knows each process under one disk.
    pub(crate) is_disk_judged: watch::Sender<bool>,
    cpu: CpuMeter,
    vitals: OnceLock<VitalsSource>,
    pub(crate) has_said_ready: AtomicBool,
    /// Its metrics show something that an operator must see, and a new process would forget.
    pub has_an_alert: AtomicBool,
    suspected: Mutex<HashMap<NodeName, Instant>>,
    pub(crate) supervision: Supervision,
    _folder_lock: File,
}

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

    /// Sets where heartbeats get the node's vitals. Until then it is not ready. `source` runs on the heartbeat's
    /// thread, so it must not wait for anything that is held for long.
    pub fn report(&self, source: impl Fn() -> Vitals + Send + Sync + 'static) {
        assert!(self.vitals.set(Box::new(source)).is_ok(), "a node has one source of vitals");
        self.refresh_fleet();
    }

    /// Whether a heartbeat has said that this process is ready. Work that comes sooner was meant for the process before
    /// it, and the leader takes it away again as soon as an earlier heartbeat arrives.
    pub fn has_said_ready(&self) -> bool {
        self.has_said_ready.load(Ordering::Acquire)
    }

    /// Whether heartbeats have gone unanswered for longer than an election takes.
    pub fn is_catalog_silent(&self) -> bool {
        self.unanswered_since.lock().is_some_and(|since| since.elapsed() > heartbeat::SILENT_AFTER)
    }

    pub(crate) fn reports(&self) -> bool {
        self.vitals.get().is_some()
    }

    pub(crate) fn vitals(&self) -> Vitals {
        let vitals = self.vitals.get().map(|source| source()).unwrap_or_default();
        Vitals {
            ready: vitals.ready && self.store_check.lets_work() && self.clock.is_set(),
            millicores: self.cpu.millicores(),
            version: env!("CARGO_PKG_VERSION").into(),
            versions: Some(self.versions()),
            ..vitals
        }
    }

    /// The cluster that this node's folder belongs to. A new folder joins the first that answers.
    pub fn cluster(&self) -> Option<ClusterId> {
        self.allegiance.cluster()
    }

    /// What the node says of itself now.
    pub fn present_info(&self) -> NodeInfo {
        self.allegiance.info()
    }

    /// Gives a log node's disk another id, durably. It may be called only before [`Self::vouch_for_disk`].
    pub fn relabel(&self, disk: DiskId) -> std::io::Result<()> {
        assert!(!*self.is_disk_judged.borrow(), "the leader knows this process under one disk");
        disk::relabel(&self.args.data_dir, disk)?;
        self.allegiance.relabel(disk);
        Ok(())
    }

    /// Says that a log node's disk is no old copy of the one that it names, which lets its heartbeats begin.
    pub fn vouch_for_disk(&self) {
        self.is_disk_judged.send_replace(true);
    }

    pub fn process(&self) -> &Process {
        &self.network.identity().process
    }

    pub fn fleet(&self) -> Arc<Fleet> {
        self.fleet.borrow().clone()
    }

    pub fn watch_fleet(&self) -> watch::Receiver<Arc<Fleet>> {
        self.fleet.subscribe()
    }

    pub(crate) fn heartbeat_interval(&self) -> Duration {
        heartbeat_interval(self.fleet().nodes.len())
    }

    /// Brings the next heartbeat forward.
    pub fn refresh_fleet(&self) {
        self.beat_now.notify_one();
    }

    /// Tells the catalog's leader that a node isn't answering. Cheap to call for every failed request.
    pub fn suspect(self: &Arc<Self>, name: &NodeName) {
        let mut suspected = self.suspected.lock();
        if suspected.get(name).is_some_and(|at| at.elapsed() < HEARTBEAT_INTERVAL / 5) {
            return;
        }
        suspected.insert(name.clone(), Instant::now());
        let (node, report) = (self.clone(), Suspect { node: name.clone(), is_silent: false });
        tokio::spawn(async move {
            if node.catalog.call_within(8 * HEARTBEAT_INTERVAL, &report).await == Ok(false) {
                node.refresh_fleet();
            }
        });
    }

    pub fn store_access(&self) -> anyhow::Result<&StoreAccess> {
        self.store_access.as_ref().context("this role holds no keys to the store")
    }

    /// A new client of the store. It only reads until the store is known to be the cluster's.
    pub fn store(&self) -> anyhow::Result<Client> {
        Client::connect_guarded(
            &self.args.store.bucket(self.store_access()?)?,
            self.store_check.guard.clone(),
        )
    }
}

fn bind(address: SocketAddr) -> anyhow::Result<TcpListener> {
    let listen = || {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        socket.listen(BACKLOG)
    };
    listen().with_context(|| format!("can't listen on {address}"))
}
