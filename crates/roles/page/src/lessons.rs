//! When a database's warm-up begins, and when what its wake has read goes into a new hot set.
//!
//! A compute reports a wake's reads once it shows signs of being a session, and otherwise only for one wake in
//! eight. They are gathered into a *lesson*, which is uploaded when the session pauses, or with the head that settles it.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use tidewell_core::{DatabaseId, Habit, HeadRef, PageNo, PageSize, Reads, TeamId, Timestamp};
use tidewell_layer_reader::Head;
use tidewell_layer_writer::Lesson;
use tidewell_wire::page::{Chains, EndWake, Trail};
use tidewell_wire::row::Row;

use crate::database::Database;
use crate::pupil::{Notes, Pupil};
use crate::server::Server;

/// A lesson ends when its database has read nothing new for this long, and at the latest after a few times as long.
const PAUSE_MS: u64 = 8000;
const LESSON_MS_MAX: u64 = 60_000;
/// For the copies of pages in all lessons. Past it, a lesson notes only which pages it lacks.
const MEMORY_BYTES_MAX: usize = 96 << 20;
/// Pages that take no more than this are fetched by every wake, since they cost about what one group does.
const FEW_PAGES_BYTES_MAX: u32 = 256 << 10;
/// A hot set serves cold wakes. So of the wakes that the tier serves alone, only one in this many rewrites it.
const WARM_WAKES_A_LESSON: u64 = 16;

/// Begins a database's warm-up, unless it has begun, or the head or the disk holds what it would fetch. One that can read
/// single leaves is warmed up only to save rounds, and never over a narrow link.
pub fn warm_up(server: &Server, database: (DatabaseId, PageSize), tenant: TeamId, head: &HeadRef) {
    warm_up_knowing(server, database, tenant, head, None);
}

pub fn follow_chains(server: &Server, Chains { database, team, head, page_size, mut chains }: Chains) {
    let (tenant, (chains_max, trees_max)) = (TeamId::of_database(team.as_deref(), database), Chains::LIMITS);
    chains.truncate(chains_max);
    chains.iter_mut().for_each(|chain| chain.truncate(trees_max));
    warm_up_knowing(server, (database, page_size), tenant, &head, Some(chains));
}

fn warm_up_knowing(
    server: &Server,
    (database, size): (DatabaseId, PageSize),
    tenant: TeamId,
    head: &HeadRef,
    chains: Option<Vec<Vec<PageNo>>>,
) {
    let store = server.store_for(tenant);
    if server.residents.has_first_pages(database) {
        return store.recall_pages(database, head);
    }
    if head.page_count as usize * size.bytes() <= HeadRef::SMALL_BYTES_MAX || store.is_speculating(database) {
        return;
    }
    // A head that the tier has is read in a moment, and then tells whether its packs have outlines.
    let is_kept = store.has_kept_head(head);
    if is_kept || store.warm_up(database, head) {
        let head = head.clone();
        tokio::spawn(async move {
            let opened = Head::open(&store, database, &head).await.ok()?;
            let reader = opened.shelf.lazy_reader(opened.root.epoch.snapshot).await.ok()?;
            if is_kept && reader.is_mostly_outlined() {
                store.recall_pages(database, &head);
                if !store.is_narrow() {
                    reader.warm_up_if_quicker(chains).await;
                }
            } else if !is_kept || store.warm_up(database, &head) {
                reader.finish_warm_up().await;
            }
            Some(())
        });
    }
}

/// Fetches beside the head whatever a database's habit justifies before its first request is known.
pub fn prepare(server: &Server, row: &Row, head: &HeadRef) {
    if head.habit().is_eager() {
        warm_up(server, (row.id, row.page_size), row.tenant(), head);
    } else if head.hot_pages().is_some_and(|object| object.length <= FEW_PAGES_BYTES_MAX) {
        server.store_for(row.tenant()).recall_pages(row.id, head);
    }
}

pub async fn follow_trail(server: Arc<Server>, Trail { database, statements }: Trail) -> Option<()> {
    let database = server.attached(database)?;
    let (is_session, row) = (note(&database, &statements).await?, database.row());
    let head = row.head.as_ref().filter(|head| is_session || head.habit() != Habit::Light)?;
    warm_up(&server, (row.id, row.page_size), row.tenant(), head);
    Some(())
}

