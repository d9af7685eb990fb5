//! The list of stops stays small, and a repeated command adds nothing to it.

use tidewell_catalog_state::stops::{STOPS_MAX, ahead};
use tidewell_wire::stops::{FRAMES_A_GENERATION_MAX, ReadStops, Stop, StopChange, StopList};
use tidewell_wire::version::{ClusterVersion, Version};

use super::*;

fn command(change: StopChange) -> Command {
    Command::ChangeStops { database: DB, history: Row::new(DB, String::new()).history(), change }
}

fn append(from: u64, pages: u32) -> Command {
    command(StopChange::Append { from: Position(from), to: Position(from + 1), pages, page_count: 9 })
}

impl Catalog {
    fn with_stops() -> Self {
        let mut catalog = Self::at(0);
        let origin =
            Stop { generation: 7, frames: 0, position: Position(0), page_count: 1, is_exported: false };
        catalog.run(command(StopChange::Begin(origin))).unwrap_err();
        catalog.ok(command(StopChange::Adopt));
        catalog.ok(command(StopChange::Begin(origin)));
        catalog.run(command(StopChange::Begin(origin))).unwrap_err();
        catalog
    }

    fn stop_list(&self) -> StopList {
        ahead(&self.table, ReadStops { database: DB, generation: 0, frames: 0 }).unwrap().list.unwrap()
    }
}

#[test]
fn a_generation_ends_only_when_it_is_full() {
    let mut catalog = Catalog::with_stops();
    let legs =
        [(1, (7, 2)), (FRAMES_A_GENERATION_MAX - 2, (7, 4000)), (1, (8, 2)), (9000, (9, 9000)), (3, (10, 4))];
    for (from, (pages, reached)) in (0..).zip(legs) {
        catalog.ok(append(from, pages));
        catalog.run(append(from, pages)).unwrap_err();
        let last = catalog.stop_list().last;
        assert_eq!((last.generation, last.frames), reached);
    }
}

#[test]
fn stops_are_bounded_and_expire_with_the_history() {
    let mut catalog = Catalog::with_stops();
    let kept = |catalog: &Catalog| catalog.table.keys().filter(|key| key[0] == b'f').count() - 1;
    let (version, end) = (catalog.row(DB).version, u64::from(STOPS_MAX) + 100);
    (0..end).for_each(|from| catalog.ok(append(from, 1)));
    assert_eq!((kept(&catalog), catalog.row(DB).version), (STOPS_MAX as usize, version));
    catalog.write(DB, end);
    catalog.ok(catalog.swap(DB, head(end, end)));
    assert_eq!(kept(&catalog), 2);
}

#[test]
fn the_list_outlasts_a_rewind_only_if_its_last_stop_does() {
    for (end, outlasts) in [(1, false), (2, true), (3, true)] {
        let mut catalog = Catalog::with_stops();
        catalog.ok(Op::BackedUp(Default::default()));
        catalog.ok(Op::RaiseVersion(ClusterVersion::at(Version::RELEASE_0_3)));
        catalog.ok(catalog.wake(DB));
        (0..2).for_each(|from| catalog.ok(append(from, 1)));
        catalog.ok(Command::RaiseTerm { database: DB, term: catalog.row(DB).term, owner: owner(9) });
        catalog.ok(catalog.rewind(1, end));
        // A gateway may have read a lost position.
        catalog.run(append(2, 1)).unwrap_err();
        let ahead = ahead(&catalog.table, ReadStops { database: DB, generation: 7, frames: 0 }).unwrap();
        assert_eq!(ahead.list.is_some(), outlasts);
    }
}
