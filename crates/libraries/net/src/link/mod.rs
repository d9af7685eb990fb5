//! The traffic between two processes, from a dial to its end. A broken link stays broken, and the network dials a new one.

mod flusher;
mod gathering;
mod way;

use std::cell::Cell;
use std::collections::hash_map::Entry;
use std::future::poll_fn;
use std::io;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll, Waker, ready};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::{Stream, stream};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tidewell_core::NodeName;
use tidewell_core::format::append_postcard;
use tidewell_executor::Executor;
use tidewell_wire::callers::{Callers, Role};
use tidewell_wire::row::Process;
use tidewell_wire::{Call, Notice, Ping};
use tokio::io::AsyncReadExt;
use tokio::sync::{Notify, mpsc, oneshot};

pub(crate) use self::flusher::Flusher;
use self::gathering::{Gathering, Timing, gathers_between};
pub(crate) use self::way::Way;
use crate::frame::{Decoder, Header, Kind, PIECE_BYTES};
use crate::handshake::{Peer, Reader};
use crate::outbox::Outbox;
use crate::rope::Rope;
use crate::stream::Sender;

/// A call may wait longer than this to be written, so a hang-up that is so recent could be missed anyway.
const HANG_UP_LOOK_LASTS: Duration = Duration::from_micros(300);

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CallError {
    /// Nothing listens at the address, so the node's process is gone. The call did not run.
    #[error("the node refused the connection")]
    Refused,
    /// The call did not run.
    #[error("the node can't be reached")]
    NotSent,
    /// The node serves no such call, or can't read it. The call did not run, and the link carries on.
    #[error("the node doesn't know the call")]
    Unsupported,
    /// This process's role may not make the call. The call did not run, and the link carries on.
    #[error("this node's role may not make the call")]
    Forbidden,
    /// The call may have run.
    #[error("the node didn't answer")]
    Lost,
}

impl CallError {
    pub fn may_have_run(self) -> bool {
        self == Self::Lost
    }
}

/// Why a message didn't reach its handler.
#[derive(Debug, thiserror::Error)]
pub(crate) enum Rejection {
    #[error("it is malformed: {0}")]
    Malformed(#[from] postcard::Error),
    #[error("its sender's role may not send it")]
    Forbidden,
}

/// What a link gives the messages that arrive to.
pub(crate) trait Handlers {
    /// Gives `None` if the method has no handler.
    fn handle(&self, link: &Link, method: u16, call: u64, payload: &[u8]) -> Option<Result<(), Rejection>>;

    /// All the messages of one read have been handled.
    fn end_read(&self, link: &Link);
}

thread_local! {
    /// Where a message is encoded, so that a small one needs no allocation.
    static SCRATCH: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
}

/// Whom a link is dialed for.
#[derive(Clone)]
pub(crate) struct Target {
    /// Absent if any node will do.
    pub node: Option<NodeName>,
    /// Absent if any role will do.
    pub role: Option<Role>,
    pub address: String,
}

#[derive(Clone)]
pub struct Link(Arc<Shared>);

struct Shared {
    dialed: Option<Target>,
    peer: OnceLock<Peer>,
    flusher: Arc<Flusher>,
    state: Mutex<State>,
    /// Locked before `state`, and held across a write, so that senders don't wait for the system call.
    sink: Mutex<Option<Sink>>,
    /// Follows `State::closed`, for those who needn't take the lock.
    is_closed: AtomicBool,
    closing: Notify,
    /// Whether it may hold messages back.
    gathers: AtomicBool,
    reads: AtomicU64,
    received_bytes: AtomicU64,
}

/// What a link has carried so far.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Traffic {
    /// Calls and notices, other than pings.
    pub sent: u64,
    /// How often bytes have come.
    pub reads: u64,
    pub open_calls: usize,
}

#[derive(Default)]
struct State {
    outbox: Outbox,
    /// Someone will write the outbox without being asked again.
    scheduled: bool,
    calls: FxHashMap<u64, Caller>,
    last_call: u64,
    last_written_call: u64,
    gathering: Gathering,
    sent: u64,
    way: Option<Arc<Way>>,
    /// When the peer was last found not to have hung up.
    found_open_at: Option<Instant>,
    /// When it broke, and what a call now gets.
    closed: Option<(Instant, CallError)>,
}

type Outcome = Result<Bytes, CallError>;

enum Caller {
    Once(oneshot::Sender<Outcome>),
    /// What it asked for bounds what can wait here.
    Streaming(mpsc::UnboundedSender<Outcome>),
}

