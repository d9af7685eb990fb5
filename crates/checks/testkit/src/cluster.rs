//! Runs `tidewell up`, and does harm to its nodes.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io::Read;
use std::net::SocketAddr;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::LazyLock;

use nix::sys::signal::{Signal, kill, killpg};
use nix::unistd::Pid;
use serde::Deserialize;
use tempfile::TempDir;
use tidewell_ports::Port;
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::{Api, Store, eventually};

const TEST_FLAGS: [&str; 6] = ["--port", "0", "--store-latency-ms", "0..2", "--store-error-rate", "0"];
const LOG_TAIL_LINES: usize = 12;
const PROC_FILE_BYTES_MAX: usize = 16 << 10;

/// A cluster is a dozen processes, so on a large machine fewer run at once than the harness has threads.
/// Most tests wait on timers, so even a small machine runs a few.
static SLOTS: LazyLock<Semaphore> =
    LazyLock::new(|| Semaphore::new(std::thread::available_parallelism().map_or(1, usize::from) / 5 + 4));

/// The contents of `cluster.json`.
#[derive(Clone, Debug, Default, Deserialize)]
pub struct Manifest {
    pub url: String,
    pub gateways: Vec<String>,
    pub admin_token: String,
    pub store_url: String,
    pub nodes: Vec<Node>,
}

#[derive(Clone, Debug, Deserialize)]
pub struct Node {
    pub name: String,
    pub role: String,
    pub pid: i32,
    pub address: String,
    pub data_dir: PathBuf,
    pub metrics_url: String,
    pub command: Vec<String>,
}

/// A cluster in a temporary folder. Dropping it ends every process; after a panic it prints the ends of their
/// logs, and keeps the folder.
pub struct Cluster {
    binary: PathBuf,
    flags: Vec<String>,
    /// Variables for every process that is started from now on.
    pub env: Vec<(&'static str, PathBuf)>,
    dir: TempDir,
    up: Option<Child>,
    added: Vec<Node>,
    restarted: HashMap<String, Child>,
    ports: Vec<Port>,
    _slot: SemaphorePermit<'static>,
}

impl Cluster {
    /// Starts a cluster in which dead nodes stay dead, with a fast and faultless store unless `flags` say otherwise.
    pub async fn start(binary: impl AsRef<Path>, flags: &[&str]) -> Self {
        Self::start_supervised(binary, &[flags, &["--no-restart"]].concat()).await
    }

    /// The same, except that `tidewell up` restarts dead nodes.
    pub async fn start_supervised(binary: impl AsRef<Path>, flags: &[&str]) -> Self {
        let mut cluster = Self::stopped(binary, flags).await;
        cluster.start_again().await;
        cluster
    }

    /// An empty folder, to fill before `start_again`.
    pub async fn stopped(binary: impl AsRef<Path>, flags: &[&str]) -> Self {
        Self {
            _slot: SLOTS.acquire().await.unwrap(),
            binary: binary.as_ref().into(),
            flags: TEST_FLAGS.iter().chain(flags).map(|flag| flag.to_string()).collect(),
            dir: TempDir::with_prefix("tidewell-").unwrap(),
            env: Vec::new(),
            up: None,
            added: Vec::new(),
            restarted: HashMap::new(),
            ports: Vec::new(),
        }
    }

    /// Runs `tidewell up` on the same folder, after `stop` or `crash`.
    pub async fn start_again(&mut self) {
        assert!(self.up.is_none(), "the cluster is running");
        let manifest = self.dir().join("cluster.json");
        let _ = fs::remove_file(&manifest);
        let mut command = Command::new(&self.binary);
        command.arg("up").arg("--dir").arg(self.dir()).args(&self.flags).process_group(0);
        let child = self.spawn(command, "up");
        let up = self.up.insert(child);
        eventually("the cluster answers", async || {
            assert_eq!(up.try_wait().unwrap(), None, "`tidewell up` ended");
            manifest.exists()
        })
        .await;
    }

