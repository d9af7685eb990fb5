//! A database's entry in the host's list.

use std::sync::Arc;

use parking_lot::Mutex;
use tidewell_log_client::Writer;
use tidewell_wire::row::Row;

use crate::database::Database;
use crate::ownership::Ownership;

#[derive(Clone)]
pub enum Slot {
    Starting(Arc<Start>),
    Awake(Arc<Database>),
}

pub struct Start {
    /// Absent for a replica.
    pub writer: Option<Writer>,
    /// The newest row that has arrived meanwhile.
    pub news: Mutex<Option<Row>>,
    pub ownership: Arc<Ownership>,
    pub began: tokio::time::Instant,
}

impl Slot {
    pub fn awake(&self) -> Option<&Arc<Database>> {
        if let Self::Awake(database) = self { Some(database) } else { None }
    }

    pub fn writer(&self) -> Option<&Writer> {
        match self {
            Self::Starting(start) => start.writer.as_ref(),
            Self::Awake(database) => Some(&database.primary()?.writer),
        }
    }

    pub fn observe(&self, row: &Row) {
        match self {
            Self::Awake(database) => database.observe(row),
            Self::Starting(start) => {
                let mut news = start.news.lock();
                if news.as_ref().is_none_or(|known| known.version < row.version) {
                    *news = Some(row.clone());
                    start.writer.as_ref().inspect(|writer| writer.row_changed(row.clone()));
                }
            }
        }
    }
}
