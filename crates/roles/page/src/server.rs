//! The databases that the catalog has assigned to this server.

use std::collections::HashMap;
use std::ops::Deref;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::RwLock;
use quick_cache::sync::Cache;
use tidewell_core::DatabaseId;
use tidewell_wire::catalog::LeavePageServer;
use tidewell_wire::log::Trim;
use tidewell_wire::page::PageError;
use tidewell_wire::rebuild::Uploaded;
use tidewell_wire::row::{History, Row, Segment};

use crate::absentees::Absentees;
use crate::context::Context;
use crate::database::Database;
use crate::failure::RETRY_PAUSE;
use crate::guests::Guests;
use crate::pupil::Lessons;
use crate::residency::{self, Residents};
use crate::schedule;
use crate::templates::Templates;
use crate::verdict::Vouching;

const RELEASES_REMEMBERED: usize = 8192;
/// Stands for the version of a row that has gone.
const GONE: u64 = u64::MAX;
const GIVE_AWAY_AFTER: Duration = Duration::from_secs(2);

type Start = fn(&Arc<Server>, &Arc<Database>);

pub struct Server {
    context: Arc<Context>,
    /// Starts the tasks of a database that has just been attached.
    start: Start,
    pub lessons: Lessons,
    pub vouching: Vouching,
    pub residents: Arc<Residents>,
    pub absentees: Arc<Absentees>,
    pub templates: Templates,
    pub guests: Guests,
    databases: RwLock<HashMap<DatabaseId, Arc<Database>>>,
    /// The row versions that lately took databases away, so that an older row that arrives late brings none back.
    released: Cache<DatabaseId, u64>,
}

impl Deref for Server {
    type Target = Context;

    fn deref(&self) -> &Context {
        &self.context
    }
}

impl Server {
    pub fn new(context: Arc<Context>, start: Start) -> Arc<Self> {
        Arc::new(Self {
            lessons: Lessons::default(),
            vouching: Vouching::new(),
            residents: Residents::new(context.clone()).into(),
            absentees: Arc::default(),
            templates: Templates::default(),
            guests: Guests::default(),
            databases: RwLock::default(),
            released: Cache::new(RELEASES_REMEMBERED),
            context,
            start,
        })
    }

    pub fn attached(&self, id: DatabaseId) -> Option<Arc<Database>> {
        self.databases.read().get(&id).cloned()
    }

    pub fn all_attached(&self) -> Vec<Arc<Database>> {
        self.databases.read().values().cloned().collect()
    }

    /// The version of each row that it has attached, or has lately released.
    pub fn versions(&self) -> Vec<(DatabaseId, u64)> {
        let attached = self.all_attached().into_iter().map(|it| it.row()).map(|row| (row.id, row.version));
        attached.chain(self.released.iter().filter(|(_, version)| *version != GONE)).collect()
    }

    /// Takes in a copy of a row, from wherever it came: attaches the database, updates it, or lets it go.
    pub fn learn(self: &Arc<Self>, row: Row) {
        residency::note(&self.residents, &row);
        self.guests.note(&row);
        let mut databases = self.databases.write();
        let ours = row.page_server.as_ref() == Some(&self.node.info.name);
        if let Some(database) = databases.get(&row.id) {
            let known = database.row();
            if row.version <= known.version {
                return;
            }
            if row.uploaded() > known.uploaded() {
                // Here, not after the swap's reply: the row that releases the database may overtake that.
                let trim = Trim(vec![(row.id, Uploaded::of(&row))]);
                for node in schedule::trim_targets(&known) {
                    self.node.link(&node).notify(&trim);
                }
            }
            let assignment = |row: &Row| (row.generation, row.history(), row.deleted);
            let same = ours && assignment(&row) == assignment(&known);
            if let Some(damage) = row.damage().filter(|_| row.extras.lost != known.extras.lost) {
                tracing::error!(database = %row.id, damage, "a commit is lost");
            }
            database.row_changed(row.clone());
            if same {
                return;
            }
            database.detach();
            databases.remove(&row.id);
            self.store.end_warm_up(row.id);
            if !ours && row.page_server.is_some() {
                // The other server now asks the store for the same bytes, and only two copies may be in flight.
                self.store.transfers().stop(row.id);
            }
            // It was taken away, perhaps in mid-upload, and perhaps long ago.
            if !known.deleted && (row.deleted || row.generation != known.generation) {
                self.node.catalog.uploads_ended(row.id);
            }
        }
        // A tombstone can come back after its row has gone. So can a live row, by a rebuild or a catalog's restart, but this
        // copy may be a late one.
        let is_back = |version| version == GONE && row.deleted;
        let released = self.released.peek(&row.id);
        if released.is_some_and(|version| version >= row.version && !is_back(version)) {
            if ours {
                let server = self.clone();
                tokio::spawn(async move {
                    while server.reread(row.id).await.is_err() {
                        tokio::time::sleep(RETRY_PAUSE).await;
                    }
                });
            }
            return self.count(&mut databases);
        }
        if ours {
            if row.owner.is_some() || !row.replicas.is_empty() {
                self.residents.note_wake();
            }
            self.guests.dismiss(row.id);
            let database = self.start(row, false);
            databases.insert(database.id, database);
        } else {
            self.released.insert(row.id, row.version);
        }
        self.count(&mut databases);
    }

