//! One awake database, with what its streams share.

use std::ops::Deref;
use std::sync::Arc;

use parking_lot::Mutex;
use tidewell_allocator::prefetch;
use tidewell_budget::{Budget, Config};
use tidewell_core::Position;
use tidewell_engine::{Engine, Spares};
use tidewell_lookahead::{Follower, Leaves};
use tidewell_push::{Pushers, Target};
use tidewell_schema_changes::rebuild::{Guarded, LoneCopy};
use tidewell_sql_text::SessionState;

use super::Session;
use super::forgotten::Notes;
use crate::storage::StreamStorage;

/// An [`Engine`] that serves streams. Cheap to make and to clone. Its storage must not own it.
#[derive(Clone)]
pub struct Database(Arc<Shared>);

struct Shared {
    engine: Engine,
    storage: Arc<dyn StreamStorage>,
    follower: Follower,
    leaves: Leaves,
    lone_copy: Mutex<Option<LoneCopy>>,
    notes: Notes,
    pushers: Pushers,
}

impl Database {
    /// One that shares no connection with any other.
    pub fn new(config: Arc<Config>, storage: Arc<dyn StreamStorage>) -> Self {
        Self::sharing(Spares::new(config), None, storage)
    }

    /// One that has the spares' `Config`, and shares connections with the others of its team.
    pub fn sharing(spares: Arc<Spares>, team: Option<&str>, storage: Arc<dyn StreamStorage>) -> Self {
        let engine = Engine::new(spares, team, storage.clone());
        Self(Arc::new(Shared {
            follower: Follower::new(engine.clone()),
            leaves: Leaves::default(),
            engine,
            storage,
            lone_copy: Mutex::default(),
            notes: Notes::default(),
            pushers: Pushers::default(),
        }))
    }

    /// Starts to bring what every request needs into the processor's cache.
    pub fn prefetch(&self) {
        prefetch(&*self.0);
        self.0.engine.prefetch();
    }

    pub fn follower(&self) -> &Follower {
        &self.0.follower
    }

    pub(super) fn leaves(&self) -> &Leaves {
        &self.0.leaves
    }

    pub(super) fn storage(&self) -> &Arc<dyn StreamStorage> {
        &self.0.storage
    }

    /// Opens or resumes a stream. It takes a connection only while it needs one.
    pub fn session(&self, state: SessionState) -> Session {
        Session::new(self.clone(), state)
    }

    /// Due before any local copy is given this position.
    pub fn note_pull(&self, position: Position) {
        self.0.pushers.note_pull(position);
    }

    pub(super) fn pushers(&self) -> &Pushers {
        &self.0.pushers
    }

    pub(super) fn notes(&self) -> &Notes {
        &self.0.notes
    }
}

impl Deref for Database {
    type Target = Engine;

    fn deref(&self) -> &Self::Target {
        &self.0.engine
    }
}

impl Target for Database {
    fn budget(&self) -> &Arc<Budget> {
        self.0.engine.budget()
    }

    fn identity(&self) -> String {
        self.0.storage.identity()
    }

    fn owes_marks(&self) -> bool {
        self.0.storage.owes_marks()
    }
}

impl Guarded for Database {
    fn client(&self) -> u64 {
        self.0.storage.client()
    }

    fn lone_copy(&self) -> &Mutex<Option<LoneCopy>> {
        &self.0.lone_copy
    }
}
