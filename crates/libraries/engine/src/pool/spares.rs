//! Connections that no database is holding, kept for any database of the same team that has the same schema.
//!
//! A team's databases are usually made from one template or by the same migrations. A wake then compares a few pages,
//! and neither opens a connection, nor parses the schema, nor prepares the statements that others have run.
//! A spare has its schema and its statements' programs, and no page, bound value or reference to a database.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;
use tidewell_budget::{Budget, Config, Teams, fiber};
use tidewell_core::PageSize;
use tidewell_hrana::Error;

use crate::connection::{Connection, Role};
use crate::files::{DatabaseFile, SchemaVersion, Source, hash_of_first_page};
use crate::memory::MemoryStorage;
use crate::storage::Storage;

const BYTES_MAX: usize = 32 << 20;

/// One host's spare connections. Its databases share one allowance, so being awake costs no more for it.
pub struct Spares {
    kept: Mutex<Kept>,
    teams: Teams,
    budget: Arc<Budget>,
    nothing: Arc<dyn Storage>,
    last_member: AtomicU64,
    opened: AtomicU64,
}

#[derive(Default)]
struct Kept {
    /// The newest is last.
    spares: VecDeque<Spare>,
    bytes: usize,
}

struct Spare {
    role: Role,
    team: Option<Arc<str>>,
    /// The member that left it, and the version of that one's schema.
    left_by: (u64, SchemaVersion),
    /// Absent if no other member may have it.
    hash: Option<u64>,
    bytes: usize,
    connection: Box<Connection>,
}

impl Spares {
    pub fn new(config: Arc<Config>) -> Arc<Self> {
        Arc::new(Self {
            kept: Mutex::default(),
            teams: Teams::new(&config),
            budget: Budget::new(config).into(),
            nothing: Arc::new(MemoryStorage::new(PageSize::DEFAULT)),
            last_member: 0.into(),
            opened: 0.into(),
        })
    }

    /// How many connections its databases have had to open.
    pub fn opened(&self) -> u64 {
        self.opened.load(Relaxed)
    }

    /// For one of a team's databases. One that has no team has a share of its own.
    pub fn budget_for(&self, team: Option<&str>) -> Budget {
        Budget::within(self.teams.get(team), self.budget.config.clone())
    }

    fn add(&self, spare: Spare) {
        let mut kept = self.kept.lock();
        kept.bytes += spare.bytes;
        kept.spares.push_back(spare);
        let mut closing = Vec::new();
        while kept.bytes > BYTES_MAX {
            closing.extend(kept.remove(0));
        }
        drop(kept);
    }

    fn take(&self, suits: impl Fn(&Spare) -> bool) -> Option<Spare> {
        let mut kept = self.kept.lock();
        let newest = kept.spares.iter().rposition(suits)?;
        kept.remove(newest)
    }
}

impl Kept {
    fn remove(&mut self, index: usize) -> Option<Spare> {
        self.spares.remove(index).inspect(|spare| self.bytes -= spare.bytes)
    }
}

/// One database's access to the spares.
pub struct Member {
    spares: Arc<Spares>,
    id: u64,
    team: Option<Arc<str>>,
}

impl Member {
    pub fn new(spares: Arc<Spares>, team: Option<&str>) -> Self {
        Self { id: spares.last_member.fetch_add(1, Relaxed), team: team.map(Arc::from), spares }
    }

    /// Gives a connection on `file` that knows its present schema: a spare, or else a new one.
    pub fn connect(&self, role: Role, mut file: DatabaseFile) -> Result<Connection, Error> {
        file.begin_statement()?;
        match self.find(role, &mut file)? {
            Some(Spare { mut connection, .. }) => {
                file.end_statement(true);
                connection.move_to(file);
                Ok(*connection)
            }
            None => {
                self.spares.opened.fetch_add(1, Relaxed);
                Connection::open(role, file)
            }
        }
    }

    fn find(&self, role: Role, file: &mut DatabaseFile) -> Result<Option<Spare>, Error> {
        let left_by = file.schema_version().map(|version| (self.id, version));
        if let Some(own) = self.spares.take(|it| it.role == role && Some(it.left_by) == left_by) {
            return Ok(Some(own));
        }
        let Some(hash) = file.page(1)?.map(|image| hash_of_first_page(&image)) else { return Ok(None) };
        let may_suit = |it: &Spare| it.hash == Some(hash) && it.role == role && it.team == self.team;
        let Some(spare) = self.spares.take(may_suit) else { return Ok(None) };
        if spare.connection.source().map_or(Ok(false), |source| source.is_in(file))? {
            return Ok(Some(spare));
        }
        self.spares.add(spare);
        Ok(None)
    }

    /// Keeps a connection that its database has finished with.
    pub fn leave(&self, role: Role, mut connection: Connection) {
        let Some(version) = connection.file().schema_version() else { return };
        let budget = connection.file().budget.clone();
        let is_sound = fiber::run_cancelled(&budget, || {
            connection.handle().empty_page_cache();
            connection.retire()
        });
        let bytes = connection.bytes();
        if is_sound && bytes <= BYTES_MAX / 2 {
            connection.move_to(DatabaseFile::new(self.spares.nothing.clone(), self.spares.budget.clone()));
            let (team, hash) = (self.team.clone(), connection.source().and_then(Source::hash));
            let left_by = (self.id, version);
            self.spares.add(Spare { role, team, left_by, hash, bytes, connection: connection.into() });
        }
    }
}

impl Drop for Member {
    fn drop(&mut self) {
        while self.spares.take(|it| it.left_by.0 == self.id && it.hash.is_none()).is_some() {}
    }
}
