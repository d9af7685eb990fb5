//! Follows up an object that a read, a checkpoint, a gateway or another database's check has found missing or damaged.
//!
//! No listing shows a piece that fails its seal, so the row names it for as long as it does.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use tidewell_core::Suspect;
use tidewell_layer_reader::Object;
use tidewell_layer_writer::Timeline;
use tidewell_wire::catalog::Command;
use tidewell_wire::page::PageError;
use tokio::time::sleep;

use super::{Questions, note};
use crate::database::Database;
use crate::failure::RETRY_PAUSE;
use crate::server::Server;

/// This server's own, and the row's.
pub fn all(database: &Database) -> BTreeSet<Suspect> {
    database
        .verdict
        .reliance()
        .suspects
        .borrow()
        .iter()
        .chain(&database.row().extras.suspects)
        .copied()
        .collect()
}

/// Branches share packs.
pub fn tell_all_who_rely_on(server: &Server, finder: &Database, lost: Object) {
    let mut suspects = all(finder);
    suspects.retain(|&suspect| lost.id == suspect.into());
    suspects.insert(lost.id.suspected(None));
    for database in server.all_attached() {
        if database.verdict.stay.objects().any(|(object, _)| object == lost) {
            suspects.iter().for_each(|&suspect| database.verdict.reliance().suspect(suspect));
        }
    }
}

pub async fn keep_asking(server: &Arc<Server>, database: &Database, timeline: &Timeline) -> ! {
    let verdict = &database.verdict;
    let (mut own, mut lost, mut rows) =
        (verdict.reliance().suspects.subscribe(), verdict.lost.subscribe(), database.row.subscribe());
    let is_open = |&suspect: &Suspect| !verdict.is_confirmed(suspect) || lacks_note(database, suspect);
    loop {
        let open: BTreeSet<_> = all(database).into_iter().filter(is_open).collect();
        for &suspect in &open {
            Box::pin(settle(server, database, timeline, suspect)).await.ok();
        }
        if all(database).intersection(&open).any(is_open) {
            sleep(RETRY_PAUSE).await;
            continue;
        }
        tokio::select! {
            biased;
            _ = own.changed() => {}
            _ = lost.changed() => {}
            _ = rows.changed() => {}
        }
    }
}

fn lacks_note(database: &Database, suspect: Suspect) -> bool {
    let noted = &database.row().extras.suspects;
    suspect.piece.is_some() && noted.len() < Suspect::KEPT_MAX && !noted.contains(&suspect)
}

async fn settle(
    server: &Arc<Server>,
    database: &Database,
    timeline: &Timeline,
    suspect: Suspect,
) -> Result<(), PageError> {
    let tell = |is_cleared| note(server, Command::NoteSuspect { database: database.id, suspect, is_cleared });
    if database.verdict.is_confirmed(suspect) {
        if lacks_note(database, suspect) {
            tell(false).await;
        }
        return Ok(());
    }
    let questions = Questions::about(server, database, timeline, timeline.head()).await?;
    if let Some(object) = questions.object(suspect.into()) {
        questions.ask(object, Duration::ZERO).await?;
    }
    database.verdict.reliance().suspects.send_if_modified(|all| all.remove(&suspect));
    if database.row().extras.suspects.contains(&suspect) {
        tell(true).await;
    }
    Ok(())
}
