//! Tells a gateway of a row's next change, which is how clients that wait for a commit hear of a wake.

use std::collections::HashMap;

use parking_lot::Mutex;
use tidewell_catalog_state::{RowChange, read};
use tidewell_core::DatabaseId;
use tidewell_wire::catalog::Answer;
use tidewell_wire::sync::{AwaitRow, WAIT_MAX};
use tokio::sync::watch;
use tokio::time::timeout;

use super::Leader;

#[derive(Default)]
pub struct Awaited(Mutex<HashMap<DatabaseId, watch::Sender<()>>>);

impl Awaited {
    pub fn tell(&self, changes: &[RowChange]) {
        let mut awaited = self.0.lock();
        for before in changes.iter().flat_map(|change| &change.before) {
            awaited.remove(&before.row.id);
        }
    }
}

impl Leader {
    pub async fn await_row(&self, AwaitRow { database, version }: AwaitRow) -> Answer<()> {
        let mut news = self.awaited.0.lock().entry(database).or_default().subscribe();
        if self.member.state.read(|table| read::row(table, database)).is_some_and(|it| it.version == version)
        {
            timeout(WAIT_MAX, news.changed()).await.ok();
        }
        drop(news);
        let mut awaited = self.awaited.0.lock();
        if awaited.get(&database).is_some_and(watch::Sender::is_closed) {
            awaited.remove(&database);
        }
        Ok(())
    }
}
