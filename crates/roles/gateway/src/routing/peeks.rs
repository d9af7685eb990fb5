//! Asks the catalog about the wakes that must queue, many at a time.
//!
//! In a flood nearly all of them are about to be refused, and a call for each would cost more than the refusal does.

use std::sync::Arc;
use std::time::Duration;

use tidewell_node::Node;
use tidewell_wire::catalog::{Answer, Peek};
use tidewell_wire::row::Row;
use tokio::sync::{mpsc, oneshot};
use tokio::time::sleep;

const NAMES_A_CALL_MAX: usize = 256;
const GAP: Duration = Duration::from_millis(4);

type Question = (String, oneshot::Sender<Answer<Option<Row>>>);

pub struct Peeks(mpsc::Sender<Question>);

impl Peeks {
    pub fn start(node: Arc<Node>) -> Self {
        let (questions, asked) = mpsc::channel(8 * NAMES_A_CALL_MAX);
        node.network.executor().spawn(ask(node.clone(), asked));
        Self(questions)
    }

    /// The row, which may be out of date.
    pub async fn row(&self, name: &str) -> Answer<Option<Row>> {
        let (reply, answer) = oneshot::channel();
        self.0.send((name.to_owned(), reply)).await.expect("the task outlives its sender");
        answer.await.unwrap_or(Ok(None))
    }
}

async fn ask(node: Arc<Node>, mut asked: mpsc::Receiver<Question>) {
    let mut questions = Vec::new();
    while asked.recv_many(&mut questions, NAMES_A_CALL_MAX).await > 0 {
        let (names, replies): (_, Vec<_>) = questions.drain(..).unzip();
        let next = sleep(GAP);
        match node.catalog.call(&Peek(names)).await {
            Ok(rows) => replies.into_iter().zip(rows).for_each(|(reply, row)| _ = reply.send(Ok(row))),
            Err(error) => replies.into_iter().for_each(|reply| _ = reply.send(Err(error.clone()))),
        }
        next.await;
    }
}
