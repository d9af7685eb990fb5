//! Space and admission, which the simulator exercises but doesn't measure. It checks the protocol's rules.

use bytes::Bytes;
use std::collections::BTreeMap;

use tidewell_wire::log::Until;
use tidewell_wire::rebuild::LEAP;
use tidewell_wire::row::{self, Member, Row};

use super::*;

const MIB: u64 = 1 << 20;
const STEP: Duration = Duration::from_millis(10);

/// A node whose disk is instant, with one writer for each database number.
struct Bench {
    node: LogNode<()>,
    now: Duration,
    writers: BTreeMap<u128, Writer>,
}

struct Writer {
    handle: Handle,
    synced: Position,
    allowance_bytes: u64,
    busy: bool,
}

impl Bench {
    fn new(limit_bytes: u64) -> Self {
        let node = LogNode::new(
            Config::for_disk_limit(limit_bytes),
            Stamps::trusted(DiskId(1)),
            Incarnation(1),
            [0; 32],
        );
        Self { node, now: Duration::ZERO, writers: BTreeMap::new() }
    }

    fn send(&mut self, number: u128, request: Request) -> Vec<Reply> {
        self.node.request(self.now, &(), ToLog { tag: 0, segment: SegmentId(number), request });
        self.run_until_quiet()
    }

    fn run_until_quiet(&mut self) -> Vec<Reply> {
        if let Some(batch) = self.node.take_batch() {
            self.node.synced(self.now, &batch);
        }
        assert!(self.node.stats().allocated_share <= 1.0);
        let mut replies = Vec::new();
        for output in self.node.outputs() {
            let Output::Reply((), FromLog { segment, reply, .. }) = output else { continue };
            match (&reply, self.writers.get_mut(&segment.0)) {
                (&Reply::Synced { synced, allowance_bytes }, Some(writer)) => {
                    (writer.synced, writer.allowance_bytes, writer.busy) = (synced, allowance_bytes, false);
                }
                (Reply::Busy { .. }, Some(writer)) => writer.busy = true,
                _ => {}
            }
            replies.push(reply);
        }
        replies
    }

    fn open(&mut self, number: u128, recovering_to: Option<Position>) {
        self.open_in(Term(1), number, recovering_to);
    }

    fn open_in(&mut self, term: Term, number: u128, recovering_to: Option<Position>) {
        let open = Request::Open { database: DatabaseId(number), term, first: Position(1), recovering_to };
        let [Reply::Opened { handle, allowance_bytes, .. }] = self.send(number, open)[..] else { panic!() };
        self.writers.insert(number, Writer { handle, synced: Position(0), allowance_bytes, busy: false });
    }

    /// Appends whatever the allowance, and says whether the record was taken.
    fn force(&mut self, number: u128, bytes: u64) -> bool {
        static ZEROS: [u8; 1 << 20] = [0; 1 << 20];
        let Writer { handle, synced, .. } = self.writers[&number];
        let record = Bytes::from_static(&ZEROS[..bytes as usize]);
        self.send(
            number,
            Request::Append { handle, position: synced.next(), commit: synced, records: vec![record] },
        );
        !self.writers[&number].busy
    }

    /// Appends as a writer does: within its allowance, or not yet.
    fn write(&mut self, number: u128, bytes: u64) -> bool {
        let Writer { handle, allowance_bytes, .. } = self.writers[&number];
        if allowance_bytes < bytes {
            self.send(number, Request::Want { handle, bytes });
            return false;
        }
        self.force(number, bytes)
    }

    fn wait(&mut self, time: Duration) {
        self.now += time;
        self.node.tick(self.now);
        self.run_until_quiet();
    }

    fn upload(&mut self, number: u128) {
        let uploaded = Uploaded { lineage: 0, position: self.writers[&number].synced };
        self.node.trim(self.now, DatabaseId(number), uploaded);
    }
}

#[test]
fn only_a_sync_releases_an_acknowledgement() {
    let mut bench = Bench::new(8 * MIB);
    bench.open(1, None);
    let (handle, record) = (bench.writers[&1].handle, Bytes::from_static(b"record"));
    let request =
        Request::Append { handle, position: Position(1), commit: Position(0), records: vec![record] };
    let append = ToLog { tag: 0, segment: SegmentId(1), request };
    bench.node.request(bench.now, &(), append.clone());
    let batch = bench.node.take_batch().unwrap();
    bench.node.request(bench.now, &(), append);
    assert!(bench.node.outputs().is_empty());
    bench.node.synced(bench.now, &batch);
    assert!(matches!(bench.run_until_quiet()[..], [Reply::Synced { synced: Position(1), .. }]));
}

