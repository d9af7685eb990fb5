//! A process's links: dials them, accepts them and writes them out.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::RwLock;
use tidewell_core::NodeName;
use tidewell_executor::Executor;
use tidewell_wire::fleet::{NodeInfo, Role};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::SetOnce;
use tokio::time::timeout;

use crate::handshake::{Handshaker, Identity};
use crate::link::{Flusher, Target};
use crate::path::{Bearings, Connector, Opened};
use crate::{Atlas, Link, Router};

/// Until this long after a failed dial, messages to its address fail at once.
const REDIAL_AFTER: Duration = Duration::from_millis(20);
/// How long messages wait in a link that is opening.
const OPENING_WAIT_MAX: Duration = Duration::from_secs(3);
const HANDSHAKE_TIME_MAX: Duration = Duration::from_secs(30);

type Addressee = (Option<NodeName>, Option<Role>);

#[derive(Clone)]
pub struct Network(Arc<Shared>);

struct Shared {
    connector: Arc<Connector>,
    router: SetOnce<Router>,
    /// By whom each is meant for, and then by its address.
    dialed: RwLock<HashMap<Addressee, HashMap<String, Link>>>,
    flusher: Arc<Flusher>,
}

impl Network {
    /// Runs on the current runtime. Links carry nothing until [`Network::route`] is called.
    pub fn new(identity: Identity) -> Self {
        Self::on(Executor::tokio(), identity)
    }

    /// Reads, handles and writes messages on `executor`.
    pub fn on(executor: Executor, identity: Identity) -> Self {
        Self::start(executor, identity, Arc::default())
    }

    /// Another network of the same process, with links of its own.
    pub fn sibling(&self, executor: Executor) -> Self {
        Self::start(executor, self.identity().clone(), self.0.connector.bearings.clone())
    }

    /// Lets this network and its siblings take detours, and be go-betweens for others.
    pub fn steer_by(&self, atlas: impl Atlas + 'static) {
        assert!(self.0.connector.bearings.atlas.set(Box::new(atlas)).is_ok(), "a network has one atlas");
    }

    fn start(executor: Executor, identity: Identity, bearings: Arc<Bearings>) -> Self {
        let flusher = Flusher::start(executor, identity.keys.role());
        Self(Arc::new(Shared {
            connector: Connector::new(Handshaker::new(identity, flusher.executor.clone()), bearings),
            router: SetOnce::new(),
            dialed: RwLock::default(),
            flusher,
        }))
    }

    pub fn executor(&self) -> &Executor {
        &self.0.flusher.executor
    }

    pub fn identity(&self) -> &Identity {
        &self.0.connector.handshaker.identity
    }

    /// Sets the handlers for everything that arrives, once.
    pub fn route(&self, router: Router) {
        assert!(self.0.router.set(router).is_ok(), "a network has one router");
    }

    /// Accepts links for the rest of the process's life.
    pub fn listen(&self, listener: TcpListener) {
        let network = self.clone();
        tokio::spawn(async move {
            loop {
                match listener.accept().await {
                    Ok((socket, _)) => {
                        let network = network.clone();
                        network.executor().clone().spawn(async move {
                            let accept = Box::pin(
                                network.0.connector.accept(socket, |to| network.link_to_whoever_has(to)),
                            );
                            if let Some(opened) = within(HANDSHAKE_TIME_MAX, accept).await.transpose() {
                                network.run(Link::new(None, network.0.flusher.clone()), opened).await;
                            }
                        });
                    }
                    Err(error) => {
                        tracing::warn!(%error, "can't accept a connection");
                        tokio::time::sleep(REDIAL_AFTER).await;
                    }
                }
            }
        });
    }

    /// The link to a node, dialed if need be. Messages wait in it while it opens, and fail unsent if another node answers.
    pub fn link(&self, name: &NodeName, role: Role, address: &str) -> Link {
        self.link_for((Some(name.clone()), Some(role)), address)
    }

    pub fn link_to(&self, node: &NodeInfo) -> Link {
        self.link(&node.name, node.role, &node.address)
    }

    /// For an address that comes with no name, as in `--catalog`. The link ends once the address leads to another process.
    pub fn link_to_member(&self, address: &str) -> Link {
        self.link_for((None, Some(Role::Catalog)), address)
    }

    /// The same for a node of any role, whose answers therefore deserve no trust.
    pub fn link_to_whoever_has(&self, address: &str) -> Link {
        self.link_for((None, None), address)
    }

