use tidewell_core::{Format, Position, Timestamp};
use tidewell_wire::audit::{AuditEntry, Author, CallKind};
use tidewell_wire::notes::Decision;
use tidewell_wire::row::Row;

use super::sheet::{CELL_BYTES, Stored};
use super::*;

const BACKUP: Progress = Progress { era: 1, index: 300 };
/// How many uploads the smallest log has notes of.
const RING: u128 = 256;

fn at(position: u64) -> Uploaded {
    Uploaded { lineage: 2, position: Position(position) }
}

async fn open(folder: &tempfile::TempDir, limit_mb: u64) -> Arc<Notes> {
    let notes = Notes::open(folder.path(), limit_mb << 20).unwrap();
    notes.sync().await.unwrap();
    notes
}

async fn fill(notes: &Arc<Notes>, ids: std::ops::Range<u128>) {
    notes.add_uploads(ids.map(|id| (DatabaseId(id), at(5)))).await;
}

fn creation(id: u128) -> Note {
    Note { progress: BACKUP, fact: Fact::Created(Row::new(DatabaseId(id), "shop".into()).into()) }
}

async fn back_up(notes: &Arc<Notes>) {
    let unsaved = notes.sheet.lock().unsaved();
    notes.sheet.lock().saved(unsaved, BACKUP);
    notes.sync().await.unwrap();
}

fn mark(notes: &Notes, mark: Mark) -> Option<Progress> {
    notes.sheet.lock().mark(mark)
}

fn uploads(notes: &Notes) -> Vec<u128> {
    let id = |note: Note| if let Fact::Uploaded(id, _) = note.fact { Some(id.0) } else { None };
    let mut ids = Vec::from_iter(notes.list().into_iter().filter_map(id));
    ids.sort();
    ids
}

fn creations(notes: &Notes) -> usize {
    notes.list().iter().filter(|note| matches!(note.fact, Fact::Created(_))).count()
}

#[tokio::test]
async fn a_deletion_whose_note_is_overwritten_counts_as_a_revocation() {
    let folder = tempfile::tempdir().unwrap();
    let deletion = Note { progress: BACKUP, fact: Fact::Changed(DatabaseId(u128::MAX), Decision::Deletion) };
    open(&folder, 4).await.add(vec![deletion.clone()]).await.unwrap();
    let notes = open(&folder, 4).await;
    fill(&notes, 1..RING).await;
    assert!(notes.list().contains(&deletion) && mark(&notes, Mark::Revoked).is_none());
    fill(&notes, 0..1).await;
    assert_eq!((notes.list().contains(&deletion), mark(&notes, Mark::Revoked)), (false, Some(BACKUP)));
}

#[tokio::test]
async fn an_upload_takes_the_cell_of_one_that_the_backup_has() {
    let folder = tempfile::tempdir().unwrap();
    let notes = open(&folder, 4).await;
    fill(&notes, 0..RING).await;
    let asked_about = notes.sheet.lock().unsaved();
    notes.add_uploads([(DatabaseId(0), at(6)), (DatabaseId(0), at(4))]).await;
    notes.sheet.lock().saved(asked_about, BACKUP);
    notes.sync().await.unwrap();

    fill(&open(&folder, 4).await, RING..2 * RING - 1).await;
    let notes = open(&folder, 4).await;
    assert_eq!(uploads(&notes), Vec::from_iter([0].into_iter().chain(RING..2 * RING - 1)));
    assert!(notes.list().iter().any(|note| note.fact == Fact::Uploaded(DatabaseId(0), at(6))));
    assert_eq!(mark(&notes, Mark::Overwritten), Some(BACKUP));
}

#[tokio::test]
async fn while_the_backup_is_stalled_the_oldest_upload_goes_and_no_backup_makes_up_for_it() {
    let folder = tempfile::tempdir().unwrap();
    let notes = open(&folder, 4).await;
    fill(&notes, 0..RING + 1).await;
    let asked_about = notes.sheet.lock().unsaved();
    fill(&notes, RING + 1..RING + 2).await;
    notes.sheet.lock().saved(asked_about, BACKUP);
    notes.sync().await.unwrap();

    let notes = open(&folder, 4).await;
    assert_eq!(uploads(&notes), Vec::from_iter(2..RING + 2));
    assert_eq!(mark(&notes, Mark::Overwritten), Some(Note::UNSAVED));
    assert!(notes.sheet.lock().awaits_backup());
    back_up(&notes).await;
    assert_eq!(mark(&notes, Mark::Overwritten), Some(BACKUP));
}

#[tokio::test]
async fn creations_stay_until_the_backup_has_them_even_under_a_lower_limit() {
    let folder = tempfile::tempdir().unwrap();
    open(&folder, 2048).await.add((0..1000).map(creation).collect()).await.unwrap();
    open(&folder, 4).await;
    let notes = open(&folder, 4).await;
    assert_eq!(creations(&notes), 1000);
    assert!(notes.clone().add((1000..1100).map(creation).collect()).await.is_err());
    back_up(&notes).await;
    notes.add(vec![creation(7)]).await.unwrap();
    assert_eq!(creations(&*open(&folder, 4).await), 1);
    assert_eq!(fs::metadata(folder.path().join(FILE)).unwrap().len(), 52 << 10);
}

