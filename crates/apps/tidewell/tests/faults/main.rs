//! Tests in the fault run's lab: real processes, links that can be cut, and every answer recorded and checked.
//!
//! A test sets a scene. Its verdict comes from [`Scene::conclude`], which reads everything from cold and holds the
//! whole record against the promises. A failure leaves its folder behind.

mod aimed;
mod cut_off;
mod hand_overs;
#[path = "../cluster/clients/install.rs"]
mod install;
mod lagging_survivor;
mod snapshots;
mod zombies;

use std::path::PathBuf;
use std::sync::{Arc, LazyLock};

use serde_json::Value;
use tidewell_faults::check::{Promise, Report};
use tidewell_faults::lab::{self, Lab, NodeId};
use tidewell_faults::nemesis::Episode;
use tidewell_faults::workload::{self, Database, Operator, Origin, Session};
use tidewell_faults::{patiently, run};
use tokio::sync::{Semaphore, SemaphorePermit};

/// A lab is fifteen processes, though they mostly wait for time-outs.
static SLOTS: LazyLock<Semaphore> =
    LazyLock::new(|| Semaphore::new(std::thread::available_parallelism().map_or(1, usize::from) / 4 + 2));

fn lab_options() -> lab::Options {
    lab::Options {
        tidewell: env!("CARGO_BIN_EXE_tidewell").into(),
        log_disk_limit_mb: 32,
        power_loss: false,
        torn_writes: false,
        rebuild_catalog: false,
        faketime: None,
        episodes: vec![Episode::Mixed],
        first_episode: 0,
        node_option: Vec::new(),
    }
}

fn folder() -> PathBuf {
    let dir = tempfile::TempDir::with_prefix("tidewell-faults-").unwrap().keep();
    eprintln!("the record and the logs are in {}", dir.display());
    dir
}

fn judge(report: &Report, dir: PathBuf) {
    assert!(report.passed(), "{report}");
    std::fs::remove_dir_all(dir).unwrap();
}

fn short_load(seed: u64) -> workload::Options {
    workload::Options {
        seed,
        seconds: 50,
        families: 8,
        herd: 24,
        rate: 150.0,
        history_ms: 5000,
        skewed_clocks: false,
        clients: None,
    }
}

async fn short_run(lab: lab::Options, load: workload::Options) -> Report {
    let _slot = SLOTS.acquire().await.unwrap();
    let dir = folder();
    let report = run::in_lab(&dir, &lab, &load).await.unwrap();
    judge(&report, dir);
    for done in ["write: ok", "read: ok", "replica read: ok"] {
        assert!(report.counts.get(done).is_some_and(|count| *count >= 10), "too little ran: {report}");
    }
    report
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_short_fault_run_keeps_every_promise() {
    short_run(lab_options(), short_load(rand::random::<u32>().into())).await;
}

/// No system survives every disk going back in time at once, so here the check must find commits lost.
#[tokio::test]
async fn the_check_finds_a_real_loss() {
    let mut scene = Scene::new().await;
    let (lab, database) = (scene.lab.clone(), scene.create("db").await);
    assert!(scene.far.evict_all(&scene.databases).await);
    lab.stop();
    for node in lab.all() {
        lab.save_disk(node).await;
    }
    scene.heal().await;
    commit(&scene.far, &database, 2).await;
    lab.stop();
    lab.all().into_iter().for_each(|node| lab.put_back_disk(node));
    scene.heal().await;
    commit(&scene.far, &database, 2).await;
    let report = run::conclude(&lab, &scene.databases).await.unwrap();
    let broken: Vec<_> = report.breaches.keys().copied().collect();
    assert_eq!(broken, [Promise::OneHistory, Promise::RealTime], "{report}");
    std::fs::remove_dir_all(&lab.dir).unwrap();
}

struct Scene {
    lab: Arc<Lab>,
    /// Through the first gateway, which is left with the victim.
    near: Session,
    /// Through the second, which stays with the rest.
    far: Session,
    operator: Operator,
    /// To be read from cold at the end.
    databases: Vec<Arc<Database>>,
    _slot: SemaphorePermit<'static>,
}

impl Scene {
    async fn new() -> Self {
        let _slot = SLOTS.acquire().await.unwrap();
        let lab = Lab::start(&folder(), &lab_options()).await.unwrap();
        let (near, far) = (lab.session.through(0), lab.session.through(1));
        Self {
            operator: Operator::new(far.clone(), 600_000, 1000),
            lab,
            near,
            far,
            databases: Vec::new(),
            _slot,
        }
    }

    fn near_gateway(&self) -> NodeId {
        self.lab.role("gateway")[0]
    }

    /// An awake database with a few commits, which both gateways have routed to.
    async fn create(&mut self, name: &str) -> Arc<Database> {
        let database = self.operator.create(name, Origin::Empty).await.expect("the database is created");
        self.databases.push(database.clone());
        commit(&self.far, &database, 3).await;
        database
    }

    async fn delete(&mut self, database: &Database) {
        self.operator.delete(database).await;
        self.databases.retain(|other| other.life != database.life);
    }

    /// The nodes that a field of the awake database names, such as `compute`.
    async fn serving(&self, database: &Database, field: &str) -> Vec<NodeId> {
        let path = format!("databases/{}", database.name);
        let show = || async {
            self.far.touch(database).await.ok()?;
            let shown = self.far.client.call("GET", &path, Value::Null).await.ok()?;
            let names = shown[field].as_array().cloned().unwrap_or_else(|| vec![shown[field].clone()]);
            let nodes: Option<Vec<_>> = names.iter().map(|name| self.lab.named(name.as_str()?)).collect();
            nodes.filter(|_| shown["state"] == "active")
        };
        patiently(show).await.expect("the database is active")
    }

    async fn heal(&self) {
        self.lab.heal().await;
        assert!(self.lab.require_health().await);
    }

    async fn conclude(self) {
        judge(&run::conclude(&self.lab, &self.databases).await.unwrap(), self.lab.dir.clone());
    }
}

async fn commit(session: &Session, database: &Database, count: usize) {
    for _ in 0..count {
        patiently(|| async { session.touch(database).await.ok() }).await.expect("the database commits");
    }
}
