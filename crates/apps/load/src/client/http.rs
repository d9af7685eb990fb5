//! A lean HTTP/1.1 client for the measured path: one write and usually one read for each request, on
//! kept connections that all databases share.

use std::{
    io::{self, Write},
    net::{SocketAddr, ToSocketAddrs},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering},
    },
    time::Duration,
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use bytes::{Buf, BytesMut};
use parking_lot::Mutex;
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    net::TcpStream,
    sync::{Semaphore, watch},
    task::JoinSet,
    time::{sleep, timeout},
};

const CHECK_EVERY: Duration = Duration::from_millis(50);
const CHECK_TIME_MAX: Duration = Duration::from_millis(250);

pub struct Response {
    pub status: u16,
    pub position: Option<u64>,
    pub body: BytesMut,
}

pub enum Broken {
    NotSent(io::Error),
    /// The server may have acted on the request.
    NoAnswer(anyhow::Error),
}

pub struct Pool {
    addresses: Vec<String>,
    token: String,
    /// A stack, so that light traffic stays on a few warm connections.
    idle: Mutex<Vec<Connection>>,
    permits: Semaphore,
    opened: AtomicUsize,
    is_watched: AtomicBool,
    /// Which gateways have failed their last health check.
    failing: watch::Sender<Vec<bool>>,
}

impl Pool {
    pub fn new(urls: &[String], token: &str, connections_max: usize) -> Result<Self> {
        let address = |url: &String| {
            let parsed = reqwest::Url::parse(url).ok().filter(|url| url.scheme() == "http");
            let parsed = parsed.with_context(|| format!("{url} is not an http:// address"))?;
            Ok(format!("{}:{}", parsed.host_str().unwrap_or_default(), parsed.port().unwrap_or(80)))
        };
        Ok(Self {
            addresses: urls.iter().map(address).collect::<Result<_>>()?,
            token: token.to_owned(),
            idle: Mutex::default(),
            permits: Semaphore::new(connections_max),
            opened: AtomicUsize::new(0),
            is_watched: AtomicBool::new(false),
            failing: watch::Sender::new(vec![false; urls.len()]),
        })
    }

    pub fn token(&self) -> &str {
        &self.token
    }

    pub fn first_address(&self) -> &str {
        &self.addresses[0]
    }

    /// The first that a balancer would send requests to.
    pub fn passing_address(&self) -> &str {
        &self.addresses[self.failing.borrow().iter().position(|fails| !fails).unwrap_or(0)]
    }

    /// Another pool, which dials the address that `detour` gives for each gateway's.
    pub fn through(&self, mut detour: impl FnMut(SocketAddr) -> Result<SocketAddr>) -> Result<Self> {
        let url = |address: &String| {
            let gateway =
                address.to_socket_addrs()?.next().with_context(|| format!("{address} is unknown"))?;
            Ok(format!("http://{}", detour(gateway)?))
        };
        let urls = self.addresses.iter().map(url).collect::<Result<Vec<_>>>()?;
        Self::new(&urls, &self.token, self.permits.available_permits())
    }

    /// Checks each gateway's health, as a balancer does. Requests leave one that fails while another passes.
    pub fn watch(self: &Arc<Self>) -> JoinSet<()> {
        self.is_watched.store(true, Ordering::Relaxed);
        (0..self.addresses.len()).map(|gateway| self.clone().check(gateway)).collect()
    }

    async fn check(self: Arc<Self>, gateway: usize) {
        let request = format!("GET /health HTTP/1.1\r\nhost: {}\r\n\r\n", self.addresses[gateway]);
        let mut kept = None;
        loop {
            let check = async {
                let mut connection =
                    if let Some(kept) = kept.take() { kept } else { self.connect(gateway).await.ok()? };
                let (response, _) = connection.exchange(request.as_bytes()).await.ok()?;
                (response.status == 200).then_some(connection)
            };
            kept = timeout(CHECK_TIME_MAX, check).await.ok().flatten();
            let fails = kept.is_none();
            if self
                .failing
                .send_if_modified(|failing| std::mem::replace(&mut failing[gateway], fails) != fails)
            {
                // New connections are shared among the gateways that now pass.
                self.idle.lock().clear();
            }
            sleep(CHECK_EVERY).await;
        }
    }

