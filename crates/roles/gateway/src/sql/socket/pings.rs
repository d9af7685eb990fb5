//! Numbered pings, which tell what a client had read when it sent a request.
//!
//! The `ws` package ends a socket that owes 60 pongs. So only a few are unanswered at a time, and all who want another
//! meanwhile share the next.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::timeout;
use tokio_tungstenite::tungstenite::Message;

use super::{Share, Socket};

const UNANSWERED_MAX: u64 = 16;
/// Proxies close a socket that is silent for a minute, and some clients never reconnect.
const PING_EVERY_MAX: Duration = Duration::from_secs(20);

#[derive(Default)]
pub struct Pings {
    numbered: AtomicU64,
    /// The latest that has been put off.
    wanted: watch::Sender<u64>,
}

impl Socket {
    /// Gives the number of a ping that leaves now, or as soon as there is room. So whatever the client sends before it
    /// has read a later message arrives before that ping's pong.
    pub(super) async fn ping(&self) -> u64 {
        let last_allowed = self.pong.borrow().saturating_add(UNANSWERED_MAX);
        match self
            .pings
            .numbered
            .fetch_update(Relaxed, Relaxed, |last| (last < last_allowed).then_some(last + 1))
        {
            Ok(last) => self.send_ping(last + 1).await,
            Err(last) => {
                self.pings.wanted.send_modify(|wanted| *wanted = (last + 1).max(*wanted));
                last + 1
            }
        }
    }

    /// Sends the pings that were put off, and those that keep a silent socket alive.
    pub(super) async fn keep_pinging(&self) -> ! {
        let (mut wanted, mut pong) = (self.pings.wanted.subscribe(), self.pong.subscribe());
        let last = || self.pings.numbered.load(Relaxed);
        loop {
            let due = async {
                wanted.wait_for(|wanted| *wanted > last()).await.ok();
                pong.wait_for(|pong| last() < pong.saturating_add(UNANSWERED_MAX)).await.ok();
            };
            timeout(self.gateway.bodies.stall_time.min(PING_EVERY_MAX), due).await.ok();
            self.send_ping(self.pings.numbered.fetch_add(1, Relaxed) + 1).await;
        }
    }

    async fn send_ping(&self, number: u64) -> u64 {
        self.outbox.send((Message::Ping(number.to_be_bytes().to_vec().into()), Share::default())).await.ok();
        number
    }
}
