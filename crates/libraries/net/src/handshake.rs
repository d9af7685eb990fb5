//! Opens a connection: TLS if it leaves the machine, then proof from each end of its role in the cluster.
//!
//! The dialer sends one byte that says whether TLS follows. Every node has the same TLS key, so there are no
//! certificates to hand out. Each end then sends a hello with a fresh nonce and its role, and signs both hellos and the
//! TLS session with [its role's key](crate::Keys). If either names no role, both prove that they know the secret itself.
//! A hello also says which versions its sender can run, and each end refuses a peer that its cluster has no place for.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use rustls::pki_types::{PrivatePkcs8KeyDer, ServerName};
use serde::{Deserialize, Serialize};
use tidewell_core::Format;
use tidewell_executor::Executor;
use tidewell_wire::fleet::Role;
use tidewell_wire::row::Process;
use tidewell_wire::version::Versions;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, Join};
use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

use crate::keys::{Accepted, Keys};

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
    pub keys: Keys,
    /// Skips TLS even between machines.
    pub plaintext: bool,
    /// Rises with the cluster's version.
    pub versions: watch::Sender<Versions>,
    /// Whether a caller of this role must wait until the process knows that version.
    pub waits_for_version: fn(Role) -> bool,
}

impl Identity {
    /// A tool of this release, which has no role and no folder, and encrypts between machines.
    pub fn new(process: Process, secret: &str) -> Self {
        let keys = Keys::of_secrets(&[secret], None);
        Self {
            process,
            keys,
            plaintext: false,
            versions: watch::Sender::default(),
            waits_for_version: |_| false,
        }
    }
}

/// What a handshake has shown of the other end.
pub struct Peer {
    /// It is the peer's own word. Only the role is proved.
    pub process: Process,
    /// Absent if it has proved that it knows the secret itself.
    pub role: Option<Role>,
}

/// A connection whose ends have yet to greet.
struct Channel {
    reader: Reader,
    writer: Writer,
    /// The same at both ends of one TLS session, and at no other's. Zeros without TLS.
    session: [u8; 32],
}

impl Channel {
    fn plain((reader, writer): (Reader, Writer)) -> Self {
        Self { reader, writer, session: [0; 32] }
    }

    fn encrypted(
        stream: TlsStream<impl AsyncRead + AsyncWrite + Send + Unpin + 'static>,
    ) -> io::Result<Self> {
        const LABEL: &[u8] = b"EXPORTER-tidewell-node";
        let session = match &stream {
            TlsStream::Client(stream) => stream.get_ref().1.export_keying_material([0; 32], LABEL, None),
            TlsStream::Server(stream) => stream.get_ref().1.export_keying_material([0; 32], LABEL, None),
        };
        let (reader, writer) = tokio::io::split(stream);
        Ok(Self {
            reader: Box::new(reader),
            writer: Box::new(writer),
            session: session.map_err(io::Error::other)?,
        })
    }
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

/// A release that knows no roles reads this as the [`Hello`] alone.
#[derive(Serialize, Deserialize)]
struct HelloAs(Hello, Role);

impl Format for HelloAs {
    const NAME: &'static str = Hello::NAME;
    const MAGIC: [u8; 4] = Hello::MAGIC;
    const VERSION: u16 = Hello::VERSION;
}

pub struct Handshaker {
    pub identity: Identity,
    executor: Executor,
    connector: TlsConnector,
    acceptor: TlsAcceptor,
}

impl Handshaker {
    pub fn new(identity: Identity, executor: Executor) -> Self {
        let (connector, acceptor) = tls(&identity.keys.accepted).expect("any seed makes a valid key");
        Self { identity, executor, connector, acceptor }
    }

    pub async fn dial(&self, socket: TcpStream) -> io::Result<(Peer, Reader, Writer)> {
        let socket = self.executor.adopt(tune(socket)?)?;
        self.open(self.needs_tls(&socket)?, socket, split_plain).await
    }

    /// The same on a connection that a go-between passes on, perhaps to another machine.
    pub async fn dial_through(&self, reader: Reader, writer: Writer) -> io::Result<(Peer, Reader, Writer)> {
        self.open(!self.identity.plaintext, tokio::io::join(reader, writer), Join::into_inner).await
    }

