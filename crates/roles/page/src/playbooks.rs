//! Keeps what computes learn of a database's queries, as bytes in its hot set that only they understand.

use std::sync::Arc;

use bytes::Bytes;
use tidewell_core::{PLAYBOOK_BYTES_MAX, TeamId};
use tidewell_wire::page::{Learned, ReadPlaybook};

use crate::server::Server;

/// It is empty if the hot set has none, or can't be read.
pub async fn read(server: Arc<Server>, ReadPlaybook { database, team, head }: ReadPlaybook) -> Bytes {
    let store = server.store_for(TeamId::of_database(team.as_deref(), database));
    store.playbook(database, &head).await.unwrap_or_default()
}

/// It is stored with the next lesson, and is no reason for one.
pub fn learn(server: &Server, Learned { database, playbook }: Learned) {
    if let Some(database) = server.attached(database).filter(|_| playbook.len() <= PLAYBOOK_BYTES_MAX) {
        database.pupil.note_playbook(Bytes::copy_from_slice(&playbook));
    }
}
