use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidewell_core::Incarnation;
use tidewell_net::{CallError, Identity, Network, Router};
use tidewell_wire::callers::{Callers, Role};
use tidewell_wire::row::Process;
use tidewell_wire::version::{ClusterVersion, Version};
use tidewell_wire::{Call, Notice, Ping};
use tokio::net::TcpListener;

#[derive(Serialize, Deserialize)]
struct Echo(Bytes);

impl Call for Echo {
    const METHOD: u16 = 0xff00;
    const CALLERS: Callers = Callers::ANY;
    type Reply = Bytes;
}

#[derive(Serialize, Deserialize)]
struct Numbered(u64, u32, Bytes);

impl Notice for Numbered {
    const METHOD: u16 = 0xff01;
    const CALLERS: Callers = Callers::ANY;

    fn flow(&self) -> u64 {
        self.0
    }
}

fn network(secret: &str, router: Router) -> Network {
    named("node", secret, router)
}

fn named(name: &str, secret: &str, router: Router) -> Network {
    let process = Process { node: name.into(), incarnation: Incarnation::random() };
    let network = Network::new(Identity::new(process, secret));
    network.route(router);
    network
}

async fn server(router: Router) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    network("secret", router).listen(listener);
    address
}

fn echo() -> Router {
    Router::new().call(|Echo(bytes)| async { bytes })
}

#[tokio::test(flavor = "multi_thread")]
async fn concurrent_calls_of_every_size_get_their_own_replies() {
    let link = network("secret", Router::new()).link(&"node".into(), Role::Compute, &server(echo()).await);
    let calls = (0..400usize).map(|i| {
        let (link, bytes) = (link.clone(), Bytes::from(vec![i as u8; i.pow(3) / 50]));
        tokio::spawn(async move { assert_eq!(link.call(&Echo(bytes.clone())).await.unwrap(), bytes) })
    });
    futures::future::try_join_all(calls).await.unwrap();
}

#[tokio::test]
async fn a_flow_keeps_its_order_while_others_overtake_a_large_notice() {
    let (sender, mut received) = tokio::sync::mpsc::unbounded_channel();
    let address = server(Router::new().notice(move |Numbered(_, n, _), _| sender.send(n).unwrap())).await;
    let link = network("secret", Router::new()).link(&"node".into(), Role::Compute, &address);
    link.notify(&Numbered(1, 0, vec![0; 4 << 20].into()));
    link.notify(&Numbered(1, 1, Bytes::new()));
    link.notify(&Numbered(2, 2, Bytes::new()));
    for expected in [2, 0, 1] {
        assert_eq!(received.recv().await, Some(expected));
    }
}

#[tokio::test]
async fn a_call_that_cannot_have_run_says_so() {
    let address = server(echo()).await;
    let stranger = network("another secret", Router::new());
    assert_eq!(
        stranger.link(&"node".into(), Role::Compute, &address).call(&Echo(Bytes::new())).await,
        Err(CallError::NotSent)
    );

    let member = network("secret", Router::new());
    assert_eq!(
        member.link(&"node".into(), Role::Compute, &address).call(&Ping).await,
        Err(CallError::Unsupported)
    );
    let unlistened = tokio::net::TcpSocket::new_v4().unwrap();
    unlistened.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let address = unlistened.local_addr().unwrap().to_string();
    assert_eq!(
        member.link(&"node".into(), Role::Compute, &address).call(&Ping).await,
        Err(CallError::Refused)
    );
}

#[tokio::test]
async fn a_call_that_cannot_be_read_fails_alone() {
    #[derive(Serialize, Deserialize)]
    struct CutEcho(u8);

    impl Call for CutEcho {
        const METHOD: u16 = Echo::METHOD;
        const CALLERS: Callers = Callers::ANY;
        type Reply = Bytes;
    }

    let link = network("secret", Router::new()).link(&"node".into(), Role::Compute, &server(echo()).await);
    assert_eq!(link.call(&CutEcho(9)).await, Err(CallError::Unsupported));
    assert_eq!(link.call(&Echo("whole".into())).await.unwrap(), "whole");
}

#[tokio::test]
async fn a_newer_release_meets_an_older_one_until_its_cluster_requires_more() {
    let (address, next) = (server(echo()).await, Version(Version::NEWEST.0 + 1));
    let call = async |required| {
        let newer = network("secret", Router::new());
        let cluster = Some(ClusterVersion { required, in_use: Version::NEWEST });
        newer.identity().versions.send_modify(|it| (it.newest, it.cluster) = (next, cluster));
        newer.link(&"node".into(), Role::Compute, &address).call(&Echo("hello".into())).await
    };
    assert_eq!(call(Version::NEWEST).await, Ok("hello".into()));
    assert_eq!(call(next).await, Err(CallError::NotSent));
}

#[derive(Serialize, Deserialize)]
struct Zeros(usize);

impl Call for Zeros {
    const METHOD: u16 = 0xff02;
    const CALLERS: Callers = Callers::ANY;
    type Reply = Bytes;
}

