//! A restarted catalog's ruling, for every state of five log nodes in each phase of a roll-over.

use tidewell_catalog_state::backup::{Absence, Canvass, Holdings, Ruling};
use tidewell_catalog_state::{Backup, MemoryTable, Op, apply};
use tidewell_core::{DiskId, Handle, Incarnation, Position, SegmentId, Term, Timestamp};
use tidewell_wire::awaited::Awaited;
use tidewell_wire::catalog::Command;
use tidewell_wire::fleet::NodeInfo;
use tidewell_wire::rebuild::HeldSegment;
use tidewell_wire::row::{DoubtedStep, Row, Segment, Unsettled};
use tidewell_wire::version::{ClusterVersion, Version};

use self::State::{Drained, Empty, GivenUp, Old, Restarted, Silent, Sound};
use crate::{DB, owner, segment};

#[derive(Clone, Copy, Debug, PartialEq)]
enum State {
    Sound,
    Restarted,
    Silent,
    GivenUp,
    Empty,
    Old,
    /// It has left, so the fence doesn't ask it.
    Drained,
}

const STATES: [State; 6] = [Sound, Restarted, Silent, GivenUp, Empty, Old];
const ACKNOWLEDGED: u64 = 9;
/// Of the listed segment, which is on the first three nodes, and of the next. A segment's id is its place here.
const FIRSTS: [u64; 2] = [1, 3];

/// Each node's last record of each segment. It is 0 if the node never opened it, and 2 if it only opened the next.
type Phase = [[u64; 5]; 2];

const PHASES: [Phase; 8] = [
    // The next segment is catching up.
    [[9, 9, 2, 0, 0], [2, 2, 0, 5, 0]],
    [[9, 9, 2, 0, 0], [2, 2, 0, 10, 0]],
    // Both take commits. In the second, a spare has missed the word that it isn't needed.
    [[9, 9, 2, 0, 0], [9, 9, 0, 5, 0]],
    [[9, 9, 2, 0, 0], [9, 9, 0, 5, 2]],
    [[9, 9, 2, 0, 0], [5, 0, 0, 9, 10]],
    // The `Switch` has been forgotten.
    [[5, 5, 2, 0, 0], [9, 9, 0, 6, 2]],
    [[5, 5, 5, 0, 0], [9, 9, 0, 4, 0]],
    [[5, 5, 5, 0, 0], [6, 0, 0, 9, 9]],
];

fn node(number: usize) -> NodeInfo {
    let (incarnation, disk) = (Incarnation(number as u64 + 1), DiskId(number as u64 + 1));
    NodeInfo { incarnation, disk, ..crate::chain::node(number) }
}

fn table() -> MemoryTable {
    let version = ClusterVersion { required: Version::NEWEST, in_use: Version::NEWEST };
    let nodes = (0..5).map(node).flat_map(|info| {
        [Op::Stamp { disk: info.disk, stamp: Timestamp(1) }, Op::Node { info, alive: true }]
    });
    let mut table = MemoryTable::default();
    for op in nodes.chain([Op::BackedUp(Backup::default()), Op::RaiseVersion(version)]) {
        apply(&mut table, Timestamp(1), op).applied.verdict.unwrap();
    }
    table
}

/// Gives nothing if no answer shows the next segment, for which two machines must have been given up or lost.
fn ruling(table: &MemoryTable, row: &Row, phase: Phase, states: [State; 5]) -> Option<Ruling> {
    let (mut held, mut read, mut unread, mut is_seen) = (Holdings::default(), Vec::new(), Vec::new(), false);
    for (number, state) in states.into_iter().enumerate() {
        let mut info = node(number);
        match state {
            Sound => {}
            Drained => continue,
            Restarted | Old => info.incarnation.0 += 10,
            Empty => (info.incarnation.0, info.disk.0) = (20, 20),
            Silent | GivenUp => {
                unread.push((info, if state == Silent { Absence::Unexplained } else { Absence::GivenUp }));
                continue;
            }
        }
        for (id, first) in FIRSTS.into_iter().enumerate() {
            let last = phase[id][number];
            if state == Sound && last > 0 || state == Restarted && last >= first {
                is_seen |= id == 1;
                let copy = HeldSegment {
                    database: DB,
                    id: SegmentId(id as u128),
                    term: Term(1),
                    handle: (state == Sound).then_some(Handle(number as u64 + 1)),
                    commit: Position(if last >= first { first - 1 } else { 0 }),
                    held: Vec::from_iter((last >= first).then_some(Position(first)..=Position(last))),
                    unreadable: Vec::new(),
                    stamps: Vec::new(),
                };
                held.add(&info, copy);
            }
        }
        read.push(info);
    }
    let is_old = |disk| (0..5).any(|number| node(number).disk == disk && states[number] == Old);
    let canvass = Canvass::new(table, read, |disk| Some(Timestamp((!is_old(disk)).into())), &unread);
    is_seen.then(|| held.ruling(row, &canvass))
}

