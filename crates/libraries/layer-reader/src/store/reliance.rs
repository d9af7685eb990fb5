//! Which objects a database's reads have relied on, and when the store last showed that it has each.
//!
//! A cache goes on serving an object that the store has lost. Each fetch, upload or listing of an object is the store's
//! *word* on it, so only what a cache has served since an old word needs a question of its own.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use quick_cache::sync::Cache;
use tidewell_core::{DatabaseId, PinId, Suspect};
use tidewell_layer_format::{Error, Extent, ObjectId, Result, SEAL_BYTES, database_of, upload_pin};

use tokio::sync::{Notify, watch};

use crate::Store;
use crate::store::pieces::fetch_many;

const WORDS_KEPT: usize = 1 << 16;
const SEARCH_STEP_BYTES: u64 = 1 << 20;
const SEARCH_BYTES_MAX: u64 = 64 << 20;

/// A head, a pack, a chunk of records, or some of a large transaction's blocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Object {
    pub owner: DatabaseId,
    pub id: ObjectId,
    pub upload: Option<PinId>,
}

impl Object {
    pub fn new(owner: DatabaseId, id: ObjectId) -> Self {
        Self { owner, id, upload: None }
    }

    pub fn holding(extent: Extent, database: DatabaseId) -> Self {
        Self::new(extent.owner.unwrap_or(database), extent.object)
    }

    pub fn at(key: &str) -> Option<Self> {
        let owner = database_of(key)?;
        let upload = upload_pin(owner, key);
        let id = match upload {
            Some(_) => ObjectId::named(key.rsplit('/').next()?),
            None => ObjectId::parse(owner, key),
        };
        Some(Self { owner, id: id?, upload })
    }

    pub fn key(self) -> String {
        self.id.key_under(self.owner, self.upload)
    }
}

pub(crate) struct Words {
    objects: Cache<Object, Arc<Word>>,
}

#[derive(Default)]
struct Word {
    /// When the request was sent.
    at: Mutex<Option<Instant>>,
    /// The object's length, if the last answer gave that.
    length: Mutex<Option<u64>>,
    /// A word that gives less than this doesn't count.
    length_min: AtomicU64,
    asking: tokio::sync::Mutex<()>,
    heard: Notify,
}

impl Word {
    fn at(&self) -> Option<Instant> {
        let (at, length) = ((*self.at.lock())?, *self.length.lock());
        length.is_none_or(|length| length >= self.length_min.load(Relaxed)).then_some(at)
    }
}

impl Words {
    pub fn new() -> Self {
        Self { objects: Cache::new(WORDS_KEPT) }
    }

    pub fn forget(&self, owner: DatabaseId) {
        self.objects.retain(|object, _| object.owner != owner);
    }

    fn on(&self, object: Object) -> Arc<Word> {
        let Ok(word) =
            self.objects.get_or_insert_with(&object, || Ok::<_, std::convert::Infallible>(Arc::default()));
        word
    }
}

impl Store {
    /// The store has answered, to a request that was sent then, that it has the object.
    pub fn hear_of(&self, object: Object, asked: Instant) {
        let word = self.words().on(object);
        let mut at = word.at.lock();
        *at = Some(asked).max(*at);
        word.heard.notify_waiters();
    }

    pub fn forget_word_on(&self, object: Object) {
        self.words().objects.get(&object).inspect(|word| *word.at.lock() = None);
    }

    pub fn hear_length(&self, object: Object, length: Option<u64>) {
        *self.words().on(object).length.lock() = length;
    }

    /// No word that shows the object to be shorter than this counts.
    pub fn expect_length(&self, object: Object, length_min: u64) {
        self.words().on(object).length_min.fetch_max(length_min, Relaxed);
    }

    /// Transfers past the tier serve no wake, so they spare none its question.
    pub(crate) fn hear_of_transfer(&self, key: &str, asked: Instant) {
        if let Some(object) = self.tier().filter(|_| self.is_heard).and_then(|_| Object::at(key)) {
            self.hear_of(object, asked);
        }
    }

    pub fn has_word_on(&self, object: Object, age_max: Duration) -> bool {
        self.words().objects.get(&object).and_then(|word| word.at()).is_some_and(|at| at.elapsed() < age_max)
    }

