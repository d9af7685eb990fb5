//! What a page server does next for a database, and what it makes of the catalog's answers. No I/O.

use std::collections::BTreeSet;

use tidewell_core::{Generation, HeadRef, NodeName, ObjectRef, PinId, Position, Timestamp};
use tidewell_layer_writer::{Backlog, CHUNKS_MAX, Depth};
use tidewell_wire::catalog::{Command, Premises};
use tidewell_wire::rebuild::{LEAP, lineage};
use tidewell_wire::row::{Pin, PinPurpose, Row};

/// A checkpoint costs by the old pages that it touches, however little each has changed. So a database's records get one
/// once they take about as much memory as those pages would, within these bounds. The upper one limits what another
/// server has to replay if this one dies.
const CHECKPOINT_BYTES: usize = 32 << 20;
const CHECKPOINT_BYTES_MAX: usize = 112 << 20;
/// A checkpoint of less than this is quick, and goes up with its records in one head.
const BESIDE_FROM_BYTES: usize = 4 << 20;
/// While log nodes are short of room, checkpoints free none of it, so they wait for this many chunks.
const PRESSED_CHUNKS_MAX: usize = 256;
/// Records are uploaded once there are about this many bytes, so that a busy database's log is trimmed in small steps.
const UPLOAD_BYTES: usize = 4 << 20;
/// A database that has just uploaded that much gathers more for a while, to save requests.
const GATHERED_BYTES: usize = 16 << 20;
const GATHER_MS: u64 = 10_000;
/// An upload copies its records, so a server with less memory for those gathers none.
pub const GATHER_MEMORY_BYTES_MIN: u64 = 4 * GATHERED_BYTES as u64;
/// An upload of records is sized to take about this long, within these bounds.
const UPLOAD_MS: u64 = 2000;
const UPLOAD_BYTES_MIN: usize = 256 << 10;
const UPLOAD_BYTES_MAX: usize = 128 << 20;
/// How long a log node's plea counts. It repeats it several times a second.
const PRESSED_MS: u64 = 3000;
/// No lesson and no pause after damage is put off for longer.
const DELAY_MS_MAX: u64 = 120_000;
/// The clock may go back so far in its ordinary corrections.
const SLEW_MS: u64 = 1000;

/// What others have asked of a database's uploads.
#[derive(Clone, Copy, Debug, Default)]
pub struct Demands {
    /// Someone waits until this is uploaded.
    pub flush: Position,
    /// A log node is short of room.
    pub log_pressure: bool,
    /// One has lately said so, and will again until this time if it still is.
    pub pressed_until: Timestamp,
    /// Until this time, records wait for a larger upload.
    pub gather_until: Option<Timestamp>,
    /// How many bytes of records the store has lately taken in `UPLOAD_MS`, if that is known.
    pub pace: Option<usize>,
    /// This server is short of memory.
    pub memory_pressure: bool,
    /// When what isn't uploaded, or isn't settled, has waited long enough.
    pub upload_by: Option<Timestamp>,
    /// When there may be strays to delete.
    pub sweep_at: Option<Timestamp>,
    /// When what this wake has read is to go into the hot set.
    pub learn_at: Option<Timestamp>,
    /// A checkpoint has met damage, and the next waits until then. Records still go up.
    pub checkpoint_after: Option<Timestamp>,
    /// An upload that reads has held up records, or failed. So the next checkpoint is made beside them, however small.
    pub records_first: bool,
    /// Commits are refused until this position has its checkpoint, which leaves a lost object behind.
    pub fresh_start: Position,
}

impl Demands {
    /// A log node asks for an upload.
    pub fn press(&mut self, now: Timestamp) {
        (self.log_pressure, self.pressed_until) = (true, Timestamp(now.0 + PRESSED_MS));
    }

    /// So many bytes of records have gone up.
    pub fn gather_after(&mut self, bytes: usize, now: Timestamp) {
        if bytes >= UPLOAD_BYTES / 2 {
            self.gather_until = Some(Timestamp(now.0 + GATHER_MS));
        }
    }

    /// When records may fall due though no more come.
    pub fn next_look(&self, now: Timestamp) -> Option<Timestamp> {
        self.upload_by.into_iter().chain(self.gather_until).filter(|&time| time > now).min()
    }

