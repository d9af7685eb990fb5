//! Opens connections, directly or through a go-between, and serves those that others open.
//!
//! After its handshake, a connection's dialer says what it is for. A go-between only copies bytes: the two ends shake
//! hands through it as they would without it.

use std::collections::HashMap;
use std::io;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use futures::future::select_ok;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use socket2::SockRef;
use tidewell_core::{Incarnation, NodeName};
use tidewell_wire::Ping;
use tidewell_wire::row::Process;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{Instant, sleep, timeout};

use super::budget::Budget;
use super::watch::Watch;
use crate::handshake::{Handshaker, Peer, Reader, Writer, tune};
use crate::link::{Link, Target, Way};
use crate::stream::{Sender, Stream};

/// A first connection that takes longer than this has competition.
const DIRECT_HEAD_START: Duration = Duration::from_millis(200);
/// How long a go-between has, once the direct way has turned out to be closed.
const TURNED_BACK_WAIT: Duration = Duration::from_secs(1);
/// Go-betweens are asked this far apart, since the first nearly always serves.
const STAGGER: Duration = Duration::from_millis(25);
const SEARCH_TIME: Duration = Duration::from_secs(10);
const SEARCH_GAP_MIN: Duration = Duration::from_secs(1);
const SPLICE_BYTES: usize = 64 << 10;

/// What a network knows of the other nodes.
pub trait Atlas: Send + Sync {
    /// A few nodes that may reach `address`, best first. Everybody should get much the same ones, since each of them
    /// dials it too.
    fn go_betweens(&self, address: &str) -> Vec<String>;

    /// Whether a node listens there. A go-between connects to nothing else.
    fn has_node_at(&self, address: &str) -> bool;
}

#[derive(Serialize, Deserialize)]
enum Purpose {
    Open {
        link: u128,
    },
    Move {
        link: u128,
        moves: u64,
    },
    /// Answered with one byte, after which the connection leads to that address.
    PassOn {
        to: String,
    },
}

pub struct Connection {
    pub peer: Peer,
    reader: Reader,
    writer: Writer,
}

impl Connection {
    fn new((peer, reader, writer): (Peer, Reader, Writer)) -> Self {
        Self { peer, reader, writer }
    }

    async fn declare(&mut self, purpose: &Purpose) -> io::Result<()> {
        let purpose = tidewell_core::format::append_postcard(purpose, Vec::new());
        self.writer.write_all(&[&(purpose.len() as u16).to_be_bytes()[..], &purpose].concat()).await?;
        self.writer.flush().await
    }

    async fn purpose(&mut self) -> io::Result<Purpose> {
        let mut purpose = vec![0; self.reader.read_u16().await?.into()];
        self.reader.read_exact(&mut purpose).await?;
        postcard::from_bytes(&purpose).map_err(io::Error::other)
    }

    pub async fn take_over(mut self, stream: &Stream, link: u128, moves: u64) -> io::Result<()> {
        self.declare(&Purpose::Move { link, moves }).await?;
        stream.move_to(moves, self.reader, self.writer);
        Ok(())
    }
}

/// A new link's bytes, and on its dialer the watch over their way.
pub struct Opened {
    pub ends: (Peer, Reader, Sender),
    pub watch: Option<(Watch, Way)>,
}

/// What a process's networks share.
#[derive(Default)]
pub struct Bearings {
    pub atlas: OnceLock<Box<dyn Atlas>>,
    budget: Budget,
}

pub struct Connector {
    pub handshaker: Handshaker,
    pub bearings: Arc<Bearings>,
    /// Watches count their ticks from here, so that they share a wake-up.
    pub origin: Instant,
    accepted: Mutex<HashMap<u128, Weak<Stream>>>,
    /// The process that last answered in each node's place, so that it is logged once.
    strangers: Mutex<HashMap<NodeName, Incarnation>>,
}

impl Connector {
    pub fn new(handshaker: Handshaker, bearings: Arc<Bearings>) -> Arc<Self> {
        let (accepted, strangers) = Default::default();
        Arc::new(Self { handshaker, bearings, origin: Instant::now(), accepted, strangers })
    }

    /// Opens a link. If `socket` is slow to come or to greet, or the network turns it back, a go-between may get there first.
    pub(crate) async fn dial(
        self: &Arc<Self>,
        Target { node, role, address }: &Target,
        socket: impl Future<Output = io::Result<TcpStream>>,
    ) -> io::Result<Opened> {
        let direct = async {
            let socket = socket.await;
            if socket.as_ref().is_err_and(is_turned_back) && !self.go_betweens(address).is_empty() {
                sleep(TURNED_BACK_WAIT).await;
            }
            self.greet(socket?).await
        };
        let detour = async {
            sleep(DIRECT_HEAD_START).await;
            Box::pin(self.detour(address)).await
        };
        let (mut connection, way) = tokio::select! {
            biased;
            found = direct => found?,
            found = detour => found,
        };
        if let Some(node) = node.as_ref().filter(|node| **node != connection.peer.process.node) {
            let Process { node: other, incarnation } = connection.peer.process;
            if self.strangers.lock().insert(node.clone(), incarnation) != Some(incarnation) {
                tracing::warn!(%node, address, %other, "another node answers at a node's address");
            }
            // A refusal would say that the node is dead, and it may be running where DNS doesn't lead yet.
            return Err(io::ErrorKind::HostUnreachable.into());
        }
        // Any node can claim a name, and a go-between can answer by itself.
        if let Some((meant, proved)) =
            role.zip(connection.peer.role).filter(|(meant, proved)| meant != proved)
        {
            let Process { node: other, incarnation } = connection.peer.process;
            if self.strangers.lock().insert(other.clone(), incarnation) != Some(incarnation) {
                let (meant, proved) = (meant.as_str(), proved.as_str());
                tracing::warn!(address, %other, meant, proved, "a node of another role answers at a node's address");
            }
            return Err(io::ErrorKind::HostUnreachable.into());
        }
        let link = rand::random();
        connection.declare(&Purpose::Open { link }).await?;
        let Connection { peer, reader, writer } = connection;
        let (stream, reader, writer) = Stream::open(reader, writer);
        Ok(Opened {
            ends: (peer, reader, writer),
            watch: Some((Watch::new(self.clone(), stream, link), way)),
        })
    }