    pub async fn post(&self, path: &str, token: Option<&str>, body: &[u8]) -> Result<Response, Broken> {
        let token = token.unwrap_or(&self.token);
        let _permit = self.permits.acquire().await;
        let mut connection = self.connection().await.map_err(Broken::NotSent)?;
        let mut request = Vec::with_capacity(body.len() + token.len() + 256);
        write!(
            request,
            "POST {path} HTTP/1.1\r\nhost: {}\r\nauthorization: Bearer {}\r\ncontent-length: {}\r\n\r\n",
            self.addresses[connection.gateway],
            token,
            body.len()
        )
        .map_err(Broken::NotSent)?;
        request.extend_from_slice(body);
        let gateway = connection.gateway;
        let left =
            async { drop(self.failing.subscribe().wait_for(|failing| is_shunned(failing, gateway)).await) };
        let (response, reusable) = tokio::select! {
            biased;
            answer = connection.exchange(&request) => answer.map_err(Broken::NoAnswer)?,
            () = left, if self.is_watched.load(Ordering::Relaxed) => {
                return Err(Broken::NoAnswer(anyhow!("the gateway failed its health check")));
            }
        };
        if reusable {
            self.idle.lock().push(connection);
        }
        Ok(response)
    }

    async fn connection(&self) -> io::Result<Connection> {
        if let Some(kept) = std::iter::from_fn(|| self.idle.lock().pop()).find(Connection::is_open) {
            return Ok(kept);
        }
        let mut turns =
            std::iter::repeat_with(|| self.opened.fetch_add(1, Ordering::Relaxed) % self.addresses.len());
        let gateway = turns.find(|gateway| !is_shunned(&self.failing.borrow(), *gateway));
        self.connect(gateway.expect("the turns never end")).await
    }

    async fn connect(&self, gateway: usize) -> io::Result<Connection> {
        let socket = TcpStream::connect(&self.addresses[gateway]).await?;
        socket.set_nodelay(true)?;
        Ok(Connection { socket, gateway, received: BytesMut::new() })
    }
}

fn is_shunned(failing: &[bool], gateway: usize) -> bool {
    failing[gateway] && failing.contains(&false)
}

pub(super) struct Connection<S = TcpStream> {
    socket: S,
    gateway: usize,
    received: BytesMut,
}

struct Head {
    status: u16,
    position: Option<u64>,
    /// None for a chunked body.
    length: Option<usize>,
    reusable: bool,
}

impl Connection {
    fn is_open(&self) -> bool {
        self.socket.try_read(&mut [0]).is_err_and(|error| error.kind() == io::ErrorKind::WouldBlock)
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> Connection<S> {
    /// One that belongs to no pool.
    pub fn over(socket: S) -> Self {
        Self { socket, gateway: 0, received: BytesMut::new() }
    }

    pub async fn exchange(&mut self, request: &[u8]) -> Result<(Response, bool)> {
        self.socket.write_all(request).await?;
        self.socket.flush().await?;
        let head = loop {
            self.receive().await?;
            if let Some(head) = self.parse_head()? {
                break head;
            }
        };
        let body = match head.length {
            Some(length) => self.take(length).await?,
            None => self.take_chunks().await?,
        };
        Ok((Response { status: head.status, position: head.position, body }, head.reusable))
    }

    fn parse_head(&mut self) -> Result<Option<Head>> {
        let mut headers = [httparse::EMPTY_HEADER; 32];
        let mut response = httparse::Response::new(&mut headers);
        let httparse::Status::Complete(size) = response.parse(&self.received)? else { return Ok(None) };
        let header = |name: &str| {
            let found = response.headers.iter().find(|header| header.name.eq_ignore_ascii_case(name))?;
            std::str::from_utf8(found.value).ok()
        };
        let head = Head {
            status: response.code.unwrap_or_default(),
            position: header("tidewell-position").map(str::parse).transpose()?,
            length: header("content-length").map(str::parse).transpose()?,
            reusable: header("connection") != Some("close"),
        };
        self.received.advance(size);
        Ok(Some(head))
    }

    async fn take_chunks(&mut self) -> Result<BytesMut> {
        let mut body = BytesMut::new();
        loop {
            match httparse::parse_chunk_size(&self.received) {
                Ok(httparse::Status::Complete((start, size))) => {
                    let end = start + size as usize;
                    body.extend_from_slice(&self.take(end + 2).await?[start..end]);
                    if size == 0 {
                        return Ok(body);
                    }
                }
                Ok(httparse::Status::Partial) => self.receive().await?,
                Err(_) => bail!("a chunk's size is malformed"),
            }
        }
    }

    async fn take(&mut self, length: usize) -> Result<BytesMut> {
        while self.received.len() < length {
            self.receive().await?;
        }
        Ok(self.received.split_to(length))
    }

    async fn receive(&mut self) -> Result<()> {
        self.received.reserve(8192);
        ensure!(self.socket.read_buf(&mut self.received).await? > 0, "the gateway closed the connection");
        Ok(())
    }
}
