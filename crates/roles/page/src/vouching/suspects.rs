//! Follows up an object that a read, a checkpoint, a gateway or another database's check has found missing or damaged.
//!
//! No listing shows a piece that fails its seal, so the row names it for as long as it does.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tidewell_core::Suspect;
use tidewell_layer_reader::Object;
use tidewell_layer_writer::Timeline;
use tidewell_wire::catalog::{Command, ReadBorrowed};
use tidewell_wire::fleet::Role;
use tidewell_wire::page::{FoundDamage, PageError};
use tidewell_wire::version::Version;
use tokio::time::sleep;

use super::{Questions, note};
use crate::database::Database;
use crate::failure::{RETRY_PAUSE, page_error};
use crate::server::Server;

const TELL_AGAIN_AFTER: Duration = Duration::from_secs(20);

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

/// Those that name a lost object.
pub fn about(finder: &Database, lost: Object) -> BTreeSet<Suspect> {
    let mut suspects = all(finder);
    suspects.retain(|&suspect| lost.id == suspect.into());
    suspects.insert(lost.id.suspected(None));
    suspects
}

/// Branches share packs.
pub fn tell_all_who_rely_on(server: &Server, lost: Object, suspects: &BTreeSet<Suspect>) {
    for database in server.all_attached() {
        if database.verdict.stay.objects().any(|(object, _)| object == lost) {
            suspects.iter().for_each(|&suspect| database.verdict.reliance().suspect(suspect));
        }
    }
}

/// Each look at a stopped database tells them again, for the sake of servers that were away and of branches that slept.
pub fn tell_other_servers(server: &Server, finder: &Database, lost: Object) {
    let (node, told) = (&server.node, &server.vouching.told);
    if lost.upload.is_some()
        || !node.versions().may_use(Version::RELEASE_0_5)
        || told.get(&lost).is_some_and(|at| at.elapsed() < TELL_AGAIN_AFTER)
    {
        return;
    }
    told.insert(lost, Instant::now());
    let found = FoundDamage { owner: lost.owner, suspects: about(finder, lost) };
    for (name, other) in &node.fleet().nodes {
        if other.info.role == Role::Page && other.alive && *name != node.info.name {
            node.link(name).notify(&found);
        }
    }
}

/// Each database asks the store itself before it believes this.
pub fn hear(server: &Server, FoundDamage { owner, suspects }: FoundDamage) {
    if let Some(&suspect) = suspects.first() {
        let lost = Object::new(owner, suspect.into());
        server.store.forget_word_on(lost);
        tell_all_who_rely_on(server, lost, &suspects);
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
    } else if suspect.piece.is_some() && server.node.versions().may_use(Version::RELEASE_0_5) {
        mark_history(server, database, suspect).await?;
    }
    database.verdict.reliance().suspects.send_if_modified(|all| all.remove(&suspect));
    if database.row().extras.suspects.contains(&suspect) {
        tell(true).await;
    }
    Ok(())
}

/// The row's suspects stop commits, so it can't keep one that only history has. A copy of that history must still hear of it.
async fn mark_history(server: &Server, database: &Database, suspect: Suspect) -> Result<(), PageError> {
    let borrowed = server.node.catalog.call(&ReadBorrowed(database.id)).await;
    let ancestors = borrowed.map_err(|error| PageError::Unavailable(error.to_string()))?.into_keys();
    for owner in ancestors.chain([database.id]) {
        server.store.background().mark_if_garbled(owner, suspect).await.map_err(page_error)?;
    }
    Ok(())
}