#[tokio::test]
async fn a_message_that_is_too_large_fails_alone() {
    const TOO_MANY: usize = 193 << 20;
    let address = server(echo().call(|Zeros(bytes)| async move { vec![0; bytes].into() })).await;
    let link = network("secret", Router::new()).link(&"node".into(), Role::Compute, &address);
    let large = Bytes::from(vec![0; TOO_MANY]);

    assert_eq!(link.call(&Echo(large.clone())).await.err(), Some(CallError::NotSent));
    assert_eq!(link.call(&Zeros(TOO_MANY)).await.err(), Some(CallError::Lost));
    assert!(!link.notify(&Numbered(1, 0, large)));
    assert_eq!(link.call(&Zeros(1 << 20)).await.unwrap().len(), 1 << 20);
}

#[tokio::test]
async fn a_burst_of_large_calls_fails_only_those_that_find_no_room() {
    let link = network("secret", Router::new()).link(&"node".into(), Role::Compute, &server(echo()).await);
    let (small, large) = (Bytes::from("small"), Echo(vec![0; 120 << 20].into()));
    let before = link.call(&Echo(small.clone()));
    let mut burst: Vec<_> = (0..5).map(|_| link.call(&large)).collect();
    let after = link.call(&Echo(small.clone()));

    assert_eq!((before.await, after.await), (Ok(small.clone()), Ok(small)));
    assert_eq!(burst.pop().unwrap().await.err(), Some(CallError::NotSent));
}

#[tokio::test]
async fn a_streamed_call_gets_every_reply_large_or_small() {
    use futures::StreamExt;
    let router = Router::new().stream(|Echo(bytes), replies| async move {
        for length in [1, bytes.len(), 2] {
            replies.send(&bytes.slice(..length));
        }
    });
    let link = network("secret", Router::new()).link(&"node".into(), Role::Compute, &server(router).await);
    let replies = link.stream(&Echo(vec![7; 1 << 20].into())).take(3);
    let mut lengths: Vec<_> = replies.map(|reply| reply.unwrap().len()).collect().await;
    lengths.sort();
    assert_eq!(lengths, [1, 2, 1 << 20]);
    let unserved: Vec<_> = link.stream(&Ping).collect().await;
    assert_eq!(unserved, [Err(CallError::Unsupported)]);
}

#[tokio::test]
async fn a_peer_that_is_slow_to_greet_is_dialed_only_once() {
    let (busy, address) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), server(echo()).await);
    let (network, front) = (network("secret", Router::new()), busy.local_addr().unwrap().to_string());
    assert_eq!(
        network.link(&"node".into(), Role::Compute, &front).call(&Echo("early".into())).await,
        Err(CallError::NotSent)
    );

    let reply = network.link(&"node".into(), Role::Compute, &front).call(&Echo("late".into()));
    let mut first = busy.accept().await.unwrap().0;
    let mut peer = tokio::net::TcpStream::connect(address).await.unwrap();
    tokio::spawn(async move { tokio::io::copy_bidirectional(&mut first, &mut peer).await });
    assert_eq!(reply.await.unwrap(), "late");
}

/// A host's name that leads to `other` once, and then to `node`. Each answers with its name.
async fn stale_name() -> String {
    let mut targets = Vec::new();
    for name in ["other", "node"] {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        targets.push(listener.local_addr().unwrap());
        named(name, "secret", Router::new().call(move |Echo(_)| async move { name.into() })).listen(listener);
    }
    let front = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = format!("localhost:{}", front.local_addr().unwrap().port());
    tokio::spawn(async move {
        for target in [targets[0]].into_iter().chain(std::iter::repeat(targets[1])) {
            let mut near = front.accept().await.unwrap().0;
            let mut far = tokio::net::TcpStream::connect(target).await.unwrap();
            tokio::spawn(async move { tokio::io::copy_bidirectional(&mut near, &mut far).await });
        }
    });
    address
}

#[tokio::test]
async fn a_message_reaches_its_node_or_fails() {
    let (network, address) = (network("secret", Router::new()), stale_name().await);
    let ask = || network.link(&"node".into(), Role::Compute, &address).call(&Echo(Bytes::new()));
    assert_eq!(ask().await, Err(CallError::NotSent));
    while ask().await.is_err() {
        tokio::task::yield_now().await;
    }
    assert_eq!(ask().await.unwrap(), "node");
}

#[tokio::test]
async fn a_link_that_names_no_node_outlives_no_stale_answer() {
    let (network, address) = (network("secret", Router::new()), stale_name().await);
    let stale = network.link_to_whoever_has(&address);
    assert_eq!(stale.call(&Echo(Bytes::new())).await.unwrap(), "other");
    tokio::time::timeout(std::time::Duration::from_secs(60), stale.closed()).await.expect("it ends");
    assert_eq!(network.link_to_whoever_has(&address).call(&Echo(Bytes::new())).await.unwrap(), "node");
}