    /// Starts the stopped cluster with other flags for `tidewell up`. It never takes the default port, which all share.
    pub async fn start_again_with(&mut self, flags: &[&str]) {
        self.flags = ["--port=0"].iter().chain(flags).map(|flag| flag.to_string()).collect();
        self.start_again().await;
    }

    fn spawn(&self, mut command: Command, log_name: &str) -> Child {
        let logs = self.dir().join("logs");
        fs::create_dir_all(&logs).unwrap();
        let log =
            File::options().create(true).append(true).open(logs.join(format!("{log_name}.log"))).unwrap();
        command.env("TIDEWELL_PARENT_PID", std::process::id().to_string()).envs(self.env.clone());
        command.stdin(Stdio::null()).stdout(log.try_clone().unwrap()).stderr(log).spawn().unwrap()
    }

    /// Stops the cluster as a user would, with SIGTERM.
    pub async fn stop(&mut self) {
        let nodes = self.nodes();
        self.end_restarted();
        let up = self.up.as_mut().expect("the cluster is running");
        kill(Pid::from_raw(up.id() as i32), Signal::SIGTERM).unwrap();
        eventually("`tidewell up` ends", async || up.try_wait().unwrap().is_some()).await;
        assert!(self.up.take().unwrap().wait().unwrap().success());
        assert!(!nodes.iter().any(runs), "a node outlived `tidewell up`");
    }

    /// Kills every process at once.
    pub async fn crash(&mut self) {
        let nodes = self.nodes();
        self.end_all();
        eventually("every node is gone", async || !nodes.iter().any(runs)).await;
    }

    fn end_restarted(&mut self) {
        for (_, mut child) in self.restarted.drain() {
            let _ = child.kill();
            let _ = child.wait();
        }
    }

    fn end_all(&mut self) {
        if let Some(mut up) = self.up.take() {
            let _ = killpg(Pid::from_raw(up.id() as i32), Signal::SIGKILL);
            let _ = up.wait();
        }
        self.end_restarted();
    }

    pub fn dir(&self) -> &Path {
        self.dir.path()
    }

    /// All that a node has logged, in any of its runs.
    pub fn log(&self, name: &str) -> String {
        fs::read_to_string(self.dir().join(format!("logs/{name}.log"))).unwrap()
    }

    pub fn manifest(&self) -> Manifest {
        serde_json::from_slice(&fs::read(self.dir().join("cluster.json")).unwrap()).unwrap()
    }

    /// The first gateway, with the admin token.
    pub fn api(&self) -> Api {
        let Manifest { url, admin_token, .. } = self.manifest();
        Api::new(&url, &admin_token)
    }

    pub fn store(&self) -> Store {
        Store::new(self.manifest().store_url, self.dir())
    }

    /// A `tidewell` command that finds this cluster.
    pub fn command(&self, arguments: &[&str]) -> tokio::process::Command {
        let mut command = tokio::process::Command::new(&self.binary);
        command.args(arguments).env("TIDEWELL_DIR", self.dir()).stdin(Stdio::null()).kill_on_drop(true);
        command.env_remove("TIDEWELL_URL").env_remove("TIDEWELL_TOKEN");
        command
    }

    /// Every node, with the id of its latest process.
    pub fn nodes(&self) -> Vec<Node> {
        let current = |node: Node| match self.restarted.get(&node.name) {
            Some(child) => Node { pid: child.id() as i32, ..node },
            None => node,
        };
        self.manifest().nodes.into_iter().chain(self.added.clone()).map(current).collect()
    }

    pub fn node(&self, name: &str) -> Node {
        self.nodes()
            .into_iter()
            .find(|node| node.name == name)
            .unwrap_or_else(|| panic!("no node is named {name}"))
    }

    pub fn names(&self, role: &str) -> Vec<String> {
        self.nodes().into_iter().filter(|node| node.role == role).map(|node| node.name).collect()
    }

    pub fn is_running(&self, name: &str) -> bool {
        runs(&self.node(name))
    }

