use tidewell_catalog_state::leader::Liveness;
use tidewell_wire::fleet::Vitals;
use tidewell_wire::version::{ClusterVersion, Version, Versions};

use crate::leader::{info, kill};

fn cluster(required: u16, in_use: u16) -> ClusterVersion {
    ClusterVersion { required: Version(required), in_use: Version(in_use) }
}

fn runs(fleet: &mut Liveness, name: &str, newest: u16, cluster: Option<ClusterVersion>) {
    let versions = Some(Versions { oldest: Version(6), newest: Version(newest), cluster });
    fleet.heard(info(name, 1), Vitals { ready: true, versions, ..Vitals::default() });
}

#[test]
fn an_upgrade_is_finalized_only_when_every_node_runs_the_new_release() {
    let (mut fleet, before) = (Liveness::new(1, []), cluster(6, 6));
    runs(&mut fleet, "log-1", 6, Some(before));
    runs(&mut fleet, "log-2", 6, Some(before));
    assert_eq!(fleet.finalized(before), Ok(before));
    runs(&mut fleet, "log-1", 7, Some(before));
    assert_eq!(fleet.finalized(before).unwrap_err().nodes, ["log-2".into()]);
    runs(&mut fleet, "log-2", 7, Some(before));
    assert_eq!(fleet.finalized(before), Ok(cluster(7, 6)));
    kill(&mut fleet, "log-1");
    assert_eq!(fleet.finalized(before).unwrap_err().nodes, ["log-1".into()]);
}

#[test]
fn a_version_is_used_only_when_every_folder_refuses_older_releases() {
    let (mut fleet, finalized) = (Liveness::new(1, []), cluster(7, 6));
    assert_eq!(fleet.settled(finalized), finalized);
    runs(&mut fleet, "log-1", 7, Some(finalized));
    for recorded in [None, Some(cluster(6, 6))] {
        runs(&mut fleet, "log-2", 7, recorded);
        assert_eq!(fleet.settled(finalized), finalized);
    }
    kill(&mut fleet, "log-2");
    assert_eq!(fleet.settled(finalized), finalized);
    runs(&mut fleet, "log-2", 7, Some(finalized));
    assert_eq!(fleet.settled(finalized), cluster(7, 7));
}

#[test]
fn a_catalog_that_has_forgotten_an_upgrade_learns_it_from_any_folder() {
    let mut fleet = Liveness::new(2, []);
    runs(&mut fleet, "log-1", 7, Some(cluster(7, 7)));
    runs(&mut fleet, "log-2", 7, None);
    assert_eq!(fleet.settled(cluster(6, 6)), cluster(7, 7));
}
