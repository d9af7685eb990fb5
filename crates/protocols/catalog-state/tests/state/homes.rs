use tidewell_catalog_state::leader::{Liveness, Placer, Want};
use tidewell_core::NodeName;
use tidewell_wire::fleet::{NodeInfo, Vitals};
use tidewell_wire::links::{Condition, Far};

use crate::leader::{TICK, beat, info, kill};
use crate::*;

fn move_home(from: Option<&str>, to: &str) -> Command {
    Command::MoveHome { database: DB, from: from.map(NodeName::from), to: to.into() }
}

fn page_servers(count: u32) -> Liveness {
    let mut fleet = Liveness::new(1, []);
    (1..=count).for_each(|n| beat(&mut fleet, &format!("page-{n}"), 1));
    fleet
}

#[test]
fn a_wake_goes_home_again_after_one_that_a_restart_or_lag_sent_elsewhere() {
    let (mut catalog, mut fleet) = (Catalog::at(0), page_servers(3));
    catalog.ok(move_home(None, "page-3"));
    catalog.write(DB, 1);
    let entry = catalog.entry(DB);
    assert_eq!(entry.last_page_server, Some("page-1".into()));
    let place = |fleet: &Liveness, lag| {
        let mut placer = Placer::new([("page-3".into(), 0), ("page-1".into(), 3)].into());
        placer.answered(&"page-3".into(), lag);
        placer.page_server(fleet, &entry).unwrap().to_string()
    };
    assert_eq!([place(&fleet, TICK), place(&fleet, 4 * TICK)], ["page-3", "page-1"]);
    kill(&mut fleet, "page-3");
    assert_eq!(place(&fleet, TICK), "page-1");
    beat(&mut fleet, "page-3", 2);
    assert_eq!(place(&fleet, TICK), "page-3");
}

#[test]
fn a_wake_goes_to_its_foothold_over_a_link_that_is_only_slow() {
    let (mut catalog, mut fleet) = (Catalog::at(0), page_servers(3));
    catalog.ok(move_home(None, "page-3"));
    let mut entry = catalog.entry(DB);
    entry.last_compute = Some("compute-1".into());
    beat(&mut fleet, "compute-1", 1);
    let conditions = [Condition::Recovering, Condition::Slow, Condition::Silent, Condition::Cut];
    for (has_foothold, expected) in [(true, [true, true, false, false]), (false, [false; 4])] {
        entry.row.extras.has_foothold = has_foothold;
        let goes_home = conditions.map(|condition| {
            fleet.reported(&"compute-1".into(), [(Far::Node("page-3".into()), condition)].into());
            fleet.tick(TICK);
            Placer::default().page_server(&fleet, &entry) == Some("page-3".into())
        });
        assert_eq!(goes_home, expected);
    }
}

#[test]
fn a_storm_of_one_homes_databases_spills_over_only_at_twice_the_usual_limit() {
    let (mut catalog, fleet, mut placer) = (Catalog::at(0), page_servers(4), Placer::default());
    catalog.ok(move_home(None, "page-1"));
    let mut entry = catalog.entry(DB);
    let goes_home = |_: &u32| {
        entry.row.id.0 += 1;
        placer.page_server(&fleet, &entry) == Some("page-1".into())
    };
    let at_home = (0..1000).filter(goes_home).count();
    assert!((550..650).contains(&at_home), "{at_home}");
}

#[test]
fn a_home_moves_only_from_where_it_is_and_evictions_reach_all_that_may_have_copies() {
    let mut catalog = Catalog::at(0);
    catalog.ok(move_home(None, "page-1"));
    catalog.ok(Command::NoteCopier { database: DB, node: "page-4".into() });
    (0..2).for_each(|_| catalog.ok(move_home(Some("page-1"), "page-2")));
    for late in [move_home(None, "page-1"), move_home(Some("page-1"), "page-3")] {
        assert_eq!(
            apply(&mut catalog.table, catalog.now, late.into()).applied.verdict,
            Err(Refusal::Superseded)
        );
    }
    let entry = catalog.entry(DB);
    assert_eq!(entry.row.extras.home, Some("page-2".into()));
    assert!(entry.cached_on().unwrap().into_iter().map(NodeName::as_str).eq(["page-1", "page-2", "page-4"]));
}

/// Three computes and three page servers, with those of one number in one zone.
fn in_three_zones() -> Liveness {
    let mut fleet = Liveness::new(1, []);
    for (role, n) in ["compute", "page"].into_iter().flat_map(|role| (1..=3).map(move |n| (role, n))) {
        let info = NodeInfo { zone: Some(n.to_string()), ..info(&format!("{role}-{n}"), 1) };
        fleet.heard(info, Vitals { ready: true, ..Vitals::default() });
    }
    fleet
}

#[test]
fn a_large_database_has_its_compute_and_its_page_server_in_different_zones_while_load_allows() {
    let (mut entry, fleet) = (Catalog::at(0).entry(DB), in_three_zones());
    let mut together = |page_count, home: Option<&str>, busy: &[&str]| {
        let mut placer = Placer::new(busy.iter().map(|name| ((*name).into(), 1000)).collect());
        (entry.row.page_count, entry.row.extras.home) = (page_count, home.map(Into::into));
        entry.last_compute = home.map(|_| "compute-1".into());
        let shares_a_zone = |_: &u32| {
            entry.row.id.0 += 1;
            let compute = placer.compute(&fleet, &entry, Want::Primary, None).unwrap();
            let server = placer.page_server(&fleet, &entry).unwrap();
            compute.as_str().chars().last() == server.as_str().chars().last()
        };
        (0..9).filter(shares_a_zone).count()
    };
    for home in [None, Some("page-1")] {
        assert_eq!([together(1000, home, &[]), together(1 << 20, home, &[])], [9, 0], "{home:?}");
    }
    assert_eq!(together(1 << 20, Some("page-1"), &["compute-2", "compute-3"]), 9);
}
