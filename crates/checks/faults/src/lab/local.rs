//! Real processes on loopback.
//!
//! Each node has a loopback address of its own, from a block drawn at random, so labs can run side by side.

use std::fs;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;
use std::process::{Child, Command, ExitStatus, Stdio};

use anyhow::{Context, Result, ensure};
use futures::future::BoxFuture;
use nix::fcntl::OFlag;
use nix::sys::signal::kill;
use nix::unistd::Pid;
use tidewell_relay::Network as Proxies;
use tokio::net::TcpListener;
use tokio::task::JoinHandle;

use super::volume::Image;
use super::{
    LISTEN_PORT, Launch, Machines, Network, NodeId, Options, Process, STORE, Signal, Volume, every_node,
};
use crate::patiently;

const PROXY_PORT: u16 = 9502;
const STORE_PROXY_PORT: u16 = 9504;

pub struct Local {
    pub proxies: Proxies,
    block: [u8; 2],
    options: Options,
}

impl Local {
    pub async fn new(options: &Options) -> Result<Self> {
        for binary in options.older_tidewell.iter().chain([&options.tidewell]) {
            ensure!(binary.is_file(), "{} is missing: build it first", binary.display());
        }
        let block = [fastrand::u8(1..255), fastrand::u8(..)];
        let local = Self { proxies: Proxies::default(), block, options: options.clone() };
        for node in every_node() {
            let listener = TcpListener::bind(local.store_for(node)).await.context("can't listen")?;
            tokio::spawn(local.proxies.clone().proxy(listener, Some(node), STORE, local.listening(STORE)));
        }
        Ok(local)
    }

    fn listening(&self, node: NodeId) -> SocketAddr {
        (self.ip(node), LISTEN_PORT).into()
    }
}

impl Machines for Local {
    fn ip(&self, node: NodeId) -> Ipv4Addr {
        [127, self.block[0], self.block[1], node as u8 + 1].into()
    }

    fn advertised(&self, node: NodeId) -> SocketAddr {
        (self.ip(node), PROXY_PORT).into()
    }

    fn store_for(&self, node: NodeId) -> SocketAddr {
        (self.ip(node), STORE_PROXY_PORT).into()
    }

    fn skews_clocks(&self) -> bool {
        self.options.faketime.is_some()
    }

    fn volume(&self, _: NodeId, root: PathBuf, tears: bool) -> Result<Box<dyn Volume>> {
        Ok(Box::new(Image::create(root, tears)?))
    }

    fn start(&self, launch: Launch) -> BoxFuture<'_, Box<dyn Process>> {
        Box::pin(async move {
            let (node, mut proxy) = (launch.node, None);
            if launch.is_dialed {
                let listener =
                    patiently(|| async { TcpListener::bind(self.advertised(node)).await.ok() }).await;
                let listener = listener.expect("the proxy's port is free");
                proxy = Some(tokio::spawn(self.proxies.clone().proxy(
                    listener,
                    None,
                    node,
                    self.listening(node),
                )));
            }
            let older = self.options.older_tidewell.as_ref().filter(|_| launch.is_older);
            let mut command = Command::new(older.unwrap_or(&self.options.tidewell));
            if let Some(library) = &self.options.faketime {
                command.env("LD_PRELOAD", library).env("FAKETIME_DONT_FAKE_MONOTONIC", "1");
                command.env("FAKETIME", format!("{:+}", launch.clock_ahead_s));
            }
            command.args(launch.arguments).env("TIDEWELL_PARENT_PID", std::process::id().to_string());
            command.stdin(Stdio::null()).stdout(launch.log.try_clone().unwrap()).stderr(launch.log);
            let child = command.spawn().expect("a node can be started");
            self.proxies.started(node, child.id());
            Box::new(Running { child, proxy }) as _
        })
    }
}

impl Network for Proxies {
    fn cut_one_way(&self, from: &[NodeId], to: &[NodeId]) {
        Proxies::cut_one_way(self, from, to)
    }

    fn join(&self, side: &[NodeId], other_side: &[NodeId]) {
        Proxies::join(self, side, other_side)
    }

    fn delay(&self, node: NodeId, ms: u64) {
        Proxies::delay(self, node, ms)
    }

    fn slow_links(&self, _: &[NodeId], _: &[NodeId], _: u64, _: Option<u64>) {
        panic!("only the simulator can slow single links")
    }

    fn reset(&self, node: NodeId) {
        Proxies::reset(self, node)
    }

    fn heal(&self) {
        Proxies::heal(self)
    }
}

struct Running {
    child: Child,
    /// A dead node refuses connections, so its proxy ends with it.
    proxy: Option<JoinHandle<()>>,
}

impl Process for Running {
    fn signal(&mut self, signal: Signal) {
        if signal == Signal::SIGKILL {
            self.proxy.iter().for_each(JoinHandle::abort);
        }
        // Once it has been waited for, its id may be another's.
        if self.status().is_none() {
            let _ = kill(Pid::from_raw(self.child.id() as i32), signal);
        }
    }

    fn status(&mut self) -> Option<ExitStatus> {
        self.child.try_wait().ok().flatten()
    }

    /// A thread stops only once it is out of its system call.
    fn is_busy(&self) -> bool {
        let tasks = fs::read_dir(format!("/proc/{}/task", self.child.id()));
        tasks.into_iter().flatten().flatten().any(|task| {
            let stat = fs::read_to_string(task.path().join("stat")).unwrap_or_default();
            stat.rsplit_once(") ").is_some_and(|(_, rest)| !rest.starts_with(['T', 'Z']))
        })
    }

    fn cache_files(&self) -> Vec<PathBuf> {
        let own = PathBuf::from(format!("/proc/{}", self.child.id()));
        let is_direct = |info: &fs::DirEntry| {
            let text = fs::read_to_string(info.path()).unwrap_or_default();
            let flags =
                text.lines().find_map(|line| i32::from_str_radix(line.strip_prefix("flags:\t")?, 8).ok());
            OFlag::from_bits_retain(flags.unwrap_or(0)).contains(OFlag::O_DIRECT | OFlag::O_TMPFILE)
        };
        let infos = fs::read_dir(own.join("fdinfo")).into_iter().flatten().flatten();
        infos.filter(is_direct).map(|info| own.join("fd").join(info.file_name())).collect()
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        self.signal(Signal::SIGKILL);
        let _ = self.child.wait();
    }
}