#[test]
fn a_run_of_records_may_overlap_what_is_held_but_may_leave_no_gap() {
    let mut bench = Bench::new(8 * MIB);
    bench.open(1, None);
    let handle = bench.writers[&1].handle;
    let mut send = |first, count| {
        let records = vec![Bytes::from_static(b"record"); count];
        bench.send(1, Request::Append { handle, position: Position(first), commit: Position(0), records })
    };
    assert!(matches!(send(1, 3)[..], [Reply::Synced { synced: Position(3), .. }]));
    assert_eq!(send(5, 3), [Reply::Behind { next: Position(4) }]);
    assert!(matches!(send(2, 4)[..], [_, Reply::Synced { synced: Position(5), .. }]));
    assert_eq!(bench.node.stats().appends, 5);
}

#[test]
fn an_empty_unlisted_segment_holds_up_no_drain() {
    let mut bench = Bench::new(8 * MIB);
    bench.open(1, None);
    bench.node.row_read(
        Duration::from_secs(30),
        DatabaseId(1),
        Some(&Row::new(DatabaseId(1), "shop".into())),
    );
    assert_eq!(bench.node.stats().databases, 0);
    assert!(bench.force(1, 100));
    assert_eq!(bench.node.stats().databases, 1);
}

#[test]
fn a_member_that_lacks_a_commit_is_short_until_the_row_marks_that_as_lost() {
    let mut bench = Bench::new(8 * MIB);
    bench.open(1, None);
    let member = |node: &str| Member {
        node: node.into(),
        handle: bench.writers[&1].handle,
        disk: DiskId(1),
        incarnation: Incarnation(1),
    };
    let (first, end, members) = (Position(1), Some(Position(2)), ["a", "b", "c"].map(member));
    let segments =
        vec![row::Segment { id: SegmentId(1), term: Term(1), first, end, members, copies: Vec::new() }];
    let mut row = Row { term: Term(1), segments, ..Row::new(DatabaseId(1), "shop".into()) };
    for (lost, short) in [(None, 1), (None, 1), (Some(Position(2)), 1), (Some(first), 0), (Some(first), 0)] {
        row.extras.lost = lost;
        bench.node.row_read(bench.now, DatabaseId(1), Some(&row));
        assert_eq!(bench.node.stats().short_segments, short, "{lost:?}");
    }
}

#[test]
fn records_of_a_segment_that_the_row_no_longer_lists_are_kept_and_their_upload_is_asked_for() {
    let mut bench = Bench::new(8 * MIB);
    bench.open(1, None);
    assert!(bench.force(1, 100));
    let row = Row { term: Term(1), ..Row::new(DatabaseId(1), "shop".into()) };
    let mut asks_after =
        |seconds| bench.node.row_read(Duration::from_secs(seconds), DatabaseId(1), Some(&row)).upload;
    assert!(!asks_after(1), "a roll-over may yet list it");
    assert!(asks_after(5));
    assert_eq!(bench.node.list_segments()[0].held, [Position(1)..=Position(1)]);
}

#[test]
fn a_late_trim_from_before_a_rebuild_spares_the_commits_since() {
    let mut bench = Bench::new(8 * MIB);
    bench.open_in(Term(2 * LEAP), 1, None);
    (0..3).for_each(|_| assert!(bench.force(1, 100)));
    let mut held_after = |lineage, position| {
        bench.node.trim(bench.now, DatabaseId(1), Uploaded { lineage, position: Position(position) });
        bench.node.list_segments().remove(0).held
    };
    assert_eq!(held_after(0, 20), [Position(1)..=Position(3)]);
    assert_eq!(held_after(2, 1), [Position(2)..=Position(3)]);
    assert_eq!(held_after(0, 30), [Position(2)..=Position(3)]);
}

#[test]
fn a_late_trim_from_before_a_rebuild_spares_the_records_that_it_has_found() {
    let mut bench = Bench::new(8 * MIB);
    bench.open(1, None);
    (0..3).for_each(|_| assert!(bench.force(1, 100)));
    bench.node.seal_all();
    let mut held_after = |lineage, position| {
        bench.node.trim(bench.now, DatabaseId(1), Uploaded { lineage, position: Position(position) });
        bench.node.list_segments().remove(0).held
    };
    assert_eq!(held_after(0, 2), [Position(1)..=Position(3)]);
    assert_eq!(held_after(2, 1), [Position(2)..=Position(3)]);
}

