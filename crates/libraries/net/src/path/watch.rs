//! A dialer's watch over its link: moves it when its connection falls silent, and back when the direct way works again.
//!
//! A busy peer is as silent as a cut one. The two are told apart by a race: the link moves only if a whole handshake
//! through a go-between ends before the answer to one probe. Only that handshake is ever wasted, never a request.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::connect::{Connection, Connector};
use crate::link::{Link, Way};
use crate::stream::Stream;

const TICK: Duration = Duration::from_millis(50);
/// A watch sleeps after this many ticks with nothing owed, so that a write in between needn't wake it.
const IDLE_TICKS_MAX: u32 = 10;
/// How long a probe goes unanswered before a search begins: twice the last one's time, within these bounds.
const PATIENCE_MIN: Duration = Duration::from_millis(100);
const PATIENCE_MAX: Duration = Duration::from_secs(2);
const PATIENCE_HALF_LIFE: Duration = Duration::from_secs(2);
/// A link stays on a detour at least this long, and twice as long each time that it has to leave again soon.
const STAY_MIN: Duration = Duration::from_secs(1);
const STAY_MAX: Duration = Duration::from_secs(64);
/// A direct way that takes longer to open is no better than the detour.
const RETURN_TIME_MAX: Duration = Duration::from_millis(250);
const DISPLACED: &str = "another process has the peer's address";

pub struct Watch {
    connector: Arc<Connector>,
    stream: Arc<Stream>,
    id: u128,
    moves: u64,
    moved_at: Instant,
    stay: Duration,
    /// When a probe was last answered, and how long that took.
    probed: (Instant, Duration),
}

impl Watch {
    pub fn new(connector: Arc<Connector>, stream: Arc<Stream>, id: u128) -> Self {
        let now = Instant::now();
        Self { connector, stream, id, moves: 0, moved_at: now, stay: STAY_MIN, probed: (now, Duration::ZERO) }
    }

    /// Runs for as long as the link lives.
    pub async fn keep(mut self, link: Link) {
        let connector = self.connector.clone();
        tokio::select! {
            () = link.closed() => {}
            () = until_displaced(&connector, &link) => link.close(&io::Error::other(DISPLACED)),
            Err(error) = self.steer(&link) => link.close(&error),
        }
    }

    async fn steer(&mut self, link: &Link) -> io::Result<()> {
        let address = link.dialed().expect("only a dialer watches");
        loop {
            let (connector, is_detoured, stay) = (self.connector.clone(), link.detour().is_some(), self.stay);
            let (connection, way) = tokio::select! {
                found = self.replacement(link, address) => found,
                found = way_back(&connector, address, stay), if is_detoured => found,
            };
            if link.peer() != Some(&connection.peer.process) || link.peer_role() != connection.peer.role {
                return Err(io::Error::other(DISPLACED));
            }
            tracing::info!(peer = %connection.peer.process.node, go_between = way.go_between(), "a link moves");
            self.moves += 1;
            if connection.take_over(&self.stream, self.id, self.moves).await.is_ok() {
                if !is_detoured {
                    let is_soon = self.moves > 1 && self.moved_at.elapsed() < STAY_MAX;
                    self.stay = if is_soon { STAY_MAX.min(2 * stay) } else { STAY_MIN };
                }
                link.set_way(way);
                self.moved_at = Instant::now();
            }
        }
    }

    /// Waits until the present connection is silent while another gets through, and gives that one.
    async fn replacement(&mut self, link: &Link, address: &str) -> (Connection, Way) {
        loop {
            let before = self.until_late(link).await;
            self.stream.probe();
            let asked = Instant::now();
            let search = async {
                sleep(self.patience()).await;
                Box::pin(self.connector.detour(address)).await
            };
            let answered = async {
                while self.stream.progress() == before {
                    self.tick().await;
                }
            };
            tokio::select! {
                () = answered => {}
                found = search => if self.stream.progress() == before { return found },
            }
            self.probed = (Instant::now(), asked.elapsed());
        }
    }

    /// Waits for a whole tick without progress while the peer owes something. Gives the progress.
    async fn until_late(&self, link: &Link) -> (u64, u64) {
        let (mut owed_at, mut idle_ticks) = (None, 0);
        loop {
            self.tick().await;
            let progress = self.stream.progress();
            if owed_at == Some(progress) && self.is_owed(link) {
                return progress;
            }
            let is_idle = owed_at.is_none() && !self.is_owed(link);
            owed_at = self.is_owed(link).then_some(progress);
            idle_ticks = if is_idle { idle_ticks + 1 } else { 0 };
            if idle_ticks >= IDLE_TICKS_MAX {
                self.stream.written().await;
                idle_ticks = 0;
            }
        }
    }

    fn is_owed(&self, link: &Link) -> bool {
        self.stream.is_owed_an_ack() || link.awaits_a_reply()
    }

    fn patience(&self) -> Duration {
        let (at, took) = self.probed;
        let weight = 0.5f64.powf(at.elapsed().div_duration_f64(PATIENCE_HALF_LIFE));
        PATIENCE_MAX.min(2 * took).mul_f64(weight).max(PATIENCE_MIN)
    }

    async fn tick(&self) {
        let origin = self.connector.origin;
        let ticks = (origin.elapsed().as_nanos() / TICK.as_nanos() + 1) * TICK.as_nanos();
        sleep_until(origin + Duration::from_nanos(ticks as u64)).await;
    }
}

/// A dial that hangs is kept, since it ends as soon as the cut does, and each new one costs the network something.
async fn way_back(connector: &Connector, address: &str, stay: Duration) -> (Connection, Way) {
    sleep(stay).await;
    let (mut patience, mut pause) = (4 * STAY_MIN, STAY_MIN);
    loop {
        let began = Instant::now();
        match timeout(patience, Box::pin(connector.direct(address))).await {
            Ok(Ok(found)) if began.elapsed() <= RETURN_TIME_MAX => return found,
            Ok(too_slow) => {
                drop(too_slow);
                sleep(pause).await;
                pause = STAY_MAX.min(2 * pause);
            }
            Err(_) => patience = STAY_MAX.min(2 * patience),
        }
    }
}

/// A link that names no node can't tell a stale answer of DNS from a right one. So it asks again, ever more seldom, and
/// this returns if another process answers.
async fn until_displaced(connector: &Connector, link: &Link) {
    let is_unsure = |address: &&str| link.meant_for().is_none() && address.parse::<SocketAddr>().is_err();
    let Some(address) = link.dialed().filter(is_unsure) else { return std::future::pending().await };
    let mut pause = STAY_MIN;
    loop {
        sleep(pause).await;
        let found = timeout(pause, Box::pin(connector.direct(address))).await;
        if matches!(found, Ok(Ok((connection, _))) if link.peer() != Some(&connection.peer.process)) {
            return;
        }
        pause = STAY_MAX.min(2 * pause);
    }
}