    pub async fn direct(&self, address: &str) -> io::Result<(Connection, Way)> {
        self.greet(TcpStream::connect(address).await?).await
    }

    async fn greet(&self, socket: TcpStream) -> io::Result<(Connection, Way)> {
        let way = Way::Direct(SockRef::from(&socket).try_clone()?);
        Ok((Connection::new(self.handshaker.dial(socket).await?), way))
    }

    fn go_betweens(&self, address: &str) -> Vec<String> {
        self.bearings.atlas.get().map(|atlas| atlas.go_betweens(address)).unwrap_or_default()
    }

    /// Asks the go-betweens, again and again, until one gets through.
    pub async fn detour(&self, address: &str) -> (Connection, Way) {
        loop {
            let (began, asked, budget) = (Instant::now(), &Mutex::new(Vec::new()), &self.bearings.budget);
            let go_betweens = self.go_betweens(address);
            let ask = |(turn, go_between): (u32, String)| {
                Box::pin(async move {
                    sleep(STAGGER * turn).await;
                    let token = budget.take(address).await;
                    asked.lock().push(token);
                    self.through(go_between, address).await
                })
            };
            if !go_betweens.is_empty()
                && let Ok(Ok((found, _))) =
                    timeout(SEARCH_TIME, select_ok((0..).zip(go_betweens).map(ask))).await
            {
                asked.lock().iter().for_each(|token| budget.refund(address, *token));
                return found;
            }
            sleep(SEARCH_GAP_MIN.saturating_sub(began.elapsed())).await;
        }
    }

    async fn through(&self, go_between: String, address: &str) -> io::Result<(Connection, Way)> {
        let (mut first, _) = self.direct(&go_between).await?;
        first.declare(&Purpose::PassOn { to: address.to_owned() }).await?;
        first.reader.read_u8().await?;
        let ends = self.handshaker.dial_through(first.reader, first.writer).await?;
        Ok((Connection::new(ends), Way::Through(go_between)))
    }

    /// Gives `None` for a connection that isn't a new link. `link_to` gives this process's own link to an address.
    pub async fn accept(
        &self,
        socket: TcpStream,
        link_to: impl FnOnce(&str) -> Link,
    ) -> io::Result<Option<Opened>> {
        let mut connection = Connection::new(self.handshaker.accept(socket).await?);
        let purpose = connection.purpose().await?;
        let Connection { peer, reader, writer } = connection;
        match purpose {
            Purpose::Open { link } => {
                let ((stream, reader, writer), mut accepted) =
                    (Stream::open(reader, writer), self.accepted.lock());
                if accepted.len() == accepted.capacity() {
                    accepted.retain(|_, stream| stream.strong_count() > 0);
                }
                accepted.insert(link, Arc::downgrade(&stream));
                return Ok(Some(Opened { ends: (peer, reader, writer), watch: None }));
            }
            // If that link has ended, so does this connection, which tells its dialer.
            Purpose::Move { link, moves } => {
                let stream = self.accepted.lock().get(&link).and_then(Weak::upgrade);
                stream.inspect(|stream| stream.move_to(moves, reader, writer));
            }
            Purpose::PassOn { to }
                if self.bearings.atlas.get().is_some_and(|atlas| atlas.has_node_at(&to)) =>
            {
                tokio::spawn(pass_on(reader, writer, link_to(&to), to));
            }
            Purpose::PassOn { .. } => {}
        }
        Ok(None)
    }
}

/// Whether a router or a firewall gave the error, which then says nothing of the node.
fn is_turned_back(error: &io::Error) -> bool {
    use io::ErrorKind::{HostUnreachable, NetworkUnreachable, PermissionDenied};
    matches!(error.kind(), HostUnreachable | NetworkUnreachable | PermissionDenied)
}

async fn pass_on(mut reader: Reader, mut writer: Writer, own: Link, to: String) -> io::Result<()> {
    // A node that is merely paused or overloaded gets no more connections: by the time that it answers, it has answered
    // the asker too, which has hung up.
    let reach = async {
        own.call(&Ping).await.map_err(io::Error::other)?;
        tune(TcpStream::connect(&to).await?)
    };
    let mut far = tokio::select! {
        biased;
        _ = reader.read_u8() => return Ok(()),
        far = reach => far?,
    };
    writer.write_u8(0).await?;
    writer.flush().await?;
    let mut near = tokio::io::join(reader, writer);
    tokio::io::copy_bidirectional_with_sizes(&mut near, &mut far, SPLICE_BYTES, SPLICE_BYTES).await.map(drop)
}
