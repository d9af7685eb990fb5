//! What is known of each database's stored objects: which ones its reads rely on, and which are lost or suspected.

use quick_cache::sync::Cache;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use tidewell_core::{DatabaseId, Generation, HeadRef, Position, Suspect};
use tidewell_layer_format::{Extent, ObjectId};
use tidewell_layer_reader::{Head, Object, Reliance, Store};
use tidewell_wire::page::{Doubt, PageError, Vouch};
use tokio::sync::{Mutex, Notify, watch};
use tokio_util::task::TaskTracker;

/// Commits build on an object for so long after the store's word, even if their database sleeps meanwhile.
pub const WORD_TIME: Duration = Vouch::WORD_TIME;
const STAYS_KEPT: usize = 16_384;
const LISTINGS_KEPT: usize = 256;
const LOSSES_KEPT: usize = 1024;

/// Objects and their lengths, with the time at which it was asked for.
pub type Listing = (Instant, Arc<BTreeMap<Object, Option<u64>>>);

/// The latest listings, by the database that owns the keys. A template's branches share its one.
pub struct Listings(pub Cache<DatabaseId, Arc<Mutex<Option<Listing>>>>);

impl Listings {
    pub fn new() -> Self {
        Self(Cache::new(LISTINGS_KEPT))
    }
}

/// What a server's databases share.
pub struct Vouching {
    pub listings: Listings,
    /// What some databases relied on when they were last here. A compute may have kept those pages.
    earlier: Cache<DatabaseId, Stay>,
    /// Many branches may miss one pack, and an upload in parts must have its key to itself.
    pub rescue_turn: Mutex<()>,
    /// When the other servers were last told of each lost object.
    pub told: Cache<Object, Instant>,
}

#[derive(Clone, Default)]
pub struct Stay {
    reliance: Arc<Reliance>,
    before: Arc<BTreeMap<Object, Instant>>,
}

/// What is known of one database's objects.
pub struct Verdict {
    pub stay: Stay,
    /// With the refusal that names each.
    pub lost: watch::Sender<BTreeMap<Object, PageError>>,
    /// Why some commits that the present state needs can't be loaded.
    pub unread: watch::Sender<Option<PageError>>,
    /// Whether a look has had the store's word on every object.
    pub has_looked: watch::Sender<bool>,
    pub look_is_wanted: Notify,
    pub covered: parking_lot::Mutex<Covered>,
    /// Held during a check of the commits after those.
    pub covering: Mutex<()>,
    /// Has a token while a head waits for a check of seals.
    pub awaited_checks: TaskTracker,
}

/// The commits whose blocks the store has shown since they were made.
#[derive(Clone, Default)]
pub struct Covered {
    pub position: Position,
    /// A later checkpoint has this generation or a later one, and writes packs that aren't among these.
    pub generation: Generation,
    pub packs: BTreeSet<ObjectId>,
    /// The position of the snapshot that the last check went through.
    pub start: Position,
    /// What the checks through that snapshot have read. Each piece was read after the last of these commits that it underlies.
    pub pieces: Arc<BTreeSet<Extent>>,
}

impl Covered {
    /// For a head that has just been loaded. One that was recorded without a check is due at once.
    pub fn by(head: &Head, own: Generation) -> Self {
        let generation = head.root.id.generation;
        match head.is_settled() && head.reference.due != Some(HeadRef::DUE_AT_ONCE) {
            true => Self {
                position: head.reference.position,
                generation: Generation(generation.0 + 1).min(own),
                ..Self::default()
            },
            false => Self { generation, ..Self::default() },
        }
    }

    /// Whether a checkpoint since the last check may have written this piece.
    pub fn is_after(&self, piece: Extent) -> bool {
        piece.owner.is_none()
            && piece.object.generation >= self.generation
            && !self.packs.contains(&piece.object)
    }
}

impl Stay {
    pub fn objects(&self) -> impl Iterator<Item = (Object, Instant)> {
        BTreeMap::clone(&self.before).into_iter().chain(self.reliance.all())
    }
}

impl Vouching {
    pub fn new() -> Self {
        Self {
            listings: Listings::new(),
            earlier: Cache::new(STAYS_KEPT),
            told: Cache::new(LOSSES_KEPT),
            rescue_turn: Default::default(),
        }
    }

    pub fn first_verdict(&self, id: DatabaseId) -> Verdict {
        let earlier = self.earlier.get(&id);
        let before = earlier.iter().flat_map(Stay::objects).filter(|(_, since)| since.elapsed() < WORD_TIME);
        let stay = Stay { reliance: Arc::default(), before: Arc::new(before.collect()) };
        self.earlier.insert(id, stay.clone());
        let (lost, unread, has_looked, look_is_wanted, covered, covering, awaited_checks) =
            Default::default();
        Verdict { stay, lost, unread, has_looked, look_is_wanted, covered, covering, awaited_checks }
    }
}

impl Verdict {
    pub fn reliance(&self) -> &Arc<Reliance> {
        &self.stay.reliance
    }

    pub fn doubt(&self, store: &Store) -> Doubt {
        if self.loss().is_some() {
            Doubt::Loss
        } else if self.reliance().unconfirmed(store, WORD_TIME).is_empty()
            && self.reliance().suspects.borrow().is_empty()
        {
            Doubt::None
        } else {
            Doubt::Unchecked
        }
    }

    pub fn loss(&self) -> Option<PageError> {
        self.lost.borrow().values().next().cloned().or_else(|| self.unread.borrow().clone())
    }

    pub fn want_first_look(&self) {
        if !*self.has_looked.borrow() {
            self.look_is_wanted.notify_one();
        }
    }

    pub fn is_confirmed(&self, suspect: Suspect) -> bool {
        self.lost.borrow().keys().any(|object| object.id == suspect.into())
    }
}