    async fn open<S: AsyncRead + AsyncWrite + Send + Unpin + 'static>(
        &self,
        encrypt: bool,
        mut socket: S,
        split_plain: fn(S) -> (Reader, Writer),
    ) -> io::Result<(Peer, Reader, Writer)> {
        socket.write_u8(encrypt.into()).await?;
        socket.flush().await?;
        let channel = if encrypt {
            let name = ServerName::try_from(TLS_NAME).map_err(io::Error::other)?;
            Channel::encrypted(self.connector.connect(name, socket).await.map_err(explain)?.into())?
        } else {
            Channel::plain(split_plain(socket))
        };
        self.greet(channel, b"dialer", b"acceptor").await
    }

    pub async fn accept(&self, socket: TcpStream) -> io::Result<(Peer, Reader, Writer)> {
        let mut socket = self.executor.adopt(tune(socket)?)?;
        let channel = match socket.read_u8().await? {
            1 => Channel::encrypted(self.acceptor.accept(socket).await.map_err(explain)?.into())?,
            0 if !self.needs_tls(&socket)? => Channel::plain(split_plain(socket)),
            _ => return Err(io::Error::other("the peer is not a node, or it doesn't encrypt")),
        };
        self.greet(channel, b"acceptor", b"dialer").await
    }

    fn needs_tls(&self, socket: &TcpStream) -> io::Result<bool> {
        Ok(!self.identity.plaintext && !socket.peer_addr()?.ip().is_loopback())
    }

    async fn greet(
        &self,
        Channel { mut reader, mut writer, session }: Channel,
        my_side: &[u8],
        their_side: &[u8],
    ) -> io::Result<(Peer, Reader, Writer)> {
        let (versions, keys) = (*self.identity.versions.borrow(), &self.identity.keys);
        let mine = Hello { process: self.identity.process.clone(), nonce: rand::random(), versions };
        let mine = match keys.role() {
            Some(role) => HelloAs(mine, role).encode(),
            None => mine.encode(),
        };
        writer.write_all(&[&(mine.len() as u16).to_be_bytes()[..], &mine].concat()).await?;
        writer.flush().await?;
        let mut theirs = vec![0; reader.read_u16().await?.into()];
        reader.read_exact(&mut theirs).await?;
        let hello = Hello::decode(&theirs).map_err(io::Error::other)?;
        let role =
            HelloAs::decode(&theirs).ok().filter(|_| keys.role().is_some()).map(|HelloAs(_, role)| role);
        if my_side == b"acceptor" && role.is_some_and(self.identity.waits_for_version) {
            _ = self.identity.versions.subscribe().wait_for(|it| it.cluster.is_some()).await;
        }

        let proof = match role {
            Some(_) => keys.prove_role(&[my_side, &mine, &theirs, &session]),
            None => keys.prove_secret(&[my_side, &mine, &theirs]),
        };
        let mut proof = proof.ok_or_else(|| {
            io::Error::other(format!(
                "{} names no role, as a node of 0.3.0 doesn't, and this node holds only its role's credentials. \
                 Upgrade every node before you give any its role's file",
                hello.process.node
            ))
        })?;
        writer.write_all(&proof).await?;
        writer.flush().await?;
        reader.read_exact(&mut proof).await?;
        let is_proved = match role {
            Some(role) => keys.is_proof_of_role(role, &[their_side, &theirs, &mine, &session], &proof),
            None => keys.is_proof_of_secret(&[their_side, &theirs, &mine], &proof),
        };
        if !is_proved {
            return Err(io::Error::other("the peer has other credentials"));
        }
        let refusal = |node, misfit| io::Error::other(format!("{node} can't take part: {misfit}"));
        versions.fit_beside(&hello.versions).map_err(|it| refusal(&self.identity.process.node, it))?;
        hello.versions.fit_beside(&versions).map_err(|it| refusal(&hello.process.node, it))?;
        Ok((Peer { process: hello.process, role }, reader, writer))
    }
}

