//! A network delay between nodes on one machine: each is reached through a relay that holds every byte for as long.

use std::{net::SocketAddr, os::fd::AsFd, time::Duration};

use anyhow::Result;
use nix::sys::timerfd::{ClockId, Expiration, TimerFd, TimerFlags, TimerSetTimeFlags};
use tokio::{
    net::{TcpListener, unix::pipe},
    task::JoinSet,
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
                tokio::spawn(tidewell_relay::carry(socket, target, PIECES_HELD_MAX, move |_, _| wait(delay)));
            }
        });
        Ok(address)
    }
}

/// Tokio's own timers round up to a millisecond, which is as long as the delay.
async fn wait(delay: Duration) {
    let expired = async {
        let timer = TimerFd::new(ClockId::CLOCK_MONOTONIC, TimerFlags::TFD_CLOEXEC)?;
        timer.set(Expiration::OneShot(delay.into()), TimerSetTimeFlags::empty())?;
        // It is no pipe, but it turns readable as one does.
        pipe::Receiver::from_owned_fd_unchecked(timer.as_fd().try_clone_to_owned()?)?.readable().await
    };
    expired.await.expect("a timer takes only a file descriptor");
}
