//! The costliest statements of databases that have left, in bounded memory.

use std::sync::Arc;

use quick_cache::sync::Cache;
use tidewell_core::DatabaseId;
use tidewell_core::activity::{StatementCost, costliest};

use crate::database::Database;

const REMEMBERED_DATABASES: usize = 1000;
const REMEMBERED_STATEMENTS: usize = 20;
/// A stay is remembered if a statement took this much CPU, or this long waiting for the lock, in all.
const NOTABLE_US: u64 = 100_000;

pub struct Memory(Cache<DatabaseId, Arc<[StatementCost]>>);

impl Default for Memory {
    fn default() -> Self {
        Self(Cache::new(REMEMBERED_DATABASES))
    }
}

impl Memory {
    pub fn keep(&self, database: &Database) {
        let (id, total) = (database.claim().database(), database.engine.monitor().total());
        if total.cpu_us.max(total.lock_us) >= NOTABLE_US {
            let all = costliest(self.of(id).into_iter().chain(database.engine.monitor().statements()));
            self.0.insert(id, all.into_iter().take(REMEMBERED_STATEMENTS).collect());
        }
    }

    pub fn databases(&self) -> impl Iterator<Item = DatabaseId> {
        self.0.iter().map(|(database, _)| database)
    }

    pub fn forget(&self, database: DatabaseId) {
        self.0.remove(&database);
    }

    pub fn of(&self, database: DatabaseId) -> Vec<StatementCost> {
        self.0.get(&database).map(|all| all.to_vec()).unwrap_or_default()
    }
}
