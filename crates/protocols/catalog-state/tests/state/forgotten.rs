//! Which of the log nodes' records show that a restarted catalog has forgotten a change.

use tidewell_catalog_state::backup::{Canvass, Holdings, Ruling};
use tidewell_catalog_state::{MemoryTable, apply, read};
use tidewell_core::{Handle, Position, SegmentId, Term, Timestamp};
use tidewell_wire::catalog::Command;
use tidewell_wire::rebuild::{HeldSegment, Stamp};
use tidewell_wire::row::{Owner, Row};

use crate::chain::node;
use crate::{DB, owner, segment};

const LISTED: u128 = 1;

/// Each copy is a segment's id, its term and its last record. No node has heard of a commit, or has restarted.
fn copies(copies: &[(u128, u64, u64)]) -> Vec<HeldSegment> {
    let copy = |&(id, term, last): &(u128, u64, u64)| HeldSegment {
        database: DB,
        id: SegmentId(id),
        term: Term(term),
        handle: Some(Handle(1)),
        commit: Position(0),
        held: vec![Position(1)..=Position(last)],
        unreadable: Vec::new(),
        stamps: Vec::new(),
    };
    copies.iter().map(copy).collect()
}

fn holdings(copies: Vec<HeldSegment>) -> Holdings {
    let mut holdings = Holdings::default();
    copies.into_iter().enumerate().for_each(|(number, copy)| holdings.add(&node(number), copy));
    holdings
}

fn outrun(row: &Row, held: &[(u128, u64, u64)]) -> bool {
    holdings(copies(held)).outrun(row, |_| true)
}

fn roll(row: &Row, copies: Vec<HeldSegment>) -> Option<u128> {
    holdings(copies).unfinished_roll(row, &[0, 1, 2].map(node)).map(|segment| segment.id.0)
}

fn taking_over() -> Row {
    Row { term: Term(2), owner: Some(Owner { taking_over: true, ..owner(2) }), ..awake() }
}

fn awake() -> Row {
    let segments = vec![segment(LISTED, Term(1), Position(1))];
    Row { term: Term(1), owner: Some(owner(1)), segments, ..Row::new(DB, "shop".into()) }
}

#[test]
fn a_record_of_an_unlisted_segment_counts_unless_two_nodes_have_it_in_the_open_one() {
    assert!(!outrun(&awake(), &[(LISTED, 1, 6), (LISTED, 1, 5), (2, 1, 5)]));
    assert!(outrun(&awake(), &[(LISTED, 1, 6), (LISTED, 1, 5), (2, 1, 6)]));
}

#[test]
fn a_record_that_a_take_over_may_have_made_counts() {
    let row = taking_over();
    assert!(!outrun(&row, &[(LISTED, 1, 6), (LISTED, 1, 6)]));
    assert!(outrun(&row, &[(LISTED, 1, 6), (LISTED, 1, 6), (2, 2, 3)]));
}

#[test]
fn a_take_overs_copies_count_only_past_the_open_segment() {
    let outrun = |last, made_in| {
        let mut copies = copies(&[(LISTED, 1, 6), (LISTED, 1, 6), (2, 2, last)]);
        let (position, term) = (Position(last), Term(made_in));
        copies[2].stamps = vec![Stamp { position, term, timestamp: Timestamp(0), page_count: 1, need: None }];
        holdings(copies).outrun(&taking_over(), |_| true)
    };
    assert_eq!([outrun(6, 1), outrun(6, 2), outrun(7, 1)], [false, true, true]);
}

#[test]
fn one_copy_suffices_where_a_take_over_must_hear_every_member() {
    let mut copies = copies(&[(LISTED, 1, 6), (LISTED, 1, 5), (2, 1, 6)]);
    copies[1].handle = None;
    assert!(!holdings(copies.clone()).outrun(&awake(), |_| true));
    let silent = awake().segments[0].members[2].node.clone();
    assert!(holdings(copies).outrun(&awake(), |name| *name != silent));
}

#[test]
fn a_roll_over_is_finished_only_if_that_keeps_every_commit() {
    let ahead = [(LISTED, 1, 6), (LISTED, 1, 5), (2, 1, 6), (2, 1, 6), (3, 1, 4)];
    assert_eq!(roll(&awake(), copies(&ahead)), Some(2));
    assert_eq!(roll(&taking_over(), copies(&ahead)), None);
    for other in [(LISTED, 1, 7), (4, 2, 1)] {
        assert_eq!(roll(&awake(), copies(&[&ahead[..], &[other]].concat())), None, "{other:?}");
    }
    let starting_at = |first, commit| {
        let mut copies = copies(&[(LISTED, 1, 5), (2, 1, 9)]);
        (copies[1].held, copies[1].commit) = (vec![Position(first)..=Position(9)], Position(commit));
        roll(&awake(), copies)
    };
    assert_eq!([starting_at(6, 5), starting_at(6, 4), starting_at(7, 6)], [Some(2), None, None]);
}

fn take_over(new_copies: usize, made_in: u64, restarted: usize) -> Option<u128> {
    roll(&taking_over(), copied(new_copies, made_in, restarted))
}

fn copied(new_copies: usize, made_in: u64, restarted: usize) -> Vec<HeldSegment> {
    let held =
        [vec![(LISTED, 1, 6), (LISTED, 1, 5), (LISTED, 1, 5)], vec![(2, 2, 6); new_copies], vec![(2, 2, 5)]];
    let mut copies = copies(&held.concat());
    let (position, term) = (Position(6), Term(made_in));
    copies[3].stamps = vec![Stamp { position, term, timestamp: Timestamp(0), page_count: 1, need: None }];
    copies[..restarted].iter_mut().for_each(|copy| copy.handle = None);
    copies
}

#[test]
fn a_take_over_is_finished_only_if_it_has_merely_copied_what_trusted_members_have() {
    assert_eq!([take_over(2, 1, 0), take_over(2, 2, 0), take_over(2, 1, 3)], [Some(2), None, None]);
}

#[test]
fn so_is_one_whose_copy_has_reached_one_node() {
    let canvass = Canvass::new(&MemoryTable::default(), (0..5).map(node).collect(), |_| None, &[]);
    let ruling = holdings(copied(1, 1, 0)).ruling(&taking_over(), &canvass);
    assert!(matches!(ruling, Ruling::RollOver(next) if next.id.0 == 2), "a rebuild follows");
}

#[test]
fn a_database_that_was_only_announced_accounts_for_nothing() {
    let mut table = MemoryTable::default();
    let intend = Command::Intend { database: DB, lasts_ms: 1000 };
    apply(&mut table, Timestamp(1), intend.into()).applied.verdict.unwrap();
    assert!(read::row(&table, DB).is_some_and(|row| row.deleted));
    assert_eq!(read::row_unless_intended(&table, DB), None);
}