/// Adds statements to the lesson, and gives whether that is a session's.
async fn note(database: &Database, statements: &[Reads]) -> Option<bool> {
    let timeline = database.progress.borrow().loaded.clone()?.timeline;
    let applied = timeline.applied().position;
    let reader = timeline.view(applied..=applied).await.ok()?.reader;

    let (Pupil { notes, all_memory_bytes, .. }, now) = (&database.pupil, Timestamp::now());
    let mut notes = notes.lock();
    let (before, may_copy) = (notes.lesson.memory_bytes(), all_memory_bytes.load(Relaxed) < MEMORY_BYTES_MAX);
    statements.iter().for_each(|reads| notes.lesson.note(&reader, reads, may_copy));
    all_memory_bytes.fetch_add(notes.lesson.memory_bytes() - before, Relaxed);
    let (is_session, began) = (notes.lesson.is_session(), *notes.began.get_or_insert(now));
    notes.was_session |= is_session;
    drop(notes);

    if is_session {
        let learn_at = Timestamp((now.0 + PAUSE_MS).min(began.0 + LESSON_MS_MAX));
        let mut is_first = false;
        database.amend(|demands| is_first = demands.learn_at.replace(learn_at).is_none());
        is_first.then(|| database.keeper_has_news.notify_one());
    }
    Some(is_session)
}

/// Answers once the wake's lesson is recorded, or will be with the head that settles its writes.
pub async fn end_wake(server: Arc<Server>, EndWake { trail, position }: EndWake) {
    let Some(database) = server.attached(trail.database) else { return };
    note(&database, &trail.statements).await;
    database.pupil.notes.lock().has_ended = true;
    let Some(loaded) = database.progress.borrow().loaded.clone() else { return };
    let backlog = loaded.timeline.backlog();
    if backlog.settled && backlog.uploaded >= position {
        let mut taught = database.pupil.taught.subscribe();
        database.demand(|demands| demands.learn_at = Some(HeadRef::DUE_AT_ONCE));
        database.detached.run_until_cancelled(taught.changed()).await;
    }
}

/// Ends the lesson, and gives it if it is worth an upload.
pub fn take(server: &Server, database: &Database) -> Option<Lesson> {
    database.amend(|demands| demands.learn_at = None);
    let mut notes = database.pupil.notes.lock();
    if !notes.has_ended && !notes.lesson.is_session() {
        return None;
    }
    let has_ended = notes.has_ended;
    let was_session = notes.was_session && !has_ended;
    let Notes { mut lesson, was_session, .. } =
        std::mem::replace(&mut *notes, Notes { was_session, ..Notes::default() });
    database.pupil.all_memory_bytes.fetch_sub(lesson.memory_bytes(), Relaxed);
    let row = database.row();
    let head = row.head.as_ref()?;
    let old_bytes = head.hot_pages().map_or(0, |object| object.length);
    lesson.was_in_vain = !was_session && !lesson.is_session() && server.store.is_speculating(row.id);
    let is_due = server.store.take_was_cold(row.id)
        || old_bytes == 0
        || row.term.0.is_multiple_of(WARM_WAKES_A_LESSON);
    let is_worthwhile = match lesson.is_session() {
        true => is_due && lesson.is_news() || lesson.habit_after(head.habit()) != head.habit(),
        false if lesson.was_in_vain => head.habit() != Habit::Light,
        false => lesson.is_news() && !was_session && old_bytes <= FEW_PAGES_BYTES_MAX,
    };
    // A checkpoint may leave a head that needs no settling.
    let checkpointed = database.progress.borrow().loaded.as_ref()?.timeline.backlog().checkpointed;
    let is_stale = has_ended && head.hot_set.as_ref().is_some_and(|hot_set| hot_set.position != checkpointed);
    let bytes = head.object.length + u64::from(old_bytes) + lesson.memory_bytes() as u64;
    ((is_worthwhile || is_stale) && server.lessons.admit(bytes)).then_some(lesson)
}
