//! Swaps of heads that were made under a window or pins that have changed since.

use tidewell_core::PinId;
use tidewell_wire::row::{PinPurpose, Settings};

use crate::pins::{pin, read_at};
use crate::*;

const AT_ONCE: Option<Timestamp> = Some(Timestamp(0));

impl Catalog {
    fn set_window(&mut self, history_ms: u64) {
        let settings = Settings { history_ms, ..Settings::default() };
        self.ok(Command::Configure { database: DB, version: self.row(DB).version, settings });
    }

    /// The swap of a page server that has read the row and the pins just now.
    fn swap_under_pins(&self, head: HeadRef) -> Command {
        let mut swap = self.swap(DB, head);
        if let Command::SwapHead { premises, .. } = &mut swap {
            *premises = Premises::new(&self.row(DB).settings, &read::pins(&self.table, DB));
        }
        swap
    }

    fn due(&self) -> Option<Timestamp> {
        self.row(DB).head.unwrap().due
    }
}

#[test]
fn a_head_made_under_a_longer_window_is_due_at_once() {
    // The same object with a new due time, and a new object.
    for head in [head(0, 9), head(3, 9)] {
        let mut catalog = Catalog::at(9);
        let swap = catalog.swap(DB, head.clone());
        catalog.set_window(1000);
        for _copy in 0..2 {
            catalog.ok(swap.clone());
            assert_eq!(catalog.row(DB).head, Some(HeadRef { due: AT_ONCE, ..head.clone() }));
        }
        catalog.ok(catalog.swap(DB, head));
        assert_eq!(catalog.due(), None);
    }
}

#[test]
fn a_head_made_under_a_shorter_window_may_not_raise_the_floor() {
    let mut catalog = Catalog::at(9);
    catalog.set_window(1000);
    let [expiring, keeping] = [head(3, 9), head(0, 9)].map(|head| catalog.swap(DB, head));
    catalog.set_window(2000);
    assert_eq!(catalog.run(expiring), Err(Refusal::Superseded));
    catalog.ok(keeping);
    catalog.ok(catalog.swap(DB, head(2, 9)));
}

#[test]
fn a_head_made_under_a_pin_that_has_gone_is_due_at_once() {
    let upload = PinPurpose::Upload { position: Position(10), term: Term(1) };
    for purpose in [read_at(4, 50), upload] {
        let mut catalog = Catalog::at(9);
        catalog.ok(catalog.wake(DB));
        catalog.ok(pin(1, purpose));
        catalog.ok(pin(2, read_at(6, 50)));
        let swap = catalog.swap_under_pins(head(0, 9));
        let mut still_pinned = catalog.clone();
        still_pinned.ok(swap.clone());
        assert_eq!(still_pinned.due(), None);

        catalog.ok(Command::Unpin { database: DB, pin: PinId(1) });
        catalog.ok(swap);
        assert_eq!(catalog.due(), AT_ONCE);
        catalog.ok(catalog.swap_under_pins(head(0, 9)));
        assert_eq!(catalog.due(), None);
    }
}

#[test]
fn a_swap_in_a_log_of_the_first_release_replays_as_it_did() {
    let mut catalog = Catalog::at(9);
    let (generation, replaces) = (catalog.row(DB).generation, Some(head(0, 9).object));
    catalog.ok(pin(1, read_at(2, 50)));
    catalog.set_window(1000);
    let kept = vec![Position(1), Position(2)];
    catalog.ok(Command::SwapHeadUnchecked { database: DB, generation, replaces, head: head(3, 9), kept });
    assert_eq!(catalog.row(DB).head, Some(head(3, 9)));
}
