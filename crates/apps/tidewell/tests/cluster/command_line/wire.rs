//! A relay that can hold back or lose what passes one way.

use std::net::SocketAddr;

use tidewell_relay::{Way, carry};
use tokio::net::TcpListener;
use tokio::sync::watch;

#[derive(Clone, Copy, PartialEq)]
enum State {
    Open,
    Holding(Way),
    Caught(Way),
}

pub struct Wire {
    pub url: String,
    state: watch::Sender<State>,
    cuts: watch::Sender<()>,
}

impl Wire {
    pub async fn to(url: &str) -> Self {
        let target: SocketAddr = url.trim_start_matches("http://").trim_end_matches('/').parse().unwrap();
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let wire = Self { url, state: watch::Sender::new(State::Open), cuts: watch::Sender::new(()) };
        let (state, cuts) = (wire.state.clone(), wire.cuts.clone());
        let hold = move |way, _| {
            let state = state.clone();
            async move {
                if [State::Holding(way), State::Caught(way)].contains(&{ *state.borrow() }) {
                    state.send_replace(State::Caught(way));
                    state.subscribe().wait_for(|it| *it == State::Open).await.unwrap();
                }
            }
        };
        tokio::spawn(async move {
            loop {
                let (near, _) = listener.accept().await.unwrap();
                let (carried, mut cuts) = (carry(near, target, 8, hold.clone()), cuts.subscribe());
                tokio::spawn(async move {
                    tokio::select! { biased; _ = cuts.changed() => {}, _ = carried => {} }
                });
            }
        });
        wire
    }

    pub fn hold(&self, way: Way) {
        self.state.send_replace(State::Holding(way));
    }

    /// Waits until something is held.
    pub async fn caught(&self) {
        self.state.subscribe().wait_for(|it| matches!(it, State::Caught(_))).await.unwrap();
    }

    pub fn release(&self) {
        self.state.send_replace(State::Open);
    }

    /// Closes every connection, and loses what is held.
    pub fn cut(&self) {
        self.cuts.send_replace(());
        self.release();
    }
}
