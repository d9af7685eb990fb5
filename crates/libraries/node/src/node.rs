//! One running node, as its role sees it.

use std::collections::HashMap;
use std::fs::File;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use anyhow::Context;
use parking_lot::Mutex;
use tidewell_core::{ClusterId, DiskId, NodeName};
use tidewell_net::Network;
use tidewell_store_client::Client;
use tidewell_wire::fleet::{Fleet, HEARTBEAT_INTERVAL, NodeInfo, Role, Suspect, Vitals, heartbeat_interval};
use tidewell_wire::row::Process;
use tokio::sync::{Notify, watch};

use crate::clock::Clock;
use crate::cpu::CpuMeter;
use crate::identity::Allegiance;
use crate::link_state::Links;
use crate::metrics::Metrics;
use crate::stamp::Stamp;
use crate::store_check::StoreCheck;
use crate::witness::Witness;
use crate::{Catalog, NodeArgs, RoleCredentials, StoreAccess, disk};

type VitalsSource = Box<dyn Fn() -> Vitals + Send + Sync>;

pub struct Node {
    pub args: NodeArgs,
    /// As it was at the start. A log node's disk may [get another id](Self::present_info).
    pub info: NodeInfo,
    /// Its folder had recorded its name before this start.
    pub(crate) has_named_folder: bool,
    pub credentials: RoleCredentials,
    pub(crate) store_access: Option<StoreAccess>,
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
    pub(crate) cpu: CpuMeter,
    pub(crate) vitals: OnceLock<VitalsSource>,
    pub(crate) has_said_ready: AtomicBool,
    /// Its metrics show something that an operator must see, and a new process would forget.
    pub has_an_alert: AtomicBool,
    pub(crate) suspected: Mutex<HashMap<NodeName, Instant>>,
    pub(crate) supervision: Supervision,
    pub(crate) _folder_lock: File,
}

impl Node {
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

    pub(crate) fn reports(&self) -> bool {
        self.vitals.get().is_some()
    }

    pub(crate) fn vitals(&self) -> Vitals {
        let vitals = self.vitals.get().map(|source| source()).unwrap_or_default();
        let has_version = self.knows_version() || self.info.role == Role::Catalog;
        Vitals {
            ready: vitals.ready && has_version && self.store_check.lets_work() && self.clock.is_set(),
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

#[derive(Default)]
pub(crate) struct Supervision {
    pub(crate) has_been_healthy: AtomicBool,
    pub(crate) is_stopping: AtomicBool,
}
