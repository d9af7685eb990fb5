//! A cluster to be harmed, on any [`Machines`].
//!
//! ```text
//! DIR/record.jsonl    what the clients saw
//! DIR/logs/NODE.log
//! DIR/NODE/           the node's data
//! DIR/NODE.old/       an earlier copy of it
//! ```

mod disk;
mod episode;
mod leftovers;
mod local;
mod machines;
mod old_bucket;
mod rebuild;
mod tear;
mod volume;

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs::{self, File};
use std::io::Write;
use std::net::{Ipv4Addr, SocketAddr};
use std::os::unix::fs::OpenOptionsExt;
use std::os::unix::process::ExitStatusExt;
use std::path::{Path, PathBuf};
use std::process::ExitStatus;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Result, ensure};
use local::Local;
use parking_lot::Mutex;
use serde_json::{Value, json};
use tokio::task::JoinHandle;

use crate::client::Client;
use crate::promise::Promise;
use crate::record::{Micros, Recorder};
use crate::workload::Session;
use crate::{PATIENCE, patiently, sleep_ms};

pub use episode::Episode;
pub use machines::{LISTEN_PORT, Launch, Machines, Network, Process, Signal, Volume};
pub use tidewell_relay::NodeId;

/// Plans name nodes by number, so all the labs of one process have the same nodes.
static HAS_FIVE_MEMBERS: OnceLock<bool> = OnceLock::new();
static HAS_SIX_LOG_NODES: OnceLock<bool> = OnceLock::new();
/// About how long a page server keeps a commit before it uploads it.
pub const UPLOAD_AGE_MS: u64 = 2000;
const ANSWER_WAIT: Duration = Duration::from_secs(6);
const STORE: NodeId = 0;
const STORE_ACCESS_KEY: &str = "lab";
const SKEW_S_MAX: i32 = 300;
const METRICS_PORT: u16 = 9503;

#[derive(Clone, Debug, clap::Args)]
#[group(id = "lab")]
pub struct Options {
    /// The `tidewell` binary
    #[arg(long, value_name = "FILE", default_value = "target/release/tidewell")]
    pub tidewell: PathBuf,
    /// The release that the episode `upgrades` starts from [default: --tidewell, told to know only --older-version]
    #[arg(long, value_name = "FILE")]
    pub older_tidewell: Option<PathBuf>,
    /// The version that the episode `upgrades` starts from, without --older-tidewell
    #[arg(long, value_name = "N", default_value_t = 8)]
    pub older_version: u16,
    /// Each log node's limit. A small one brings stalls, refusals and large transactions within reach
    #[arg(long, value_name = "MB", default_value_t = 32)]
    pub log_disk_limit_mb: u64,
    /// Also fill and stall nodes' disks, and cut their power, which drops what they haven't synced. It needs root, to mount a
    /// disk image for each
    #[arg(long)]
    pub power_loss: bool,
    /// Have losses of power tear the writes that log nodes and catalog members have under way
    #[arg(long, requires = "power_loss")]
    pub torn_writes: bool,
    /// When the load ends, empty every catalog disk, rebuild from the backup, and read everything
    #[arg(long)]
    pub rebuild_catalog: bool,
    /// Start each process with its clock up to 5 minutes off, using this libfaketimeMT.so
    #[arg(long, value_name = "FILE")]
    pub faketime: Option<PathBuf>,
    /// The kinds of episode, which take turns
    #[arg(long, value_name = "KIND,...", value_delimiter = ',', default_value = "mixed")]
    pub episodes: Vec<Episode>,
    /// Give the catalog five members. The episodes that lose most of its disks need three
    #[arg(long)]
    pub five_members: bool,
    /// Run six log nodes instead of four, so that databases can wake without any one zone
    #[arg(long)]
    pub six_log_nodes: bool,
    /// Leave out the seed's earlier episodes, to get to a failure sooner
    #[arg(long, value_name = "NUMBER", default_value_t = 0)]
    pub first_episode: usize,
    /// Let every node take detours, as it does by default. Otherwise four take none, so that more cuts hold
    #[arg(long)]
    pub detours_everywhere: bool,
    /// An option of `tidewell node` for one role or node, as in page=--threads=4. May be repeated
    #[arg(long, value_name = "ROLE=OPTION")]
    pub node_option: Vec<String>,
}

impl Options {
    /// Due before any node is numbered.
    pub fn fix_shape(&self) {
        assert_eq!(*HAS_FIVE_MEMBERS.get_or_init(|| self.five_members), self.five_members);
        assert_eq!(*HAS_SIX_LOG_NODES.get_or_init(|| self.six_log_nodes), self.six_log_nodes);
    }
}

