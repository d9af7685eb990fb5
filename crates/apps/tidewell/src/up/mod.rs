//! `tidewell up`: a whole cluster on loopback, each node a process of its own.
//!
//! ```text
//! DIR/cluster.json       there while the cluster answers
//! DIR/credentials.json   the secrets
//! DIR/credentials.roles/ what each role holds of them
//! DIR/ports.json         the ports of the last run
//! DIR/logs/NODE.log      and NODE.log.1 before it
//! DIR/NODE/              each node's data
//! ```

/// Prints a line. The cluster carries on if nobody reads it any more.
macro_rules! say {
    ($($text:tt)*) => {{
        use std::io::Write;
        let _ = writeln!(std::io::stdout(), $($text)*);
    }};
}

mod logs;
mod plan;
mod ports;
mod supervisor;
mod twin;

use std::fs::{self, File};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use clap::value_parser;
use serde_json::Value;
use tidewell_node::{Credentials, StoreAccess, StoreArgs};
use tidewell_wire::fleet::Role;
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::sleep_until;

use crate::credentials::write_role_files;
use crate::manifest::{DEFAULT_DIR, Manifest, credentials_path};
use logs::{Logs, ROTATION_PERIOD};
use ports::Ports;
use supervisor::{Death, Supervisor};

/// After this long, a cluster that answers is announced even though some nodes are not healthy.
const HEALTH_PATIENCE: Duration = Duration::from_secs(20);
const CREDENTIALS_PERIOD: Duration = Duration::from_millis(250);
/// The status with which a command refuses its options.
const USAGE_STATUS: i32 = 2;

#[derive(clap::Args)]
#[group(id = "up")]
pub struct Options {
    /// The cluster's folder. Run again on the same one to bring every database back
    #[arg(long, env = "TIDEWELL_DIR", default_value = DEFAULT_DIR)]
    dir: PathBuf,
    /// The first gateway's port, or 0 for any free one
    #[arg(long, default_value_t = 7070)]
    port: u16,
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = value_parser!(u16).range(1..))]
    gateways: u16,
    #[arg(long, value_name = "N", default_value_t = 2, value_parser = value_parser!(u16).range(1..))]
    computes: u16,
    /// At least 3, since each commit goes to three, and never fewer than the folder has had
    #[arg(long, value_name = "N", default_value_t = 4, value_parser = value_parser!(u16).range(3..))]
    log_nodes: u16,
    #[arg(long, value_name = "N", default_value_t = 2, value_parser = value_parser!(u16).range(1..))]
    page_servers: u16,
    /// Fixed when the folder is first used [default: 3]
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(1..))]
    catalog_nodes: Option<u16>,
    #[command(flatten)]
    store: tidewell_store::Options,
    // With --store-url there is no stand-in.
    #[command(flatten)]
    s3: StoreArgs,
    /// A database with no requests for this long is suspended
    #[arg(long, value_name = "MS", default_value_t = 30_000)]
    idle_timeout_ms: u64,
    /// The most that each log node's folder may hold
    #[arg(long, value_name = "MB", default_value_t = 2048)]
    log_disk_limit_mb: u64,
    /// Go on without a log node or catalog member that is silent for this long. That can lose commits if another
    /// node's disk has been restored from a copy [default: wait for `tidewell nodes go-on`]
    #[arg(long, value_name = "MS", value_parser = value_parser!(u64).range(1000..))]
    give_up_after_ms: Option<u64>,
    /// Leave a node that dies dead
    #[arg(long)]
    no_restart: bool,
    /// An option of `tidewell node` for one role or one node, as in page=--threads=4. May be repeated
    #[arg(long, value_name = "ROLE=OPTION", value_parser = parse_node_option)]
    node_option: Vec<(String, String)>,
}

fn parse_node_option(text: &str) -> Result<(String, String)> {
    let (target, option) = text.split_once('=').context("write it as ROLE=--option=value")?;
    Ok((target.into(), option.into()))
}

pub async fn run(options: Options) -> Result<()> {
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    let created = fs::DirBuilder::new().recursive(true).mode(0o700).create(&options.dir);
    created.with_context(|| format!("can't create {}", options.dir.display()))?;
    let dir = options.dir.canonicalize()?;
    let lock = File::open(&dir)?;
    lock.try_lock().ok().with_context(|| format!("a cluster is already running in {}", dir.display()))?;
    let _ = fs::remove_file(Manifest::path(&dir));
    let ended = tokio::select! {
        biased;
        _ = interrupt.recv() => Ok(()),
        _ = terminate.recv() => Ok(()),
        ended = supervise(&options, &dir) => ended,
    };
    let _ = fs::remove_file(Manifest::path(&dir));
    ended
}

