//! Finds the cluster to drive, or starts one that lasts for the run.

mod cores;
pub mod delay;
pub mod postgres;
mod restart;
pub mod rig;
mod store;
pub mod tls;
pub mod usage;

use std::{
    net::SocketAddr,
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use nix::{
    sys::signal::{Signal, kill},
    unistd::Pid,
};
use parking_lot::Mutex;
use serde::Deserialize;

use self::{cores::Cores, delay::Relays, rig::Rig};
use crate::client::{
    admin::{Admin, Store},
    hrana::Database,
    http::Pool,
};

const RIG_START_MAX: Duration = Duration::from_secs(60);

#[derive(clap::Args, Clone)]
pub struct Target {
    /// Start a cluster with this `tidewell` binary, and stop it afterwards
    #[arg(long, global = true, value_name = "BINARY")]
    tidewell: Option<PathBuf>,
    /// Flags for its `tidewell up`, such as --up "--computes 4"
    #[arg(long, global = true, allow_hyphen_values = true, default_value = "", hide_default_value = true)]
    up: String,
    /// Run its stand-in store from this other binary, such as one that has a profile which the first lacks
    #[arg(long, global = true, value_name = "BINARY")]
    store_from: Option<PathBuf>,
    /// Keep its nodes on these cores, such as 0-3. The store and this program get the others that it may use
    #[arg(long, global = true, value_name = "CORES")]
    node_cores: Option<Cores>,
    /// Hold every message between its gateways, computes, log nodes and page servers for this long, in each direction.
    /// `versus` does the same between PostgreSQL's servers
    #[arg(long, global = true, default_value_t = 0, value_name = "MICROSECONDS")]
    delay_us: u32,
    /// A running cluster's folder or cluster.json. With --tidewell, the folder to keep the cluster in
    #[arg(long, global = true, env = "TIDEWELL_DIR")]
    dir: Option<PathBuf>,
    /// The gateways of a cluster on other machines, separated by commas
    #[arg(long, global = true, env = "TIDEWELL_URL", value_delimiter = ',', alias = "urls")]
    url: Vec<String>,
    /// Its admin token
    #[arg(long, global = true, env = "TIDEWELL_TOKEN", hide_env_values = true)]
    token: Option<String>,
    /// Its stand-in stores, separated by commas
    #[arg(long, global = true, env = "TIDEWELL_STORE_URL", value_delimiter = ',')]
    store_url: Vec<String>,
    /// The stand-in stores' secret key, which they need beyond loopback
    #[arg(long, global = true, env = "TIDEWELL_STORE_KEY", hide_env_values = true)]
    store_key: Option<String>,
    /// Give its stand-in stores this profile, which they then keep
    #[arg(long, global = true, value_parser = ["flat", "s3"], value_name = "NAME")]
    store_profile: Option<String>,
    /// The most connections to keep to the gateways
    #[arg(long, global = true, default_value_t = 8000)]
    connections: usize,
    #[arg(skip)]
    is_rigged: bool,
}

impl Target {
    /// Has a cluster of our own run on a [`Rig`], with whichever of the options in `layout` --up doesn't give.
    pub fn rigged(mut self, layout: &str) -> Self {
        let words: Vec<_> = layout.split(' ').collect();
        for option in words.chunks(2) {
            if !self.up.contains(option[0]) {
                self.up += &format!(" {}", option.join(" "));
            }
        }
        Self { is_rigged: self.tidewell.is_some(), ..self }
    }

    /// Gives a cluster of our own these flags too.
    pub fn with_flags(&self, flags: &str) -> Self {
        Self { up: format!("{flags} {}", self.up), ..self.clone() }
    }

    pub fn relays(&self) -> Relays {
        Relays::new(Duration::from_micros(self.delay_us.into()))
    }
}

#[derive(Deserialize)]
struct Description {
    gateways: Vec<String>,
    admin_token: String,
    store_url: Option<String>,
    nodes: Vec<Node>,
}

impl Description {
    fn read(path: &Path) -> Result<Self> {
        let bytes = std::fs::read(path).with_context(|| format!("reading {}", path.display()))?;
        serde_json::from_slice(&bytes).with_context(|| format!("{} is not a cluster.json", path.display()))
    }
}

#[derive(Deserialize, Clone)]
pub struct Node {
    pub name: String,
    pub role: String,
    pub pid: i32,
    address: SocketAddr,
    pub data_dir: PathBuf,
    pub metrics_url: String,
    command: Vec<String>,
}

impl Node {
    /// A series without labels, named without its `tidewell_`. Zero if the node has none.
    pub async fn metric(&self, name: &str) -> Result<f64> {
        let metrics = crate::client::admin::http_client().build()?.get(&self.metrics_url).send().await?;
        let (text, start) = (metrics.text().await?, format!("tidewell_{name} "));
        Ok(text.lines().find_map(|line| line.strip_prefix(&start)).map_or(Ok(0.0), str::parse)?)
    }

    pub fn zone(&self) -> Option<&str> {
        self.command.iter().find_map(|word| word.strip_prefix("--zone="))
    }

    pub fn signal(&self, signal: Signal) -> Result<()> {
        // The node may have died since cluster.json was read, and its pid gone to another program.
        let running = std::fs::read_to_string(format!("/proc/{}/cmdline", self.pid)).unwrap_or_default();
        let expected = self.command.iter().map(String::as_str).take(3);
        ensure!(running.split('\0').take(3).eq(expected), "process {} is not {}", self.pid, self.name);
        kill(Pid::from_raw(self.pid), signal).with_context(|| format!("sending {signal} to {}", self.name))
    }
}

/// A child process that is asked to stop, and waited for, when dropped.
pub struct Process(pub Child, pub Signal);

impl Drop for Process {
    fn drop(&mut self) {
        if let Ok(None) = self.0.try_wait() {
            kill(Pid::from_raw(self.0.id() as i32), self.1).ok();
            self.0.wait().ok();
        }
    }
}

/// A `tidewell up` of our own.
struct Own {
    process: Mutex<Option<Process>>,
    _store: Option<Process>,
    binary: PathBuf,
    flags: String,
    dir: PathBuf,
    relays: Relays,
    /// The nodes' cores, and the store's.
    cores: Option<(Cores, Cores)>,
    _scratch: Option<tempfile::TempDir>,
}

impl Own {
    async fn start(&self, port: u16) -> Result<()> {
        let (description, log) = (self.dir.join("cluster.json"), self.dir.join("up.log"));
        let written = || description.metadata().and_then(|file| file.modified()).ok();
        let written_before = written();
        std::fs::create_dir_all(&self.dir)?;
        let output = std::fs::File::create(&log)?;
        let mut command = Command::new(&self.binary);
        command.args(["up", "--port", &port.to_string(), "--dir"]).arg(&self.dir);
        command.args(self.flags.split_whitespace()).stdin(Stdio::null());
        command.stdout(output.try_clone()?).stderr(output);
        let child = match &self.cores {
            Some((nodes, _)) => nodes.inherited_by(|| command.spawn())?,
            None => command.spawn(),
        };
        let child = child.with_context(|| format!("starting {}", self.binary.display()))?;
        let mut process = Process(child, Signal::SIGTERM);
        while written().is_none() || written() == written_before {
            if let Some(status) = process.0.try_wait()? {
                bail!("tidewell up ended with {status}: {}", std::fs::read_to_string(log)?);
            }
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        *self.process.lock() = Some(process);
        if let Some((_, others)) = &self.cores {
            let nodes = Description::read(&description)?.nodes;
            nodes.iter().filter(|node| node.role == "store").try_for_each(|store| others.pin(store.pid))?;
        }
        Ok(())
    }

    fn stop(&self) {
        tokio::task::block_in_place(|| drop(self.process.lock().take()));
    }

    /// Starts again with a relay before each node that others find through the catalog. Nodes keep their ports.
    async fn delay(&mut self) -> Result<()> {
        for node in Description::read(&self.dir.join("cluster.json"))?.nodes {
            if ["compute", "log", "page"].contains(&node.role.as_str()) {
                let relay = self.relays.before(node.address)?;
                self.flags += &format!(" --node-option {}=--advertise={relay}", node.name);
            }
        }
        self.stop();
        self.start(0).await
    }
}

pub struct Cluster {
    pub admin: Admin,
    pub gateways: Vec<String>,
    pub store: Store,
    pub pool: Arc<Pool>,
    port: u16,
    description: Option<PathBuf>,
    rig: Option<Rig>,
    own: Option<Own>,
}

impl Cluster {
    pub async fn open(target: &Target) -> Result<Self> {
        let (mut dir, mut own) = (target.dir.clone(), None);
        let (mut cores, mut store_urls) = (None, target.store_url.clone());
        ensure!(target.store_from.is_none() || target.tidewell.is_some(), "--store-from needs --tidewell");
        if let Some(nodes) = target.node_cores.clone() {
            ensure!(target.tidewell.is_some(), "--node-cores needs --tidewell");
            let others = nodes.others()?;
            others.pin(std::process::id() as i32)?;
            cores = Some((nodes, others));
        }
        if let Some(binary) = target.tidewell.clone() {
            let scratch = dir.is_none().then(tempfile::tempdir).transpose()?;
            let dir = dir.get_or_insert_with(|| scratch.iter().map(|made| made.path()).collect()).clone();
            let (process, mut flags, relays) = (Mutex::default(), target.up.clone(), target.relays());
            let mut _store = None;
            if let Some(other) = &target.store_from {
                let (store, url) = store::start(other, &binary, &dir).await?;
                flags += &format!(" --store-url {url}");
                (_store, store_urls) = (Some(store), vec![url]);
            } else if let Some((_, others)) = &cores {
                flags += &format!(" --node-option=store=--threads={}", others.count());
            }
            own.insert(Own { process, _store, binary, flags, dir, relays, cores, _scratch: scratch })
                .start(0)
                .await?;
        }
        if target.delay_us > 0 {
            own.as_mut().context("--delay-us needs --tidewell")?.delay().await?;
        }
        let description = dir.map(|path| if path.is_dir() { path.join("cluster.json") } else { path });
        let (urls, token, stores) = match (&description, &target.token) {
            (Some(path), _) => {
                let found = Description::read(path)?;
                // A real store has no faults to set, and no counters.
                let stand_in =
                    found.store_url.filter(|_| found.nodes.iter().any(|node| node.role == "store"));
                (found.gateways, found.admin_token, stand_in.map_or(store_urls, |url| vec![url]))
            }
            (None, Some(token)) => (target.url.clone(), token.trim().to_owned(), target.store_url.clone()),
            (None, None) => bail!("name a cluster: --tidewell BINARY, --dir DIR, or --url with --token"),
        };
        let pool = Arc::new(Pool::new(&urls, &token, target.connections)?);
        let first = urls.first().context("--token needs --url")?;
        let port = reqwest::Url::parse(first)?.port().unwrap_or(80);
        let store = Store::new(&stores, target.store_key.as_deref())?;
        let mut cluster = Self {
            admin: Admin::through(pool.clone())?,
            gateways: urls.clone(),
            store,
            pool,
            port,
            description,
            rig: None,
            own,
        };
        if let Some(own) = cluster.own.as_ref().filter(|_| target.is_rigged) {
            let nodes = cluster.nodes()?;
            own.stop();
            cluster.rig = Some(Rig::start(nodes, own.dir.join("logs"), own.cores.clone())?);
            let start = Instant::now();
            while let Err(error) =
                async { cluster.store.stats().await.and(cluster.admin.get("nodes").await) }.await
            {
                ensure!(
                    start.elapsed() < RIG_START_MAX,
                    "the cluster didn't start behind its relays: {error:#}"
                );
                tokio::time::sleep(Duration::from_millis(50)).await;
            }
        }
        if let Some(profile) = &target.store_profile {
            ensure!(cluster.store.is_known(), "--store-profile needs a stand-in store");
            let set = cluster.store.set_faults(&serde_json::json!({"profile": profile})).await;
            set.context("this store has no such profile: give --store-from a newer binary")?;
        }
        Ok(cluster)
    }

    pub fn is_own(&self) -> bool {
        self.own.is_some()
    }

    /// Signals a `tidewell up` of our own, and none of its nodes.
    pub fn signal_supervisor(&self, signal: Signal) -> Result<()> {
        let pid = self.own.as_ref().and_then(|own| Some(own.process.lock().as_ref()?.0.id()));
        Ok(kill(Pid::from_raw(pid.context("this needs --tidewell")? as i32), signal)?)
    }

    pub fn rig(&self) -> Option<&Rig> {
        self.rig.as_ref()
    }

    /// Until the result is dropped, clients leave a gateway that stops answering, as they would behind a balancer.
    pub fn watch_gateways(&self) -> impl Sized + use<> {
        self.pool.watch()
    }

    pub fn database(&self, name: &str) -> Database {
        Database::primary(&self.pool, name)
    }

    /// The nodes' present processes; none if the cluster is on other machines.
    pub fn nodes(&self) -> Result<Vec<Node>> {
        if let Some(rig) = &self.rig {
            return Ok(rig.nodes());
        }
        self.description.as_deref().map_or(Ok(Vec::new()), |path| Ok(Description::read(path)?.nodes))
    }

    /// How many cores the nodes of a cluster on this machine may use.
    pub fn node_cores(&self) -> Result<usize> {
        let pinned = self.own.as_ref().and_then(|own| own.cores.as_ref()).map(|(nodes, _)| nodes.count());
        Ok(pinned.unwrap_or(std::thread::available_parallelism()?.get()))
    }

    /// Stops and starts a cluster of our own, and gives the time that the start took.
    pub async fn restart(&self) -> Result<Option<Duration>> {
        let Some(own) = &self.own else { return Ok(None) };
        own.stop();
        let start = Instant::now();
        own.start(self.port).await?;
        Ok(Some(start.elapsed()))
    }
}