    fn signal(&self, name: &str, signal: Signal) -> Node {
        let node = self.node(name);
        assert!(runs(&node), "{name} is not running");
        kill(Pid::from_raw(node.pid), signal).unwrap();
        node
    }

    /// Sends SIGKILL, and returns once the process is gone.
    pub async fn kill(&self, name: &str) {
        let node = self.signal(name, Signal::SIGKILL);
        eventually("the killed node is gone", async || !runs(&node)).await;
    }

    /// Sends SIGTERM, and returns once the process is gone.
    pub async fn terminate(&self, name: &str) {
        let node = self.signal(name, Signal::SIGTERM);
        eventually("the node has ended", async || !runs(&node)).await;
    }

    /// Returns once every thread has stopped. On a busy machine some run on for milliseconds: enough to commit.
    pub fn pause(&self, name: &str) {
        let pid = self.signal(name, Signal::SIGSTOP).pid;
        let is_running = |thread: fs::DirEntry| {
            let status = fs::read_to_string(thread.path().join("status")).unwrap_or_default();
            ["State:\tR", "State:\tS", "State:\tD"].iter().any(|state| status.contains(state))
        };
        while fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten().any(is_running) {
            std::thread::sleep(std::time::Duration::from_millis(1));
        }
    }

    pub fn resume(&self, name: &str) {
        self.signal(name, Signal::SIGCONT);
    }

    /// Kills the node if it runs, and removes its data folder.
    pub async fn wipe(&self, name: &str) {
        if self.is_running(name) {
            self.kill(name).await;
        }
        fs::remove_dir_all(self.node(name).data_dir).unwrap();
    }

    /// Kills the node if it runs, and runs its command. Returns at once: see [`Api::wait_until_healthy`].
    pub async fn restart(&mut self, name: &str) {
        self.restart_with(name, &[]).await;
    }

    /// The same, with more options for this one run.
    pub async fn restart_with(&mut self, name: &str, options: &[&str]) {
        if self.is_running(name) {
            self.kill(name).await;
        }
        let words = self.node(name).command;
        let mut command = Command::new(&words[0]);
        command.args(&words[1..]).args(options).env_clear().current_dir("/");
        let child = self.spawn(command, name);
        if let Some(mut old) = self.restarted.insert(name.into(), child) {
            old.wait().unwrap();
        }
    }

    /// An address that nobody else is given while this cluster lasts.
    pub fn reserve_port(&mut self) -> SocketAddr {
        self.ports.push_mut(Port::any().unwrap()).address()
    }

    /// Starts one more node, with the options of `like` but a name, addresses and a folder of its own.
    pub async fn add_node(&mut self, name: &str, like: &str) -> Node {
        self.add_node_named(name, like, name).await
    }

    /// The same for a node that calls itself `own_name`, while the test calls it `name`.
    pub async fn add_node_named(&mut self, name: &str, like: &str, own_name: &str) -> Node {
        let [address, metrics] = [(); 2].map(|()| self.reserve_port().to_string());
        let (mut node, data_dir) = (self.node(like), self.dir().join(name));
        let own = [
            ("--name", own_name),
            ("--machine", name),
            ("--listen", &address),
            ("--metrics-listen", &metrics),
            ("--data-dir", data_dir.to_str().unwrap()),
        ];
        node.command.extend(own.map(|(option, value)| format!("{option}={value}")));
        let metrics_url = format!("http://{metrics}/metrics");
        self.added.push(Node { name: name.into(), pid: 0, address, data_dir, metrics_url, ..node });
        self.restart(name).await;
        self.node(name)
    }

    /// Waits for a running catalog member to say that it leads. Don't call it while one is paused.
    pub async fn catalog_leader(&self) -> String {
        let mut leader = None;
        eventually("the catalog has a leader", async || {
            for name in self.names("catalog") {
                if self.metric(&name, "tidewell_catalog_leader ").await == Some(1.0) {
                    leader = Some(name);
                }
            }
            leader.is_some()
        })
        .await;
        leader.unwrap()
    }

