//! Repair: taking a full copy of a closed segment from the nodes that hold it.
//!
//! The node asks itself first, as it would any holder. That reads back what it already has, so a damaged frame
//! is found and replaced too.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tidewell_core::{NodeName, Position, Record, SegmentId};
use tidewell_net::Link;
use tidewell_wire::log::{CopySegment, FromLog, Reply, Request, ToLog, Until};
use tokio::sync::{Semaphore, mpsc, oneshot};

use crate::server::Server;

const COPIES_RUNNING_MAX: usize = 32;
const COPIES_WAITING_MAX: usize = 16_384;
const FETCH_BYTES_MAX: u32 = 1 << 20;
/// A fetch is given up when its link brings less than this in that time, which is more than its pings take.
const MOVING_BYTES_MIN: u64 = 4 << 10;
const MOVING_TIME: Duration = Duration::from_secs(3);
const OWN_COPIES_RUNNING_MAX: usize = 8;

pub struct Copier {
    server: Arc<Server>,
    running: Semaphore,
    waiting: Semaphore,
    fetches: Mutex<HashMap<u64, oneshot::Sender<Vec<Bytes>>>>,
}

impl Copier {
    pub fn new(server: Arc<Server>) -> Self {
        let (running, waiting) = (Semaphore::new(COPIES_RUNNING_MAX), Semaphore::new(COPIES_WAITING_MAX));
        Self { server, running, waiting, fetches: Mutex::default() }
    }

    pub fn hear(&self, message: FromLog) {
        if let Reply::Records { nonce, records, .. } = message.reply
            && let Some(fetch) = self.fetches.lock().remove(&nonce)
        {
            fetch.send(records).ok();
        }
    }

    /// Copies the segments that the node has itself found short. One that fails comes up again at a later poll.
    pub async fn mend(self: Arc<Self>, mut short: mpsc::Receiver<CopySegment>) {
        let copy = async |request: CopySegment| {
            let database = request.database;
            if let Err(error) = self.clone().copy(request).await {
                tracing::warn!(%database, error, "a segment can't be copied again yet");
            }
        };
        stream::poll_fn(|task| short.poll_recv(task)).for_each_concurrent(OWN_COPIES_RUNNING_MAX, copy).await
    }

    pub async fn copy(self: Arc<Self>, request: CopySegment) -> Result<(), String> {
        let CopySegment { database, segment, uploaded } = request;
        let end = segment.end.ok_or("the segment is still open")?;
        let _place = self.waiting.try_acquire().map_err(|_| "too many copies are waiting")?;
        let _turn = self.running.acquire().await;
        let node = &self.server.node;
        let fleet = node.fleet();
        let mut holders: Vec<&NodeName> = segment.holders().filter(|name| **name != node.info.name).collect();
        holders.sort_by_key(|name| !fleet.nodes.get(*name).is_some_and(|holder| holder.alive));
        holders.insert(0, &node.info.name);

        let mut next = segment.first.max(uploaded.next());
        while next <= end {
            let (mut records, mut is_own) = (Vec::new(), false);
            for holder in &holders {
                let fetched =
                    (next.0..).map(Position).zip(self.fetch(node.link(holder), segment.id, next, end).await);
                let sound = fetched
                    .take_while(|(position, bytes)| Record::decode(bytes, database, *position).is_ok());
                records.extend(sound.map(|(_, bytes)| bytes));
                if !records.is_empty() {
                    is_own = **holder == node.info.name;
                    break;
                }
            }
            if records.is_empty() {
                return Err(format!("no holder gave position {next}"));
            }
            let from = next;
            next.0 += records.len() as u64;
            if is_own {
                records.clear();
            }
            let stored =
                self.server.update(|state, now| state.store_copy(now, database, &segment, from, records));
            stored.map_err(|_| format!("{} has no room", node.info.name))?;
            self.server.durable().await;
        }
        Ok(())
    }

    pub async fn fetch(&self, link: Link, segment: SegmentId, from: Position, end: Position) -> Vec<Bytes> {
        let (nonce, (sender, records)) = (rand::random(), oneshot::channel());
        self.fetches.lock().insert(nonce, sender);
        let request = Request::Read { from, until: Until::End(end), bytes_max: FETCH_BYTES_MAX, nonce };
        link.notify(&ToLog { tag: nonce, segment, request });
        let records = tokio::select! {
            records = records => records.unwrap_or_default(),
            () = link.closed() => Vec::new(),
            () = stands_still(&link) => Vec::new(),
        };
        self.fetches.lock().remove(&nonce);
        records
    }
}

async fn stands_still(link: &Link) {
    loop {
        let before = link.received_bytes();
        tokio::time::sleep(MOVING_TIME).await;
        if link.received_bytes() < before + MOVING_BYTES_MIN {
            return;
        }
    }
}