    /// A deadline that is further off than any is set shows that the clock has gone back. It then falls due.
    pub fn follow_clock(&mut self, now: Timestamp, upload_age_ms: u64, grace_ms: u64) {
        let others_ms = grace_ms.max(DELAY_MS_MAX);
        for (deadline, delay_ms) in [
            (self.upload_by.as_mut(), upload_age_ms.saturating_mul(2)),
            (Some(&mut self.pressed_until), PRESSED_MS),
            (self.gather_until.as_mut(), GATHER_MS),
            (self.sweep_at.as_mut(), others_ms),
            (self.learn_at.as_mut(), others_ms),
            (self.checkpoint_after.as_mut(), others_ms),
        ] {
            if let Some(deadline) = deadline.filter(|it| it.0.saturating_sub(now.0 + SLEW_MS) > delay_ms) {
                *deadline = now;
            }
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Chore {
    Upload(Depth),
    /// Make a checkpoint, and meanwhile upload records when [`log_is_due`].
    Checkpoint,
    /// Have a large transaction or a restore go up with the records, since damage keeps it from its checkpoint.
    LogPointer,
    /// Delete garbage and strays, expire history, and record when that is next due.
    Tidy,
    /// Upload a head whose hot set has what this wake read, unless it has that already.
    Learn,
    /// Nothing until this time, or until something changes.
    Wait(Option<Timestamp>),
}

/// Every head repeats the ledger, so an upload that can wait is several times its size.
fn worth_a_head(backlog: &Backlog, bytes: usize) -> usize {
    bytes.max(8 * backlog.ledger_bytes)
}

/// From half to one and a half times a size, so that databases that write in step don't upload in step. The
/// milliseconds of a deadline are as good as random, and change with each upload.
fn about(bytes: usize, demands: &Demands) -> usize {
    bytes / 2 + bytes / 64 * demands.upload_by.map_or(32, |time| time.0 as usize % 64)
}

/// Whether records should be uploaded now.
pub fn log_is_due(backlog: &Backlog, demands: &Demands, now: Timestamp) -> bool {
    let plenty = match demands.gather_until {
        _ if now < demands.pressed_until => UPLOAD_BYTES_MIN,
        // An upload is cut short at the store's pace, so a slow store gains nothing by the wait.
        Some(time) if now < time => demands.pace.map_or(0, |it| it / 2).clamp(UPLOAD_BYTES, GATHERED_BYTES),
        _ => UPLOAD_BYTES,
    };
    backlog.uploadable > backlog.uploaded
        && (demands.log_pressure
            || demands.upload_by.is_some_and(|time| time <= now)
            || backlog.uploaded < demands.flush && demands.flush <= backlog.applied
            || backlog.checkpoint_waiting > Some(backlog.uploaded)
            || backlog.unuploaded_bytes >= worth_a_head(backlog, about(plenty, demands)))
}

/// Whether an awake database's records can all go up without waiting for a checkpoint or a settled head.
pub fn records_may_go_first(row: &Row, backlog: &Backlog, demands: &Demands) -> bool {
    row.open_segment().is_some()
        && backlog.uploadable == backlog.applied
        && backlog.checkpointed >= demands.fresh_start
}

pub fn checkpoint_is_due(backlog: &Backlog, demands: &Demands, now: Timestamp) -> bool {
    let pressed = now < demands.pressed_until;
    let worthwhile = backlog.amended_bytes.clamp(CHECKPOINT_BYTES, CHECKPOINT_BYTES_MAX);
    backlog.checkpoint_waiting.is_some()
        || backlog.checkpointed < demands.fresh_start
        || backlog.has_shrunk
        || demands.memory_pressure && backlog.memory_bytes > 0
        || backlog.chunks >= if pressed { PRESSED_CHUNKS_MAX } else { CHUNKS_MAX }
        || !pressed && backlog.memory_bytes + backlog.packed_away_bytes >= about(worthwhile, demands)
}

/// How many bytes of records the next upload may take. A store that is slow to answer, and not short of bandwidth,
/// would be starved by ever smaller uploads, so a share of the backlog always goes.
pub fn log_bytes_max(backlog: &Backlog, demands: &Demands) -> usize {
    if demands.flush > backlog.uploaded {
        return UPLOAD_BYTES_MAX;
    }
    worth_a_head(backlog, demands.pace.unwrap_or(2 * UPLOAD_BYTES).max(backlog.unuploaded_bytes / 32))
}

/// The pace after an upload of so many bytes of records. A small and quick one says nothing new.
pub fn paced(pace: Option<usize>, bytes: usize, took_ms: u64) -> Option<usize> {
    let seen = (bytes as u64 * UPLOAD_MS / took_ms.max(1)) as usize;
    let pace = if took_ms > UPLOAD_MS { seen } else { seen.max(pace.unwrap_or(2 * UPLOAD_BYTES)) };
    Some(pace.clamp(UPLOAD_BYTES_MIN, UPLOAD_BYTES_MAX))
}

pub fn next_chore(row: &Row, backlog: &Backlog, demands: &Demands, now: Timestamp) -> Chore {
    let unuploaded = backlog.applied > backlog.uploaded;
    let at_rest = row.open_segment().is_none() && backlog.applied >= row.position;
    let aged = demands.upload_by.is_some_and(|time| time <= now);
    // An unsettled head is always due, so that it is settled even if this server dies.
    let due = row.head.as_ref().and_then(|head| head.due).filter(|_| backlog.settled && !unuploaded);
    // Only a due head keeps an idle row assigned. The catalog's clock decides that, and it may be ahead.
    let idle = row.owner.is_none() && row.replicas.is_empty() && row.segments.is_empty();
    // With no head, only an abandoned upload does.
    let awaits_sweep = row.head.is_none() && row.page_server.is_some();
    let due = if idle && (due.is_some() || awaits_sweep) { Some(now) } else { due };
    let learn_at = demands.learn_at;
    let tidy_at = due.into_iter().chain(demands.sweep_at).min();

    // A fresh start can skip only the commits that go up with the records.
    if backlog.uploadable < backlog.applied.min(demands.fresh_start.previous()) {
        Chore::LogPointer
    } else if let Some(time) = demands.checkpoint_after.filter(|&time| now < time) {
        match log_is_due(backlog, demands, now) || at_rest && backlog.uploadable > backlog.uploaded {
            true => Chore::Upload(Depth::Log),
            false if backlog.uploadable < backlog.applied => Chore::LogPointer,
            false => Chore::Wait(demands.next_look(now).into_iter().chain([time]).min()),
        }
    } else if at_rest && (unuploaded || !backlog.settled) && !demands.memory_pressure {
        Chore::Upload(Depth::Settle)
    } else if backlog.checkpoint_ready {
        Chore::Upload(Depth::Log)
    } else if checkpoint_is_due(backlog, demands, now) {
        let beside = backlog.memory_bytes >= BESIDE_FROM_BYTES
            || now < demands.pressed_until && unuploaded
            || demands.records_first && records_may_go_first(row, backlog, demands);
        // The records just before a restore need no checkpoint, and so none that meets the damage again.
        let is_barred = demands.checkpoint_after.is_some() && backlog.uploadable < backlog.applied
            || backlog.checkpointed < demands.fresh_start;
        if beside && !is_barred { Chore::Checkpoint } else { Chore::Upload(Depth::Checkpoint) }
    } else if log_is_due(backlog, demands, now) {
        Chore::Upload(Depth::Log)
    } else if !backlog.settled && (aged || at_rest) {
        Chore::Upload(Depth::Settle)
    } else if tidy_at.is_some_and(|time| time <= now) {
        Chore::Tidy
    } else if learn_at.is_some_and(|time| time <= now) {
        Chore::Learn
    } else {
        Chore::Wait(tidy_at.into_iter().chain(learn_at).chain(demands.next_look(now)).min())
    }
}

/// How a row bears on a page server's copy of the database.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    /// The row is this server's in this generation, and its head is the one given.
    Holds,
    /// The row is still this server's, with some other head.
    OtherHead,
    Lost,
}

pub fn standing(row: &Row, node: &NodeName, generation: Generation, head: Option<&ObjectRef>) -> Standing {
    if row.page_server.as_ref() != Some(node) || row.generation != generation {
        Standing::Lost
    } else if row.head.as_ref().map(|head| &head.object) == head {
        Standing::Holds
    } else {
        Standing::OtherHead
    }
}

/// Whether a head at this position makes some large transaction's uploads strays.
pub fn covers_an_upload(pins: &[Pin], head: Position) -> bool {
    pins.iter().any(|pin| matches!(pin.purpose, PinPurpose::Upload { position, .. } if position <= head))
}

/// Whether a large transaction at this position may be in the log, or may yet get there, with no head that holds it.
pub fn may_need_upload(row: &Row, position: Position) -> bool {
    row.uploaded() < position && (row.open_segment().is_some() || position <= row.position)
}

/// The first generation whose objects the page server of this one may delete.
pub fn first_deletable(pins: &[Pin], own: Generation) -> Generation {
    let keeps_earlier = pins.iter().any(|pin| pin.held() == Some(Pin::UNPLACED));
    Generation(if keeps_earlier { lineage(own.0) * LEAP } else { 0 })
}

pub fn pin_ids(pins: &[Pin]) -> Vec<PinId> {
    pins.iter().map(|pin| pin.id).collect()
}

/// Proposes `head` in place of the one in `row`, which must be the head that it was made from.
/// The command is sent until it is answered, and [`was_recorded`] reads the answer's row.
pub fn swap(row: &Row, head: HeadRef, premises: Premises) -> Command {
    let replaces = row.head.as_ref().map(|head| head.object.clone());
    Command::SwapHead { database: row.id, generation: row.generation, replaces, head, premises }
}

/// The row decides, not the verdict: a resent command is refused if its first copy took effect.
pub fn was_recorded(answer: &Row, head: &HeadRef) -> bool {
    answer.head.as_ref().is_some_and(|recorded| recorded.object == head.object)
}

/// The log nodes to tell of an upload: the holders of the segments that the row had before its head was swapped.
pub fn trim_targets(before: &Row) -> BTreeSet<NodeName> {
    before.segments.iter().flat_map(|segment| segment.holders()).cloned().collect()
}

#[cfg(test)]
mod tests {
    use tidewell_core::DatabaseId;

    use super::*;

    const NOW: Timestamp = Timestamp(1000);

    /// A suspended database whose log ends at 5.
    fn row() -> Row {
        Row { position: Position(5), ..Row::new(DatabaseId(1), "shop".into()) }
    }

    fn backlog(applied: u64, uploaded: u64) -> Backlog {
        Backlog {
            applied: Position(applied),
            uploaded: Position(uploaded),
            uploadable: Position(applied),
            settled: true,
            ..Backlog::default()
        }
    }

    #[test]
    fn an_upload_falls_due_when_the_clock_goes_back() {
        let backlog = Backlog { uploadable: Position(1), applied: Position(1), ..Backlog::default() };
        let mut demands = Demands { upload_by: Some(Timestamp(3_600_000)), ..Demands::default() };
        for (now, is_due) in [(Timestamp(3_590_000), false), (Timestamp(0), true)] {
            demands.follow_clock(now, 10_000, 30_000);
            assert_eq!(log_is_due(&backlog, &demands, now), is_due);
        }
    }

    #[test]
    fn a_suspended_database_settles_once_its_whole_log_is_applied() {
        let chore = |backlog| next_chore(&row(), &backlog, &Demands::default(), NOW);
        assert_eq!(chore(backlog(4, 0)), Chore::Wait(None));
        assert_eq!(chore(backlog(5, 0)), Chore::Upload(Depth::Settle));
        assert_eq!(chore(Backlog { settled: false, ..backlog(5, 5) }), Chore::Upload(Depth::Settle));
        assert_eq!(chore(backlog(5, 5)), Chore::Wait(None));
    }

    #[test]
    fn an_idle_row_that_is_still_assigned_is_due_whatever_this_clock_says() {
        let object = ObjectRef { key: "head".into(), length: 1, checksum: 0 };
        let (position, due) = (Position(5), Some(Timestamp(NOW.0 + 300_000)));
        let head = Some(HeadRef {
            object,
            position,
            floor: position,
            page_count: 1,
            stored_bytes: 1,
            due,
            signposts: None,
            hot_set: None,
        });
        assert_eq!(next_chore(&Row { head, ..row() }, &backlog(5, 5), &Demands::default(), NOW), Chore::Tidy);
    }

    #[test]
    fn a_lesson_is_uploaded_when_it_is_due_or_with_the_head_that_settles_its_wake() {
        let demands = |time| Demands { learn_at: Some(Timestamp(time)), ..Demands::default() };
        assert_eq!(
            next_chore(&row(), &backlog(5, 5), &demands(2000), NOW),
            Chore::Wait(Some(Timestamp(2000)))
        );
        assert_eq!(next_chore(&row(), &backlog(5, 5), &demands(1000), NOW), Chore::Learn);
        assert_eq!(next_chore(&row(), &backlog(4, 1), &demands(1000), NOW), Chore::Learn);
        assert_eq!(next_chore(&row(), &backlog(5, 1), &demands(1000), NOW), Chore::Upload(Depth::Settle));
    }

    #[test]
    fn records_wait_for_their_age_unless_something_hurries_them() {
        let chore = |demands| next_chore(&row(), &backlog(4, 1), &demands, NOW);
        let waiting = Demands { upload_by: Some(Timestamp(2000)), ..Demands::default() };
        assert_eq!(chore(waiting), Chore::Wait(Some(Timestamp(2000))));
        assert_eq!(chore(Demands { flush: Position(5), ..waiting }), Chore::Wait(Some(Timestamp(2000))));
        assert_eq!(chore(Demands { flush: Position(3), ..waiting }), Chore::Upload(Depth::Log));
        assert_eq!(chore(Demands { log_pressure: true, ..waiting }), Chore::Upload(Depth::Log));
        assert_eq!(chore(Demands { upload_by: Some(NOW), ..waiting }), Chore::Upload(Depth::Log));
    }

    #[test]
    fn a_steady_writer_gathers_larger_uploads_while_the_log_has_room_and_the_store_is_quick() {
        let chore = |mib: usize, demands, now| {
            next_chore(&row(), &Backlog { unuploaded_bytes: mib << 20, ..backlog(4, 1) }, &demands, now)
        };
        let mut demands = Demands { pace: Some(64 << 20), ..Demands::default() };
        demands.gather_after(1000, NOW);
        assert_eq!(chore(7, demands, NOW), Chore::Upload(Depth::Log));
        demands.gather_after(7 << 20, NOW);
        let end = Timestamp(NOW.0 + GATHER_MS);
        assert_eq!(chore(7, demands, NOW), Chore::Wait(Some(end)));
        let pressed = Demands { pressed_until: end, ..demands };
        let slow = Demands { pace: Some(1 << 20), ..demands };
        for due in
            [chore(7, demands, end), chore(16, demands, NOW), chore(7, pressed, NOW), chore(7, slow, NOW)]
        {
            assert_eq!(due, Chore::Upload(Depth::Log));
        }
    }

    #[test]
    fn log_pressure_puts_records_before_checkpoints_until_memory_is_short() {
        let heavy = Backlog { unuploaded_bytes: 1 << 20, memory_bytes: CHECKPOINT_BYTES, ..backlog(4, 1) };
        let chore = |demands| next_chore(&row(), &heavy, &demands, NOW);
        let pressed = Demands { pressed_until: Timestamp(2000), ..Demands::default() };
        assert_eq!(chore(Demands::default()), Chore::Checkpoint);
        assert_eq!(chore(pressed), Chore::Upload(Depth::Log));
        assert_eq!(chore(Demands { memory_pressure: true, ..pressed }), Chore::Checkpoint);
    }

    #[test]
    fn records_that_are_scattered_over_many_pages_wait_longer_for_their_checkpoint() {
        let is_due = |memory_bytes, amended_bytes, memory_pressure| {
            let backlog = Backlog { memory_bytes, amended_bytes, ..backlog(4, 4) };
            checkpoint_is_due(&backlog, &Demands { memory_pressure, ..Demands::default() }, NOW)
        };
        assert!(is_due(40 << 20, 1 << 20, false));
        assert!(!is_due(40 << 20, 100 << 20, false));
        assert!(is_due(40 << 20, 100 << 20, true));
        assert!(is_due(CHECKPOINT_BYTES_MAX, 1 << 30, false));
    }

    #[test]
    fn uploads_shrink_with_a_slow_store_and_grow_again() {
        let slow = paced(None, 4 << 20, 8000);
        assert_eq!(slow, Some(1 << 20));
        assert_eq!(paced(slow, 100, 200), slow);
        assert_eq!(paced(slow, 1 << 20, 200), Some(10 << 20));
    }
}
