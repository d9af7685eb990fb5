//! Links that go round a cut.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::SeqCst};
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidewell_core::Incarnation;
use tidewell_net::{Atlas, CallError, Identity, Link, Network, Router};
use tidewell_relay::Way;
use tidewell_wire::callers::{Callers, Role};
use tidewell_wire::row::Process;
use tidewell_wire::{Call, Ping};
use tokio::net::TcpListener;
use tokio::sync::{Semaphore, watch};
use tokio::time::{sleep, timeout};

const PATIENCE: Duration = Duration::from_secs(60);

/// Answered with how many the server has run before.
#[derive(Serialize, Deserialize)]
struct Count(Bytes);

impl Call for Count {
    const METHOD: u16 = 0xff00;
    const CALLERS: Callers = Callers::ANY;
    type Reply = (u32, Bytes);
}

/// Answered when the test lets it.
#[derive(Serialize, Deserialize)]
struct Wait;

impl Call for Wait {
    const METHOD: u16 = 0xff01;
    const CALLERS: Callers = Callers::ANY;
    type Reply = ();
}

struct Known(Vec<String>);

impl Atlas for Known {
    fn go_betweens(&self, address: &str) -> Vec<String> {
        self.0.iter().filter(|other| *other != address).cloned().collect()
    }

    fn has_node_at(&self, address: &str) -> bool {
        self.0.iter().any(|other| other == address)
    }
}

fn network(router: Router) -> Network {
    let process = Process { node: "node".into(), incarnation: Incarnation::random() };
    let network = Network::new(Identity::new(process, "secret"));
    network.route(router.call(|Ping| async { Incarnation(0) }));
    network
}

async fn listen() -> (TcpListener, SocketAddr) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    (listener, address)
}

/// A client, a server behind a relay, and a go-between.
struct Scene {
    client: Network,
    server: String,
    go_between: String,
    /// Which ways the client's own connections are cut.
    cut: watch::Sender<Vec<Way>>,
    release: Arc<Semaphore>,
}

impl Scene {
    async fn new(go_between_knows_server: bool) -> Self {
        let (runs, release) = (AtomicU32::new(0), Arc::new(Semaphore::new(0)));
        let released = release.clone();
        let router = Router::new()
            .call(move |Count(bytes)| std::future::ready((runs.fetch_add(1, SeqCst), bytes)))
            .call(move |Wait| futures::FutureExt::map(released.clone().acquire_owned(), drop));
        let ((listener, target), (relay, server)) = (listen().await, listen().await);
        network(router).listen(listener);

        let ((listener, go_between), third) = (listen().await, network(Router::new()));
        third.steer_by(Known(if go_between_knows_server { vec![server.to_string()] } else { Vec::new() }));
        third.listen(listener);

        // Only the client's connections are cut. It speaks plainly, as loopback allows, and nobody else does but the
        // go-between's own link, which is the first.
        let cut = watch::Sender::<Vec<Way>>::default();
        let rules = cut.clone();
        tokio::spawn(async move {
            for number in 0.. {
                let (socket, rules) = (relay.accept().await.unwrap().0, rules.clone());
                tokio::spawn(async move {
                    let mut first = [0];
                    socket.peek(&mut first).await?;
                    let hold = |way, _| {
                        let (mut rules, is_clients) = (rules.subscribe(), number > 0 && first == [0]);
                        async move { drop(rules.wait_for(|cut| !(is_clients && cut.contains(&way))).await) }
                    };
                    tidewell_relay::carry(socket, target, 1, hold).await
                });
            }
        });
        third.link_to_whoever_has(&server.to_string()).call(&Ping).await.unwrap();

        let client = network(Router::new());
        client.steer_by(Known(vec![go_between.to_string()]));
        Self { client, server: server.to_string(), go_between: go_between.to_string(), cut, release }
    }

    fn link(&self) -> Link {
        self.client.link(&"node".into(), Role::Compute, &self.server)
    }

