//! Follows up an object that a read, or another database's check, has found missing.

use std::collections::BTreeSet;
use std::sync::Arc;

use tidewell_layer_format::ObjectId;
use tidewell_layer_reader::Object;
use tidewell_layer_writer::Timeline;

use super::{Verdict, check, present_objects};
use crate::database::Database;
use crate::server::Server;

impl Verdict {
    pub fn suspect(&self, id: ObjectId) {
        if !self.lost.borrow().keys().any(|object| object.id == id) {
            self.suspects.send_if_modified(|suspects| suspects.insert(id));
        }
    }
}

/// Branches share packs.
pub fn tell_all_who_rely_on(server: &Server, lost: Object) {
    for database in server.all_attached() {
        if database.verdict.stay.objects().any(|(object, _)| object == lost) {
            database.verdict.suspect(lost.id);
        }
    }
}

pub async fn keep_asking(server: &Arc<Server>, database: &Database, timeline: &Timeline) -> ! {
    let suspects = &database.verdict.suspects;
    loop {
        suspects.subscribe().wait_for(|ids| !ids.is_empty()).await.ok();
        Box::pin(ask(server, database, timeline, suspects.send_replace(BTreeSet::new()))).await;
    }
}

async fn ask(server: &Arc<Server>, database: &Database, timeline: &Timeline, ids: BTreeSet<ObjectId>) {
    if let Some(head) = timeline.head()
        && let Ok(present) = present_objects(&head).await
    {
        let objects = present.into_keys().filter(|object| ids.contains(&object.id)).collect();
        check(server, database, timeline, objects, Default::default()).await.ok();
    }
}