/// The certificate comes from the secret, so a wrong secret already fails in TLS.
fn explain(error: io::Error) -> io::Error {
    match error.kind() {
        io::ErrorKind::InvalidData => io::Error::other(format!("the peer has other credentials: {error}")),
        _ => error,
    }
}

fn certify(secret: &Accepted) -> Result<(rcgen::Certificate, PrivatePkcs8KeyDer<'static>), rcgen::Error> {
    let key = PrivatePkcs8KeyDer::from([&ED25519_PREFIX[..], &secret.tls_key].concat());
    let pair = rcgen::KeyPair::from_pkcs8_der_and_sign_algo(&key, &rcgen::PKCS_ED25519)?;
    Ok((rcgen::CertificateParams::new([TLS_NAME.to_owned()])?.self_signed(&pair)?, key))
}

fn tls(secrets: &[Accepted]) -> Result<(TlsConnector, TlsAcceptor), Box<dyn std::error::Error>> {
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

#[cfg(test)]
mod tests {
    use super::*;

    async fn tls_connects(client: &[&str], server: &[&str]) -> bool {
        let tls = |secrets: &[&str]| tls(&Keys::of_secrets(secrets, None).accepted);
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

    fn node(secrets: &[&str], role: Role, change: impl FnOnce(&mut Keys)) -> Handshaker {
        let process = Process { node: "n".into(), incarnation: tidewell_core::Incarnation(1) };
        let mut keys = Keys::of_secrets(secrets, Some(role));
        change(&mut keys);
        Handshaker::new(Identity { keys, ..Identity::new(process, "") }, Executor::tokio())
    }

    fn own_file(keys: &mut Keys) {
        keys.secrets.clear();
    }

    /// The role that each end finds the other to have. Their TLS sessions differ if somebody sits between them.
    async fn meet(ends: [&Handshaker; 2], sessions: [u8; 2]) -> [Option<Option<Role>>; 2] {
        let channel = |end, session| {
            let (reader, writer) = tokio::io::split(end);
            Channel { reader: Box::new(reader), writer: Box::new(writer), session: [session; 32] }
        };
        let (near, far) = tokio::io::duplex(1 << 16);
        let met = tokio::join!(
            ends[0].greet(channel(near, sessions[0]), b"dialer", b"acceptor"),
            ends[1].greet(channel(far, sessions[1]), b"acceptor", b"dialer")
        );
        [met.0, met.1].map(|end| Some(end.ok()?.0.role))
    }

    #[tokio::test]
    async fn a_roles_key_proves_that_role_and_no_other() {
        for (role, claimed) in Role::ALL.into_iter().flat_map(|role| Role::ALL.map(|claimed| (role, claimed)))
        {
            let claimant = node(&["one"], role, |keys| {
                own_file(keys);
                keys.own.as_mut().unwrap().0 = claimed;
            });
            let [_, found] = meet([&claimant, &node(&["one"], Role::Catalog, own_file)], [1, 1]).await;
            assert_eq!(found, (role == claimed).then_some(Some(role)), "{role:?} as {claimed:?}");
        }
    }

    #[tokio::test]
    async fn a_proof_of_a_role_is_good_for_one_session_and_for_accepted_secrets() {
        let gateway = node(&["one", "two"], Role::Gateway, own_file);
        let compute = node(&["two", "one"], Role::Compute, own_file);
        assert_eq!(
            meet([&gateway, &compute], [1, 1]).await,
            [Some(Some(Role::Compute)), Some(Some(Role::Gateway))]
        );
        assert_eq!(meet([&gateway, &compute], [1, 2]).await, [None, None]);
        assert_eq!(meet([&gateway, &node(&["two"], Role::Compute, own_file)], [1, 1]).await[1], None);
    }

    #[tokio::test]
    async fn only_a_node_that_holds_the_secret_takes_a_peer_without_a_role() {
        let older = node(&["one"], Role::Log, |keys| keys.own = None);
        assert_eq!(meet([&older, &node(&["one"], Role::Compute, |_| ())], [1, 1]).await, [Some(None); 2]);
        assert_eq!(meet([&older, &node(&["one"], Role::Compute, own_file)], [1, 1]).await, [None, None]);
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
