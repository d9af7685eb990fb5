//! Opens a connection: TLS if it leaves the machine, then proof from each end that it knows the cluster's secret.
//!
//! The dialer sends one byte that says whether TLS follows. Every node derives the same TLS key from the secret, so
//! there are no certificates to hand out. Each end then sends a hello with a fresh nonce, and signs both hellos.
//! A hello also says which versions its sender can run, and each end refuses a peer that its cluster has no place for.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use hmac::{Hmac, KeyInit, Mac};
use rustls::pki_types::{PrivatePkcs8KeyDer, ServerName};
use serde::{Deserialize, Serialize};
use sha2::Sha256;
use tidewell_core::Format;
use tidewell_executor::Executor;
use tidewell_wire::row::Process;
use tidewell_wire::version::Versions;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, Join};
use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

const TLS_NAME: &str = "node.tidewell";
/// Wraps a 32-byte Ed25519 seed as PKCS #8 (RFC 8410).
const ED25519_PREFIX: [u8; 16] = [0x30, 0x2e, 2, 1, 0, 0x30, 5, 6, 3, 0x2b, 0x65, 0x70, 4, 0x22, 4, 0x20];
/// Unacknowledged bytes end a connection after this long, so a healed partition isn't left to TCP's back-off.
const SILENCE_MAX: Duration = Duration::from_secs(5);

pub type Reader = Box<dyn AsyncRead + Send + Unpin>;
pub type Writer = Box<dyn AsyncWrite + Send + Unpin>;

/// Who this process is, and how it proves that it belongs to the cluster.
#[derive(Clone)]
pub struct Identity {
    pub process: Process,
    /// It proves that it knows the first, and takes a proof of any.
    pub secrets: Vec<Vec<u8>>,
    /// Skips TLS even between machines.
    pub plaintext: bool,
    /// Rises with the cluster's version.
    pub versions: watch::Sender<Versions>,
}

impl Identity {
    /// A process of this release that has no folder, and encrypts between machines.
    pub fn new(process: Process, secret: impl Into<Vec<u8>>) -> Self {
        Self { process, secrets: vec![secret.into()], plaintext: false, versions: watch::Sender::default() }
    }
}

fn mac(secret: &[u8], parts: &[&[u8]]) -> Hmac<Sha256> {
    let mut mac = Hmac::<Sha256>::new_from_slice(secret).expect("HMAC takes a key of any length");
    for part in parts {
        mac.update(&(part.len() as u64).to_le_bytes());
        mac.update(part);
    }
    mac
}

/// HMAC-SHA-256 of `parts`. Make the first part name the purpose.
fn sign(secret: &[u8], parts: &[&[u8]]) -> [u8; 32] {
    mac(secret, parts).finalize().into_bytes().into()
}

/// Checks a signature from [`sign`] in constant time.
fn verify(secret: &[u8], parts: &[&[u8]], signature: &[u8]) -> bool {
    mac(secret, parts).verify_slice(signature).is_ok()
}

/// Every release must read this, so its bytes never change.
#[derive(Serialize, Deserialize)]
struct Hello {
    process: Process,
    nonce: [u8; 16],
    versions: Versions,
}

impl Format for Hello {
    const NAME: &'static str = "node's greeting";
    const MAGIC: [u8; 4] = *b"TWhi";
    const VERSION: u16 = 6;
}

pub struct Handshaker {
    pub identity: Identity,
    executor: Executor,
    connector: TlsConnector,
    acceptor: TlsAcceptor,
}

impl Handshaker {
    pub fn new(identity: Identity, executor: Executor) -> Self {
        let (connector, acceptor) = tls(&identity.secrets).expect("any seed makes a valid key");
        Self { identity, executor, connector, acceptor }
    }

    pub async fn dial(&self, socket: TcpStream) -> io::Result<(Process, Reader, Writer)> {
        let socket = self.executor.adopt(tune(socket)?)?;
        self.open(self.needs_tls(&socket)?, socket, split_plain).await
    }