fn shape() -> [(&'static str, usize); 6] {
    let members = if HAS_FIVE_MEMBERS.get() == Some(&true) { 5 } else { 3 };
    let logs = if HAS_SIX_LOG_NODES.get() == Some(&true) { 6 } else { 4 };
    [("store", 1), ("catalog", members), ("log", logs), ("page", 2), ("compute", 3), ("gateway", 2)]
}

/// The nodes that have any of the roles.
pub fn nodes_of(roles: &[&str]) -> Vec<NodeId> {
    let all = shape().into_iter().flat_map(|(role, count)| std::iter::repeat_n(role, count));
    all.enumerate().filter(|(_, role)| roles.contains(role)).map(|(id, _)| id).collect()
}

pub fn every_node() -> Vec<NodeId> {
    nodes_of(&shape().map(|(role, _)| role))
}

pub struct Node {
    pub name: String,
    pub role: &'static str,
    dir: PathBuf,
    volume: Option<Box<dyn Volume>>,
    pub ip: Ipv4Addr,
    running: Mutex<Option<Running>>,
    full_since: Mutex<Option<Micros>>,
    /// How often a newcomer has taken its place.
    replacements: AtomicU32,
    starts: AtomicU32,
    /// It starts on the older release.
    is_older: AtomicBool,
}

struct Running {
    process: Box<dyn Process>,
    asked_to_end: bool,
}

impl Node {
    /// The name by which the cluster knows it.
    pub fn present_name(&self) -> String {
        match self.replacements.load(Relaxed) {
            0 => self.name.clone(),
            count => format!("{}-{count}", self.name),
        }
    }

    /// From its next start it is a newcomer, on the same address.
    pub fn rename(&self) {
        self.replacements.fetch_add(1, Relaxed);
    }

    pub fn starts(&self) -> u32 {
        self.starts.load(Relaxed)
    }

    pub fn is_older(&self) -> bool {
        self.is_older.load(Relaxed)
    }

    /// Chooses the release for its next start.
    pub fn install(&self, older: bool) {
        self.is_older.store(older, Relaxed);
    }

    /// Whether other nodes open links to it.
    fn is_dialed(&self) -> bool {
        !["store", "gateway"].contains(&self.role)
    }

    fn address(&self, port: u16) -> SocketAddr {
        (self.ip, port).into()
    }

    fn url(&self, port: u16) -> String {
        format!("http://{}", self.address(port))
    }
}

pub struct Lab {
    pub nodes: Vec<Node>,
    pub network: Box<dyn Network>,
    pub session: Session,
    pub dir: PathBuf,
    pub options: Options,
    machines: Box<dyn Machines>,
    http: reqwest::Client,
    /// Changes of its faults that a paused store has yet to apply.
    unanswered_store_faults: Mutex<Vec<JoinHandle<bool>>>,
    store_secret_key: String,
    /// How far ahead the clocks of the next starts are to be, if that isn't left to chance.
    clocks_ahead_s: Mutex<Option<i32>>,
    /// The first catalog member is to start with `--rebuild`.
    rebuilding: AtomicBool,
}

impl Lab {
    /// Starts every node in the empty folder `dir`, and waits until all are healthy.
    pub async fn start(dir: &Path, options: &Options) -> Result<Arc<Self>> {
        options.fix_shape();
        let local = Local::new(options).await?;
        Self::start_on(Box::new(local.proxies.clone()), Box::new(local), dir, options).await
    }

    pub async fn start_on(
        network: Box<dyn Network>,
        machines: Box<dyn Machines>,
        dir: &Path,
        options: &Options,
    ) -> Result<Arc<Self>> {
        ensure!(!dir.join("logs").exists(), "{} holds an earlier run", dir.display());
        fs::create_dir_all(dir.join("logs"))?;
        let secret = || std::iter::repeat_with(fastrand::alphanumeric).take(40).collect::<String>();
        let (token, store_secret_key) = (format!("twa_{}", secret()), secret());
        let credentials = json!({"secret": secret(), "admin_token": token, "store_access_key": STORE_ACCESS_KEY, "store_secret_key": store_secret_key});
        let mut file =
            File::options().create(true).append(true).mode(0o600).open(dir.join("credentials.json"))?;
        write!(file, "{credentials}")?;

        let mut nodes = Vec::new();
        for (role, number) in
            shape().into_iter().flat_map(|(role, count)| (1..=count).map(move |n| (role, n)))
        {
            let (name, id) = (format!("{role}-{number}"), nodes.len());
            let tears = options.torn_writes && ["log", "catalog"].contains(&role);
            let volume = || machines.volume(id, dir.join(format!("{name}.volume")), tears);
            let volume = options.power_loss.then(volume).transpose()?;
            let dir = volume.as_ref().map_or(dir, |volume| volume.root()).join(&name);
            nodes.push(Node {
                dir,
                volume,
                name,
                role,
                ip: machines.ip(id),
                running: Mutex::default(),
                full_since: Mutex::default(),
                replacements: 0.into(),
                starts: 0.into(),
                is_older: options.episodes.contains(&Episode::Upgrades).into(),
            });
        }
        let gateways = nodes.iter().filter(|node| node.role == "gateway").map(|node| node.url(LISTEN_PORT));
        let record = Arc::new(Recorder::create(&dir.join("record.jsonl"))?);
        let lab = Arc::new(Self {
            session: Session::new(Client::new(gateways.collect(), token), record),
            nodes,
            network,
            machines,
            dir: dir.into(),
            options: options.clone(),
            http: reqwest::Client::builder().no_proxy().tls_certs_only([]).timeout(ANSWER_WAIT).build()?,
            unanswered_store_faults: Mutex::default(),
            store_secret_key,
            clocks_ahead_s: Mutex::default(),
            rebuilding: false.into(),
        });
        for id in lab.all() {
            lab.start_node(id).await;
        }
        let watched = Arc::downgrade(&lab);
        tokio::spawn(async move {
            while watched.upgrade().map(|lab| lab.inspect()).is_some() {
                sleep_ms(50).await;
            }
        });
        ensure!(lab.require_health().await, "the cluster in {} didn't start", dir.display());
        Ok(lab)
    }

    pub fn all(&self) -> Vec<NodeId> {
        every_node()
    }

    pub fn role(&self, role: &str) -> Vec<NodeId> {
        nodes_of(&[role])
    }

    pub fn except(&self, side: &[NodeId]) -> Vec<NodeId> {
        self.all().into_iter().filter(|id| !side.contains(id)).collect()
    }

    pub fn named(&self, name: &str) -> Option<NodeId> {
        self.nodes.iter().position(|node| node.name == name)
    }

    pub fn names(&self, nodes: &[NodeId]) -> String {
        nodes.iter().map(|id| &*self.nodes[*id].name).collect::<Vec<_>>().join(",")
    }

    fn arguments(&self, id: NodeId) -> Vec<OsString> {
        let (node, machines) = (&self.nodes[id], &self.machines);
        let members = self.role("catalog").into_iter().map(|id| machines.advertised(id).to_string());
        let mut words = ["node", node.role, "--name", &node.present_name()].map(String::from).to_vec();
        words.push(format!("--listen={}", node.address(LISTEN_PORT)));
        words.push(format!("--metrics-listen={}", node.address(METRICS_PORT)));
        words.push(format!("--catalog={}", members.collect::<Vec<_>>().join(",")));
        words.push(format!("--store-url=http://{}", machines.store_for(id)));
        words.push("--store-bucket=tidewell".into());
        words.push("--store-plain-http".into());
        words.extend(node.is_dialed().then(|| format!("--advertise={}", machines.advertised(id))));
        if self.options.episodes.contains(&Episode::Zones) {
            words.extend(
                zones().iter().position(|zone| zone.contains(&id)).map(|zone| format!("--zone=zone-{zone}")),
            );
        }
        // Small caches and short timers, so that seconds of load reach what would otherwise take hours.
        let usual = [
            format!("{}=--machine={}", node.role, node.name),
            format!("{}=--threads=2", node.role),
            format!("log=--log-disk-limit-mb={}", self.options.log_disk_limit_mb),
            format!("page=--upload-age-ms={UPLOAD_AGE_MS}"),
            "store=--store-latency-ms=0..10".into(),
            "store=--store-error-rate=0.01".into(),
            "page=--cache-mb=16".into(),
            "page=--disk-cache-mb=24".into(),
            "page=--grace-ms=500".into(),
            "page=--rehome-after-ms=5000".into(),
            "compute=--cache-mb=8".into(),
            "gateway=--abandon-ms=15000".into(),
            "gateway-2=--wakes-max=16".into(),
            "gateway-2=--wake-queue-max=48".into(),
        ];
        // So that a partial cut meets both nodes that go round it and nodes that are left behind it.
        // A zombie keeps its page servers, and must not reach the rest through them.
        let direct =
            if self.options.detours_everywhere { &[][..] } else { &["page", "gateway-2", "compute-3"] };
        let direct: Vec<_> = direct.iter().map(|whose| format!("{whose}=--no-detours")).collect();
        let eager = ["catalog=--balance-every-ms=200", "catalog=--balance-above=0"].map(String::from);
        let options = usual
            .iter()
            .chain(&direct)
            .chain(eager.iter().filter(|_| self.options.episodes.contains(&Episode::Moves)))
            .chain(&self.options.node_option)
            .filter_map(|option| option.split_once('='));
        let options =
            options.filter(|(whose, _)| [node.role, &node.name].contains(whose)).map(|(_, option)| option);
        let last_of_each: BTreeMap<_, _> = options.map(|option| (option.split('=').next(), option)).collect();
        words.extend(last_of_each.into_values().map(String::from));
        if node.name == "catalog-1" && self.rebuilding.load(Relaxed) {
            words.push("--rebuild".into());
        }
        if node.is_older() && self.options.older_tidewell.is_none() {
            words.push(format!("--newest-version={}", self.options.older_version));
        }
        let paths = [("--data-dir", node.dir.clone()), ("--credentials", self.dir.join("credentials.json"))];
        let paths = paths.into_iter().flat_map(|(option, path)| [option.into(), path.into()]);
        words.into_iter().map(OsString::from).chain(paths).collect()
    }

    /// Each node that starts from now on has its clock so far ahead.
    pub fn start_clocks_ahead(&self, seconds: i32) {
        *self.clocks_ahead_s.lock() = Some(seconds);
    }

    fn draw_clock_ahead_s(&self) -> i32 {
        let drawn = if self.machines.skews_clocks() { fastrand::i32(-SKEW_S_MAX..=SKEW_S_MAX) } else { 0 };
        self.clocks_ahead_s.lock().unwrap_or(drawn)
    }

    fn log_path(&self, node: &Node) -> PathBuf {
        self.dir.join(format!("logs/{}.log", node.name))
    }

    /// Starts the node, unless it runs.
    pub async fn start_node(&self, id: NodeId) {
        let node = &self.nodes[id];
        if node.running.lock().as_ref().is_some_and(|process| !process.asked_to_end) {
            return;
        }
        self.kill(id);
        node.starts.fetch_add(1, Relaxed);
        let log = File::options().create(true).append(true).open(self.log_path(node)).unwrap();
        let (arguments, clock_ahead_s) = (self.arguments(id), self.draw_clock_ahead_s());
        let process = self
            .machines
            .start(Launch {
                node: id,
                is_dialed: node.is_dialed(),
                is_older: node.is_older(),
                arguments,
                clock_ahead_s,
                log,
            })
            .await;
        *node.running.lock() = Some(Running { process, asked_to_end: false });
    }

    /// Sends SIGKILL, and returns once the process is gone.
    pub fn kill(&self, id: NodeId) {
        let node = &self.nodes[id];
        let Some(Running { mut process, asked_to_end }) = node.running.lock().take() else {
            return;
        };
        let obeyed = |status: &ExitStatus| {
            asked_to_end && (status.success() || status.signal() == Some(Signal::SIGTERM as i32))
        };
        if let Some(status) = process.status().filter(|status| !obeyed(status)) {
            let log = fs::read_to_string(self.log_path(node)).unwrap_or_default();
            let mut tail: Vec<_> = log.lines().rev().take(4).collect();
            tail.reverse();
            let evidence = format!("{} ended by itself ({status}): {}", node.name, tail.join(" | "));
            self.session.record.broken(0, Promise::NoCrash, evidence);
        }
        process.signal(Signal::SIGKILL);
        self.end_stall(id);
        drop(process);
    }

    fn signal(&self, id: NodeId, signal: Signal) {
        if let Some(running) = &mut *self.nodes[id].running.lock() {
            running.asked_to_end |= signal == Signal::SIGTERM;
            running.process.signal(signal);
        }
    }

    /// Sends SIGTERM. If the node is still handing its work on when it is next started, it is killed.
    pub fn terminate(&self, id: NodeId) {
        self.signal(id, Signal::SIGTERM);
    }

    pub fn pause(&self, id: NodeId) {
        self.signal(id, Signal::SIGSTOP);
    }

    pub fn resume(&self, id: NodeId) {
        self.signal(id, Signal::SIGCONT);
    }

    pub async fn restart(&self, id: NodeId) {
        self.kill(id);
        self.start_node(id).await;
    }

    /// Changes the given faults of the store, if it answers.
    pub async fn store_faults(&self, faults: Value) -> bool {
        let request = self.http.put(format!("{}/_faults", self.nodes[STORE].url(LISTEN_PORT))).json(&faults);
        let request = request.timeout(10 * PATIENCE).send();
        let mut change =
            tokio::spawn(async { request.await.is_ok_and(|response| response.status().is_success()) });
        let Ok(answer) = tokio::time::timeout(ANSWER_WAIT, &mut change).await else {
            self.unanswered_store_faults.lock().push(change);
            return false;
        };
        answer.unwrap_or(false)
    }

    /// One of the store's totals, such as `delete`.
    pub async fn store_total(&self, name: &str) -> Option<u64> {
        let response =
            self.http.get(format!("{}/_stats", self.nodes[STORE].url(LISTEN_PORT))).send().await.ok()?;
        response.json::<Value>().await.ok()?[name].as_u64()
    }

    /// The value of a series without labels.
    pub async fn metric(&self, id: NodeId, series: &str) -> Option<f64> {
        let response =
            self.http.get(format!("{}/metrics", self.nodes[id].url(METRICS_PORT))).send().await.ok()?;
        let text = response.text().await.ok()?;
        text.lines().find_map(|line| line.strip_prefix(series)?.strip_prefix(' ')?.parse().ok())
    }

    /// The first of `members` to say that it leads the catalog.
    pub async fn leader_among(&self, members: &[NodeId]) -> Option<NodeId> {
        let ask = |id: &NodeId| {
            let id = *id;
            Box::pin(async move {
                (self.metric(id, "tidewell_catalog_leader").await == Some(1.0)).then_some(id).ok_or(())
            })
        };
        futures::future::select_ok(members.iter().map(ask)).await.ok().map(|(leader, _)| leader)
    }

    /// Ends every fault: links are mended, paused nodes resumed, dead ones started and the store calmed.
    pub async fn heal(&self) {
        self.network.heal();
        for id in self.all() {
            self.mend_disk(id);
            self.resume(id);
            self.start_node(id).await;
        }
        // The store may apply them in any order, so one could outlast the calm.
        let unanswered = std::mem::take(&mut *self.unanswered_store_faults.lock());
        for change in unanswered {
            tokio::time::timeout(PATIENCE, change).await.ok();
        }
        let calm = json!({"latency_ms": [0, 10], "error_rate": 0.01, "put_error_rate": 0, "put_error_keys": null, "put_bytes_per_s": null, "reads_per_s": null, "writes_per_s": null});
        patiently(|| async { self.store_faults(calm.clone()).await.then_some(()) }).await;
    }

    /// Waits until every gateway lists every node as healthy.
    pub async fn require_health(&self) -> bool {
        let last = Mutex::new(None);
        let healthy = || async {
            for gateway in 0..self.role("gateway").len() {
                let listed = self.session.client.through(gateway).healthy().await;
                let lacking = |names: Vec<String>| {
                    self.all()
                        .into_iter()
                        .filter(|id| !names.contains(&self.nodes[*id].present_name()))
                        .collect::<Vec<_>>()
                };
                let late = listed.map(lacking);
                *last.lock() = late.as_ref().map(|late| self.names(late));
                late?.is_empty().then_some(())?;
            }
            Some(())
        };
        let done = patiently(healthy).await.is_some();
        if !done {
            let evidence =
                format!("after {PATIENCE:?} without faults, these are not healthy: {:?}", last.lock());
            self.session.record.broken(0, Promise::Progress, evidence);
        }
        done
    }

    /// Looks for nodes that have ended by themselves, and for log folders past their limit.
    fn inspect(&self) {
        for (id, node) in self.nodes.iter().enumerate() {
            let ended = node.running.lock().as_mut().map(|running| running.process.status().is_some());
            if ended == Some(true) {
                self.kill(id);
            }
            // A walk of the folder is no snapshot: it may count both a file and its successor. Two walks won't.
            let over = || {
                Some(disk::allocated_bytes(&node.dir))
                    .filter(|used| *used > self.options.log_disk_limit_mb << 20)
            };
            if let Some(used) =
                (node.role == "log" && ended == Some(false)).then(over).flatten().and_then(|_| over())
            {
                self.session.record.broken(
                    0,
                    Promise::DiskLimit,
                    format!("{} holds {used} bytes", node.name),
                );
            }
        }
    }

    pub fn stop(&self) {
        self.all().into_iter().for_each(|id| self.kill(id));
        self.session.record.flush();
    }
}

impl Drop for Lab {
    fn drop(&mut self) {
        self.stop();
    }
}

/// Each role's nodes take turns, so the first zone has two log nodes. The store is in none.
pub fn zones() -> [Vec<NodeId>; 3] {
    let of_zone = |zone| {
        let roles = ["catalog", "log", "page", "compute", "gateway"].into_iter();
        roles.flat_map(|role| nodes_of(&[role]).into_iter().skip(zone).step_by(3)).collect()
    };
    std::array::from_fn(of_zone)
}