impl Caller {
    fn tell(self, outcome: Outcome) {
        match self {
            Self::Once(caller) => drop(caller.send(outcome)),
            Self::Streaming(caller) => drop(caller.send(outcome)),
        }
    }
}

fn decode<T: DeserializeOwned>(method: u16, outcome: Outcome) -> Result<T, CallError> {
    postcard::from_bytes(&outcome?).map_err(|error| {
        tracing::error!(method, %error, "a reply is malformed");
        CallError::Lost
    })
}

struct Sink {
    writer: Sender,
    batch: Rope,
    /// The link's own task, which carries on with whatever an inline flush leaves.
    task: Waker,
}

impl Link {
    pub(crate) fn new(dialed: Option<Target>, flusher: Arc<Flusher>) -> Self {
        let state = Mutex::new(State { scheduled: true, ..State::default() });
        let (peer, sink, is_closed, closing, gathers, reads, received_bytes) = Default::default();
        Self(Arc::new(Shared {
            dialed,
            peer,
            flusher,
            state,
            sink,
            is_closed,
            closing,
            gathers,
            reads,
            received_bytes,
        }))
    }

    /// The address that this end dialed, if it did.
    pub fn dialed(&self) -> Option<&str> {
        Some(&self.0.dialed.as_ref()?.address)
    }

    /// The node that this end dialed, if it named one.
    pub fn meant_for(&self) -> Option<&NodeName> {
        self.0.dialed.as_ref()?.node.as_ref()
    }

    /// Who is at the other end. Always known inside a handler.
    pub fn peer(&self) -> Option<&Process> {
        Some(&self.0.peer.get()?.process)
    }

    /// The role that the other end has proved. Absent if it holds the cluster's secret itself, and names none.
    pub fn peer_role(&self) -> Option<Role> {
        self.0.peer.get()?.role
    }

    /// Whether the other end may act in one of these roles.
    #[inline]
    pub fn is_with(&self, roles: Callers) -> bool {
        self.0.peer.get().is_some_and(|peer| peer.role.is_none_or(|role| roles.has(role)))
    }

    /// The receiver would refuse the message. In a test, this names the declaration that lacks the role.
    fn debug_check_caller<M>(&self, callers: impl Fn() -> Callers) {
        if cfg!(debug_assertions)
            && let Some(role) = self.0.flusher.role
        {
            assert!(
                callers().has(role),
                "a {} node may not send this {}",
                role.as_str(),
                std::any::type_name::<M>()
            );
        }
    }

    /// The address of the node that it passes through, if this end dialed and can't reach its peer directly.
    pub fn detour(&self) -> Option<String> {
        self.0.state.lock().way.as_ref()?.go_between().map(str::to_owned)
    }

    pub(crate) fn set_way(&self, way: Way) {
        let mut state = self.0.state.lock();
        state.way = state.closed.is_none().then(|| way.into());
    }

    /// Whether the peer that this end dialed has ended the connection, though the link may have yet to read that.
    /// A call would then be [`CallError::Lost`], where it needn't have been sent.
    pub fn has_hung_up(&self) -> bool {
        let (now, state) = (Instant::now(), self.0.state.lock());
        if state.found_open_at.is_some_and(|at| now < at + HANG_UP_LOOK_LASTS) {
            return false;
        }
        let way = { state }.way.clone();
        let has_hung_up = way.is_some_and(|way| way.has_ended());
        self.0.state.lock().found_open_at = (!has_hung_up).then_some(now);
        has_hung_up
    }

    /// Streams don't count, since they may rightly be quiet for ever. Nor do calls that are held back.
    pub(crate) fn awaits_a_reply(&self) -> bool {
        let state = self.0.state.lock();
        let is_written = |call: &u64| *call <= state.last_written_call;
        state.calls.iter().any(|(call, caller)| is_written(call) && matches!(caller, Caller::Once(_)))
    }

    pub fn executor(&self) -> &Executor {
        &self.0.flusher.executor
    }

    pub fn is_closed(&self) -> bool {
        self.0.is_closed.load(SeqCst)
    }

    pub(crate) fn closed_at(&self) -> Option<Instant> {
        self.0.state.lock().closed.map(|(at, _)| at)
    }

    /// Resolves once the link has broken.
    pub async fn closed(&self) {
        let closing = self.0.closing.notified();
        if !self.is_closed() {
            closing.await;
        }
    }