fn call(number: u32) -> Note {
    let entry = AuditEntry {
        id: (Timestamp(1), number),
        by: Author::Admin,
        team: None,
        database: None,
        method: "POST".into(),
        path: format!("/api/v1/databases/{}/tokens", "x".repeat(number as usize % 100)),
        body: String::new(),
        status: Some(200),
    };
    Note { progress: BACKUP, fact: Fact::Called(entry.into(), CallKind::Routine) }
}

/// Gives how many it had room for.
fn fill_with_calls(notes: &Notes) -> usize {
    (0..).take_while(|number| notes.put(call(*number)).is_ok()).count()
}

#[tokio::test]
async fn calls_that_the_backup_has_leave_their_room_though_later_ones_always_wait() {
    let room = fill_with_calls(&*open(&tempfile::tempdir().unwrap(), 64).await);
    let folder = tempfile::tempdir().unwrap();
    let notes = open(&folder, 64).await;
    for number in 0..3 * room as u32 {
        let asked_about = notes.sheet.lock().unsaved();
        notes.put(call(number)).expect("only one other waits");
        notes.sheet.lock().saved(asked_about, BACKUP);
    }
    assert!(fill_with_calls(&notes) >= room - 2);
    notes.sync().await.unwrap();
    assert_eq!(open(&folder, 64).await.list(), notes.list());
}

#[tokio::test]
async fn suspends_leave_room_for_new_tokens() {
    let room = fill_with_calls(&*open(&tempfile::tempdir().unwrap(), 64).await);
    let folder = tempfile::tempdir().unwrap();
    let notes = open(&folder, 64).await;
    let suspend = |number| {
        let mut note = call(number);
        let Fact::Called(entry, _) = &mut note.fact else { unreachable!() };
        entry.path = entry.path.replace("/tokens", "/suspend");
        note
    };
    assert!((0..).take_while(|number| notes.put(suspend(*number)).is_ok()).count() > room / 3);
    assert!(fill_with_calls(&notes) > room / 3);
}

#[tokio::test]
async fn calls_leave_room_for_creations_and_stay_under_a_lower_limit() {
    let folder = tempfile::tempdir().unwrap();
    let notes = open(&folder, 64).await;
    let calls = fill_with_calls(&notes);
    notes.add((0..1000).map(creation).collect()).await.unwrap();
    let notes = open(&folder, 4).await;
    assert_eq!(notes.list().iter().filter(|note| note.fact.is_only_copy()).count(), calls + 1000);
}

#[tokio::test]
async fn another_nodes_overwritten_upload_needs_a_later_backup() {
    let folder = tempfile::tempdir().unwrap();
    let notes = open(&folder, 4).await;
    let asked_about = notes.sheet.lock().unsaved();
    notes.put(Mark::Overwritten.at(Note::UNSAVED)).unwrap();
    notes.sheet.lock().saved(asked_about, BACKUP);
    assert_eq!(mark(&notes, Mark::Overwritten), Some(Note::UNSAVED));
    back_up(&notes).await;
    assert_eq!(mark(&notes, Mark::Overwritten), Some(BACKUP));
}

#[tokio::test]
async fn a_late_mark_does_not_replace_a_later_one_and_none_is_later_than_what_was_heard() {
    let (folder, later) = (tempfile::tempdir().unwrap(), Progress { era: 2, index: 1 });
    let marks = vec![Mark::Heard.at(BACKUP), Mark::Revoked.at(later), Mark::Revoked.at(BACKUP)];
    open(&folder, 4).await.add(marks).await.unwrap();
    let notes = open(&folder, 4).await;
    assert_eq!([Mark::Heard, Mark::Revoked].map(|it| mark(&notes, it)), [Some(later); 2]);
}

#[tokio::test]
async fn only_progress_that_was_heard_within_an_era_goes_unsynced() {
    let folder = tempfile::tempdir().unwrap();
    let notes = open(&folder, 4).await;
    let needs_sync = |mark: Mark, era, index| {
        notes.put(mark.at(Progress { era, index })).unwrap();
        notes.sheet.lock().take_changes().need_sync
    };
    assert!(needs_sync(Mark::Heard, 0, 1) && !needs_sync(Mark::Heard, 0, 2));
    assert!(needs_sync(Mark::Changed, 0, 2) && needs_sync(Mark::Heard, 1, 1));
}

