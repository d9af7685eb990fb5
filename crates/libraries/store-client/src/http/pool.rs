//! The connections to one endpoint, and its addresses.

use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, Weak};
use std::task::{Context, Waker};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use hyper::client::conn::http1::{self, Builder, SendRequest};
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use rustls::pki_types::ServerName;
use rustls_platform_verifier::BuilderVerifierExt;
use socket2::SockRef;
use tokio::io::BufReader;
use tokio::net::{TcpStream, lookup_host};
use tokio::time::{Instant, sleep, timeout};
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;
use tokio_util::either::Either;

use super::{Outgoing, patiently};
use crate::backend::{Attempt, Fault};
use crate::clock::Reading;

const CONNECT_TIME_MAX: Duration = Duration::from_secs(5);
/// A connection that has been idle for between one and two of these is closed.
const IDLE_TIME: Duration = Duration::from_secs(45);
const ADDRESSES_LAST: Duration = Duration::from_secs(10);
/// Without a buffer below it, TLS asks the kernel for 4 KiB at a time.
const TLS_BUFFER_BYTES: usize = 64 << 10;
/// So that a write's return means that bytes are leaving, and not only that the kernel has room for megabytes.
const UNSENT_BYTES_MAX: u32 = 512 << 10;

/// Each connection keeps a buffer of up to this size, and a storm has thousands.
const BUFFER_BYTES_MAX: usize = 64 << 10;

pub(super) type Socket = Either<TcpStream, Box<TlsStream<BufReader<TcpStream>>>>;

pub(super) struct Connection {
    pub sender: SendRequest<Outgoing>,
    /// Moves its bytes while it is polled. Nothing once it has closed.
    driver: Option<Box<http1::Connection<TokioIo<Socket>, Outgoing>>>,
}

impl Connection {
    pub async fn over(socket: Socket) -> Attempt<Self> {
        let (sender, driver) =
            Builder::new().max_buf_size(BUFFER_BYTES_MAX).handshake(TokioIo::new(socket)).await?;
        Ok(Self { sender, driver: Some(Box::new(driver)) })
    }

    pub fn move_bytes(&mut self, task: &mut Context) {
        self.driver.take_if(|driver| driver.poll_unpin(task).is_ready());
    }

    /// Ends hyper's part. Gives the socket if it is open, with what was read from it and not yet passed on.
    pub fn take_socket(&mut self) -> Option<(Socket, Bytes)> {
        let parts = self.driver.take()?.into_parts();
        Some((parts.io.into_inner(), parts.read_buf))
    }
}

pub(crate) struct Pool {
    host: String,
    port: u16,
    tls: Option<(TlsConnector, ServerName<'static>)>,
    idle: Mutex<Idle>,
    addresses: tokio::sync::Mutex<Addresses>,
    pub clock: Mutex<Option<Reading>>,
}

#[derive(Default)]
struct Idle {
    /// The last to be used is the next, so that a surplus stays idle and goes.
    connections: Vec<(Connection, Instant)>,
    is_watched: bool,
}

#[derive(Default)]
struct Addresses {
    known: Vec<SocketAddr>,
    found_at: Option<Instant>,
}

fn is_alive(connection: &mut Connection) -> bool {
    connection.move_bytes(&mut Context::from_waker(Waker::noop()));
    connection.sender.is_ready()
}

impl Pool {
    pub fn new(host: &str, port: u16, is_https: bool) -> anyhow::Result<Arc<Self>> {
        // A bare container has no certificates, so they are loaded only if they are needed.
        let tls = || {
            let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
            let config = rustls::ClientConfig::builder_with_provider(provider)
                .with_safe_default_protocol_versions()?
                .with_platform_verifier()?
                .with_no_client_auth();
            anyhow::Ok((Arc::new(config).into(), host.to_owned().try_into()?))
        };
        let (tls, idle, addresses) =
            (is_https.then(tls).transpose()?, Default::default(), Default::default());
        Ok(Arc::new(Self { host: host.into(), port, tls, idle, addresses, clock: Mutex::default() }))
    }

