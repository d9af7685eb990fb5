//! Accepts connections, sorts their requests, and lets them finish when the process is told to stop.

mod certificate;
mod direct;
mod endpoints;
mod http2;
mod loan;
mod plain;
mod polls;
mod review;
mod socket;

use std::convert::Infallible;
use std::future::{pending, poll_fn};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Poll;
use std::time::Duration;

use axum::body::{Body, HttpBody};
use axum::http::{HeaderValue, Method, Request, StatusCode, Version, header};
use axum::response::{IntoResponse, Response};
use futures::FutureExt;
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use nix::sys::resource::{Resource, getrlimit};
use tidewell_wire::baton::SERVING_NOTICE;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;

use self::direct::Direct;
use self::loan::Loan;
use self::socket::Socket;
use crate::api::sync::Copier;
use crate::auth::bearer;
use crate::body::Lingering;
use crate::failure::Failure;
use crate::gateway::Gateway;
use crate::places::origins::Origins;
use crate::places::{Place, Places};
use crate::routing::Meant;
use crate::{api, sql};

/// Longer than any client's pool keeps a connection, so that a request never races with a close.
const IDLE_TIME_MAX: Duration = Duration::from_secs(600);
const HEAD_BYTES_MAX: usize = 128 << 10;
/// Turso's clients ask with this for a database that only their key can read.
const ENCRYPTION_KEY: &str = "x-turso-encryption-key";
const DRAIN_TIME_MAX: Duration = Duration::from_secs(5);

pub struct Server {
    listener: TcpListener,
    places: Arc<Places>,
    site: Arc<Site>,
}

struct Site {
    gateway: Arc<Gateway>,
    copier: Arc<Copier>,
    management: TowerToHyperService<axum::Router>,
    tls: Option<TlsAcceptor>,
}

trait Duplex: AsyncRead + AsyncWrite + Unpin + Send + 'static {}

impl<S: AsyncRead + AsyncWrite + Unpin + Send + 'static> Duplex for S {}

impl Server {
    pub fn bind(gateway: Arc<Gateway>) -> anyhow::Result<Self> {
        let files = gateway.options.tls_cert.clone().zip(gateway.options.tls_key.clone());
        let expiry = gateway.metrics.certificate_expiry.clone();
        let tls = files.map(|(chain, key)| certificate::Files { chain, key }.acceptor(expiry)).transpose()?;
        let management = TowerToHyperService::new(api::router(gateway.clone())?);
        // The gateway's own links and files need descriptors too.
        let files_max = getrlimit(Resource::RLIMIT_NOFILE)?.0;
        let count = u64::from(gateway.options.connections_max).min(files_max - files_max / 8);
        let places = Places::new(count as usize, gateway.metrics.connections.clone());
        let copier = Copier::new(gateway.clone());
        Ok(Self {
            listener: gateway.node.bind()?,
            places,
            site: Arc::new(Site { gateway, copier, management, tls }),
        })
    }

    pub async fn run(self, terminated: impl Future<Output = ()>) -> anyhow::Result<()> {
        let gateway = self.site.gateway.clone();
        let accepting = tokio::spawn(self.accept());
        terminated.await;
        tracing::info!("stopping once the requests in hand are answered");
        gateway.leaving.cancel();
        tokio::time::sleep(SERVING_NOTICE).await;
        accepting.abort();
        gateway.stopping.cancel();
        gateway.tasks.close();
        timeout(DRAIN_TIME_MAX, gateway.tasks.wait()).await.ok();
        Ok(())
    }

    async fn accept(self) {
        let gateway = &self.site.gateway;
        let (executor, origins) = (gateway.node.network.executor(), Origins::default());
        loop {
            match self.listener.accept().await.and_then(|(socket, from)| Ok((executor.adopt(socket)?, from)))
            {
                Ok((socket, from)) => {
                    let place = self.places.admit(origins.of(from.ip())).await;
                    executor.spawn(gateway.tasks.track_future(self.site.clone().open(socket, place)));
                }
                Err(error) => {
                    tracing::warn!(%error, "can't accept a connection");
                    tokio::time::sleep(Duration::from_millis(100)).await;
                }
            }
        }
    }
}

