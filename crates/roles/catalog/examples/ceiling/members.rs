//! The real processes, and what Linux says of them.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::Context;
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;
use tidewell_node::Credentials;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpSocket;
use tokio::process::{Child, Command};

const TICKS_PER_SECOND: f64 = 100.0;

struct Process {
    command: Command,
    child: Child,
    folder: PathBuf,
    metrics: String,
}

pub struct Members {
    pub credentials: Credentials,
    pub addresses: Vec<String>,
    members: Vec<Process>,
    _store: Process,
    _folder: TempDir,
    _ports: Vec<TcpSocket>,
}

/// A node can listen on the port, and nothing else is given it.
fn reserve_port() -> io::Result<TcpSocket> {
    let socket = TcpSocket::new_v4()?;
    socket.set_reuseaddr(true)?;
    socket.bind(([127, 0, 0, 1], 0).into())?;
    Ok(socket)
}

impl Members {
    pub fn start(tidewell: &Path, threads: usize, pin: &[String]) -> anyhow::Result<Self> {
        let (folder, credentials) = (TempDir::new()?, Credentials::generate());
        credentials.save(&folder.path().join("credentials"))?;
        let ports: Vec<_> = (0..8).map(|_| reserve_port()).collect::<io::Result<_>>()?;
        let all: Vec<_> =
            ports.iter().map(|port| Ok(port.local_addr()?.to_string())).collect::<io::Result<_>>()?;
        let start = |role: &str, number: usize| -> anyhow::Result<Process> {
            let name = format!("{role}-{number}");
            let (data, metrics) = (folder.path().join(&name), all[4 + number].clone());
            let cores = number.checked_sub(1).and_then(|member| pin.get(member));
            let mut command = Command::new(cores.map_or(tidewell, |_| Path::new("taskset")));
            if let Some(cores) = cores {
                command.args(["-c", cores]).arg(tidewell);
            }
            command
                .args(["node", role, "--name", &name, "--listen", &all[number], "--metrics-listen", &metrics])
                .arg("--store-bucket=tidewell")
                .args(["--catalog", &all[1..4].join(","), "--store-url", &format!("http://{}", all[0])])
                .args(["--threads", &threads.to_string(), "--data-dir"])
                .arg(&data)
                .arg("--credentials")
                .arg(folder.path().join("credentials"))
                .stderr(File::create(data.with_extension("log"))?)
                .kill_on_drop(true);
            let child = command.spawn().with_context(|| format!("can't run {}", tidewell.display()))?;
            Ok(Process { command, child, folder: data, metrics })
        };
        let members = (1..=3).map(|number| start("catalog", number)).collect::<anyhow::Result<_>>()?;
        Ok(Self {
            credentials,
            addresses: all[1..4].to_vec(),
            members,
            _store: start("store", 0)?,
            _folder: folder,
            _ports: ports,
        })
    }

    fn proc_files(&self, file: &str) -> impl Iterator<Item = String> {
        self.members
            .iter()
            .filter_map(move |member| fs::read_to_string(format!("/proc/{}/{file}", member.child.id()?)).ok())
    }

    pub fn cpu_seconds(&self) -> f64 {
        (0..self.members.len()).map(|member| self.cpu_seconds_of(member)).sum()
    }

    pub fn cpu_seconds_of(&self, member: usize) -> f64 {
        let stat = self.proc_files("stat").nth(member).unwrap_or_default();
        stat.split(' ').skip(13).take(2).flat_map(str::parse::<f64>).sum::<f64>() / TICKS_PER_SECOND
    }

    pub fn pause(&self, member: usize) -> anyhow::Result<()> {
        let id = self.members[member].child.id().and_then(|id| Pid::from_raw(id as i32));
        Ok(kill_process(id.context("it has ended")?, Signal::STOP)?)
    }

    pub fn written_bytes(&self) -> u64 {
        let written =
            |io: String| io.lines().find_map(|line| line.strip_prefix("write_bytes: ")?.parse::<u64>().ok());
        self.proc_files("io").filter_map(written).sum::<u64>() / self.members.len() as u64
    }

    pub fn memory_bytes(&self) -> u64 {
        let pages = self.proc_files("statm").filter_map(|statm| statm.split(' ').nth(1)?.parse::<u64>().ok());
        4096 * pages.max().unwrap_or(0)
    }

    pub fn disk_bytes(&self) -> u64 {
        let files = |member: &Process| fs::read_dir(&member.folder).into_iter().flatten().flatten();
        let blocks =
            |member| files(member).flat_map(|file| file.metadata()).map(|file| file.blocks()).sum::<u64>();
        512 * self.members.iter().map(blocks).max().unwrap_or(0)
    }

    /// Gives zero for one that the member lacks.
    pub async fn metrics<const N: usize>(&self, member: usize, names: [&str; N]) -> anyhow::Result<[f64; N]> {
        let (mut socket, mut page) =
            (tokio::net::TcpStream::connect(&self.members[member].metrics).await?, String::new());
        socket.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").await?;
        socket.read_to_string(&mut page).await?;
        let value = |name| {
            page.lines()
                .find_map(|line| line.strip_prefix(&format!("tidewell_catalog_{name} "))?.parse().ok())
        };
        Ok(names.map(|name| value(name).unwrap_or(0.0)))
    }

    pub async fn leader(&self) -> anyhow::Result<usize> {
        for member in 0..self.members.len() {
            if self.metrics(member, ["leader"]).await? == [1.0] {
                return Ok(member);
            }
        }
        anyhow::bail!("no member leads")
    }

    pub async fn kill_leader(&mut self) -> anyhow::Result<()> {
        let leader = self.leader().await?;
        Ok(self.members[leader].child.kill().await?)
    }

    /// Gives the member's name.
    pub async fn restart_follower(&mut self, wipe: bool) -> anyhow::Result<String> {
        let at = (self.leader().await? + 1) % self.members.len();
        let member = &mut self.members[at];
        member.child.kill().await?;
        if wipe {
            fs::remove_dir_all(&member.folder)?;
        }
        member.child = member.command.spawn()?;
        Ok(format!("catalog-{}", at + 1))
    }
}
