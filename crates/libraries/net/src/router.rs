//! Maps a message's method to the code that handles it, if its sender's role may send it.

use std::collections::hash_map::Entry;
use std::marker::PhantomData;

use futures::FutureExt;
use rustc_hash::FxHashMap;
use tidewell_executor::Place;
use tidewell_wire::callers::Callers;
use tidewell_wire::{Call, Message, Notice};

use crate::link::{Handlers, Link, Rejection};

type Handler = Box<dyn Fn(&Link, u64, &[u8]) -> Result<(), Rejection> + Send + Sync>;
type LinkHook = Box<dyn Fn(&Link) + Send + Sync>;

/// Decodes nothing from a role that may send no such message.
#[inline]
fn admit<M: Message>(
    link: &Link,
    payload: &[u8],
    callers: Callers,
    of: impl Fn(&M) -> Callers,
) -> Result<M, Rejection> {
    if !link.is_with(callers) {
        return Err(Rejection::Forbidden);
    }
    let message = postcard::from_bytes(payload)?;
    let narrowed = of(&message);
    if narrowed == callers || link.is_with(narrowed) { Ok(message) } else { Err(Rejection::Forbidden) }
}

#[derive(Default)]
pub struct Router {
    handlers: FxHashMap<u16, Handler>,
    pub(crate) on_close: Vec<LinkHook>,
    after_read: Vec<LinkHook>,
}

/// Where the replies to one streamed call go.
pub struct Replies<C> {
    pub link: Link,
    call: u64,
    method: PhantomData<fn(C)>,
}

impl<C: Call> Replies<C> {
    pub fn send(&self, reply: &C::Reply) {
        self.link.reply(C::METHOD, self.call, reply);
    }
}

impl Handlers for Router {
    #[inline]
    fn handle(&self, link: &Link, method: u16, call: u64, payload: &[u8]) -> Option<Result<(), Rejection>> {
        Some(self.handlers.get(&method)?(link, call, payload))
    }

    #[inline]
    fn end_read(&self, link: &Link) {
        self.after_read.iter().for_each(|hook| hook(link));
    }
}

impl Router {
    pub fn new() -> Self {
        Self::default()
    }

    /// Serves each call in a task of its own, which runs to its end even if the caller goes away.
    #[must_use]
    pub fn call<C, F>(self, handler: impl Fn(C) -> F + Send + Sync + 'static) -> Self
    where
        C: Call,
        F: Future<Output = C::Reply> + Send + 'static,
    {
        self.call_in_line(|_| Place::default(), move |request, _| handler(request))
    }

    /// As [`Router::call`], and tells the handler who asks. `place` gives each call's line and group in the executor.
    #[must_use]
    pub fn call_in_line<C, F>(
        self,
        place: impl Fn(&C) -> Place + Send + Sync + 'static,
        handler: impl Fn(C, &Link) -> F + Send + Sync + 'static,
    ) -> Self
    where
        C: Call,
        F: Future<Output = C::Reply> + Send + 'static,
    {
        self.add(
            C::METHOD,
            Box::new(move |link, call, payload| {
                let request = admit(link, payload, C::CALLERS, C::callers)?;
                let (place, caller) = (place(&request), link.clone());
                // Not an async block, which would hold two copies of a large future.
                let task = handler(request, link).map(move |reply| caller.reply(C::METHOD, call, &reply));
                link.executor().spawn_in(place, task);
                Ok(())
            }),
        )
    }

    /// Serves each call in a task of its own, which may reply any number of times. See [`Link::stream`].
    #[must_use]
    pub fn stream<C, F>(self, handler: impl Fn(C, Replies<C>) -> F + Send + Sync + 'static) -> Self
    where
        C: Call,
        F: Future<Output = ()> + Send + 'static,
    {
        self.add(
            C::METHOD,
            Box::new(move |link, call, payload| {
                let replies = Replies { link: link.clone(), call, method: PhantomData };
                link.executor().spawn(handler(admit(link, payload, C::CALLERS, C::callers)?, replies));
                Ok(())
            }),
        )
    }

    /// Handles notices in order, on the connection's reader. The handler must not block.
    #[must_use]
    pub fn notice<N: Notice>(self, handler: impl Fn(N, &Link) + Send + Sync + 'static) -> Self {
        self.add(
            N::METHOD,
            Box::new(move |link, _, payload| {
                admit(link, payload, N::CALLERS, N::callers).map(|notice| handler(notice, link))
            }),
        )
    }

    /// Runs when a link breaks or fails to open.
    #[must_use]
    pub fn on_close(mut self, hook: impl Fn(&Link) + Send + Sync + 'static) -> Self {
        self.on_close.push(Box::new(hook));
        self
    }

    /// Runs after all the messages of one read have been handled: the moment to start work that they can share.
    #[must_use]
    pub fn after_read(mut self, hook: impl Fn(&Link) + Send + Sync + 'static) -> Self {
        self.after_read.push(Box::new(hook));
        self
    }

    fn add(mut self, method: u16, handler: Handler) -> Self {
        match self.handlers.entry(method) {
            Entry::Vacant(slot) => slot.insert(handler),
            Entry::Occupied(_) => panic!("two handlers for method {method:#06x}"),
        };
        self
    }
}
