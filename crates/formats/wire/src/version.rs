//! The cluster's version, which lets two releases run side by side.
//!
//! One number covers messages, catalog commands and stored formats. A release knows a range of them, and uses nothing
//! newer than the cluster's. `docs/upgrading.md` has the operator's steps, and `docs/formats.md` the rules for a change.

use std::fmt;

use serde::{Deserialize, Serialize};
use tidewell_core::{Format, NodeName};

use crate::answer::Answer;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Version(pub u16);

impl Version {
    /// The oldest that a running cluster can upgrade from. An older cluster is raised to it as it opens, so nothing waits for it.
    pub const OLDEST: Self = Self::RELEASE_0_3;
    /// What release 0.3.0 adds. Only the replay of older commands still asks for it.
    pub const RELEASE_0_3: Self = Self(8);
    /// What release 0.4.0 adds to messages, commands and stored types. `docs/formats.md` lists it.
    pub const RELEASE_0_4: Self = Self(9);
    /// What release 0.5.0 adds.
    pub const RELEASE_0_5: Self = Self(10);
    pub const NEWEST: Self = Self::RELEASE_0_5;
}

impl fmt::Display for Version {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// Rises in two steps, so that no node is given newer data before its own folder refuses older releases.
///
/// Every release must read this, so its bytes never change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterVersion {
    /// A release that doesn't know this version may not run. Finalizing raises it.
    pub required: Version,
    /// The newest that anything may be sent or stored in. It follows `required` once every node and the backup have that.
    pub in_use: Version,
}

impl ClusterVersion {
    pub fn at(version: Version) -> Self {
        Self { required: version, in_use: version }
    }

    /// Neither number ever falls, whichever order news comes in.
    #[must_use]
    pub fn merged(self, other: Self) -> Self {
        Self { required: self.required.max(other.required), in_use: self.in_use.max(other.in_use) }
    }
}

impl Format for ClusterVersion {
    const NAME: &'static str = "cluster's version";
    const MAGIC: [u8; 4] = *b"TWcv";
    const VERSION: u16 = 1;
}

/// What one process can run, and what its folder says of the cluster. It is part of the greeting, so its bytes never change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Versions {
    pub oldest: Version,
    pub newest: Version,
    /// Absent until the folder has recorded it.
    pub cluster: Option<ClusterVersion>,
}

/// This release, on a new folder.
impl Default for Versions {
    fn default() -> Self {
        Self { oldest: Version::OLDEST, newest: Version::NEWEST, cluster: None }
    }
}

/// Why a release can't run in a cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Misfit {
    #[error(
        "its release knows versions up to {newest}, but the cluster needs version {required}. \
         Run a newer release: there is no way back after `tidewell upgrade finalize`"
    )]
    TooOld { newest: Version, required: Version },
    #[error(
        "its release needs version {oldest} or later, but the cluster is at version {in_use}. \
         Stop every node, and then start them all on the newer release"
    )]
    TooNew { oldest: Version, in_use: Version },
}

impl Versions {
    /// Whether what `version` added may be sent and stored.
    pub fn may_use(&self, version: Version) -> bool {
        self.cluster.is_some_and(|cluster| cluster.in_use >= version)
    }

    /// Whether this release can run in such a cluster.
    pub fn fit(&self, ClusterVersion { required, in_use }: ClusterVersion) -> Result<(), Misfit> {
        if self.newest < required {
            Err(Misfit::TooOld { newest: self.newest, required })
        } else if self.oldest > in_use {
            Err(Misfit::TooNew { oldest: self.oldest, in_use })
        } else {
            Ok(())
        }
    }

    /// Whether this release can work beside `other`. A process with a new folder needs only a version in common.
    pub fn fit_beside(&self, other: &Self) -> Result<(), Misfit> {
        self.fit(other.cluster.unwrap_or(ClusterVersion { required: other.oldest, in_use: other.newest }))
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadVersion;

/// Has the cluster require the newest version that any node knows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Finalize;

/// The nodes that keep a cluster from `version`. Each is down, or runs an older release.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Laggards {
    pub version: Version,
    pub nodes: Vec<NodeName>,
}

crate::calls! {
    0x0170: ReadVersion => Answer<ClusterVersion>, from [Gateway];
    0x0171: Finalize => Answer<Result<ClusterVersion, Laggards>>, from [Gateway];
}

#[cfg(test)]
mod tests {
    use super::*;

    fn process(oldest: u16, newest: u16, cluster: Option<(u16, u16)>) -> Versions {
        let cluster = cluster.map(|(required, in_use)| ClusterVersion {
            required: Version(required),
            in_use: Version(in_use),
        });
        Versions { oldest: Version(oldest), newest: Version(newest), cluster }
    }

    #[test]
    fn only_neighbouring_releases_meet_and_only_until_the_upgrade_is_final() {
        let (old, new, next) = (process(5, 6, None), process(6, 7, None), process(7, 8, None));
        let fits = |release: Versions| {
            [(6, 6), (7, 6), (7, 7)].map(|cluster| release.fit_beside(&process(6, 7, Some(cluster))).is_ok())
        };
        assert_eq!(fits(old), [true, false, false]);
        assert_eq!(fits(new), [true, true, true]);
        assert_eq!(fits(next), [false, false, true]);
        assert_eq!((old.fit_beside(&new), new.fit_beside(&old)), (Ok(()), Ok(())));
        assert!(matches!(old.fit_beside(&next), Err(Misfit::TooOld { .. })));
        assert!(matches!(next.fit_beside(&old), Err(Misfit::TooNew { .. })));
    }

    #[test]
    fn the_stored_form_never_changes() {
        let version = ClusterVersion { required: Version(7), in_use: Version(6) };
        assert_eq!(ClusterVersion::payload(&version.encode()), Ok(&[7, 6][..]));
        assert_eq!(version.encode()[..6], *b"TWcv\x01\0");
    }
}
