//! What came of the entries in Raft's log, which holds only what was proposed.
//!
//! The backup and its notes need that after a restart too, when the entries aren't applied again. So it is flushed with the
//! table, and kept for as long as the log has its entries.

use std::collections::BTreeMap;
use std::io;
use std::ops::RangeBounds;

use parking_lot::Mutex;
use redb::{Database, ReadableDatabase, ReadableTable, TableDefinition, WriteTransaction};
use serde::{Deserialize, Serialize};
use tidewell_catalog_state::Outcome;
use tidewell_catalog_state::backup::decisions;
use tidewell_core::{DatabaseId, Format};
use tidewell_wire::notes::Decision;

use super::OrIo;

pub(super) const VERDICTS: TableDefinition<u64, &[u8]> = TableDefinition::new("verdicts");

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct EntrysVerdicts {
    /// The ops' places in the entry.
    pub refused: Vec<u32>,
    pub decisions: Vec<(DatabaseId, Decision)>,
}

impl Format for EntrysVerdicts {
    const NAME: &'static str = "verdicts on an entry";
    const MAGIC: [u8; 4] = *b"TWvd";
    const VERSION: u16 = 1;
}

impl EntrysVerdicts {
    pub(super) fn add(&mut self, place: u32, asked: Option<(DatabaseId, Decision)>, outcome: &Outcome) {
        self.refused.extend(outcome.applied.verdict.is_err().then_some(place));
        self.decisions.extend(decisions(asked, outcome));
    }
}

/// By the entries' indexes. Most entries have none.
pub struct Verdicts(Mutex<BTreeMap<u64, EntrysVerdicts>>);

impl Verdicts {
    pub(super) fn load(database: &Database) -> io::Result<Self> {
        let mut all = BTreeMap::new();
        for pair in database.begin_read().or_io()?.open_table(VERDICTS).or_io()?.iter().or_io()? {
            let (index, verdicts) = pair.or_io()?;
            all.insert(index.value(), EntrysVerdicts::decode(verdicts.value()).or_io()?);
        }
        Ok(Self(Mutex::new(all)))
    }

    pub fn at(&self, indexes: impl RangeBounds<u64>) -> Vec<(u64, EntrysVerdicts)> {
        let all = self.0.lock();
        let from = all.range((indexes.start_bound(), std::ops::Bound::Unbounded));
        from.take_while(|(index, _)| indexes.contains(index))
            .map(|(index, it)| (*index, it.clone()))
            .collect()
    }

    pub(super) fn record(&self, index: u64, verdicts: EntrysVerdicts) {
        if verdicts != EntrysVerdicts::default() {
            self.0.lock().insert(index, verdicts);
        }
    }

    pub(crate) fn forget_through(&self, index: u64) {
        let mut all = self.0.lock();
        *all = all.split_off(&(index + 1));
    }

    /// Adds those at the indexes that a flush takes, and removes those that are forgotten.
    pub(super) fn flush(
        &self,
        transaction: &WriteTransaction,
        indexes: impl RangeBounds<u64>,
    ) -> Result<(), redb::Error> {
        let mut table = transaction.open_table(VERDICTS)?;
        let first = self.0.lock().keys().next().copied().unwrap_or(u64::MAX);
        while table.first()?.is_some_and(|(index, _)| index.value() < first) {
            table.pop_first()?;
        }
        for (index, verdicts) in self.at(indexes) {
            table.insert(index, &verdicts.encode()[..])?;
        }
        Ok(())
    }
}
