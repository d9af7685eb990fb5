//! Takes messages from a socket under the same limits as HTTP bodies.
//!
//! The WebSocket library buffers a message out of sight until it is whole, so this watches the connection's count
//! of bytes instead. A message that grows large draws on the gateway's budget, and must keep up its pace.

use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Poll;

use futures::StreamExt;
use futures::stream::SplitStream;
use tokio::time::timeout;
use tokio_tungstenite::tungstenite::protocol::frame::coding::CloseCode;
use tokio_tungstenite::tungstenite::{Error, Message};

use super::WebSocket;
use super::connection::Closing;
use crate::body::{Bodies, PACE_BYTES, Payer, SMALL_BYTES};
use crate::server::Place;

pub struct Intake {
    pub source: SplitStream<WebSocket>,
    pub place: Arc<Place>,
}

enum Progress {
    Whole(Option<Result<Message, Error>>),
    Grown(usize),
}

impl Intake {
    /// Gives `None` once the client has closed the socket. There is no `payer` before `hello`.
    pub async fn next(&mut self, bodies: &Bodies, payer: Option<Payer>) -> Result<Option<Message>, Closing> {
        let mut covered = self.place.received_bytes.load(Relaxed) + SMALL_BYTES;
        let mut charges = Vec::new();
        let too_large = || Closing::new(CloseCode::Size, "hello is too large");
        loop {
            let progress = poll_fn(|task| match self.source.poll_next_unpin(task) {
                Poll::Ready(message) => Poll::Ready(Progress::Whole(message)),
                Poll::Pending => match self.place.received_bytes.load(Relaxed).saturating_sub(covered) {
                    0 => Poll::Pending,
                    bytes => Poll::Ready(Progress::Grown(bytes)),
                },
            });
            let progress = match charges.is_empty() {
                true => progress.await,
                false => timeout(bodies.stall_time, progress)
                    .await
                    .map_err(|_| Closing::violation("the message arrives too slowly"))?,
            };
            match progress {
                Progress::Whole(None | Some(Ok(Message::Close(_)))) => return Ok(None),
                Progress::Whole(Some(message)) => {
                    let message = message.map_err(|error| Closing::new(CloseCode::Protocol, error))?;
                    // A sender that keeps the socket full gets a whole message read without a pause.
                    let is_allowed = payer.is_some() || message.clone().into_data().len() <= SMALL_BYTES;
                    return is_allowed.then_some(Some(message)).ok_or_else(too_large);
                }
                Progress::Grown(bytes) => {
                    let payer = payer.ok_or_else(too_large)?;
                    covered += bytes + PACE_BYTES;
                    let charge = bodies.charge(payer, bytes + PACE_BYTES);
                    charges.push(charge.map_err(|failure| Closing::new(CloseCode::Again, failure.message))?);
                }
            }
        }
    }
}