#[tokio::test]
async fn damage_costs_only_the_note_that_it_hits() {
    let folder = tempfile::tempdir().unwrap();
    let marks = [Mark::Changed, Mark::Revoked].map(|mark| mark.at(Progress::default()));
    open(&folder, 4).await.add(marks.into()).await.unwrap();
    fill(&open(&folder, 4).await, 0..2).await;
    let file = OpenOptions::new().write(true).open(folder.path().join(FILE)).unwrap();
    [64 + 8, 4096 + 8].into_iter().for_each(|offset| file.write_all_at(b"damage", offset).unwrap());
    let notes = open(&folder, 4).await;
    assert_eq!(uploads(&notes), [1]);
    assert_eq!([Mark::Changed, Mark::Revoked].map(|it| mark(&notes, it)), [None, Some(Progress::default())]);
}

#[tokio::test]
async fn a_folder_without_notes_says_nothing_of_changes() {
    let notes = open(&tempfile::tempdir().unwrap(), 4).await;
    assert_eq!(notes.list(), []);
}

#[test]
fn an_upload_with_the_largest_likely_numbers_fits_its_cell() {
    let uploaded = Uploaded { lineage: 1 << 20, position: Position(1 << 55) };
    let note = Note { progress: Note::UNSAVED, fact: Fact::Uploaded(DatabaseId(u128::MAX), uploaded) };
    assert!(Stored(note).encode().len() <= CELL_BYTES);
}

#[test]
fn the_first_version_of_a_note_is_read() {
    let upload = Note { progress: BACKUP, fact: Fact::Uploaded(DatabaseId(7), at(5)) };
    let notes: [(&[u8], _); 3] = [
        (b"TWnt\x01\0\x05\0\0\0\x01\xac\x02\0\x03\xd3y\x83\xfd", Mark::Overwritten.at(BACKUP)),
        (b"TWnt\x01\0\x16\0\0\0\x01\xac\x02\x01\x07\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\x02\x05\xa6\n}0", upload),
        (
            b"TWnt\x01\0\x32\0\0\0\x01\xac\x02\x02\x07\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\x04shop\0\0\x80\xb8\
              \x99)\x80\x20\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\x9c\xbd\x92~",
            creation(7),
        ),
    ];
    for (bytes, note) in notes {
        assert_eq!(Stored::decode(bytes).unwrap().0, note);
    }
}

#[tokio::test]
async fn the_released_files_are_read_once() {
    let folder = tempfile::tempdir().unwrap();
    let files: [(_, &[u8]); 4] = [
        ("heard.era", b"TWhe\x01\0\x03\0\0\0\x02\xac\x02\xb7\x7f\x38\x81"),
        ("revoked", b"TWrv\x01\0\x03\0\0\0\x02\xac\x02\x63\x12\x3a\x8e"),
        (
            "trims",
            b"TWtr\x01\0\x16\0\0\0\x07\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\x02\x05\x01\x01\xac\x02\x0c\xb8\xb1[",
        ),
        (
            "creations",
            b"TWcn\x01\0/\0\0\0\x01\x07\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\x04shop\0\0\x80\xb8\x99)\x80\x20\
              \0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\xfe\x18y\xec",
        ),
    ];
    files.iter().for_each(|(name, bytes)| fs::write(folder.path().join(name), bytes).unwrap());
    open(&folder, 4).await;
    assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 1);

    let latest = Progress { era: 2, index: 300 };
    let mut expected = Vec::from([Mark::Heard, Mark::Revoked].map(|mark| mark.at(latest)));
    expected.extend([
        Mark::Overwritten.at(BACKUP),
        Note { progress: BACKUP, fact: Fact::Uploaded(DatabaseId(7), at(5)) },
        Note { progress: Note::UNSAVED, ..creation(7) },
    ]);
    assert_eq!(open(&folder, 4).await.list(), expected);
}

#[tokio::test]
async fn a_share_of_the_notes_tells_a_newcomer_what_a_full_ring_would() {
    let progress = |index: u128| Progress { era: 1, index: index as u64 };
    let uploads = (1..100).map(|id| (progress(id), Fact::Uploaded(DatabaseId(id), at(5))));
    let deletions =
        (1..=RING + 50).map(|id| (progress(id), Fact::Changed(DatabaseId(id), Decision::Deletion)));
    let all = Vec::from_iter(uploads.chain(deletions).map(|(progress, fact)| Note { progress, fact }));
    let share = handing_on::share(all.clone(), RING as usize);
    assert_eq!(share.len(), RING as usize + 2);

    let mut told = Vec::new();
    for gift in [all, share] {
        let folder = tempfile::tempdir().unwrap();
        let notes = open(&folder, 4).await;
        notes.clone().add(gift).await.unwrap();
        assert_eq!(mark(&notes, Mark::Overwritten), Some(progress(99)));
        assert_eq!(mark(&notes, Mark::Revoked), Some(progress(50)));
        let mut kept = notes.list();
        kept.sort_by_key(|note| (note.progress, matches!(note.fact, Fact::Mark(_))));
        told.push(kept);
    }
    assert_eq!(told[0], told[1]);
}