#[test]
fn a_full_node_still_seals_serves_takes_a_take_over_and_trims() {
    let mut bench = Bench::new(8 * MIB);
    bench.open(1, None);
    for bytes in [300_000, 5000, 100] {
        while bench.force(1, bytes) {}
    }
    assert!(bench.node.stats().live_bytes > 6 * MIB);
    bench.open(2, Some(Position(1)));
    assert_eq!(bench.writers[&2].allowance_bytes, 0);
    assert!(bench.force(2, MIB), "the largest record fits in the take-over's reserve");
    assert!(!bench.force(2, 100), "ordinary records don't");

    let Writer { handle, synced, .. } = bench.writers[&1];
    let [Reply::Sealed { answer, .. }] = &bench.send(1, Request::Seal { handle, nonce: 0 })[..] else {
        panic!()
    };
    assert_eq!((answer.trusted, &answer.held[..]), (true, &[Position(1)..=synced][..]));
    let read = Request::Read { from: synced, until: Until::End(synced), bytes_max: 1, nonce: 0 };
    assert!(matches!(&bench.send(1, read)[..], [Reply::Records { records, .. }] if records.len() == 1));

    bench.upload(1);
    assert!(bench.force(2, 100));
    bench.upload(2);
    bench.wait(Duration::from_secs(3));
    assert_eq!(bench.node.stats().allocated_bytes, 0);
}

#[test]
fn under_slow_uploads_heavy_writers_share_what_drains_and_light_ones_never_wait() {
    let mut bench = Bench::new(64 * MIB);
    let (heavy, light) = (0..8, 8..108);
    (heavy.start..light.end).for_each(|number| bench.open(number, None));
    let mut taken = [0u64; 8];
    for step in 0..6000 {
        bench.wait(STEP);
        for number in heavy.clone() {
            taken[number as usize] += u64::from(bench.write(number, 40_000) && step >= 3000);
        }
        assert!(bench.write(light.start + step % 100, 500), "a light writer waited at step {step}");
        // Each heavy writer offers 4 MB/s, and is uploaded every eight seconds.
        if step % 100 == 0 {
            bench.upload(step / 100 % 8);
        }
        if step % 500 == 0 {
            light.clone().for_each(|number| bench.upload(number));
        }
    }
    let (least, most) = (*taken.iter().min().unwrap(), *taken.iter().max().unwrap());
    assert!(least > 200 && most < 1500 && most < least * 3 / 2, "{taken:?}");
    assert_eq!(bench.node.stats().busy_appends, 0);
}

#[test]
fn a_database_whose_uploads_are_stuck_stops_before_its_neighbour_slows() {
    let mut bench = Bench::new(64 * MIB);
    bench.open(1, None);
    bench.open(2, None);
    let mut stuck_writes = 0;
    for step in 0..3000 {
        bench.wait(STEP);
        stuck_writes += u32::from(bench.write(1, 100_000) && step >= 2000);
        assert!(bench.write(2, 20_000), "the neighbour waited at step {step}");
        if step % 50 == 0 {
            bench.upload(2);
        }
    }
    assert!(stuck_writes < 10, "{stuck_writes}");
}

#[test]
fn a_slow_writer_does_not_pin_a_whole_file() {
    let mut bench = Bench::new(8 * MIB);
    bench.open(1, None);
    bench.open(2, None);
    assert!(bench.force(1, 100));
    (0..40).for_each(|_| assert!(bench.force(2, 10_000)));
    bench.upload(2);
    let (file, _) = bench.node.sparse_file().unwrap();
    let (database, segment, record) = (DatabaseId(1), SegmentId(1), Bytes::from_static(&[0; 100]));
    let frame =
        Frame { database, segment, term: Term(1), position: Position(1), commit: Position(0), record };
    bench.node.rewrite(bench.now, file, &[(0, frame)]).unwrap();
    assert_eq!(bench.node.rewritten(file), 0);
    bench.wait(Duration::from_secs(3));
    assert_eq!(bench.node.stats().allocated_bytes, bench.node.config.file_bytes);
    assert_eq!(bench.node.sparse_file(), None);
}

#[test]
fn a_disk_that_fills_before_the_limit_gives_refusals() {
    let mut bench = Bench::new(64 * MIB);
    bench.node.set_disk_free(20 * MIB);
    bench.open(1, None);
    while bench.force(1, 10_000) {}
    assert!((5 * MIB..20 * MIB).contains(&bench.node.stats().allocated_bytes));
}

#[test]
fn a_sweep_in_steps_asks_once_about_every_silent_database() {
    let mut bench = Bench::new(8 * MIB);
    (0..2000).for_each(|number| bench.open(number, None));
    let mut polled = Vec::new();
    while bench.node.deadline() < Duration::from_secs(5) {
        bench.node.tick(bench.node.deadline());
        for output in bench.node.outputs() {
            let Output::Poll(databases) = output else { panic!() };
            polled.extend(databases);
        }
    }
    polled.sort();
    assert!(polled == (0..2000).map(DatabaseId).collect::<Vec<_>>());
}