    /// Queues a notice, from any thread. Gives false if the link is already broken, or the notice is too large.
    pub fn notify<N: Notice>(&self, notice: &N) -> bool {
        self.notify_within(Duration::ZERO, notice)
    }

    /// The same, but on a link that [gathers](gathering) it may wait so long for another message to go with.
    #[inline]
    pub fn notify_within<N: Notice>(&self, leisure: Duration, notice: &N) -> bool {
        self.debug_check_caller::<N>(|| notice.callers());
        let header = Header { kind: Kind::Notice, method: N::METHOD, call: 0 };
        self.send_within(leisure, header, Some(notice.flow()), notice)
    }

    /// Queues a call at once, and gives the future of its reply. Dropping the future doesn't withdraw the call.
    pub fn call<C: Call>(&self, request: &C) -> impl Future<Output = Result<C::Reply, CallError>> + use<C> {
        self.call_within(Duration::ZERO, request)
    }

    /// The same with the leisure of [`Self::notify_within`].
    #[inline]
    pub fn call_within<C: Call>(
        &self,
        leisure: Duration,
        request: &C,
    ) -> impl Future<Output = Result<C::Reply, CallError>> + use<C> {
        let (sender, reply) = oneshot::channel();
        let waiting = self.begin(leisure, request, Caller::Once(sender));
        async move {
            let mut waiting = waiting;
            let reply = reply.await;
            waiting.is_answered = true;
            drop(waiting);
            decode(C::METHOD, reply.unwrap_or(Err(CallError::Lost)))
        }
    }

    /// Queues a call that [`Router::stream`](crate::Router::stream) serves. Its replies come in any order, and must themselves show when they
    /// are complete: the stream ends only after an error.
    pub fn stream<C: Call>(&self, request: &C) -> impl Stream<Item = Result<C::Reply, CallError>> + use<C> {
        let (sender, mut replies) = mpsc::unbounded_channel();
        let waiting = self.begin(Duration::ZERO, request, Caller::Streaming(sender));
        stream::poll_fn(move |task| {
            let _listed = &waiting;
            replies.poll_recv(task).map(|outcome| Some(decode(C::METHOD, outcome?)))
        })
    }

    /// Sends anything under any method's number, with no check at this end, to see what the other end refuses.
    pub fn try_method<T: Serialize>(
        &self,
        method: u16,
        message: &T,
    ) -> impl Future<Output = Result<(), CallError>> + use<T> {
        let (sender, reply) = oneshot::channel();
        let waiting = self.begin_method(Duration::ZERO, method, message, Caller::Once(sender));
        async move {
            let _listed = waiting;
            reply.await.unwrap_or(Err(CallError::Lost)).map(drop)
        }
    }

    fn begin<C: Call>(&self, leisure: Duration, request: &C, caller: Caller) -> Waiting {
        self.debug_check_caller::<C>(|| request.callers());
        self.begin_method(leisure, C::METHOD, request, caller)
    }

    fn begin_method<T: Serialize>(
        &self,
        leisure: Duration,
        method: u16,
        request: &T,
        caller: Caller,
    ) -> Waiting {
        let call = {
            let mut state = self.0.state.lock();
            state.last_call += 1;
            let call = state.last_call;
            match state.closed {
                Some((_, error)) => caller.tell(Err(error)),
                None => drop(state.calls.insert(call, caller)),
            }
            call
        };
        self.send_within(leisure, Header { kind: Kind::Call, method, call }, None, request);
        Waiting { link: self.clone(), call, is_answered: false }
    }

    /// The bytes that wait to be written.
    pub fn queued_bytes(&self) -> usize {
        self.0.state.lock().outbox.bytes()
    }

    pub fn received_bytes(&self) -> u64 {
        self.0.received_bytes.load(Relaxed)
    }

    pub fn traffic(&self) -> Traffic {
        let state = self.0.state.lock();
        Traffic { sent: state.sent, reads: self.0.reads.load(Relaxed), open_calls: state.calls.len() }
    }

    pub(crate) fn reply<T: Serialize>(&self, method: u16, call: u64, reply: &T) {
        self.send(Header { kind: Kind::Reply, method, call }, None, reply);
    }

    fn send<T: Serialize>(&self, header: Header, flow: Option<u64>, message: &T) -> bool {
        self.send_within(Duration::ZERO, header, flow, message)
    }