    /// Waits until every catalog member and log node has written down how far the catalog has come by now.
    pub async fn until_progress_is_known(&self) {
        const APPLIED: &str = "tidewell_catalog_applied_index";
        let goal = self.metric(&self.catalog_leader().await, APPLIED).await.expect("the leader answers");
        for (role, metric) in [("catalog", APPLIED), ("log", "tidewell_log_noted_catalog_index")] {
            for name in self.names(role) {
                eventually(&format!("{name} knows"), async || self.metric(&name, metric).await >= Some(goal))
                    .await;
            }
        }
    }

    /// The sum of the node's series whose name and labels start with `prefix`, if it answers and has any.
    pub async fn metric(&self, name: &str, prefix: &str) -> Option<f64> {
        let text =
            crate::api::http().get(self.node(name).metrics_url).send().await.ok()?.text().await.ok()?;
        let values = text.lines().filter(|line| line.starts_with(prefix));
        values.filter_map(|line| line.rsplit(' ').next()?.parse().ok()).reduce(|a: f64, b| a + b)
    }
}

/// Whether a process still holds its files. Its first thread can be a zombie before the others have ended.
fn runs(node: &Node) -> bool {
    // In one read: a process that is ending can lose its words between two, and their start would look like another's.
    let read = |file| {
        let mut bytes = [0; PROC_FILE_BYTES_MAX];
        let length = File::open(format!("/proc/{}/{file}", node.pid)).and_then(|mut it| it.read(&mut bytes));
        String::from_utf8_lossy(&bytes[..length.unwrap_or(0)]).into_owned()
    };
    let (status, words) = (read("status"), read("cmdline"));
    // A dead node's id may have gone to another process. One that is starting or ending shows no words.
    let is_another = !words.is_empty() && !words.contains(&*node.data_dir.to_string_lossy());
    !(is_another || status.is_empty() || status.contains("State:\tZ") && status.contains("Threads:\t1\n"))
}

impl Drop for Cluster {
    fn drop(&mut self) {
        let nodes: Vec<Node> = fs::read(self.dir().join("cluster.json"))
            .ok()
            .and_then(|json| serde_json::from_slice::<Manifest>(&json).ok())
            .map_or(Vec::new(), |manifest| manifest.nodes);
        self.end_all();
        // A node that is still dying could recreate what the folder's removal has passed.
        for _ in (0..200).take_while(|_| nodes.iter().any(runs)) {
            std::thread::sleep(std::time::Duration::from_millis(10));
        }
        if !std::thread::panicking() {
            return;
        }
        for log in fs::read_dir(self.dir().join("logs")).into_iter().flatten().flatten() {
            let text = fs::read_to_string(log.path()).unwrap_or_default();
            let lines: Vec<_> = text.lines().collect();
            let tail = &lines[lines.len().saturating_sub(LOG_TAIL_LINES)..];
            eprintln!("--- {}\n{}", log.path().display(), tail.join("\n"));
        }
        eprintln!("--- the cluster's folder is kept in {}", self.dir().display());
        self.dir.disable_cleanup(true);
    }
}

#[test]
fn a_killed_node_runs_until_its_process_has_ended() {
    let last_word = "0.0625";
    for _ in 0..200 {
        let mut child = Command::new("sleep").args(["100", &"0".repeat(100), last_word]).spawn().unwrap();
        let (name, role, address, metrics_url, command) = Default::default();
        let pid = child.id() as i32;
        let node = Node { name, role, pid, address, data_dir: last_word.into(), metrics_url, command };
        while !fs::read_to_string(format!("/proc/{pid}/cmdline")).unwrap().contains(last_word) {}
        assert!(runs(&node));
        child.kill().unwrap();
        while runs(&node) {}
        let has_ended = child.try_wait().unwrap().is_some();
        child.wait().unwrap();
        assert!(has_ended);
    }
}