    /// The same on a connection that a go-between passes on, perhaps to another machine.
    pub async fn dial_through(
        &self,
        reader: Reader,
        writer: Writer,
    ) -> io::Result<(Process, Reader, Writer)> {
        self.open(!self.identity.plaintext, tokio::io::join(reader, writer), Join::into_inner).await
    }

    async fn open<S: AsyncRead + AsyncWrite + Send + Unpin + 'static>(
        &self,
        encrypt: bool,
        mut socket: S,
        split_plain: fn(S) -> (Reader, Writer),
    ) -> io::Result<(Process, Reader, Writer)> {
        socket.write_u8(encrypt.into()).await?;
        socket.flush().await?;
        let halves = if encrypt {
            let name = ServerName::try_from(TLS_NAME).map_err(io::Error::other)?;
            split_tls(self.connector.connect(name, socket).await.map_err(explain)?.into())
        } else {
            split_plain(socket)
        };
        self.greet(halves, b"dialer", b"acceptor").await
    }

    pub async fn accept(&self, socket: TcpStream) -> io::Result<(Process, Reader, Writer)> {
        let mut socket = self.executor.adopt(tune(socket)?)?;
        let halves = match socket.read_u8().await? {
            1 => split_tls(self.acceptor.accept(socket).await.map_err(explain)?.into()),
            0 if !self.needs_tls(&socket)? => split_plain(socket),
            _ => return Err(io::Error::other("the peer is not a node, or it doesn't encrypt")),
        };
        self.greet(halves, b"acceptor", b"dialer").await
    }

    fn needs_tls(&self, socket: &TcpStream) -> io::Result<bool> {
        Ok(!self.identity.plaintext && !socket.peer_addr()?.ip().is_loopback())
    }

    async fn greet(
        &self,
        (mut reader, mut writer): (Reader, Writer),
        my_side: &[u8],
        their_side: &[u8],
    ) -> io::Result<(Process, Reader, Writer)> {
        let versions = *self.identity.versions.borrow();
        let mine = Hello { process: self.identity.process.clone(), nonce: rand::random(), versions }.encode();
        writer.write_all(&[&(mine.len() as u16).to_be_bytes()[..], &mine].concat()).await?;
        writer.flush().await?;
        let mut theirs = vec![0; reader.read_u16().await?.into()];
        reader.read_exact(&mut theirs).await?;
        let hello = Hello::decode(&theirs).map_err(io::Error::other)?;

        writer.write_all(&sign(&self.identity.secrets[0], &[my_side, &mine, &theirs])).await?;
        writer.flush().await?;
        let mut proof = [0; 32];
        reader.read_exact(&mut proof).await?;
        if !self.identity.secrets.iter().any(|secret| verify(secret, &[their_side, &theirs, &mine], &proof)) {
            return Err(io::Error::other("the peer has other credentials"));
        }
        let refusal = |node, misfit| io::Error::other(format!("{node} can't take part: {misfit}"));
        versions.fit_beside(&hello.versions).map_err(|it| refusal(&self.identity.process.node, it))?;
        hello.versions.fit_beside(&versions).map_err(|it| refusal(&hello.process.node, it))?;
        Ok((hello.process, reader, writer))
    }
}

/// The certificate comes from the secret, so a wrong secret already fails in TLS.
fn explain(error: io::Error) -> io::Error {
    match error.kind() {
        io::ErrorKind::InvalidData => io::Error::other(format!("the peer has other credentials: {error}")),
        _ => error,
    }
}

fn certify(secret: &[u8]) -> Result<(rcgen::Certificate, PrivatePkcs8KeyDer<'static>), rcgen::Error> {
    let key = PrivatePkcs8KeyDer::from([&ED25519_PREFIX[..], &sign(secret, &[b"tls key"])].concat());
    let pair = rcgen::KeyPair::from_pkcs8_der_and_sign_algo(&key, &rcgen::PKCS_ED25519)?;
    Ok((rcgen::CertificateParams::new([TLS_NAME.to_owned()])?.self_signed(&pair)?, key))
}

