//! Keeps commits from resting on an object that the store has lost, and that the tier goes on serving.
//!
//! If the tier has any of a waking database's objects from earlier, the store's keys are listed beside the wake. Reads
//! never wait for that. A wake's first commit does, unless this server has found the database whole lately. So a commit
//! can come between a loss and its discovery, and a wake whose commits came after its last look ends with another.
//!
//! Whatever the tier has of a lost object goes back to the store, so such a commit outlives the tier. If that is only a
//! part, further commits are refused.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use parking_lot::Mutex;
use quick_cache::sync::Cache;
use tidewell_core::{DatabaseId, Timestamp};
use tidewell_layer_format::{Error, ObjectId, ObjectName, Result, prefix};
use tidewell_layer_reader::Head;
use tidewell_layer_writer::{Timeline, put_back};
use tidewell_wire::page::{Doubt, PageError, Vouch};
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, timeout};

use crate::damage;
use crate::database::Database;
use crate::reads::{page_error, within};
use crate::server::Server;

/// The store's word counts for so long. It covers a wake's own fetches, and lets a template's branches share a listing.
const FRESH_TIME: Duration = Duration::from_secs(5);
/// Commits go on for so long after a look, even if their database sleeps meanwhile.
const ASK_EVERY: Duration = Duration::from_secs(15 * 60);
/// After a failure. A commit that waits has the store asked at once.
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(30);
/// Short, so that a compute soon looks into whether the store is down.
const PATIENCE: Duration = Duration::from_millis(2500);
const LISTINGS_KEPT: usize = 256;
const LOOKS_KEPT: usize = 16_384;
const SUSPECTS_AT_ONCE: usize = 16;

/// The latest listings, by the database that owns the keys.
pub struct Listings {
    by_owner: Cache<DatabaseId, Arc<Lister>>,
    /// When each of some databases was last found whole.
    whole_at: Cache<DatabaseId, Instant>,
    /// Many branches may miss one pack, and an upload in parts must have its key to itself.
    repair_turn: tokio::sync::Mutex<()>,
    started_at: Timestamp,
}

#[derive(Default)]
struct Lister {
    /// With the time at which it was asked for.
    latest: Mutex<Option<(Instant, Arc<BTreeSet<ObjectId>>)>>,
    turn: tokio::sync::Mutex<()>,
}

/// What came of the last look at one database's objects.
pub struct Verdict {
    /// A look that gets no answer leaves this as it is.
    doubt: Mutex<Doubt>,
    /// When the last look that got one began.
    looked_at: Mutex<Timestamp>,
    latest: watch::Sender<Option<Result<(), PageError>>>,
    is_awaited: Notify,
}

/// An object that the tier has some of.
#[derive(Clone, Copy)]
struct Kept {
    owner: DatabaseId,
    id: ObjectId,
    /// An earlier head's isn't known.
    length: Option<u64>,
}

impl Listings {
    pub fn new() -> Self {
        let (by_owner, whole_at) = (Cache::new(LISTINGS_KEPT), Cache::new(LOOKS_KEPT));
        Self { by_owner, whole_at, repair_turn: Default::default(), started_at: Timestamp::now() }
    }

    pub fn first_verdict(&self, id: DatabaseId) -> Verdict {
        let is_recent = self.whole_at.get(&id).is_some_and(|at| at.elapsed() < ASK_EVERY);
        let doubt = if is_recent { Doubt::None } else { Doubt::Unchecked };
        let (looked_at, latest, is_awaited) = Default::default();
        Verdict { doubt: doubt.into(), looked_at, latest, is_awaited }
    }

    pub fn forget(&self, id: DatabaseId) {
        self.whole_at.remove(&id);
    }
}

impl Verdict {
    pub fn doubt(&self) -> Doubt {
        *self.doubt.lock()
    }

    pub fn is_loss(&self) -> bool {
        matches!(*self.latest.borrow(), Some(Err(PageError::Damaged(_))))
    }

    /// Waits for a look whose word counts at this time, or for one to fail. The first may have begun too early.
    pub async fn cover(&self, time: Timestamp) {
        for _ in 0..2 {
            let mut latest = self.latest.subscribe();
            if self.looked_at.lock().0 + (FRESH_TIME.as_millis() as u64) < time.0 {
                self.is_awaited.notify_waiters();
                latest.changed().await.ok();
            }
        }
    }
}

pub async fn vouch(server: Arc<Server>, Vouch(id): Vouch) -> Result<(), PageError> {
    let work = async {
        let database = server.find(id).await?;
        let mut latest = database.verdict.latest.subscribe();
        if database.verdict.doubt() == Doubt::None {
            return Ok(());
        }
        database.applied(Default::default()).await?;
        database.verdict.is_awaited.notify_waiters();
        database.detached.run_until_cancelled(latest.changed()).await.ok_or(PageError::NotHere)?.ok();
        latest.borrow().clone().expect("only a verdict changes it")
    };
    within(PATIENCE, &server, work).await
}

/// Runs for as long as the database is loaded.
pub async fn watch(server: &Arc<Server>, database: &Database, timeline: &Timeline) -> ! {
    loop {
        let began = Timestamp::now();
        let verdict = match timeline.head() {
            Some(head) => Box::pin(look(server, database, head)).await,
            None => Ok(()),
        };
        match verdict {
            Ok(()) => {
                *database.verdict.doubt.lock() = Doubt::None;
                server.listings.whole_at.insert(database.id, Instant::now());
            }
            Err(PageError::Damaged(_)) => stop_commits(server, database),
            Err(_) => {}
        }
        if matches!(verdict, Ok(()) | Err(PageError::Damaged(_))) {
            *database.verdict.looked_at.lock() = began;
        }
        let pause = if verdict.is_ok() { ASK_EVERY } else { ASK_AGAIN_AFTER };
        let awaited = database.verdict.is_awaited.notified();
        database.verdict.latest.send_replace(Some(verdict));
        timeout(pause, awaited).await.ok();
    }
}

