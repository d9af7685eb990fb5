//! A network delay between nodes on one machine: each is reached through a relay that holds every byte for as long.

use std::{
    net::SocketAddr,
    time::{Duration, Instant},
};

use anyhow::Result;
use tokio::{
    net::TcpListener,
    task::{JoinSet, spawn_blocking},
};

/// Far more than a delay's worth, so that the relay doesn't limit the rate.
const PIECES_HELD_MAX: usize = 1024;

/// They stop accepting when this is dropped.
pub struct Relays {
    delay: Duration,
    listeners: JoinSet<()>,
}

impl Relays {
    /// `delay` is for each direction.
    pub fn new(delay: Duration) -> Self {
        Self { delay, listeners: JoinSet::new() }
    }

    /// The address to dial instead of `target`. With no delay, that is `target` itself.
    pub fn before(&mut self, target: SocketAddr) -> Result<SocketAddr> {
        let delay = self.delay;
        if delay.is_zero() {
            return Ok(target);
        }
        let listener = std::net::TcpListener::bind("127.0.0.1:0")?;
        listener.set_nonblocking(true)?;
        let (address, listener) = (listener.local_addr()?, TcpListener::from_std(listener)?);
        self.listeners.spawn(async move {
            while let Ok((socket, _)) = listener.accept().await {
                tokio::spawn(tidewell_relay::carry(socket, target, PIECES_HELD_MAX, move |_| wait(delay)));
            }
        });
        Ok(address)
    }
}

/// Tokio's own timers round up to a millisecond, which is as long as the delay.
async fn wait(delay: Duration) {
    let due = Instant::now() + delay;
    spawn_blocking(move || std::thread::sleep(due.saturating_duration_since(Instant::now()))).await.ok();
}
