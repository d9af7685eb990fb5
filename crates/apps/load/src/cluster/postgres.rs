//! The peer: a PostgreSQL primary and two standbys on loopback. A commit waits for the primary's disk and
//! one standby's, so it is on two of three disks, like Tidewell's.

use std::{
    fs,
    io::Write,
    os::unix::process::CommandExt,
    path::{Path, PathBuf},
    process::Command,
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use nix::{
    sys::signal::Signal,
    unistd::{Uid, User, chown},
};

use super::{Process, delay::Relays, usage};
use crate::client::{Session, Statement, postgres::Postgres};

/// Everything fits in memory, and no checkpoint falls within a run. Nothing weakens durability.
const SETTINGS: &str = "
listen_addresses = '127.0.0.1'
unix_socket_directories = ''
max_connections = 400
shared_buffers = 1GB
wal_buffers = 64MB
max_wal_size = 8GB
wal_keep_size = 256MB
checkpoint_timeout = 30min
fsync = on
synchronous_commit = on
synchronous_standby_names = 'ANY 1 (a,b)'
jit = off
";

pub struct Peer {
    pub port: u16,
    servers: Vec<Process>,
    relays: Relays,
    programs: PathBuf,
    /// PostgreSQL refuses to run as root, so root starts it as the package's own user.
    user: Option<User>,
    dir: tempfile::TempDir,
}

impl Peer {
    pub async fn start(programs: Option<&Path>, relays: Relays) -> Result<Self> {
        let installed = || {
            Some(
                fs::read_dir("/usr/lib/postgresql")
                    .ok()?
                    .flatten()
                    .map(|version| version.path())
                    .max()?
                    .join("bin"),
            )
        };
        let programs = programs.map(PathBuf::from).or_else(installed);
        let programs =
            programs.context("PostgreSQL is missing: apt-get install postgresql, or give --postgres-bin")?;
        let user = Uid::effective()
            .is_root()
            .then(|| User::from_name("postgres")?.context("there is no postgres user"));
        let mut peer = Self {
            port: 0,
            servers: Vec::new(),
            relays,
            programs,
            user: user.transpose()?,
            dir: tempfile::tempdir()?,
        };
        if let Some(user) = &peer.user {
            chown(peer.dir.path(), Some(user.uid), Some(user.gid))?;
        }

        peer.run("initdb", "-D primary -U postgres -A trust -E UTF8 --locale C --no-sync")?;
        let settings = peer.dir.path().join("primary/postgresql.conf");
        fs::OpenOptions::new().append(true).open(settings)?.write_all(SETTINGS.as_bytes())?;
        peer.port = peer.serve("primary").await?;
        let primary = peer.relays.before(([127, 0, 0, 1], peer.port).into())?;
        for standby in ["a", "b"] {
            let source = format!("postgresql://postgres@{primary}/postgres?application_name={standby}");
            peer.run(
                "pg_basebackup",
                &format!("-D {standby} -d {source} -R -C -S {standby} -c fast --no-sync"),
            )?;
            peer.serve(standby).await?;
        }
        let mut client = Postgres::connect(peer.port, "postgres").await?;
        let voters =
            [Statement::new("SELECT count(*) FROM pg_stat_replication WHERE sync_state = 'quorum'", [])];
        while client.run(&voters).await?.number(0)? < 2 {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
        Ok(peer)
    }

    fn command(&self, program: &str, arguments: &str) -> Command {
        let mut command = Command::new(self.programs.join(program));
        command.args(arguments.split(' ')).current_dir(self.dir.path()).env_clear();
        if let Some(user) = &self.user {
            command.uid(user.uid.as_raw()).gid(user.gid.as_raw());
        }
        command
    }

    fn run(&self, program: &str, arguments: &str) -> Result<()> {
        let output =
            self.command(program, arguments).output().with_context(|| format!("starting {program}"))?;
        ensure!(output.status.success(), "{program} failed: {}", String::from_utf8_lossy(&output.stderr));
        Ok(())
    }

    async fn serve(&mut self, name: &str) -> Result<u16> {
        let reserved = tidewell_ports::Port::any()?;
        let port = reserved.number();
        let log = self.dir.path().join(format!("{name}.log"));
        let child = self
            .command("postgres", &format!("-D {name} -p {port}"))
            .stderr(fs::File::create(&log)?)
            .spawn()?;
        // Its data is thrown away, so it needs no checkpoint to stop.
        let mut server = Process(child, Signal::SIGQUIT);
        while Postgres::connect(port, "postgres").await.is_err() {
            if server.0.try_wait()?.is_some() {
                bail!("PostgreSQL did not start: {}", fs::read_to_string(log)?);
            }
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
        self.servers.push(server);
        Ok(port)
    }

    /// The CPU time of all three servers and their children, living and ended.
    pub fn cpu_s(&self) -> Result<f64> {
        let servers: Vec<_> = self.servers.iter().map(|server| server.0.id() as i32).collect();
        let pids =
            fs::read_dir("/proc")?.flatten().filter_map(|entry| entry.file_name().to_str()?.parse().ok());
        Ok(pids
            .filter(|pid| servers.contains(pid) || servers.contains(&usage::parent(*pid)))
            .map(usage::cpu_s)
            .sum())
    }
}