#[test]
fn a_writer_takes_back_a_segment_only_until_a_catalog_has_sealed_it() {
    let mut bench = Bench::new(64 * MIB);
    for number in [1, 2] {
        bench.open(number, None);
        assert!(bench.force(number, 100));
    }
    bench.node.seal_some(&[SegmentId(2)]);
    for number in [1, 2] {
        bench.send(number, Request::Closed { end: None });
    }
    let left: Vec<_> = bench.node.list_segments().iter().map(|segment| segment.id).collect();
    assert_eq!(left, [SegmentId(2)]);
}

#[test]
fn an_empty_segment_keeps_its_handle_until_its_term_is_known_to_be_over() {
    let mut bench = Bench::new(64 * MIB);
    bench.open(1, None);
    let (database, handle) = (DatabaseId(1), bench.writers[&1].handle);
    let mut confirm_after = |row: &Row| {
        bench.now += Duration::from_secs(3600);
        bench.node.row_read(bench.now, database, Some(row));
        bench.send(1, Request::Confirm { handle, nonce: 1 })
    };
    let mut row = Row::new(database, "shop".into());
    assert_eq!(confirm_after(&row), [Reply::Confirmed { nonce: 1 }], "its wake may yet be recorded");
    let process = row::Process { node: "compute-1".into(), incarnation: Incarnation(1) };
    (row.term, row.owner) = (Term(1), Some(row::Owner { process, claim: 1, taking_over: false }));
    assert_eq!(confirm_after(&row), [Reply::Confirmed { nonce: 1 }], "its roll-over may yet be recorded");
    row.owner = None;
    assert_eq!(confirm_after(&row), [Reply::Rejected]);
}

#[test]
fn a_wake_counts_as_dead_only_after_a_long_silence_and_while_it_is_unrecorded() {
    let mut bench = Bench::new(64 * MIB);
    bench.open(1, None);
    let mut dead_after = |seconds, row: &Row| {
        bench.node.row_read(bench.now + Duration::from_secs(seconds), row.id, Some(row)).dead_wake
    };
    let mut row = Row::new(DatabaseId(1), "shop".into());
    assert_eq!([dead_after(4, &row), dead_after(10, &row)], [None, Some(Term(1))]);
    let process = row::Process { node: "compute-1".into(), incarnation: Incarnation(1) };
    (row.term, row.owner) = (Term(1), Some(row::Owner { process, claim: 1, taking_over: false }));
    assert_eq!(dead_after(20, &row), None);
}

#[test]
fn a_bad_frame_stays_on_disk_until_its_record_is_uploaded() {
    let (mut bench, file, database) =
        (Bench::new(8 * MIB), FileId { number: 1, salt: 0x0123_4567_89ab_cdef }, DatabaseId(1));
    let (position, commit, record) = (Position(1), Position(0), Bytes::from_static(b"good"));
    let frame = Frame { database, segment: SegmentId(1), term: Term(1), position, commit, record };
    let bytes = Bytes::from([&frame.header(file.salt)[..], b"evil"].concat());
    bench.node.recover(file, 4096, &crate::frame::scan(&bytes, file.salt).unwrap());
    bench.node.row_read(Duration::from_secs(60), database, Some(&Row::new(database, "shop".into())));
    bench.node.tick(Duration::from_secs(60));
    assert!(!bench.node.has_batch(), "its file is changed");
    bench.node.trim(Duration::from_secs(61), database, Uploaded { lineage: 0, position });
    bench.node.tick(Duration::from_secs(120));
    assert_eq!(bench.node.stats().allocated_bytes, 0);
}

#[test]
fn a_restarted_node_drops_a_segment_that_its_take_over_has_given_up() {
    let (mut bench, record) = (Bench::new(8 * MIB), Bytes::from_static(b"tail"));
    let (position, commit) = (Position(1), Position(0));
    let frame =
        Frame { database: DatabaseId(1), segment: SegmentId(1), term: Term(2), position, commit, record };
    bench.node.recover(
        FileId { number: 1, salt: 1 },
        4096,
        &Scan { frames: vec![(0, frame)], ..Scan::default() },
    );
    let row = Row { term: Term(2), ..Row::new(DatabaseId(1), "shop".into()) };
    let keeps_after_a_read = |bench: &mut Bench| {
        bench.node.row_read(bench.now, row.id, Some(&row));
        bench.node.stats().live_bytes > 0
    };
    assert!((0..3).all(|_| keeps_after_a_read(&mut bench)), "its `Switch` may be on its way");
    bench.send(1, Request::Closed { end: None });
    for _ in 0..3 {
        bench.node.seal_some(&[]);
        assert!(keeps_after_a_read(&mut bench), "a restarted catalog may be about to list it");
    }
    assert!(!keeps_after_a_read(&mut bench), "it keeps a segment that was given up");
}