    fn send_within<T: Serialize>(
        &self,
        leisure: Duration,
        header: Header,
        flow: Option<u64>,
        message: &T,
    ) -> bool {
        let mut payload = append_postcard(message, SCRATCH.take());
        let mut state = self.0.state.lock();
        if state.closed.is_some() {
            return false;
        }
        if !state.outbox.has_room(header.kind, payload.len()) {
            drop(state);
            self.refuse(header, payload.len());
            return false;
        }
        state.sent += u64::from(header.kind != Kind::Reply && header.method != Ping::METHOD);
        let length = payload.len();
        state.outbox.push(header, flow, &mut payload);
        let overfull = state.outbox.is_overfull();
        let is_held = self.0.gathers.load(Relaxed) && self.hold(&mut state, header.kind, leisure);
        let scheduled = is_held || std::mem::replace(&mut state.scheduled, true);
        drop(state);
        payload.clear();
        // The outbox has taken a long reply. The next is likely to be as long, and growing to that would copy it once more.
        if header.kind == Kind::Reply && length <= PIECE_BYTES {
            payload.reserve(length);
        }
        SCRATCH.set(payload);
        if overfull {
            self.close(&io::Error::other("the peer has stopped reading"));
        } else if !scheduled {
            self.0.flusher.schedule(self.clone());
        }
        !overfull
    }

    /// Gives whether the message that has just been queued waits for company. If so, a timer will have it written.
    #[inline(never)]
    fn hold(&self, state: &mut State, kind: Kind, leisure: Duration) -> bool {
        let State { gathering, calls, scheduled, .. } = state;
        if !matches!(kind, Kind::Call | Kind::Notice) {
            gathering.served = gathering.served.saturating_sub(1);
        }
        if *scheduled {
            return false;
        }
        let due = match gathering.time(calls.len(), leisure) {
            Timing::Now => return false,
            Timing::WithOthers => return true,
            Timing::At(due) => due,
        };
        let link = self.clone();
        self.executor().spawn(async move {
            tokio::time::sleep_until(due).await;
            let mut state = link.0.state.lock();
            if state.gathering.release(due)
                && !state.outbox.is_empty()
                && !std::mem::replace(&mut state.scheduled, true)
            {
                drop(state);
                link.flush();
            }
        });
        true
    }

    /// Fails one call, and spares the others on the link.
    fn refuse(&self, header: Header, bytes: usize) {
        tracing::warn!(?header, bytes, peer = ?self.peer(), "a link has no room for a message");
        match header.kind {
            Kind::Call => self.answer(header.call, Err(CallError::NotSent)),
            Kind::Reply => drop(self.send(Header { kind: Kind::Withheld, ..header }, None, &())),
            Kind::Notice | Kind::Unserved | Kind::Withheld | Kind::Forbidden => {}
        }
    }

    /// Writes one batch on the caller's thread, and leaves the rest to the link's task.
    pub(crate) fn flush(&self) {
        let mut sink = self.0.sink.lock();
        let Some(sink) = sink.as_mut() else { return };
        let task = sink.task.clone();
        if let Poll::Ready(Err(error)) = self.write_batch(sink, &mut Context::from_waker(&task)) {
            self.close(&error);
        }
    }

    fn write_batch(&self, sink: &mut Sink, task: &mut Context<'_>) -> Poll<io::Result<()>> {
        if sink.batch.is_empty() {
            let mut state = self.0.state.lock();
            state.outbox.take(&mut sink.batch);
            state.last_written_call = state.last_call;
        }
        ready!(sink.writer.poll_send(task, &mut sink.batch))?;
        let mut state = self.0.state.lock();
        state.scheduled = !state.outbox.is_empty();
        if state.scheduled {
            task.waker().wake_by_ref();
        }
        Poll::Ready(Ok(()))
    }

    /// Carries the link's traffic until it breaks.
    pub(crate) async fn run(&self, (peer, reader, writer): (Peer, Reader, Sender), router: &impl Handlers) {
        self.0.gathers.store(gathers_between(self.0.flusher.role, peer.role), Relaxed);
        self.0.peer.get_or_init(|| peer);
        let link = self.clone();
        let mut writer = Some(writer);
        self.executor().spawn_patient(poll_fn(move |task| {
            let mut sink = link.0.sink.lock();
            if let Some(writer) = writer.take().filter(|_| !link.is_closed()) {
                *sink = Some(Sink { writer, batch: Rope::default(), task: task.waker().clone() });
            }
            match sink.as_mut().map(|sink| link.write_batch(sink, task)) {
                Some(Poll::Ready(Err(error))) => link.close(&error),
                Some(_) => return Poll::Pending,
                None => {}
            }
            Poll::Ready(())
        }));
        tokio::select! {
            Err(error) = self.read(reader, router) => self.close(&error),
            () = self.closed() => {}
        }
        let sink = self.0.sink.lock().take();
        sink.inspect(|sink| sink.task.wake_by_ref());
    }