fn tls(secrets: &[Vec<u8>]) -> Result<(TlsConnector, TlsAcceptor), Box<dyn std::error::Error>> {
    let (certificate, key) = certify(&secrets[0])?;
    let mut roots = rustls::RootCertStore::empty();
    for secret in secrets {
        roots.add(certify(secret)?.0.into())?;
    }
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let client = rustls::ClientConfig::builder_with_provider(provider.clone())
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .with_root_certificates(roots)
        .with_no_client_auth();
    let server = rustls::ServerConfig::builder_with_provider(provider)
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .with_no_client_auth()
        .with_single_cert(vec![certificate.der().clone()], key.into())?;
    Ok((Arc::new(client).into(), Arc::new(server).into()))
}

pub fn tune(socket: TcpStream) -> io::Result<TcpStream> {
    socket.set_nodelay(true)?;
    let options = socket2::SockRef::from(&socket);
    let keepalive = socket2::TcpKeepalive::new().with_time(SILENCE_MAX * 3).with_interval(SILENCE_MAX / 5);
    options.set_tcp_keepalive(&keepalive)?;
    #[cfg(target_os = "linux")]
    options.set_tcp_user_timeout(Some(SILENCE_MAX))?;
    Ok(socket)
}

fn split_plain(socket: TcpStream) -> (Reader, Writer) {
    let (reader, writer) = socket.into_split();
    (Box::new(reader), Box::new(writer))
}

fn split_tls(stream: TlsStream<impl AsyncRead + AsyncWrite + Send + Unpin + 'static>) -> (Reader, Writer) {
    let (reader, writer) = tokio::io::split(stream);
    (Box::new(reader), Box::new(writer))
}

#[cfg(test)]
mod tests {
    use super::*;

    async fn tls_connects(client: &[&str], server: &[&str]) -> bool {
        let tls = |secrets: &[&str]| tls(&secrets.iter().map(|&it| it.into()).collect::<Vec<_>>());
        let (near, far) = tokio::io::duplex(1 << 16);
        let dial = tls(client).unwrap().0.connect(TLS_NAME.try_into().unwrap(), near);
        let (dialed, _accepted) = tokio::join!(dial, tls(server).unwrap().1.accept(far));
        dialed.is_ok()
    }

    #[tokio::test]
    async fn a_wrong_secret_is_named_under_tls_too() {
        let end = |secret: &str| {
            let process = Process { node: "n".into(), incarnation: tidewell_core::Incarnation(1) };
            Handshaker::new(Identity::new(process, secret), Executor::tokio())
        };
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (reader, writer) = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap().into_split();
        let (dialer, acceptor, socket) = (end("one"), end("two"), listener.accept().await.unwrap().0);
        let (dialed, _) =
            tokio::join!(dialer.dial_through(Box::new(reader), Box::new(writer)), acceptor.accept(socket));
        let error = dialed.err().unwrap();
        // Only this kind is logged.
        assert_eq!(error.kind(), io::ErrorKind::Other);
        assert!(error.to_string().contains("other credentials"), "{error}");
    }

    #[test]
    fn the_greeting_never_changes() {
        let payload = [&b"\x01n"[..], &[9; 8], &[0; 16], &[6, 7, 1, 7, 6]].concat();
        let hello: Hello = postcard::from_bytes(&payload).unwrap();
        assert_eq!(hello.versions.cluster.map(|it| (it.required.0, it.in_use.0)), Some((7, 6)));
        assert_eq!(Hello::payload(&hello.encode()), Ok(&payload[..]));
        assert_eq!(hello.encode()[..6], *b"TWhi\x06\0");
    }

    #[tokio::test]
    async fn tls_trusts_only_the_keys_of_its_own_secrets() {
        assert!(tls_connects(&["one"], &["one"]).await);
        assert!(!tls_connects(&["one"], &["two"]).await);
        assert!(tls_connects(&["one", "two"], &["two", "one"]).await);
        assert!(tls_connects(&["two", "one"], &["two"]).await);
    }
}