impl Site {
    async fn open(self: Arc<Self>, socket: TcpStream, place: Arc<Place>) {
        let stall_time = self.gateway.bodies.stall_time;
        let socket = Socket::new(socket, place.clone(), stall_time);
        let Some(tls) = &self.tls else { return self.serve(socket, &place).await.unwrap_or(()) };
        // Boxed, so that a plain connection's task doesn't carry room for TLS.
        Box::pin(async {
            if let Ok(Ok(socket)) = timeout(stall_time, tls.accept(socket)).await {
                match socket.get_ref().1.alpn_protocol() {
                    Some(http2::PROTOCOL) => Box::pin(self.serve_http2(socket, &place)).await,
                    _ => self.serve(socket, &place).await,
                };
            }
        })
        .await;
    }

    async fn serve(&self, mut socket: impl Duplex, place: &Arc<Place>) -> Option<()> {
        let mut received = Vec::new();
        loop {
            // Each is boxed, so that a connection keeps no room for the other.
            let answer_poll = |request| self.answer(request, place).boxed();
            let (unread, meant) = match self.gateway.node.knows_version() {
                true => {
                    Box::pin(Direct::serve(&self.gateway, place, (&mut socket, received), answer_poll))
                        .await?
                }
                false => (received, Meant::now()),
            };
            (socket, received) =
                Box::pin(self.serve_with_hyper(Loan::new(socket, unread), place, meant)).await?;
        }
    }

    /// `first` dates the request that has begun to arrive already. If a later one is a [poll](polls), this gives the
    /// socket back, with all that was received from that request on.
    async fn serve_with_hyper<S: Duplex>(
        &self,
        loan: Loan<S>,
        place: &Arc<Place>,
        first: Meant,
    ) -> Option<(S, Vec<u8>)> {
        let (first, poll) = (parking_lot::Mutex::new(Some(first)), parking_lot::Mutex::new(None));
        let service = service_fn(|mut request: Request<Incoming>| {
            let meant = first.lock().take();
            if let Some(head) = meant.is_none().then(|| polls::written(&request)).flatten() {
                *poll.lock() = Some(head);
                return pending().left_future();
            }
            request.extensions_mut().insert(meant.unwrap_or_else(Meant::now));
            self.answer(request.map(Body::new), place).right_future()
        });
        let is_flushed = loan.is_flushed.clone();
        let mut connection = http1::Builder::new()
            .timer(TokioTimer::new())
            .header_read_timeout(IDLE_TIME_MAX)
            .max_buf_size(HEAD_BYTES_MAX)
            .title_case_headers(true)
            .serve_connection(TokioIo::new(loan), service)
            .with_upgrades();
        // A token of its own, since each poll of one takes its lock.
        let stopping = self.gateway.stopping.child_token();
        let (mut stopped, mut is_stopping) = (std::pin::pin!(stopping.cancelled()), false);
        let head = poll_fn(|task| {
            if !is_stopping && stopped.as_mut().poll(task).is_ready() {
                is_stopping = true;
                Pin::new(&mut connection).graceful_shutdown();
            }
            match connection.poll_unpin(task) {
                Poll::Ready(_) => Poll::Ready(None),
                // Until then, hyper may hold the end of the last answer.
                Poll::Pending => match poll.lock().take_if(|_| is_flushed.load(Relaxed)) {
                    None => Poll::Pending,
                    head => Poll::Ready(head),
                },
            }
        });
        let head = head.await?;
        let http1::Parts { io, read_buf, .. } = connection.into_parts()?;
        let (socket, unread) = io.into_inner().end();
        Some((socket, [&head[..], &read_buf, &unread].concat()))
    }