    async fn read(&self, mut reader: Reader, router: &impl Handlers) -> io::Result<()> {
        let mut decoder = Decoder::default();
        let mut room = 4096;
        loop {
            if decoder.received.capacity() - decoder.received.len() < room / 4 {
                decoder.received.reserve(room);
            }
            let read = reader.read_buf(&mut decoder.received).await?;
            if read == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            // A quiet link keeps a small buffer, since a large fleet has many of them.
            room = (read * 4).clamp(4096, 4 * PIECE_BYTES);
            self.0.received_bytes.fetch_add(read as u64, Relaxed);
            self.0.reads.fetch_add(1, Relaxed);
            while let Some((header, payload)) = decoder.next()? {
                self.dispatch(header, payload, router).map_err(io::Error::other)?;
            }
            router.end_read(self);
            // The next read may not have to wait, and what this one started should run first.
            if room > PIECE_BYTES {
                tokio::task::yield_now().await;
            }
        }
    }

    fn dispatch(&self, header: Header, payload: Bytes, router: &impl Handlers) -> Result<(), Rejection> {
        let handle = || {
            let handled = router.handle(self, header.method, header.call, &payload)?;
            Some(handled.inspect_err(|error| self.log_rejection(header, error)))
        };
        let outcome = match header.kind {
            Kind::Reply => Ok(payload),
            Kind::Unserved => Err(CallError::Unsupported),
            Kind::Withheld => Err(CallError::Lost),
            Kind::Forbidden => Err(CallError::Forbidden),
            // Its sender learns of a lost notice only by the link's end.
            Kind::Notice => return handle().unwrap_or(Ok(())),
            Kind::Call => {
                if self.0.gathers.load(Relaxed) {
                    self.0.state.lock().gathering.served += 1;
                }
                let kind = match handle() {
                    Some(Ok(())) => return Ok(()),
                    Some(Err(Rejection::Forbidden)) => Kind::Forbidden,
                    Some(Err(Rejection::Malformed(_))) | None => Kind::Unserved,
                };
                self.send(Header { kind, ..header }, None, &());
                return Ok(());
            }
        };
        self.answer(header.call, outcome);
        Ok(())
    }

    #[cold]
    fn log_rejection(&self, Header { method, .. }: Header, error: &Rejection) {
        let (peer, role) = (self.peer().map(|peer| peer.node.as_str()), self.peer_role().map(Role::as_str));
        tracing::error!(method = format!("{method:#06x}"), peer, role, %error, "a message is refused");
    }

    fn answer(&self, call: u64, outcome: Outcome) {
        let caller = match self.0.state.lock().calls.entry(call) {
            Entry::Vacant(_) => return,
            Entry::Occupied(listed) => match listed.get() {
                Caller::Streaming(caller) if outcome.is_ok() => Caller::Streaming(caller.clone()),
                _ => listed.remove(),
            },
        };
        caller.tell(outcome);
    }

    pub(crate) fn close(&self, cause: &io::Error) {
        let refused = cause.kind() == io::ErrorKind::ConnectionRefused;
        let unsent = if refused { CallError::Refused } else { CallError::NotSent };
        let mut state = self.0.state.lock();
        if state.closed.is_some() {
            return;
        }
        state.closed = Some((Instant::now(), unsent));
        self.0.is_closed.store(true, SeqCst);
        (state.outbox, state.way) = Default::default();
        let calls = std::mem::take(&mut state.calls);
        drop(state);
        tracing::debug!(address = self.dialed(), peer = ?self.peer(), %cause, "a link closed");
        let error = if self.peer().is_some() { CallError::Lost } else { unsent };
        for caller in calls.into_values() {
            caller.tell(Err(error));
        }
        self.0.closing.notify_waiters();
    }
}

impl PartialEq for Link {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }
}

impl Eq for Link {}

impl std::fmt::Debug for Link {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Link").field("dialed", &self.dialed()).field("peer", &self.peer()).finish()
    }
}

/// Forgets a call whose caller has stopped waiting.
struct Waiting {
    link: Link,
    call: u64,
    is_answered: bool,
}

impl Drop for Waiting {
    fn drop(&mut self) {
        if !self.is_answered {
            self.link.0.state.lock().calls.remove(&self.call);
        }
    }
}