    fn link_for(&self, addressee: Addressee, address: &str) -> Link {
        let current = |link: &&Link| match link.closed_at() {
            None => true,
            Some(at) => link.peer().is_none() && at.elapsed() < REDIAL_AFTER,
        };
        if let Some(link) =
            self.0.dialed.read().get(&addressee).and_then(|links| links.get(address)).filter(current)
        {
            return link.clone();
        }
        let mut dialed = self.0.dialed.write();
        let dialed = dialed.entry(addressee.clone()).or_default();
        if let Some(link) = dialed.get(address).filter(current) {
            return link.clone();
        }
        let (node, role) = addressee;
        let target = Target { node, role, address: address.to_owned() };
        let link = Link::new(Some(target.clone()), self.0.flusher.clone());
        dialed.insert(address.to_owned(), link.clone());
        let (network, new) = (self.clone(), link.clone());
        self.executor().spawn(async move { network.dial(new, target).await });
        link
    }

    /// The latest link to each node and address that has been dialed.
    pub fn dialed_links(&self) -> Vec<Link> {
        self.0.dialed.read().values().flat_map(HashMap::values).cloned().collect()
    }

    /// A link that is already broken, for a node whose address isn't known.
    pub fn unreachable(&self) -> Link {
        let link = Link::new(None, self.0.flusher.clone());
        link.close(&io::ErrorKind::HostUnreachable.into());
        link
    }

    /// Runs `send`, then writes what it queued from this thread, which saves waking another.
    pub fn flush_after<T>(&self, send: impl FnOnce() -> T) -> T {
        self.0.flusher.flush_after(send)
    }

    /// A peer that has taken the connection and is slow to greet is busy, and dialing again would only add to its work.
    /// So the messages that have waited fail with their link, and a new link takes over the same handshake.
    async fn dial(&self, mut link: Link, target: Target) {
        let socket = within(OPENING_WAIT_MAX, TcpStream::connect(&target.address));
        let mut handshake = Box::pin(within(HANDSHAKE_TIME_MAX, self.0.connector.dial(&target, socket)));
        loop {
            match timeout(OPENING_WAIT_MAX, &mut handshake).await {
                Ok(opened) => {
                    drop(handshake);
                    return self.run(link, opened).await;
                }
                Err(late) => {
                    let next = Link::new(Some(target.clone()), self.0.flusher.clone());
                    let Target { node, role, address } = target.clone();
                    self.0.dialed.write().entry((node, role)).or_default().insert(address, next.clone());
                    self.run(std::mem::replace(&mut link, next), Err(late.into())).await;
                }
            }
        }
    }

    async fn run(&self, link: Link, opened: io::Result<Opened>) {
        let router = self.0.router.wait().await;
        match opened {
            Ok(Opened { ends, watch }) => {
                if let Some((watch, way)) = watch {
                    link.set_way(way);
                    tokio::spawn(watch.keep(link.clone()));
                }
                link.run(ends, router).await;
            }
            Err(error) => {
                if error.kind() == io::ErrorKind::Other {
                    tracing::warn!(address = link.dialed(), %error, "a handshake failed");
                }
                link.close(&error);
            }
        }
        router.on_close.iter().for_each(|hook| hook(&link));
    }
}

async fn within<T>(limit: Duration, work: impl Future<Output = io::Result<T>>) -> io::Result<T> {
    timeout(limit, work).await?
}

#[cfg(test)]
mod tests {
    use tidewell_core::Incarnation;
    use tidewell_wire::Ping;
    use tidewell_wire::row::Process;

    use super::*;

    struct Through(String);

    impl Atlas for Through {
        fn go_betweens(&self, _: &str) -> Vec<String> {
            vec![self.0.clone()]
        }

        fn has_node_at(&self, _: &str) -> bool {
            true
        }
    }

    async fn node(go_between: &str) -> (Network, String) {
        let process = Process { node: "node".into(), incarnation: Incarnation::random() };
        let network = Network::new(Identity::new(process, "secret"));
        network.route(Router::new().call(|Ping| async { Incarnation(0) }));
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        network.steer_by(Through(go_between.into()));
        network.listen(listener);
        (network, address)
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn a_dial_that_the_network_turns_back_takes_a_detour() {
        let ((_, server), (_, go_between)) = (node("").await, node("").await);
        let (client, _) = node(&go_between).await;
        let server = Target { node: Some("node".into()), role: None, address: server };
        let dial =
            async |error: io::ErrorKind| client.0.connector.dial(&server, async { Err(error.into()) }).await;
        let detoured = async {
            while dial(io::ErrorKind::HostUnreachable).await.is_err() {
                tokio::task::yield_now().await
            }
        };
        timeout(Duration::from_secs(30), detoured).await.unwrap();
        assert!(dial(io::ErrorKind::ConnectionRefused).await.is_err());
    }
}