fn awake_row() -> Row {
    let mut open = segment(0, Term(1), Position(1));
    for (number, member) in open.members.iter_mut().enumerate() {
        let NodeInfo { disk, incarnation, .. } = node(number);
        (member.disk, member.incarnation, member.handle) = (disk, incarnation, Handle(incarnation.0));
    }
    Row { term: Term(1), owner: Some(owner(1)), segments: vec![open], ..Row::new(DB, "shop".into()) }
}

#[test]
fn a_marked_row_waits_for_drained_nodes_until_they_are_retired() {
    waits_for_them(Op::Left, Drained);
}

#[test]
fn so_it_does_if_they_went_down_before_their_drain() {
    waits_for_them(|info| Op::Node { info, alive: false }, Silent);
}

fn waits_for_them(death: fn(NodeInfo) -> Op, state: State) {
    let (mut table, mut row, holders) = (table(), awake_row(), [node(0), node(1)]);
    let awaited = Awaited { nodes: holders.iter().map(|it| it.name.clone()).collect(), can_give_up: false };
    let disks = (0..5).map(node).map(|it| (it.name, it.disk)).collect();
    row.extras.unsettled = Some(
        Unsettled {
            segments: vec![SegmentId(1)],
            disks,
            awaited: awaited.clone(),
            step: DoubtedStep::Switch,
        }
        .into(),
    );
    let mut after = |ops: [Op; 2], state| {
        for op in ops {
            apply(&mut table, Timestamp(1), op).applied.verdict.unwrap();
        }
        ruling(&table, &row, PHASES[2], [state, state, Restarted, Restarted, Restarted])
    };
    after(holders.clone().map(death), state);
    let drains =
        holders.clone().map(|it| Command::Drain { node: it.name, seen: u64::MAX, draining: true }.into());
    assert!(matches!(after(drains, state), Some(Ruling::Wait(it)) if it == awaited), "it does without them");
    let retirements = holders.map(|it| Command::Retire { node: it.name, disk: it.disk }.into());
    assert!(matches!(after(retirements, Drained), Some(Ruling::RollOver(_))));
}

#[test]
fn every_commit_stays_on_two_listed_members_less_the_one_bad_disk() {
    let row = awake_row();
    let open = row.segments[0].clone();
    let (table, mut roll_overs) = (table(), 0);
    for (phase, case) in
        PHASES.into_iter().flat_map(|phase| (0..6usize.pow(5)).map(move |case| (phase, case)))
    {
        let states: [State; 5] = std::array::from_fn(|number| STATES[case / 6usize.pow(number as u32) % 6]);
        let count = |kinds: &[State]| states.iter().filter(|state| kinds.contains(state)).count();
        let bad_disks = count(&[Empty, Old]);
        let next = match ruling(&table, &row, phase, states).filter(|_| bad_disks <= 1) {
            Some(Ruling::Keep) => None,
            Some(Ruling::RollOver(next)) => Some(next),
            Some(Ruling::Wait(_)) => {
                assert!(
                    count(&[Silent]) > 0 || count(&[GivenUp]) + bad_disks > 1,
                    "it waits: {phase:?} {states:?}"
                );
                continue;
            }
            Some(Ruling::Rebuild) | None => continue,
        };
        roll_overs += usize::from(next.is_some());
        for position in 1..=ACKNOWLEDGED {
            let Segment { id, members, .. } =
                next.as_ref().filter(|next| next.first.0 <= position).unwrap_or(&open);
            let has_it = |number: &usize| {
                members.iter().any(|member| member.node == node(*number).name)
                    && phase[id.0 as usize][*number] >= position
                    && ![Empty, Old].contains(&states[*number])
            };
            assert!(
                (0..5).filter(has_it).count() + count(&[Empty, Old, GivenUp]).min(1) >= 2,
                "position {position}: {phase:?} {states:?}"
            );
        }
    }
    assert!(roll_overs > 1000, "{roll_overs}");
}

#[test]
fn a_row_whose_owner_may_have_an_heir_waits_alone() {
    let (row, mut held) = (awake_row(), Holdings::default());
    let (commit, records, unreadable, stamps) = Default::default();
    let (id, term, handle) = (SegmentId(1), Term(2), Some(Handle(9)));
    held.add(
        &node(2),
        HeldSegment { database: DB, id, term, handle, commit, held: records, unreadable, stamps },
    );
    let unread = [3, 4].map(|number| (node(number), Absence::GivenUp));
    let canvass = Canvass::new(&table(), (0..3).map(node).collect(), |_| None, &unread);
    let Ruling::Wait(awaited) = held.ruling(&row, &canvass) else { panic!("it doesn't wait") };
    let mark = held.mark(&row, &canvass, awaited).expect("the whole catalog waits");
    assert_eq!(mark.segments, [id]);
}
