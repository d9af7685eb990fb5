//! Measures one log node by itself, over loopback: closed-loop writers that keep within their allowances, with
//! uploads that take no time. The folder is made under `TMPDIR`.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use clap::Parser;
use parking_lot::Mutex;
use tidewell_core::{DatabaseId, Handle, Incarnation, Position, SegmentId, Term};
use tidewell_net::{Identity, Link, Network, Router};
use tidewell_node::{Credentials, NodeArgs};
use tidewell_wire::log::{FromLog, Reply, Request, ToLog, Trim};
use tidewell_wire::rebuild::Uploaded;
use tidewell_wire::row::Process;

/// As in the `tidewell` binary.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const LIGHT_BYTES: usize = 200;
const TRIM_EVERY: Duration = Duration::from_millis(200);

#[derive(Parser)]
struct Options {
    /// Writers of 200-byte records
    #[arg(long, default_value_t = 1)]
    light: usize,
    #[arg(long, default_value_t = 0)]
    heavy: usize,
    #[arg(long, default_value_t = 256)]
    heavy_kb: usize,
    /// Segments that are open, and silent
    #[arg(long, default_value_t = 0)]
    silent: usize,
    #[arg(long, default_value_t = 5)]
    seconds: u64,
}

#[derive(Parser)]
struct Role {
    #[command(flatten)]
    node: NodeArgs,
    #[command(flatten)]
    options: tidewell_log::Options,
}

struct Writer {
    id: u128,
    record: Bytes,
    handle: Handle,
    synced: Position,
    /// When the next record was ready, and whether it is on its way.
    began: Instant,
    sent: bool,
    wanting: bool,
    waits: Vec<Duration>,
    busy: u64,
}

impl Writer {
    fn hear(&mut self, reply: Reply) -> Option<Request> {
        let allowance_bytes = match reply {
            Reply::Opened { handle, allowance_bytes, .. } => {
                (self.handle, self.began) = (handle, Instant::now());
                allowance_bytes
            }
            Reply::Synced { synced, allowance_bytes } if synced > self.synced => {
                self.waits.push(std::mem::replace(&mut self.began, Instant::now()).elapsed());
                (self.synced, self.sent) = (synced, false);
                allowance_bytes
            }
            Reply::Synced { allowance_bytes, .. } => allowance_bytes,
            _ => {
                (self.busy, self.sent) = (self.busy + 1, false);
                0
            }
        };
        let (handle, bytes) = (self.handle, self.record.len() as u64);
        if self.sent || bytes == 0 {
            None
        } else if allowance_bytes < bytes {
            (!std::mem::replace(&mut self.wanting, true)).then_some(Request::Want { handle, bytes })
        } else {
            (self.sent, self.wanting) = (true, false);
            Some(Request::Append {
                handle,
                position: self.synced.next(),
                commit: self.synced,
                records: vec![self.record.clone()],
            })
        }
    }
}

fn start_node(folder: &std::path::Path, credentials: &Credentials) -> anyhow::Result<String> {
    let (file, data) = (folder.join("credentials"), folder.join("log"));
    credentials.save(&file)?;
    let address = std::net::TcpListener::bind("127.0.0.1:0")?.local_addr()?.to_string();
    let (file, data) =
        (format!("--credentials={}", file.display()), format!("--data-dir={}", data.display()));
    let role = Role::parse_from(["log", "--name=log", "--listen", &address, &file, &data]);
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
    std::thread::spawn(move || {
        runtime.block_on(tidewell_log::run(role.node, role.options)).expect("the node runs")
    });
    while std::net::TcpStream::connect(&address).is_err() {
        std::thread::sleep(Duration::from_millis(10));
    }
    Ok(address)
}

fn report(kind: &str, writers: &[Writer], seconds: u64) {
    let mut waits: Vec<_> = writers.iter().flat_map(|writer| &writer.waits).collect();
    waits.sort();
    let Some(slowest) = waits.last() else { return };
    let rate = waits.len() as u64 / seconds;
    let (p50, p99) = (waits[waits.len() / 2], waits[waits.len() * 99 / 100]);
    let (mb, busy) =
        (rate * writers[0].record.len() as u64 / 1_000_000, writers.iter().map(|w| w.busy).sum::<u64>());
    println!(
        "{kind}: {rate} appends/s, {mb} MB/s, p50 {p50:.2?}, p99 {p99:.2?}, max {slowest:.2?}, {busy} busy"
    );
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> anyhow::Result<()> {
    let Options { light, heavy, heavy_kb, silent, seconds } = Options::parse();
    let (folder, credentials) = (tempfile::tempdir()?, Credentials::generate());
    let address = start_node(folder.path(), &credentials)?;

    let sizes = [(light, LIGHT_BYTES), (heavy, heavy_kb << 10), (silent, 0)];
    let writers =
        sizes.into_iter().flat_map(|(count, bytes)| std::iter::repeat_n(Bytes::from(vec![7; bytes]), count));
    let writers = writers.map(|record| {
        let (synced, sent, wanting, waits, busy) = Default::default();
        Writer {
            id: rand::random(),
            record,
            handle: Handle(0),
            synced,
            began: Instant::now(),
            sent,
            wanting,
            waits,
            busy,
        }
    });
    let writers = Arc::new(Mutex::new(writers.collect::<Vec<_>>()));
    let process = Process { node: "writer".into(), incarnation: Incarnation(0) };
    let network = Network::new(Identity { plaintext: true, ..Identity::new(process, &credentials.secret) });
    let heard = writers.clone();
    network.route(Router::new().notice(move |FromLog { tag, segment, reply }, link: &Link| {
        heard.lock()[tag as usize]
            .hear(reply)
            .inspect(|request| _ = link.notify(&ToLog { tag, segment, request: request.clone() }));
    }));

    let link = network.link(&"log".into(), tidewell_wire::fleet::Role::Log, &address);
    for (tag, writer) in (0..).zip(writers.lock().iter()) {
        let request = Request::Open {
            database: DatabaseId(writer.id),
            term: Term(1),
            first: Position(1),
            recovering_to: None,
        };
        link.notify(&ToLog { tag, segment: SegmentId(writer.id), request });
    }
    let end = Instant::now() + Duration::from_secs(seconds);
    while Instant::now() < end {
        tokio::time::sleep(TRIM_EVERY).await;
        let uploaded = |position| Uploaded { lineage: 0, position };
        link.notify(&Trim(
            writers.lock()[..light + heavy].iter().map(|w| (DatabaseId(w.id), uploaded(w.synced))).collect(),
        ));
    }
    let writers = writers.lock();
    report("light", &writers[..light], seconds);
    report("heavy", &writers[light..light + heavy], seconds);
    // Lets the node finish what it has, before its folder goes.
    std::thread::sleep(Duration::from_millis(500));
    Ok(())
}
