//! Keeps a client's changes from running twice.
//!
//! A push says where it ends, but not where it begins. That is at the mark which its client was last told, so a primary
//! remembers which mark each has read. Failing that, it goes by the [receipt](super::receipt): a push that begins at an
//! earlier mark holds all of the last stored push, and more after it.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use parking_lot::Mutex;
use sha2::{Digest, Sha256};
use tidewell_core::Position;
use tidewell_hrana::push::{Mark, Push};
use tidewell_hrana::{Error, Stmt, Value, to_json};

use super::receipt::{Receipt, Tail};
use crate::refusal::refusal;

const CLIENTS_MAX: usize = 4096;
/// A client may make so many while one pull is on its way.
const PUSHES_KEPT: usize = 16;

#[derive(Default)]
pub struct Pushers {
    /// Rises whenever a client reads its mark or pushes.
    clock: AtomicU64,
    /// No pull has been given a later position.
    pulled: AtomicU64,
    clients: Mutex<BTreeMap<[u8; 16], Client>>,
}

#[derive(Default)]
struct Client {
    /// The mark that it has read last, and when it first did.
    read: Option<(Mark, u64)>,
    seen_at: u64,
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
    pub tail: Tail,
    /// It is a retry if it goes on after the changes of this push,
    earlier: Option<Receipt>,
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
        let follows_earlier = self.earlier.as_ref().is_some_and(|it| self.tail.ends_as(it));
        self.tail.add(change);
        self.digest.update(to_json(change));
        self.changes += 1;
        // An insert whose key has a NULL comes after such a deletion, under the same number.
        let is_free =
            change.args.contains(&Value::Null) && change.sql.iter().any(|it| it.starts_with("DELETE"));
        self.numbers_left = self.numbers_left.map(|left| left - i64::from(!is_free));
        if self.numbers_left == Some(-1) || follows_earlier { Err(overlap()) } else { Ok(()) }
    }
}

impl Pushers {
    pub fn now(&self) -> u64 {
        self.clock.load(SeqCst)
    }

    pub fn note_pull(&self, position: Position) {
        self.pulled.fetch_max(position.0, SeqCst);
    }

    pub fn note_read(&self, client: &str, mark: Mark) {
        self.note(client, |client| {
            client.read = client.read.filter(|it| it.0 == mark).or(Some((mark, client.seen_at)));
        });
    }

    /// Due just before its commit.
    pub(super) fn note_push(&self, Push { client, mark, .. }: Push<'_>, run: Run, position: Position) {
        self.note(client, |client| {
            client.sent.push(Sent { mark, position, changes: run.changes, digest: short(run.digest) });
            client.sent.drain(..client.sent.len().saturating_sub(PUSHES_KEPT));
        });
    }

    fn note(&self, client: &str, change: impl FnOnce(&mut Client)) {
        let mut clients = self.clients.lock();
        let now = self.clock.fetch_add(1, SeqCst) + 1;
        if clients.len() >= CLIENTS_MAX {
            clients.retain(|_, client| now - client.seen_at < CLIENTS_MAX as u64 / 2);
        }
        let client = clients.entry(key(client)).or_default();
        client.seen_at = now;
        change(client);
    }

    /// Judges a push under the write lock. Gives how many of its first changes to skip, or `None` for all.
    pub(super) fn admit(
        &self,
        push: Push<'_>,
        (stored, receipt): (Option<Mark>, Option<Receipt>),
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
            Ok(Some((Run::default(), self.recorded_again(&sent, &push.changes()).unwrap_or(0))))
        } else {
            let has_read =
                client.and_then(|it| it.read).is_some_and(|(mark, at)| mark == stored && at <= arrival);
            // Release 0.2.0 wrote marks with no receipt.
            if !has_read && receipt.is_none() {
                return Err(overlap());
            }
            let earlier = receipt.filter(|_| !has_read);
            let numbers_left = Some(push.mark.change.saturating_sub(stored.change));
            Ok(Some((Run { earlier, numbers_left, ..Run::default() }, 0)))
        }
    }

    /// A client that pulls pages from before some of its pushes takes those for lost, and sends them first in its next
    /// generation. That is certain only for a push which no pull has been given.
    fn recorded_again(&self, sent: &[Sent], steps: &[(usize, &Stmt)]) -> Option<usize> {
        let first_unseen = sent.iter().position(|it| it.position.0 > self.pulled.load(SeqCst))?;
        (0..=first_unseen).rev().find_map(|first| {
            sent[first..].iter().try_fold(0, |start, it| {
                let steps = steps.get(start..start + it.changes)?;
                let digest =
                    steps.iter().fold(Sha256::new(), |digest, step| digest.chain_update(to_json(step.1)));
                (short(digest) == it.digest).then_some(start + it.changes)
            })
        })
    }
}
