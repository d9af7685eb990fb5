//! Answers that leave in parts. The gateway asks for each part when its client has taken the one before, so a
//! slow reader holds up only its own request.

use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tidewell_core::Position;
use tidewell_core::activity::Spent;
use tidewell_wire::compute::{ComputeError, SqlAnswer, SqlMore};
use tokio::sync::{mpsc, oneshot};

use crate::database::Database;
use crate::failure;

pub const PART_BYTES: usize = 256 << 10;
/// One row can be larger than a message between nodes may be.
const PART_BYTES_MAX: usize = 4 * PART_BYTES;

pub type Reply = Result<SqlAnswer, ComputeError>;
/// A call that waits for the next part.
pub type Demand = oneshot::Sender<Reply>;

#[derive(Default)]
pub struct Parts(Mutex<FxHashMap<u64, mpsc::Sender<Demand>>>);

impl Parts {
    pub async fn more(&self, SqlMore { token, cancel }: SqlMore) -> Reply {
        let (demand, reply) = oneshot::channel();
        let outlet =
            if cancel { self.0.lock().remove(&token).and(None) } else { self.0.lock().get(&token).cloned() };
        outlet.and_then(move |outlet| outlet.try_send(demand).ok());
        reply.await.unwrap_or_else(|_| Err(failure::unavailable("the rest of the answer has been dropped")))
    }

    pub fn outlet(&self, first: Demand, database: Arc<Database>, is_translated: bool) -> Outlet<'_> {
        Outlet {
            parts: self,
            next: Some(first),
            later: None,
            database,
            is_translated,
            spent: Spent::default(),
        }
    }
}

pub struct Outlet<'a> {
    parts: &'a Parts,
    next: Option<Demand>,
    later: Option<(u64, mpsc::Receiver<Demand>)>,
    database: Arc<Database>,
    is_translated: bool,
    /// Leaves with the next part.
    pub spent: Spent,
}

impl Outlet<'_> {
    /// Waits until a part is asked for. Gives false if the client has gone.
    pub async fn demanded(&mut self) -> bool {
        if let (None, Some((_, demands))) = (&self.next, &mut self.later) {
            self.next = demands.recv().await;
        }
        self.next.is_some()
    }

    /// Answers the demand that [`Outlet::demanded`] found, with a part from the front of `ready`.
    pub fn send(&mut self, position: Position, ready: &mut Bytes, ends_the_answer: bool) {
        let body = ready.split_to(ready.len().min(PART_BYTES_MAX));
        let is_last = ends_the_answer && ready.is_empty();
        let list = || {
            let (token, (sender, demands)) = (rand::random(), mpsc::channel(1));
            self.parts.0.lock().insert(token, sender);
            (token, demands)
        };
        let more = (!is_last).then(|| self.later.get_or_insert_with(list).0);
        let spent = std::mem::take(&mut self.spent);
        self.reply(Ok(SqlAnswer { position, body, more, spent }));
    }

    pub fn reply(&mut self, reply: Reply) {
        if let Some(demand) = self.next.take() {
            self.database
                .claim()
                .spending
                .count_sent(reply.as_ref().map_or(0, |part| part.body.len()), self.is_translated);
            demand.send(reply).ok();
        }
    }

    /// Sends all that is left of an answer, as fast as the client takes it. Gives whether it took it all.
    pub async fn finish(mut self, position: Position, mut rest: Bytes) -> bool {
        let patience = crate::streams::TRANSACTION_IDLE_MAX;
        while tokio::time::timeout(patience, self.demanded()).await == Ok(true) {
            self.send(position, &mut rest, true);
            if rest.is_empty() {
                return true;
            }
        }
        false
    }
}

impl Drop for Outlet<'_> {
    fn drop(&mut self) {
        if let Some((token, _)) = &self.later {
            self.parts.0.lock().remove(token);
        }
    }
}