    async fn until_detour_is(&self, link: &Link, detour: Option<&String>) {
        let moved = async {
            while link.detour().as_ref() != detour {
                sleep(Duration::from_millis(10)).await;
            }
        };
        timeout(PATIENCE, moved).await.expect("the link moves");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn every_call_runs_once_through_a_cut_and_its_healing() {
    for ways in [vec![Way::ToTarget, Way::Back], vec![Way::ToTarget], vec![Way::Back]] {
        let scene = Scene::new(true).await;
        let link = scene.link();
        link.call(&Ping).await.unwrap();
        let calls = async {
            for number in 0.. {
                let bytes = Bytes::from(vec![number as u8; if number % 50 == 7 { 300_000 } else { 100 }]);
                assert_eq!(link.call(&Count(bytes.clone())).await, Ok((number, bytes)));
            }
        };
        let faults = async {
            sleep(Duration::from_millis(50)).await;
            scene.cut.send_replace(ways);
            scene.until_detour_is(&link, Some(&scene.go_between)).await;
            sleep(Duration::from_millis(200)).await;
            scene.cut.send_replace(Vec::new());
            scene.until_detour_is(&link, None).await;
            sleep(Duration::from_millis(200)).await;
        };
        tokio::select! {
            () = calls => {}
            () = faults => {}
        }
        timeout(PATIENCE, link.call(&Ping)).await.unwrap().unwrap();
    }
}

/// A link shares, splits and copies messages by their sizes. The direct way is plain, and the detour has TLS.
#[tokio::test(flavor = "multi_thread")]
async fn messages_of_every_size_arrive_whole_while_a_link_moves() {
    let scene = Scene::new(true).await;
    let link = scene.link();
    let bytes = Bytes::from_iter((0..2 << 20).map(|n| (n % 251) as u8));
    let sizes = [8, 16 << 10, 128 << 10, 1 << 20].into_iter().flat_map(|limit| limit - 6..limit);
    let messages: Vec<_> = sizes.enumerate().map(|(start, size)| bytes.slice(start..start + size)).collect();
    let mut runs = Vec::new();
    for (ways, detour) in
        [(vec![], None), (vec![Way::ToTarget, Way::Back], Some(&scene.go_between)), (vec![], None)]
    {
        let mut has_moved = false;
        while !has_moved {
            has_moved = link.detour().as_ref() == detour;
            let replies: Vec<_> = messages.iter().map(|it| link.call(&Count(it.clone()))).collect();
            for (reply, message) in replies.into_iter().zip(&messages) {
                let (run, echo) = timeout(PATIENCE, reply).await.unwrap().unwrap();
                assert!(echo == message, "a message of {} bytes has changed", message.len());
                runs.push(run);
                scene.cut.send_replace(ways.clone());
            }
        }
    }
    runs.sort_unstable();
    assert!(runs.iter().copied().eq(0..runs.len() as u32));
}

#[tokio::test]
async fn a_link_opens_while_its_way_is_cut() {
    let scene = Scene::new(true).await;
    scene.cut.send_replace(vec![Way::ToTarget, Way::Back]);
    let answered = async { while scene.link().call(&Ping).await.is_err() {} };
    timeout(PATIENCE, answered).await.unwrap();
    scene.until_detour_is(&scene.link(), Some(&scene.go_between)).await;
}

#[tokio::test]
async fn a_late_answer_moves_nothing_but_a_lost_one_does() {
    let scene = Scene::new(true).await;
    let link = scene.link();
    let reply = link.call(&Wait);
    sleep(Duration::from_secs(1)).await;
    scene.until_detour_is(&link, None).await;

    scene.cut.send_replace(vec![Way::Back]);
    scene.release.add_permits(1);
    assert_eq!(timeout(PATIENCE, reply).await.unwrap(), Ok(()));
}

#[tokio::test]
async fn a_go_between_connects_only_to_nodes_that_it_knows() {
    let scene = Scene::new(false).await;
    scene.cut.send_replace(vec![Way::ToTarget]);
    assert_eq!(scene.link().call(&Ping).await, Err(CallError::NotSent));
}

#[tokio::test]
async fn searches_for_nodes_that_have_stopped_leave_room_for_a_cut() {
    let scene = Scene::new(true).await;
    let link = scene.link();
    link.call(&Ping).await.unwrap();
    let stopped = futures::future::join_all((0..60).map(|_| listen())).await;
    let search = async {
        loop {
            stopped.iter().for_each(|(_, address)| {
                drop(scene.client.link(&"node".into(), Role::Compute, &address.to_string()))
            });
            sleep(Duration::from_millis(100)).await;
        }
    };
    let cut = async {
        sleep(Duration::from_secs(1)).await;
        scene.cut.send_replace(vec![Way::ToTarget, Way::Back]);
        // The shared budget gets its next try only after this.
        timeout(Duration::from_secs(6), link.call(&Ping)).await.expect("the link moves").unwrap();
    };
    tokio::select! {
        _ = search => {}
        () = cut => {}
    }
}
