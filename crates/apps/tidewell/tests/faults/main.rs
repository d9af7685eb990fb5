//! Tests in the fault run's lab: real processes, links that can be cut, and every answer recorded and checked.
//!
//! A failure leaves its folder behind. Scenes that need no real process are in the simulator.

mod aimed;
#[allow(dead_code, reason = "the cluster tests use the rest")]
#[path = "../cluster/clients/install.rs"]
mod install;

use std::ops::{Deref, DerefMut};
use std::path::PathBuf;
use std::sync::LazyLock;

use tidewell_faults::check::{Promise, Report};
use tidewell_faults::lab::{self, Lab};
use tidewell_faults::nemesis::Episode;
use tidewell_faults::scene::{self, commit};
use tidewell_faults::{run, workload};
use tokio::sync::{Semaphore, SemaphorePermit};

/// A lab is fifteen processes, though they mostly wait for time-outs.
static SLOTS: LazyLock<Semaphore> =
    LazyLock::new(|| Semaphore::new(std::thread::available_parallelism().map_or(1, usize::from) / 4 + 2));

fn lab_options() -> lab::Options {
    lab::Options {
        tidewell: env!("CARGO_BIN_EXE_tidewell").into(),
        older_tidewell: None,
        older_version: tidewell_wire::version::Version::OLDEST.0,
        log_disk_limit_mb: 32,
        power_loss: false,
        torn_writes: false,
        rebuild_catalog: false,
        faketime: None,
        episodes: vec![Episode::Mixed],
        five_members: false,
        six_log_nodes: false,
        first_episode: 0,
        detours_everywhere: false,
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
    let report = short_run(lab_options(), short_load(rand::random::<u32>().into())).await;
    assert!(report.counts.contains_key("entry in a book: ok"), "too little ran: {report}");
    for begin in ["BEGIN", "BEGIN CONCURRENT"] {
        assert!(
            report.counts.contains_key(&format!("write after {begin:?}: ok")),
            "too little ran: {report}"
        );
    }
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

/// A scene on real processes.
struct Scene {
    scene: scene::Scene,
    _slot: SemaphorePermit<'static>,
}

impl Scene {
    async fn new() -> Self {
        let _slot = SLOTS.acquire().await.unwrap();
        Self { scene: scene::Scene::new(Lab::start(&folder(), &lab_options()).await.unwrap()), _slot }
    }
}

impl Deref for Scene {
    type Target = scene::Scene;

    fn deref(&self) -> &Self::Target {
        &self.scene
    }
}

impl DerefMut for Scene {
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.scene
    }
}
