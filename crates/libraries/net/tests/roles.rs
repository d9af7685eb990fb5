//! A link carries calls only to the role that it was dialed for, whatever name its peer gives.

use std::net::SocketAddr;
use std::time::Duration;

use tidewell_core::Incarnation;
use tidewell_net::{Atlas, CallError, Identity, Keys, Network, Router};
use tidewell_wire::Ping;
use tidewell_wire::fleet::Role;
use tidewell_wire::row::Process;
use tokio::net::TcpListener;
use tokio::sync::watch;
use tokio::task::yield_now;
use tokio::time::timeout;

/// Every one claims to be the same process. Its answer to a ping tells its role.
fn network(role: Role) -> Network {
    let process = Process { node: "node".into(), incarnation: Incarnation(1) };
    let keys = Keys { secrets: Vec::new(), ..Keys::of_secrets(&["secret"], Some(role)) };
    let network = Network::new(Identity { keys, ..Identity::new(process, "") });
    network.route(Router::new().call(move |Ping| async move { Incarnation(role as u64) }));
    network
}

async fn serve(network: Network) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    network.listen(listener);
    address
}

struct Through(Vec<String>);

impl Atlas for Through {
    fn go_betweens(&self, _: &str) -> Vec<String> {
        self.0.clone()
    }

    fn has_node_at(&self, _: &str) -> bool {
        true
    }
}

#[tokio::test]
async fn a_link_opens_only_to_the_role_that_it_is_meant_for() {
    let (gateway, name) = (network(Role::Gateway), "node".into());
    let address = serve(network(Role::Log)).await.to_string();
    let answer = Ok(Incarnation(Role::Log as u64));
    assert_eq!(gateway.link(&name, Role::Log, &address).call(&Ping).await, answer);
    assert_eq!(gateway.link_to_whoever_has(&address).call(&Ping).await, answer);
    assert_eq!(gateway.link(&name, Role::Compute, &address).call(&Ping).await, Err(CallError::NotSent));
    assert_eq!(gateway.link_to_member(&address).call(&Ping).await, Err(CallError::NotSent));
}

#[tokio::test]
async fn a_link_never_moves_to_a_node_of_another_role() {
    let (compute, log) = (serve(network(Role::Compute)).await, serve(network(Role::Log)).await);
    let relay = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = relay.local_addr().unwrap().to_string();
    let (cut, is_cut) = watch::channel(false);
    // The first connection leads to the compute until it is cut, and all later ones to the log node.
    tokio::spawn(async move {
        for number in 0.. {
            let (socket, is_cut) = (relay.accept().await.unwrap().0, is_cut.clone());
            let hold = move |_, _| {
                let mut is_cut = is_cut.clone();
                async move { drop(is_cut.wait_for(|is_cut| number > 0 || !is_cut).await) }
            };
            tokio::spawn(tidewell_relay::carry(socket, if number == 0 { compute } else { log }, 1, hold));
        }
    });
    let (gateway, go_between) = (network(Role::Gateway), network(Role::Page));
    go_between.steer_by(Through(Vec::new()));
    let link = gateway.link(&"node".into(), Role::Compute, &address);
    assert_eq!(link.call(&Ping).await, Ok(Incarnation(Role::Compute as u64)));

    gateway.steer_by(Through(vec![serve(go_between).await.to_string()]));
    cut.send_replace(true);
    // An honest log node hangs up on a link that it doesn't know, so a move would show only until then.
    let moved = async {
        while link.detour().is_none() {
            yield_now().await;
        }
    };
    tokio::select! {
        answer = timeout(Duration::from_secs(60), link.call(&Ping)) => assert_eq!(answer, Ok(Err(CallError::Lost))),
        () = moved => panic!("the link has moved"),
    }
}

#[tokio::test]
async fn a_call_at_leisure_to_the_catalog_goes_with_the_next_message_or_in_its_own_time() {
    let link = network(Role::Page).link_to_member(&serve(network(Role::Catalog)).await.to_string());
    link.call(&Ping).await.unwrap();
    let held = link.call_within(Duration::from_secs(3600), &Ping);
    for _ in 0..100 {
        yield_now().await;
    }
    assert!(link.queued_bytes() > 0);
    let (held, urgent) = tokio::join!(held, link.call(&Ping));
    assert_eq!(held, urgent);
    assert_eq!(link.call_within(Duration::from_millis(5), &Ping).await, urgent);
    let crowd = futures::future::join_all((0..500).map(|_| link.call(&Ping))).await;
    assert_eq!(crowd, [urgent; 500]);
}
