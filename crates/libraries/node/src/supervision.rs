//! What a supervisor or an autoscaler asks of a node: whether it lives, whether it is ready, its load, and an orderly stop.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use axum::Router;
use axum::http::StatusCode;
use axum::routing::get;
use tidewell_wire::catalog::Command;
use tidewell_wire::fleet::{HEARTBEAT_INTERVAL, NodeReport, ReadNode, Role};
use tokio::net::TcpListener;
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::{sleep, timeout};

use crate::Node;

const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";
/// Less than a probe usually waits.
const PROBE_PATIENCE: Duration = Duration::from_millis(800);
/// Longer than an election. After that the whole cluster may be stopping.
const CATALOG_PATIENCE: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(crate) struct Supervision {
    has_been_healthy: AtomicBool,
    pub(crate) is_stopping: AtomicBool,
}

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
        if self.info.role == Role::Gateway {
            // It holds nothing, and serves awake databases without the catalog.
            let is_draining = self.fleet().nodes.get(&self.info.name).is_some_and(|node| node.draining);
            return is_draining
                .then_some("it is draining\n")
                .or((!self.reports()).then_some("it is starting\n"));
        }
        if !has_been_healthy.load(Ordering::Relaxed) {
            if !self.own_report(PROBE_PATIENCE).await.is_some_and(|report| report.healthy) {
                return Some("the catalog has yet to find it healthy\n");
            }
            has_been_healthy.store(true, Ordering::Relaxed);
        }
        None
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
            let drain = async {
                self.drain().await;
                // Only time tells that its balancer has noticed.
                if self.info.role == Role::Gateway {
                    sleep(limit).await;
                }
            };
            timeout(limit, drain).await.ok();
        }
    }

    async fn drain(&self) {
        while let Some(NodeReport { state, vitals, changed, .. }) = self.own_report(CATALOG_PATIENCE).await {
            if !state.alive || state.draining && vitals.databases == 0 {
                return;
            }
            if !state.draining {
                let drain = Command::Drain { node: state.info.name, seen: changed, draining: true };
                self.catalog.call_within(CATALOG_PATIENCE, &drain).await.ok();
            }
            sleep(HEARTBEAT_INTERVAL).await;
        }
    }

    /// For a role that has nothing of its own to do at SIGTERM. Without `--drain-ms` the signal ends it at once.
    pub(crate) fn exit_once_drained(self: &Arc<Self>) -> std::io::Result<()> {
        if self.args.drain_ms.is_some() {
            let (node, mut signals) = (self.clone(), signal(SignalKind::terminate())?);
            tokio::spawn(async move {
                node.drained_after(async { _ = signals.recv().await }).await;
                std::process::exit(0);
            });
        }
        Ok(())
    }
}
