//! What a supervisor or an autoscaler asks of a node: whether it lives, whether it is ready, its load, and an orderly stop.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use axum::Router;
use axum::http::StatusCode;
use axum::routing::get;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use rand::seq::IteratorRandom;
use tidewell_wire::Ping;
use tidewell_wire::catalog::Command;
use tidewell_wire::fleet::{HEARTBEAT_INTERVAL, NodeInfo, NodeReport, NodeState, ReadNode, Role};
use tokio::net::TcpListener;
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

use crate::Node;
use crate::node::Supervision;

const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";
/// Less than a probe usually waits.
const PROBE_PATIENCE: Duration = Duration::from_millis(800);
/// Longer than an election. After that the whole cluster may be stopping.
const CATALOG_PATIENCE: Duration = Duration::from_secs(3);
const COMPUTES_ASKED: usize = 4;

impl Node {
    /// Serves `/metrics`, `/live` and `/ready`.
    pub(crate) fn serve_probes(self: &Arc<Self>, listener: TcpListener) -> std::io::Result<()> {
        let cores = self.args.thread_count()?.get() as u32;
        let help = "The greater of its busy share of its cores and its fullest budget, in thousandths";
        let load = self.metrics.gauge("load_permille", help);
        let node = self.clone();
        let metrics = move || {
            let vitals = node.vitals();
            load.set((vitals.millicores / cores).max(vitals.pressure.into()).into());
            std::future::ready(([("content-type", OPEN_METRICS)], node.metrics.text()))
        };
        let node = self.clone();
        let ready = async move || match node.unreadiness().await {
            None => (StatusCode::OK, "ok\n"),
            Some(reason) => (StatusCode::SERVICE_UNAVAILABLE, reason),
        };
        let routes = Router::new().route("/metrics", get(metrics)).route("/ready", get(ready));
        tokio::spawn(axum::serve(listener, routes.route("/live", get("ok\n"))).into_future());
        Ok(())
    }

    /// A node is ready once its restart is over, so that the next node's may begin. It stays so without the catalog.
    async fn unreadiness(&self) -> Option<&'static str> {
        let Supervision { has_been_healthy, is_stopping } = &self.supervision;
        if is_stopping.load(Ordering::Relaxed) {
            return Some("it is stopping\n");
        }
        let is_gateway = self.info.role == Role::Gateway;
        if is_gateway && self.fleet().nodes.get(&self.info.name).is_some_and(|node| node.draining) {
            return Some("it is draining\n");
        }
        if !has_been_healthy.load(Ordering::Relaxed) {
            if is_gateway && !self.knows_version() {
                return Some("it has yet to hear the cluster's version\n");
            }
            if is_gateway && !(self.reports() && self.reaches_a_compute().await) {
                return Some("no compute has answered it yet\n");
            }
            if !is_gateway && !self.own_report(PROBE_PATIENCE).await.is_some_and(|report| report.healthy) {
                return Some("the catalog has yet to find it healthy\n");
            }
            has_been_healthy.store(true, Ordering::Relaxed);
        }
        None
    }

    /// A gateway can then serve awake databases, even without the catalog. One with the wrong secret or release can't.
    async fn reaches_a_compute(&self) -> bool {
        let fleet = self.view().fleet.clone();
        let computes = fleet.nodes.values().filter(|node| node.info.role == Role::Compute && node.alive);
        let asked = computes.sample(&mut rand::rng(), COMPUTES_ASKED);
        let ping = |node: &NodeState| timeout(PROBE_PATIENCE, self.network.link_to(&node.info).call(&Ping));
        let answers: FuturesUnordered<_> = asked.into_iter().map(ping).collect();
        answers.any(|answer| std::future::ready(matches!(answer, Ok(Ok(_))))).await
    }

    async fn own_report(&self, patience: Duration) -> Option<NodeReport> {
        let report = self.catalog.call_within(patience, &ReadNode(self.info.name.clone())).await.ok()?;
        report.filter(|report| report.state.info.incarnation == self.info.incarnation)
    }

    /// Waits for `terminated`, and then for up to `--drain-ms` while the node's work moves away.
    pub async fn drained_after(&self, terminated: impl Future<Output = ()>) {
        terminated.await;
        self.supervision.is_stopping.store(true, Ordering::Relaxed);
        if let Some(limit) = self.args.drain_ms.map(Duration::from_millis) {
            tracing::info!("draining before it stops");
            let end = Instant::now() + limit;
            let is_empty = timeout_at(end, self.drain()).await == Ok(true);
            match self.info.role {
                // Only time tells that its balancer has noticed.
                Role::Gateway => sleep_until(end).await,
                // Nothing waits for a log node that was drained and then stopped, but this one still has commits.
                Role::Log if !is_empty => {
                    if let Some(report) = self.own_report(CATALOG_PATIENCE).await {
                        self.set_draining(&report, false).await;
                    }
                }
                _ => {}
            }
        }
    }

    /// Gives whether its work has moved away. It gives up once that has nowhere to go: with too few log nodes, wakes
    /// would wait for the whole drain, and not just for the restart.
    async fn drain(&self) -> bool {
        while let Some(report) = self.own_report(CATALOG_PATIENCE).await {
            if report.state.draining && report.vitals.databases == 0 {
                return true;
            }
            if !report.state.alive || !self.has_stand_ins() {
                break;
            }
            self.set_draining(&report, true).await;
            sleep(HEARTBEAT_INTERVAL).await;
        }
        false
    }

    fn has_stand_ins(&self) -> bool {
        let (fleet, NodeInfo { name, role, .. }) = (self.leaders_fleet(), &self.info);
        role.is_filled_by(fleet.nodes.values(), Some(name))
    }

    async fn set_draining(&self, report: &NodeReport, draining: bool) {
        if report.state.draining != draining {
            let command = Command::Drain { node: self.info.name.clone(), seen: report.changed, draining };
            self.catalog.call_within(CATALOG_PATIENCE, &command).await.ok();
        }
    }

    /// For a role that has nothing of its own to do at SIGTERM. Without `--drain-ms` the signal ends it at once.
    pub(crate) fn exit_once_drained(self: &Arc<Self>) -> std::io::Result<()> {
        if self.args.drain_ms.is_some() {
            let (node, mut signals) = (self.clone(), signal(SignalKind::terminate())?);
            tokio::spawn(async move {
                node.drained_after(async { _ = signals.recv().await }).await;
                crate::logs::flush_log();
                std::process::exit(0);
            });
        }
        Ok(())
    }
}