fn stop_commits(server: &Server, database: &Database) {
    *database.verdict.doubt.lock() = Doubt::Loss;
    server.listings.forget(database.id);
}

async fn look(server: &Arc<Server>, database: &Database, head: Head) -> Result<(), PageError> {
    let object = Some(head.reference.object.clone());
    let find = async {
        let suspects = unlisted(server, kept_earlier(server, &head).await?, database.id).await;
        let mut lost = Vec::new();
        for some in suspects.chunks(SUSPECTS_AT_ONCE) {
            let answers = try_join_all(some.iter().map(|it| is_missing(server, it))).await?;
            lost.extend(some.iter().zip(answers).filter_map(|(it, is_missing)| is_missing.then_some(*it)));
        }
        Ok(lost)
    };
    let lost = match find.await {
        Ok(lost) => lost,
        Err(error) => return Err(damage::judge(server, database, object, error).await),
    };
    let mut verdict = Ok(());
    for kept @ Kept { owner, id, length } in lost {
        let (key, _turn) = (id.key(owner), server.listings.repair_turn.lock().await);
        if !is_missing(server, &kept).await.map_err(page_error)? {
            continue;
        }
        let loss =
            damage::judge(server, database, object.clone(), Error::Missing(ObjectName::of(&key))).await;
        let PageError::Damaged(_) = loss else { return Err(loss) };
        stop_commits(server, database);
        server.tier.set_last_copy(&key, true);
        if let Some(length) = length
            && put_back(&server.store, &key, length).await.map_err(page_error)?
        {
            tracing::error!(database = %database.id, key, "the store lost an object, which is back from the disk tier");
            server.metrics.objects_put_back.inc();
            server.tier.set_last_copy(&key, false);
        } else {
            if !database.verdict.is_loss() {
                tracing::error!(database = %database.id, key, "the store has lost an object, of which the disk tier has the last parts");
            }
            server.store.save_remnants(&key).await.map_err(page_error)?;
            verdict = Err(loss);
        }
    }
    verdict
}

/// The objects that hold a head's present pages, and that the tier hasn't just had from the store.
async fn kept_earlier(server: &Server, head: &Head) -> Result<Vec<Kept>> {
    let (own, epoch) = (head.shelf.database, &head.root.epoch);
    let reader = head.shelf.lazy_reader(epoch.snapshot).await?;
    let heads = epoch.extents().map(|extent| (extent.owner, extent.object, None));
    let packs = reader.snapshot.outline.packs.iter().map(|pack| (pack.owner, pack.id, Some(pack.length)));
    let all = heads.chain(packs).chain([(None, head.root.id, Some(head.object_bytes()))]);
    let all: BTreeMap<_, _> = all.map(|(owner, id, length)| ((owner.unwrap_or(own), id), length)).collect();
    let is_old = |it: &Kept| {
        let (kept_at, now) = (server.tier.last_kept_at(&it.id.key(it.owner)), Timestamp::now());
        let since = server.listings.started_at.max(Timestamp(now.0 - FRESH_TIME.as_millis() as u64));
        kept_at.is_some_and(|at| !(since..=now).contains(&at))
    };
    Ok(all.into_iter().map(|((owner, id), length)| Kept { owner, id, length }).filter(is_old).collect())
}

/// Those of a database's objects that no fresh listing shows. A listing may be short, or fail.
async fn unlisted(server: &Arc<Server>, mut objects: Vec<Kept>, database: DatabaseId) -> Vec<Kept> {
    let owners: BTreeSet<_> = objects.iter().map(|it| it.owner).collect();
    let listings = join_all(owners.iter().map(|&owner| list(server.clone(), owner, FRESH_TIME))).await;
    for (owner, listed) in owners.into_iter().zip(listings) {
        let Ok(listed) = listed else { continue };
        objects.retain(|it| it.owner != owner || !listed.contains(&it.id));
        // So that the next branch doesn't have to wait.
        if owner != database {
            tokio::spawn(list(server.clone(), owner, FRESH_TIME / 2));
        }
    }
    objects
}

async fn is_missing(server: &Server, object: &Kept) -> Result<bool> {
    match server.store.length(&object.id.key(object.owner)).await {
        Err(Error::Missing(_)) => Ok(true),
        answer => answer.map(|_| false),
    }
}

async fn list(server: Arc<Server>, owner: DatabaseId, age_max: Duration) -> Result<Arc<BTreeSet<ObjectId>>> {
    let lister = server.listings.by_owner.get_or_insert_with(&owner, || Ok::<_, Error>(Arc::default()))?;
    let now = Instant::now();
    let fresh = || lister.latest.lock().clone().filter(|(asked, _)| *asked + age_max > now).map(|it| it.1);
    if let Some(listed) = fresh() {
        return Ok(listed);
    }
    let _turn = lister.turn.lock().await;
    if let Some(listed) = fresh() {
        return Ok(listed);
    }
    let (asked, keys) = (Instant::now(), server.store.list(&prefix(owner)).await?);
    let listed = Arc::new(keys.iter().filter_map(|key| ObjectId::parse(owner, key)).collect());
    Ok(lister.latest.lock().insert((asked, listed)).1.clone())
}
