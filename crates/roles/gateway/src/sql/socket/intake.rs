//! Takes messages from a socket under the same limits as HTTP bodies.
//!
//! The WebSocket library buffers a message out of sight until it is whole, so this watches the channel's gauge instead.
//! A message that grows large draws on the gateway's budget, and must keep up its pace, whatever comes between its frames.

use std::future::poll_fn;
use std::sync::Arc;
use std::task::Poll;

use futures::StreamExt;
use futures::stream::SplitStream;
use tokio::time::{Instant, timeout_at};
use tokio_tungstenite::tungstenite::protocol::frame::coding::CloseCode;
use tokio_tungstenite::tungstenite::{Error, Message};

use super::WebSocket;
use super::channel::Gauge;
use super::connection::Closing;
use crate::body::{Bodies, Charge, PACE_BYTES, Payer, SMALL_BYTES};

pub struct Intake {
    source: SplitStream<WebSocket>,
    gauge: Arc<Gauge>,
    /// What a large message has paid so far, and by when it must have used that up.
    large: Option<(Charge, Instant)>,
}

enum Progress {
    Whole(Option<Result<Message, Error>>),
    Grown(usize),
}

impl Intake {
    pub fn new(source: SplitStream<WebSocket>, gauge: Arc<Gauge>) -> Self {
        gauge.allow(SMALL_BYTES);
        Self { source, gauge, large: None }
    }

    /// Gives `None` once the client has closed the socket. There is no `payer` before `hello`.
    pub async fn next(&mut self, bodies: &Bodies, payer: Option<Payer>) -> Result<Option<Message>, Closing> {
        let too_large = || Closing::new(CloseCode::Size, "hello is too large");
        let too_slow = || Closing::violation("the message arrives too slowly");
        loop {
            let progress = poll_fn(|task| match self.source.poll_next_unpin(task) {
                Poll::Ready(message) => Poll::Ready(Progress::Whole(message)),
                Poll::Pending => {
                    self.gauge.excess().map_or(Poll::Pending, |bytes| Poll::Ready(Progress::Grown(bytes)))
                }
            });
            let progress = match &self.large {
                None => progress.await,
                Some((_, due)) if *due < Instant::now() => return Err(too_slow()),
                Some((_, due)) => timeout_at(*due, progress).await.map_err(|_| too_slow())?,
            };
            match progress {
                Progress::Whole(None | Some(Ok(Message::Close(_)))) => return Ok(None),
                Progress::Whole(Some(message)) => {
                    let message = message.map_err(|error| Closing::new(CloseCode::Protocol, error))?;
                    if matches!(message, Message::Text(_) | Message::Binary(_) | Message::Frame(_)) {
                        self.large = None;
                        self.gauge.allow(SMALL_BYTES);
                    }
                    // Its last read may have taken it past the gauge.
                    let is_allowed = payer.is_some() || message.len() <= SMALL_BYTES;
                    return is_allowed.then_some(Some(message)).ok_or_else(too_large);
                }
                Progress::Grown(bytes) => {
                    let more = bodies.charge(payer.ok_or_else(too_large)?, bytes + PACE_BYTES);
                    let mut charge = more.map_err(Closing::busy)?;
                    charge.merge(self.large.take().map(|(paid, _)| paid).unwrap_or_default());
                    self.large = Some((charge, Instant::now() + bodies.stall_time));
                    self.gauge.allow_more(bytes + PACE_BYTES);
                }
            }
        }
    }
}