    /// Asks for the object, unless the store's word on it is younger than that. Any word that comes meanwhile will do,
    /// such as that of the listing which began with the wake.
    pub async fn confirm(&self, object: Object, length_min: u64, age_max: Duration) -> Result<()> {
        let (word, called) = (self.words().on(object), Instant::now());
        self.expect_length(object, length_min);
        let heard_otherwise = async {
            loop {
                let heard = word.heard.notified();
                if self.has_word_on(object, age_max + called.elapsed()) {
                    return Ok(());
                }
                heard.await;
            }
        };
        let ask = async {
            let _turn = word.asking.lock().await;
            let asked = Instant::now();
            let answer = self.length(&object.key()).await;
            if let Err(Error::Missing(_)) = answer {
                *word.at.lock() = None;
            }
            let length = answer?;
            self.hear_length(object, Some(length));
            self.hear_of(object, asked);
            if length < length_min {
                return Err(Error::cut_short(&object.key()));
            }
            Ok(())
        };
        tokio::select! {
            biased;
            heard = heard_otherwise => heard,
            answer = ask => answer,
        }
    }

    /// Reads a piece from the store itself, and checks its seal. An extent that begins in some other, sound piece is no piece.
    pub async fn confirm_piece(&self, object: Object, (offset, length): (u32, u32)) -> Result<()> {
        let extent = Extent { owner: None, object: object.id, offset, length };
        let store = self.past_tier();
        let read =
            async |extent| fetch_many(&store, vec![extent], |_| object.key(), |_| Ok(())).await.map(drop);
        let damage = match read(extent).await {
            Err(damage @ Error::Damaged { .. }) => damage,
            outcome => return outcome,
        };
        match store.piece_around(object, offset).await? {
            Some(other) if other != extent => {
                read(other).await.map_err(|it| if it.is_damage() { damage } else { it })
            }
            _ => Err(damage),
        }
    }

    /// The piece that has this byte, by what the next seal says.
    async fn piece_around(&self, object: Object, byte: u32) -> Result<Option<Extent>> {
        let (key, overlap) = (object.key(), SEAL_BYTES as u64 - 1);
        let (start, length) = (u64::from(byte).saturating_sub(overlap), self.length(&key).await?);
        for at in (start..length.min(start + SEARCH_BYTES_MAX)).step_by(SEARCH_STEP_BYTES as usize) {
            let bytes = self.fetch_range(&key, at..length.min(at + SEARCH_STEP_BYTES + overlap)).await?;
            if let Some(piece) = Extent::first_sealed_in(&bytes, at, object.id) {
                return Ok(Some(piece).filter(|piece| piece.offset <= byte));
            }
        }
        Ok(None)
    }
}

/// The objects that hold the pages which were read through [some handles](Store::relying).
#[derive(Default)]
pub struct Reliance {
    relied: Mutex<Relied>,
    /// The damage that those reads have met, whether or not it failed them.
    pub suspects: watch::Sender<BTreeSet<Suspect>>,
}

#[derive(Default)]
struct Relied {
    since: BTreeMap<Object, Instant>,
    unconfirmed: BTreeSet<Object>,
}

impl Reliance {
    pub fn hear_of(&self, error: &Error) {
        error.suspect().inspect(|&suspect| self.suspect(suspect));
    }

    pub fn suspect(&self, suspect: Suspect) {
        self.suspects.send_if_modified(|all| all.len() < Suspect::KEPT_MAX && all.insert(suspect));
    }

    pub fn add(&self, objects: impl IntoIterator<Item = Object>) {
        let Relied { since, unconfirmed } = &mut *self.relied.lock();
        for object in objects {
            since.entry(object).or_insert_with(|| {
                unconfirmed.insert(object);
                Instant::now()
            });
        }
    }

    /// For an object that a later head has replaced.
    pub fn remove(&self, object: Object) {
        let mut relied = self.relied.lock();
        relied.since.remove(&object);
        relied.unconfirmed.remove(&object);
    }

    /// With the time of each one's first use.
    pub fn all(&self) -> BTreeMap<Object, Instant> {
        self.relied.lock().since.clone()
    }

    /// Those that have had no word younger than that, at any call since their first use.
    pub fn unconfirmed(&self, store: &Store, age_max: Duration) -> BTreeSet<Object> {
        let unconfirmed = &mut self.relied.lock().unconfirmed;
        unconfirmed.retain(|&object| !store.has_word_on(object, age_max));
        unconfirmed.clone()
    }
}
