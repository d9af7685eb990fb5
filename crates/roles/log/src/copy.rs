//! Repair: taking a full copy of a closed segment from the nodes that hold it.
//!
//! The node asks itself first, as it would any holder. That reads back what it already has, so a damaged frame
//! is found and replaced too.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tidewell_core::{NodeName, Position, Record, SegmentId};
use tidewell_net::Link;
use tidewell_wire::log::{CopySegment, FromLog, Reply, Request, ToLog, Until};
use tokio::sync::{Semaphore, oneshot};

use crate::server::Server;

const COPIES_RUNNING_MAX: usize = 32;
const COPIES_WAITING_MAX: usize = 16_384;
const FETCH_BYTES_MAX: u32 = 1 << 20;
const FETCH_TIME_MAX: Duration = Duration::from_secs(3);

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
            let mut records = Vec::new();
            for holder in &holders {
                let fetched =
                    (next.0..).map(Position).zip(self.fetch(node.link(holder), segment.id, next, end).await);
                let sound = fetched
                    .take_while(|(position, bytes)| Record::decode(bytes, database, *position).is_ok());
                records.extend(sound.map(|(_, bytes)| bytes));
                if !records.is_empty() {
                    break;
                }
            }
            if records.is_empty() {
                return Err(format!("no holder gave position {next}"));
            }
            let from = next;
            next.0 += records.len() as u64;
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
            _ = tokio::time::timeout(FETCH_TIME_MAX, link.closed()) => Vec::new(),
        };
        self.fetches.lock().remove(&nonce);
        records
    }
}
