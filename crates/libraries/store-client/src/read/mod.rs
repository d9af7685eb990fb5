//! A read, as a race between at most two copies of its request.
//!
//! The older copy is never given up for being late, only for long silence. The younger is a hedge, or is sent because
//! the older is overdue, and is replaced when it is overdue itself. So a slow store is waited for, and a dead connection
//! is not. A range whose answer breaks off, or all but stops, goes on from there on another connection.

#[cfg(test)]
mod tests;

use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures::future::{BoxFuture, Either, FutureExt, OptionFuture, TryFutureExt, select};
use tokio::time::{Instant, sleep};

use crate::backend::{Attempt, Body};
use crate::pace::{Access, Pace, Tries};
use crate::{Fetched, Urgency};

/// A body that brings less in the time that makes a request overdue has all but stopped.
const TRICKLE_BYTES_MAX: usize = 16 << 10;

type Begun = Attempt<Box<dyn Body>>;

/// Sends one copy of the request for a range, with its patience.
pub(crate) trait Source: Fn(Option<Range<u64>>, Duration) -> BoxFuture<'static, Begun> {}
impl<F: Fn(Option<Range<u64>>, Duration) -> BoxFuture<'static, Begun>> Source for F {}

struct Read<'a, S> {
    pace: &'a Arc<Pace>,
    source: S,
    /// What is still to come.
    range: Option<Range<u64>>,
    urgency: Urgency,
    tries: Tries<'a>,
    /// If a second body is late too, the connection wasn't to blame, and leaving it would only lose its place in a queue.
    has_left_a_body: bool,
}

/// Gives fewer bytes than `range` has if the object ends within it.
pub(crate) async fn read(
    pace: &Arc<Pace>,
    source: impl Source,
    range: Option<Range<u64>>,
    urgency: Urgency,
) -> Attempt<Fetched> {
    let mut read =
        Read { pace, source, range, urgency, tries: Tries::new(pace, Access::Read), has_left_a_body: false };
    let (mut bytes, mut body_time) = (Vec::new(), Duration::ZERO);
    let mut object_length;
    loop {
        read.tries.take_turn().await?;
        let Some(body) = pace.congestion.watch(read.race()).await? else { continue };
        object_length = body.object_length();
        let (began, before) = (Instant::now(), bytes.len());
        let outcome = read.receive(body, &mut bytes).await;
        body_time += began.elapsed();
        if let Some(Ok(())) = outcome {
            break;
        }
        pace.counters.errors.fetch_add(1, Relaxed);
        match &mut read.range {
            Some(range) if bytes.len() > before => {
                range.start += (bytes.len() - before) as u64;
                read.tries.progressed();
            }
            Some(_) => {}
            // Only the objects that are read by range are known never to be written twice.
            None => bytes.clear(),
        }
        if read.range.as_ref().is_some_and(Range::is_empty) {
            break;
        }
        match outcome {
            Some(Err(fault)) => read.tries.failed(fault)?,
            // The budget has allowed this repeat already.
            _ => read.tries.progressed(),
        }
        // The race's loser may still be in flight.
        read.urgency = Urgency::Background;
    }
    if urgency.is_awaited() {
        pace.congestion.note_body(body_time, bytes.len());
    }
    pace.counters.bytes_read.fetch_add(bytes.len() as u64, Relaxed);
    bytes.shrink_to_fit();
    Ok(Fetched { bytes: bytes.into(), body_time, object_length })
}

impl<S: Source> Read<'_, S> {
    fn send(&self) -> BoxFuture<'static, Begun> {
        let (pace, began) = (self.pace.clone(), Instant::now());
        let request = (self.source)(self.range.clone(), self.tries.patience());
        Box::pin(async move {
            pace.attempt(Access::Read, request).await.inspect(|_| pace.latencies.note(began.elapsed()))
        })
    }

    /// Gives nothing if the body is so late that the rest should be asked for again. If another body has trickled
    /// meanwhile, the store or the network may be short of bandwidth, and another connection would only waste some. So the
    /// first is left as a trial, and the others follow if that has helped.
    async fn receive(&mut self, body: Box<dyn Body>, bytes: &mut Vec<u8>) -> Option<Attempt<()>> {
        let (arrived, mut has_trickled) = (AtomicUsize::new(0), false);
        let may_leave = || !self.has_left_a_body && !self.pace.is_strained() && self.tries.may_repeat();
        let trickle = async {
            let time = self.pace.latencies.timing().overdue;
            let (mut seen, mut rescues) = (self.pace.trickles.load(Relaxed), self.pace.rescues.subscribe());
            loop {
                let mut period = pin!(sleep(time));
                if has_trickled
                    && let Either::Right(_) = select(&mut period, pin!(rescues.changed())).await
                    && arrived.load(Relaxed) < TRICKLE_BYTES_MAX
                    && may_leave()
                {
                    return;
                }
                period.await;
                let count = arrived.swap(0, Relaxed);
                self.pace.counters.bytes_arriving.fetch_add(count as u64, Relaxed);
                has_trickled = count < TRICKLE_BYTES_MAX;
                let before = self.pace.trickles.fetch_add(has_trickled.into(), Relaxed);
                if !has_trickled {
                    rescues.mark_unchanged();
                } else if before == seen && may_leave() {
                    return;
                }
                seen = before + u64::from(has_trickled);
            }
        };
        let outcome = tokio::select! {
            biased;
            outcome = body.append_to(bytes, &arrived) => Some(outcome),
            () = trickle => None,
        };
        if self.has_left_a_body && !has_trickled && matches!(outcome, Some(Ok(()))) {
            self.pace.rescues.send_replace(());
        }
        self.has_left_a_body |= outcome.is_none();
        outcome
    }

    fn hedge_delay(&self) -> Option<Duration> {
        self.pace.hedge_delay(self.urgency)
    }

    /// Gives the first answer to begin, or nothing if every copy has failed and the read may be tried again.
    async fn race(&mut self) -> Attempt<Option<Box<dyn Body>>> {
        let (mut older, mut younger) = (self.send(), None);
        let (mut hedge, mut overdue) = (self.hedge_delay(), self.pace.latencies.timing().overdue);
        let mut has_failed = false;
        loop {
            let wait = hedge.unwrap_or(overdue);
            let outcome = tokio::select! {
                biased;
                outcome = &mut older => match younger.take() {
                    Some(survivor) => {
                        older = survivor;
                        outcome
                    }
                    None => return outcome.map(Some).or_else(|fault| self.tries.failed(fault).map(|()| None)),
                },
                Some(outcome) = OptionFuture::from(younger.as_mut()) => {
                    younger = None;
                    outcome
                }
                // Even a timer of no length would take a millisecond.
                _ = OptionFuture::from((!wait.is_zero()).then(|| sleep(wait))) => {
                    let is_hedge = hedge.take().is_some();
                    if is_hedge && !has_failed || self.tries.may_repeat() {
                        younger = Some(self.send());
                    }
                    overdue *= if is_hedge { 1 } else { 2 };
                    continue;
                }
            };
            match outcome {
                Ok(body) => {
                    if self.urgency != Urgency::AwaitedOnce {
                        tokio::spawn(older.and_then(|loser| loser.discard().map(Ok)));
                    }
                    return Ok(Some(body));
                }
                Err(fault) => self.tries.failed(fault)?,
            }
            // The first copy to fail is hedged afresh. After that the survivor is left to itself until it is overdue.
            hedge = self.hedge_delay().filter(|_| !std::mem::replace(&mut has_failed, true));
        }
    }
}