    pub(super) async fn take(self: &Arc<Self>, patience: Duration) -> Attempt<Connection> {
        let mut idle = std::iter::from_fn(|| self.idle.lock().connections.pop());
        match idle.find_map(|(mut it, _)| is_alive(&mut it).then_some(it)) {
            Some(connection) => Ok(connection),
            // Boxed, since it is rare and a handshake's state would swell every request's future.
            None => Box::pin(self.dial(patience)).await,
        }
    }

    pub(super) fn keep(self: &Arc<Self>, connection: Connection) {
        let mut idle = self.idle.lock();
        idle.connections.push((connection, Instant::now()));
        if !std::mem::replace(&mut idle.is_watched, true) {
            tokio::spawn(Self::close_idle(Arc::downgrade(self)));
        }
    }

    /// A request that was sent at `since` has had no answer. Whatever has cut its connection may have cut all that
    /// haven't worked since then, so the next requests dial anew.
    pub(super) fn doubt(&self, since: Instant) {
        self.idle.lock().connections.retain(|(_, used)| *used > since);
    }

    async fn close_idle(pool: Weak<Self>) {
        loop {
            sleep(IDLE_TIME).await;
            let Some(pool) = pool.upgrade() else { return };
            let mut idle = pool.idle.lock();
            idle.connections
                .retain_mut(|(connection, since)| since.elapsed() < IDLE_TIME && is_alive(connection));
            idle.is_watched = !idle.connections.is_empty();
            if !idle.is_watched {
                return;
            }
        }
    }

    async fn dial(self: &Arc<Self>, patience: Duration) -> Attempt<Connection> {
        Connection::over(self.open(patience).await?).await
    }

    async fn open(self: &Arc<Self>, patience: Duration) -> Attempt<Socket> {
        let socket = self.connect(patiently(patience, self.addresses()).await?).await?;
        socket.set_nodelay(true)?;
        // After a polite close a connection would keep its port for a minute, of the 28,000 that there are.
        socket.set_zero_linger()?;
        SockRef::from(&socket).set_tcp_notsent_lowat(UNSENT_BYTES_MAX)?;
        let Some((tls, name)) = &self.tls else { return Ok(Either::Left(socket)) };
        let handshake = tls.connect(name.clone(), BufReader::with_capacity(TLS_BUFFER_BYTES, socket));
        Ok(Either::Right(Box::new(patiently(patience, handshake).await?)))
    }

    /// Tries each address in turn. One that fails is left out until the next look-up, unless it is the last.
    async fn connect(&self, addresses: Vec<SocketAddr>) -> Attempt<TcpStream> {
        let mut fault = Fault::Failed(format!("{} has no address", self.host));
        for address in addresses {
            let connected = timeout(CONNECT_TIME_MAX, TcpStream::connect(address)).await;
            match connected.unwrap_or_else(|late| Err(late.into())) {
                Ok(socket) => return Ok(socket),
                Err(error) => fault = Fault::Failed(format!("can't connect to {address}: {error}")),
            }
            let known = &mut self.addresses.lock().await.known;
            if known.iter().any(|other| *other != address) {
                known.retain(|other| *other != address);
            }
        }
        Err(fault)
    }

    /// The host's addresses, starting with another each time. Only the first look-up is waited for. Old addresses
    /// serve while a later one runs, and if it fails.
    async fn addresses(self: &Arc<Self>) -> io::Result<Vec<SocketAddr>> {
        let mut addresses = self.addresses.lock().await;
        if addresses.known.is_empty() {
            *addresses = Addresses { known: self.look_up().await?, found_at: Some(Instant::now()) };
        } else if addresses.found_at.take_if(|at| at.elapsed() > ADDRESSES_LAST).is_some() {
            let pool = self.clone();
            tokio::spawn(async move {
                let found = pool.look_up().await;
                let mut addresses = pool.addresses.lock().await;
                addresses.found_at = Some(Instant::now());
                found.into_iter().for_each(|found| addresses.known = found);
            });
        }
        let known = addresses.known.clone();
        // The resolver puts first the family that has a route.
        let preferred = known.iter().take_while(|address| address.is_ipv4() == known[0].is_ipv4()).count();
        addresses.known[..preferred].rotate_left(preferred.min(1));
        Ok(known)
    }

    async fn look_up(&self) -> io::Result<Vec<SocketAddr>> {
        Ok(lookup_host((&*self.host, self.port)).await?.collect())
    }
}
