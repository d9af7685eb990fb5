//! What a gateway still does for a client that has gone must wake no database, and run no request of that client's.

use serde_json::Value;
use tidewell_faults::client::Transport::{Pipeline, Socket};
use tidewell_faults::client::{Statement, Stream, Transport};
use tidewell_faults::lab::Lab;
use tidewell_faults::record::Source;
use tidewell_faults::sleep_ms;
use tokio::time::{Duration, timeout};

use crate::slow_logs::{AWAKE, SMALL, create};
use crate::{api, play_with};

fn stream(lab: &Lab, transport: Transport) -> Stream {
    Stream::new(&lab.session.client.through(0), "shop", Source::Primary, transport)
}

async fn begin(lab: &Lab, transport: Transport) -> Stream {
    let mut stream = stream(lab, transport);
    stream.run(&["BEGIN", SMALL].map(Statement::new), false).await.unwrap();
    stream
}

async fn assert_stays_idle(lab: &Lab) {
    sleep_ms(30_000).await;
    assert_eq!(api(lab, 0).show("shop").await["state"], "idle");
}

#[test]
fn a_socket_that_closes_in_a_suspended_transaction_wakes_nothing() {
    play_with(&[AWAKE], async |scene| {
        let lab = &scene.lab;
        create(lab, "shop").await;
        let mut stream = begin(lab, Socket).await;
        api(lab, 1).suspend("shop").await;
        stream.close().await;
        assert_stays_idle(lab).await;
    });
}

/// The request is refused at the gateway, which then gives its transaction up.
#[test]
fn giving_up_a_suspended_transaction_wakes_nothing() {
    play_with(&[AWAKE], async |scene| {
        let lab = &scene.lab;
        create(lab, "shop").await;
        let mut stream = begin(lab, Pipeline).await;
        api(lab, 1).suspend("shop").await;
        stream.run(&[Statement::new(&" ".repeat(33 << 20))], false).await.unwrap_err();
        assert_stays_idle(lab).await;
    });
}

#[test]
fn a_socket_that_closes_frees_its_lock_though_its_gateway_has_forgotten_the_route() {
    play_with(&[AWAKE], async |scene| {
        let (lab, shop) = (&scene.lab, create(&scene.lab, "shop").await);
        let mut stream = begin(lab, Socket).await;
        // That drops the route, and the stream's own token is the admin's.
        api(lab, 0).call("DELETE", "databases/shop/tokens", Value::Null).await.unwrap();
        stream.close().await;
        timeout(Duration::from_secs(1), shop.run(SMALL)).await.expect("the lock is free");
    });
}

#[test]
fn a_held_write_is_dropped_when_its_client_goes() {
    play_with(&[AWAKE], async |scene| {
        let (lab, shop) = (&scene.lab, create(&scene.lab, "shop").await);
        api(lab, 0).suspend("shop").await;
        lab.role("catalog").into_iter().for_each(|member| lab.pause(member));
        for transport in [Pipeline, Socket] {
            let (mut stream, write) = (stream(lab, transport), [Statement::new(SMALL)]);
            timeout(Duration::from_millis(500), stream.run(&write, true)).await.unwrap_err();
        }
        sleep_ms(500).await;
        lab.heal().await;
        assert_stays_idle(lab).await;
        assert_eq!(shop.value("SELECT count(*) FROM t").await, 0);
    });
}
