//! Takes audit entries to the catalog. Under load many share a call, which costs both ends more than an entry does.

use std::sync::Arc;
use std::time::Duration;

use tidewell_node::Catalog;
use tidewell_wire::audit::{AuditEntry, CallKind};
use tidewell_wire::catalog::{Answer, Command, Commands};
use tokio::sync::{mpsc, oneshot};

const ENTRIES_A_CALL_MAX: usize = 128;
/// While more calls than this are unanswered, entries gather for a moment.
const FEW_CALLS: usize = 4;
const GATHER_TIME: Duration = Duration::from_millis(2);

type Waiting = (Command, oneshot::Sender<Answer<()>>);

/// Management calls are [paced](crate::api::pace), which bounds its queue.
pub struct Recorder(mpsc::UnboundedSender<Waiting>);

impl Recorder {
    pub fn start(catalog: Catalog) -> Self {
        let (sender, mut queue) = mpsc::unbounded_channel::<Waiting>();
        tokio::spawn(async move {
            let (catalog, mut batch) = (Arc::new(catalog), Vec::new());
            while queue.recv_many(&mut batch, ENTRIES_A_CALL_MAX).await > 0 {
                let (commands, replies): (_, Vec<_>) = batch.drain(..).unzip();
                let caller = catalog.clone();
                tokio::spawn(async move {
                    let answer = caller.call(&Commands(commands)).await.map(drop);
                    replies.into_iter().for_each(|reply| drop(reply.send(answer.clone())));
                });
                if Arc::strong_count(&catalog) > 1 + FEW_CALLS && queue.len() < ENTRIES_A_CALL_MAX {
                    tokio::time::sleep(GATHER_TIME).await;
                }
            }
        });
        Self(sender)
    }

    /// Returns once the catalog has applied it.
    pub async fn record(&self, entry: &AuditEntry, kind: CallKind) -> Answer<()> {
        let (reply, answer) = oneshot::channel();
        self.0.send((Command::RecordCall { entry: Box::new(entry.clone()), kind }, reply)).ok();
        answer.await.expect("its task outlasts it, and answers every entry")
    }
}