    fn start(self: &Arc<Self>, row: Row, is_guest: bool) -> Arc<Database> {
        let verdict = self.vouching.first_verdict(row.id);
        let database = Database::new(row, is_guest, self.memory.share(), self.lessons.pupil(), verdict);
        (self.start)(self, &database);
        database
    }

    /// Serves a database's reads from now on, and gives whether it did already.
    pub async fn stand_in(self: &Arc<Self>, mut row: Row) -> Result<bool, PageError> {
        if self.attached(row.id).is_some_and(|database| database.history == row.history()) {
            return Ok(true);
        }
        // Then only the sender is cut off, and its row may be old.
        if !self.node.is_catalog_silent() {
            let present = self.node.catalog.row(row.id).await.ok().flatten();
            row = present.filter(|row| !row.deleted).ok_or(PageError::NotHere)?;
        }
        // It may have started on an empty folder since the catalog fell silent. Another server can then do better.
        let fleet = self.node.view().fleet.clone();
        let is_known =
            |segment: &Segment| segment.members.iter().all(|it| fleet.nodes.contains_key(&it.node));
        if !row.open_segment().is_none_or(is_known) {
            return Err(PageError::Unavailable("the page server doesn't know the log nodes".into()));
        }
        Ok(self.guests.take_in(row, |row| self.start(row, true)))
    }

    /// Has another server, if there is one, take a database whose work this one's disk has failed.
    pub async fn give_away(self: &Arc<Self>, row: &Row) {
        // Servers whose disks are all bad would otherwise pass it round as fast as they can.
        tokio::time::sleep(GIVE_AWAY_AFTER).await;
        let leave = LeavePageServer { database: row.id, generation: row.generation };
        if let Ok(Some(moved)) = self.node.catalog.call(&leave).await
            && moved.page_server != row.page_server
        {
            tracing::warn!(database = %row.id, "the disk has failed a scratch file, so another server takes over");
            self.learn(moved);
        }
    }

    /// Lets go of a database whose row is gone.
    pub fn forget(&self, id: DatabaseId) {
        self.guests.dismiss(id);
        let mut databases = self.databases.write();
        if let Some(database) = databases.remove(&id) {
            database.detach();
            if !database.row().deleted {
                self.node.catalog.uploads_ended(id);
            }
        }
        self.released.insert(id, GONE);
        self.count(&mut databases);
    }

    fn count(&self, databases: &mut HashMap<DatabaseId, Arc<Database>>) {
        self.metrics.databases.set(databases.len() as i64);
        if databases.len() * 8 < databases.capacity() {
            databases.shrink_to(databases.len() * 2);
        }
    }

    /// The answer overrides whatever was known before the question, since a restarted catalog may have forgotten that.
    pub async fn reread(self: &Arc<Self>, id: DatabaseId) -> Result<(), PageError> {
        let released = self.released.peek(&id);
        let attached = self.attached(id).map(|database| database.row().version);
        match self.node.catalog.row(id).await.map_err(|error| PageError::Unavailable(error.to_string()))? {
            Some(row) => {
                if attached > Some(row.version) {
                    self.forget(id);
                    self.released.remove(&id);
                }
                self.released.remove_if(&id, |&version| Some(version) == released);
                self.learn(row);
            }
            None => self.forget(id),
        }
        Ok(())
    }

    /// The database, for a request whose sender has seen a row that names this server.
    pub async fn find(self: &Arc<Self>, id: DatabaseId) -> Result<Arc<Database>, PageError> {
        if self.attached(id).is_none() {
            self.reread(id).await?;
        }
        self.attached(id).filter(|database| !database.row().deleted).ok_or(PageError::NotHere)
    }

    /// The same for a request that names positions.
    pub async fn find_in(
        self: &Arc<Self>,
        id: DatabaseId,
        history: History,
    ) -> Result<Arc<Database>, PageError> {
        if self.attached(id).is_none_or(|database| database.history < history) {
            self.reread(id).await?;
        }
        let is_meant = |database: &Arc<Database>| database.history == history && !database.row().deleted;
        self.attached(id).filter(is_meant).ok_or(PageError::NotHere)
    }

    /// The same for a compute's read, which a guest can serve too.
    pub async fn find_to_read(
        self: &Arc<Self>,
        id: DatabaseId,
        history: Option<History>,
    ) -> Result<Arc<Database>, PageError> {
        let is_meant = |it: &Arc<Database>| history.is_none_or(|history| it.history == history);
        let found = self.attached(id).filter(is_meant).or_else(|| self.guests.find(id).filter(is_meant));
        match (found.filter(|database| !database.row().deleted), history) {
            (Some(database), _) => Ok(database),
            (None, Some(history)) => self.find_in(id, history).await,
            (None, None) => self.find(id).await,
        }
    }
}