    /// Dropped, with whatever it waits for, if the client closes the connection.
    async fn answer(&self, request: Request<Body>, place: &Arc<Place>) -> Result<Response, Infallible> {
        let has_chunks = request.version() > Version::HTTP_10;
        let from_browser = request.headers().contains_key(header::ORIGIN);
        // The limit on hyper's buffer bounds memory, but lets a head that is somewhat longer through.
        let head_bytes: usize =
            request.headers().iter().map(|(name, value)| name.as_str().len() + value.len()).sum();
        let mut response = if head_bytes > HEAD_BYTES_MAX {
            let why = format_args!("the headers are over {HEAD_BYTES_MAX} bytes");
            Failure::new(StatusCode::REQUEST_HEADER_FIELDS_TOO_LARGE, "TOO_LARGE", why).into_response()
        } else if request.method() == Method::OPTIONS {
            preflight(&request)
        } else if request.headers().get_all(ENCRYPTION_KEY).iter().any(|key| !key.is_empty()) {
            drop(Lingering::new(request.into_body()));
            let why = "a database can't be encrypted with a key of its own, so this request did not run. Remove \
                remoteEncryptionKey, and encrypt values before you store them";
            Failure::bad_request(why).into_response()
        } else if let Err(failure) = self.require_version(request.uri().path()).await {
            drop(Lingering::new(request.into_body()));
            self.gateway.metrics.failed(&failure);
            failure.into_response()
        } else if let Some(address) = sql::Address::of(&request) {
            endpoints::answer(&self.copier, place, address, request).await
        } else {
            Box::pin(self.manage(request, place)).await?
        };
        place.must_reset.store(!has_chunks && response.body().size_hint().exact().is_none(), Relaxed);
        // Any origin may call: authority comes from the bearer token alone, never from a cookie.
        if from_browser {
            let headers = response.headers_mut();
            headers.insert(header::ACCESS_CONTROL_ALLOW_ORIGIN, HeaderValue::from_static("*"));
            let exposed = HeaderValue::from_static(
                "Tidewell-Position, Tidewell-Request-Id, Retry-After, Electric-Handle, Electric-Offset, Electric-Schema, \
                 Electric-Cursor, Electric-Up-To-Date",
            );
            headers.insert(header::ACCESS_CONTROL_EXPOSE_HEADERS, exposed);
        }
        Ok(response)
    }

    /// What a request does may depend on the cluster's version. The calls on nodes don't, and a catalog that can't yet give
    /// that version may need them.
    async fn require_version(&self, path: &str) -> Result<(), Failure> {
        let node = &self.gateway.node;
        if !node.knows_version() && !path.starts_with("/api/v1/nodes") {
            Box::pin(node.ask_version()).await?;
        }
        Ok(())
    }

    async fn manage(&self, request: Request<Body>, place: &Place) -> Result<Response, Infallible> {
        // Each call says for itself what is wrong with a token, and some need none.
        let token = bearer(request.headers());
        let has_token = !token.is_empty();
        let refusal = if has_token
            && let Ok(Err(failure)) | Err(failure @ Failure { is_strangers: true, .. }) =
                sql::admit(&self.gateway, place, token).await
        {
            drop(Lingering::new(request.into_body()));
            failure
        } else {
            let response = self.management.call(request).await?;
            if has_token || response.status() != StatusCode::UNAUTHORIZED {
                return Ok(response);
            }
            let Err(failure) = place.count_stranger().await else { return Ok(response) };
            failure
        };
        self.gateway.metrics.failed(&refusal);
        Ok(refusal.into_response())
    }
}

fn preflight(request: &Request<Body>) -> Response {
    let asked = request.headers().get(header::ACCESS_CONTROL_REQUEST_HEADERS).cloned();
    let usual = HeaderValue::from_static("authorization, content-type");
    let headers = [
        (header::ACCESS_CONTROL_ALLOW_HEADERS, asked.unwrap_or(usual)),
        (header::ACCESS_CONTROL_ALLOW_METHODS, HeaderValue::from_static("GET, POST, PUT, PATCH, DELETE")),
        (header::ACCESS_CONTROL_MAX_AGE, HeaderValue::from_static("86400")),
    ];
    (StatusCode::OK, headers).into_response()
}
