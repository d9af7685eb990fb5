//! Keeps a client's changes from running twice.
//!
//! A push says where it ends, but not where it begins. That is at the mark which its client was last told, so a primary
//! remembers what it told each, and digests of their latest pushes. One that has forgotten refuses, and the client's next
//! push begins by reading its mark.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use parking_lot::Mutex;
use sha2::{Digest, Sha256};
use tidewell_core::Position;
use tidewell_hrana::push::{Mark, Push};
use tidewell_hrana::{Error, Step, Stmt, Value, to_json};

use super::refusal;

const CLIENTS_MAX: usize = 4096;
/// A client may make so many while one pull is on its way.
const PUSHES_KEPT: usize = 16;

#[derive(Default)]
pub(crate) struct Pushers {
    /// Rises whenever a client is told a mark.
    clock: AtomicU64,
    /// No pull has been given a later position.
    pulled: AtomicU64,
    clients: Mutex<BTreeMap<[u8; 16], Client>>,
}

struct Client {
    told: Mark,
    told_at: u64,
    /// Otherwise it has only been sent the answer to a push, which it may have given up on.
    has_read: bool,
    /// Its latest pushes, in order. The last may have failed to commit.
    sent: Vec<Sent>,
}

#[derive(Clone, Copy)]
struct Sent {
    mark: Mark,
    position: Position,
    changes: usize,
    digest: [u8; 16],
}

/// A push's changes so far.
#[derive(Default)]
pub struct Run {
    digest: Sha256,
    changes: usize,
    /// It is a retry if it begins with this push,
    earlier: Option<Sent>,
    /// or if it has more changes than there are numbers between the stored mark and its own.
    numbers_left: Option<i64>,
}

fn short(digest: Sha256) -> [u8; 16] {
    *digest.finalize().first_chunk().expect("a digest is longer")
}

fn key(client: &str) -> [u8; 16] {
    short(Sha256::new_with_prefix(client))
}

fn overlap() -> Error {
    refusal("it may repeat changes that have been stored: push again")
}

impl Run {
    pub fn add(&mut self, change: &Stmt) -> Result<(), Error> {
        self.digest.update(to_json(change));
        self.changes += 1;
        // An insert whose key has a NULL comes after such a deletion, under the same number.
        let is_free =
            change.args.contains(&Value::Null) && change.sql.iter().any(|it| it.starts_with("DELETE"));
        self.numbers_left = self.numbers_left.map(|left| left - i64::from(!is_free));
        let is_earlier = |it: Sent| it.changes == self.changes && it.digest == short(self.digest.clone());
        if self.numbers_left == Some(-1) || self.earlier.is_some_and(is_earlier) {
            Err(overlap())
        } else {
            Ok(())
        }
    }
}

impl Pushers {
    pub fn now(&self) -> u64 {
        self.clock.load(SeqCst)
    }

    pub fn note_pull(&self, position: Position) {
        self.pulled.fetch_max(position.0, SeqCst);
    }

    pub(super) fn note_read(&self, client: &str, mark: Mark) {
        self.tell(client, mark, None);
    }

    /// Due just before its commit.
    pub(super) fn note_push(&self, Push { client, mark, .. }: Push<'_>, run: Run, position: Position) {
        self.tell(
            client,
            mark,
            Some(Sent { mark, position, changes: run.changes, digest: short(run.digest) }),
        );
    }

    fn tell(&self, client: &str, told: Mark, sent: Option<Sent>) {
        let mut clients = self.clients.lock();
        let (told_at, has_read) = (self.clock.fetch_add(1, SeqCst) + 1, sent.is_none());
        if clients.len() >= CLIENTS_MAX {
            clients.retain(|_, client| told_at - client.told_at < CLIENTS_MAX as u64 / 2);
        }
        let client =
            clients.entry(key(client)).or_insert(Client { told, told_at, has_read, sent: Vec::new() });
        if (client.told, client.has_read) != (told, has_read) {
            (client.told, client.told_at, client.has_read) = (told, told_at, has_read);
        }
        client.sent.extend(sent);
        client.sent.drain(..client.sent.len().saturating_sub(PUSHES_KEPT));
    }

    /// Judges a push under the write lock. Gives how many of its first changes to skip, or `None` for all.
    pub(super) fn admit(
        &self,
        push: Push<'_>,
        stored: Option<Mark>,
        arrival: u64,
    ) -> Result<Option<(Run, usize)>, Error> {
        let mut clients = self.clients.lock();
        let mut client = clients.get_mut(&key(push.client));
        let is_stored =
            |sent: &Sent| stored.is_some_and(|it| sent.mark.generation == it.generation && sent.mark <= it);
        client.iter_mut().for_each(|client| client.sent.retain(is_stored));
        let Some(stored) = stored else { return Ok(Some(Default::default())) };
        if push.mark.generation < stored.generation {
            Err(refusal(
                "its copy is from before a reset, or has been overtaken: delete its files, and sync again",
            ))
        } else if push.mark <= stored {
            Ok(None)
        } else if push.mark.generation > stored.generation {
            let sent = client.map(|client| client.sent.clone()).unwrap_or_default();
            drop(clients);
            Ok(Some((Run::default(), self.recorded_again(&sent, &push.steps[2..]).unwrap_or(0))))
        } else {
            let client =
                client.filter(|it| it.told == stored && it.told_at <= arrival).ok_or_else(overlap)?;
            let earlier = client.sent.last().copied().filter(|_| !client.has_read);
            let numbers_left = Some(push.mark.change.saturating_sub(stored.change));
            Ok(Some((Run { earlier, numbers_left, ..Run::default() }, 0)))
        }
    }

    /// A client that pulls pages from before some of its pushes takes those for lost, and sends them first in its next
    /// generation. That is certain only for a push which no pull has been given.
    fn recorded_again(&self, sent: &[Sent], steps: &[Step]) -> Option<usize> {
        let first_unseen = sent.iter().position(|it| it.position.0 > self.pulled.load(SeqCst))?;
        (0..=first_unseen).rev().find_map(|first| {
            sent[first..].iter().try_fold(0, |start, it| {
                let steps = steps.get(start..start + it.changes)?;
                let digest =
                    steps.iter().fold(Sha256::new(), |digest, step| digest.chain_update(to_json(&step.stmt)));
                (short(digest) == it.digest).then_some(start + it.changes)
            })
        })
    }
}
