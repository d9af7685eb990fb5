//! The cluster's version.

use tidewell_core::Format;
use tidewell_wire::version::{ClusterVersion, Version};

use crate::table::load;
use crate::{Table, TableMut, keys};

/// Absent until the first leader has recorded one.
pub fn version(table: &impl Table) -> Option<ClusterVersion> {
    load(table, keys::VERSION)
}

/// Whether commands do what release 0.3.0 has them do. Only those of an older log or backup don't.
pub(crate) fn is_0_3(table: &impl Table) -> bool {
    version(table).is_some_and(|it| it.in_use >= Version::RELEASE_0_3)
}

/// Whether commands do what release 0.4.0 has them do.
pub fn is_0_4(table: &impl Table) -> bool {
    version(table).is_some_and(|it| it.in_use >= Version::RELEASE_0_4)
}

/// Whether commands do what release 0.5.0 has them do.
pub fn is_0_5(table: &impl Table) -> bool {
    version(table).is_some_and(|it| it.in_use >= Version::RELEASE_0_5)
}

pub(crate) fn raise(table: &mut impl TableMut, to: ClusterVersion) {
    let raised = version(table).map_or(to, |present| present.merged(to));
    table.put(keys::VERSION, &raised.encode());
}
