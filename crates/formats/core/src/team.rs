//! Whom a limit or a turn belongs to.

use std::fmt;

use crate::DatabaseId;

/// The longest name of a team or a database.
pub const NAME_BYTES_MAX: usize = 63;

/// A team, or what counts as one. It holds the whole name and no hash of it, so two teams never have one id.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct TeamId {
    kind: Kind,
    /// Padded with zeros.
    name: [u8; NAME_BYTES_MAX],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Kind {
    Team,
    DatabaseById,
    DatabaseByName,
}

impl TeamId {
    /// The admin, and the cluster's own work.
    pub const NONE: Self = Self { kind: Kind::Team, name: [0; NAME_BYTES_MAX] };

    pub fn of(team: &str) -> Self {
        Self::new(Kind::Team, team.as_bytes())
    }

    /// The tenant whose shares a database uses: its team, or else itself.
    pub fn of_database(team: Option<&str>, database: DatabaseId) -> Self {
        team.map_or_else(|| Self::alone(database), Self::of)
    }

    /// The line in which its wakes wait. A database has only one wake at a time, so those with no team can share a line.
    pub fn line_of_wakes(self) -> Self {
        if self.kind == Kind::Team { self } else { Self::NONE }
    }

    /// A database that counts as a team by itself.
    pub fn alone(database: DatabaseId) -> Self {
        Self::new(Kind::DatabaseById, &database.0.to_be_bytes())
    }

    /// The same, before its id is known.
    pub fn alone_named(database: &str) -> Self {
        Self::new(Kind::DatabaseByName, database.as_bytes())
    }

    /// Anything longer than a name is no name, and is refused elsewhere.
    fn new(kind: Kind, bytes: &[u8]) -> Self {
        let (mut name, length) = ([0; NAME_BYTES_MAX], bytes.len().min(NAME_BYTES_MAX));
        name[..length].copy_from_slice(&bytes[..length]);
        Self { kind, name }
    }
}

impl fmt::Debug for TeamId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?} {:?}", self.kind, String::from_utf8_lossy(&self.name).trim_end_matches('\0'))
    }
}