async fn supervise(options: &Options, dir: &Path) -> Result<()> {
    let credentials = credentials_path(dir);
    if !credentials.exists() {
        let hint = format!("tidewell credentials --store-keys-from-env {}", credentials.display());
        ensure!(
            options.s3.store_url.is_empty() || !options.s3.has_keys_in_file(),
            "--store-url needs the store's keys: first run `{hint}`"
        );
        Credentials::generate().save(&credentials)?;
    }
    let mut ports = Ports::load(dir);
    let is_new = ports.count(Role::Catalog) == 0;
    let (file, credentials) = (credentials.clone(), Credentials::load(&credentials)?);
    write_role_files(&file)?;
    if !options.s3.store_url.is_empty() {
        let store = options.s3.connect(&StoreAccess::load(&file)?)?;
        // Nodes take a refusal for an outage, which they outwait with only a line in their logs.
        tokio::spawn(async move {
            if let Err(trouble) = store.check_access(tidewell_node::CHECK_FOLDER).await {
                say!("Check the store's options and keys: {trouble}");
            }
        });
    }
    let Credentials { secret, admin_token, .. } = credentials;
    let mut claims = twin::Claims::default();
    claims.take(dir, &secret, ports.addresses(Role::Catalog))?;
    let manifest = plan::plan(options, dir, &mut ports, admin_token)?;
    claims.take(dir, &secret, ports.addresses(Role::Catalog))?;
    ports.save()?;

    let mut child_ended = signal(SignalKind::child())?;
    let (logs, mut rotation) = (Logs::create(dir)?, tokio::time::interval(ROTATION_PERIOD));
    let mut supervisor = Supervisor::start(manifest.clone(), &logs)?;
    let mut answering = std::pin::pin!(wait_until_answering(&manifest));
    let mut announced = false;
    let mut following = std::pin::pin!(keep_role_files(&file));
    loop {
        let restart = supervisor.next_restart().filter(|_| !options.no_restart);
        tokio::select! {
            result = &mut answering, if !announced => {
                let waiting = result?;
                // `tidewell nodes go-on` needs the file too.
                supervisor.manifest.save(dir)?;
                match waiting {
                    Some(advice) => say!("Tidewell can't serve at {} yet: {advice}", manifest.url),
                    None => greet(&manifest, options, dir),
                }
                announced = true;
            }
            _ = child_ended.recv() => for Death { name, status } in supervisor.reap() {
                let log = logs.path(&name);
                // A node that refuses its options will never start. Any other trouble is one node's, and
                // mustn't keep a cluster that holds databases from coming back.
                if !announced && (is_new || status.code() == Some(USAGE_STATUS)) {
                    bail!("{name} ended as it started ({status}). {} ends:\n{}", log.display(), logs.tail(&name));
                }
                let next = if options.no_restart { "stays dead" } else { "is being started again" };
                say!("{name} ended ({status}) and {next}. Its log is {}", log.display());
            },
            () = &mut following => {}
            _ = rotation.tick() => for node in &manifest.nodes {
                // A log that can't be rotated is no reason to stop a cluster, or to fill the terminal.
                let _ = logs.rotate(&node.name);
            },
            () = sleep_until(restart.unwrap_or_else(Instant::now).into()), if restart.is_some() => {
                supervisor.restart_due();
                if announced && let Err(error) = supervisor.manifest.save(dir) {
                    say!("cluster.json is out of date: {error:#}");
                }
            }
        }
    }
}

/// Passes each change of the cluster's file on to the roles' files, so that new keys to the store need no restart.
async fn keep_role_files(file: &Path) {
    let mut passed_on = None;
    loop {
        tokio::time::sleep(CREDENTIALS_PERIOD).await;
        let text = fs::read(file).ok();
        if text != passed_on {
            if let Err(error) = write_role_files(file) {
                say!("The nodes keep their last credentials: {error:#}");
            }
            passed_on = text;
        }
    }
}

/// Waits until every gateway answers, and the catalog has heard from every present process. If the catalog waits for
/// a node that doesn't come, it gives the advice on that.
async fn wait_until_answering(manifest: &Manifest) -> Result<Option<String>> {
    let http = reqwest::Client::builder().no_proxy().tls_certs_only([]).timeout(HEALTH_PATIENCE).build()?;
    let started = Instant::now();
    for gateway in &manifest.gateways {
        loop {
            let request = http.get(format!("{gateway}/api/v1/nodes")).bearer_auth(&manifest.admin_token);
            let list = async { request.send().await?.error_for_status()?.json::<Value>().await }.await;
            let (list, is_overdue) = (list.unwrap_or_default(), started.elapsed() > HEALTH_PATIENCE);
            if let Some(listed) = list["nodes"].as_array() {
                let healthy =
                    |name: &str| listed.iter().any(|node| node["name"] == name && node["healthy"] == true);
                let late: Vec<_> =
                    manifest.nodes.iter().map(|node| &*node.name).filter(|name| !healthy(name)).collect();
                if late.is_empty() {
                    break;
                } else if is_overdue && list["catalog_serves"] == true {
                    say!("Not healthy yet: {}", late.join(", "));
                    break;
                } else if is_overdue && listed.iter().any(|node| node["awaited"] == true) {
                    return Ok(list["waiting"].as_str().map(Into::into));
                }
            }
            tokio::time::sleep(Duration::from_millis(25)).await;
        }
    }
    Ok(None)
}

fn greet(manifest: &Manifest, options: &Options, dir: &Path) {
    let quoted = |word: &str| {
        let plain = word.chars().all(|c| c.is_ascii_alphanumeric() || "/._-".contains(c));
        if plain { word.to_owned() } else { format!("'{}'", word.replace('\'', r"'\''")) }
    };
    let program = quoted(&std::env::args().next().unwrap_or_default());
    let place = match options.dir == Path::new(DEFAULT_DIR) {
        true => String::new(),
        false => format!("export TIDEWELL_DIR={}; ", quoted(&dir.to_string_lossy())),
    };
    say!("Tidewell answers at {}, with {} nodes. Ctrl-C stops it.", manifest.url, manifest.nodes.len());
    say!("The admin token is in {}. In another shell, in this folder, try:\n", Manifest::path(dir).display());
    say!("  {place}{program} db create hello && {program} sql hello \"SELECT 'awake' AS state\"\n");
}
