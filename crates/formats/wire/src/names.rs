//! Which database has a name, and since when. A name can pass from one database to another, and back.
//!
//! A name belongs to a team, and every message that takes one takes any of these forms:
//!
//! | form | means |
//! | --- | --- |
//! | `NAME.TEAM` | that team's database of that name |
//! | `NAME` | the database that took the name while no other had it so. Only the admin's token asks for this |
//! | `LABEL@TEAM` | the team's database that is named `LABEL`, or else the one whose [host](host_label) that is |
//! | either of the first two, and `@` | the same, as it was read from a host. It is refused if that host could mean another database |

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidewell_core::{DatabaseId, NodeName, Timestamp};

use crate::answer::Answer;
use crate::row::Row;

/// `NAME.TEAM`, or the name alone if there is no team.
pub fn join(name: &str, team: Option<&str>) -> String {
    team.map_or_else(|| name.to_owned(), |team| [name, ".", team].concat())
}

/// The name within its team, and the team if it is given.
pub fn split(name: &str) -> (&str, Option<&str>) {
    let name = without_host_mark(name);
    name.split_once(['.', '@']).map_or((name, None), |(name, team)| (name, Some(team)))
}

/// The first label of a database's host name.
pub fn host_label(name: &str, team: &str) -> String {
    [name, "-", team].concat()
}

/// The name that has this [`host_label`].
pub fn name_in_label<'a>(label: &'a str, team: &str) -> Option<&'a str> {
    label.strip_suffix(team)?.strip_suffix('-').filter(|name| !name.is_empty())
}

/// `LABEL@TEAM`.
pub fn name_or_label(label: &str, team: &str) -> String {
    [label, "@", team].concat()
}

/// Marks a name as one reading of a host.
pub fn with_host_mark(name: &str) -> String {
    [name, "@"].concat()
}

pub fn without_host_mark(name: &str) -> &str {
    name.strip_suffix('@').unwrap_or(name)
}

/// Whether it is `NAME@`, which a new team can make ambiguous.
pub fn is_admins_host(name: &str) -> bool {
    name.ends_with('@') && !name.contains('.')
}

impl Row {
    /// The name by which its team knows it.
    pub fn own_name(&self) -> &str {
        split(&self.name).0
    }

    /// The name that means no other team's database, whatever those are called.
    pub fn full_name(&self) -> String {
        join(self.own_name(), self.team.as_deref())
    }

    pub fn token_id(&self) -> DatabaseId {
        self.extras.replaces.unwrap_or(self.id)
    }

    /// The row to which a reset or an upload has given this one's name and tokens.
    pub fn successor(&self) -> Option<DatabaseId> {
        self.extras.former_token_id.and(self.extras.replaces)
    }

    /// The forms that are sure to mean this database, for as long as it has its name.
    pub fn names(&self) -> Vec<String> {
        let team = self.team.as_deref().filter(|team| name_in_label(self.own_name(), team).is_some());
        let mut names = vec![self.name.clone(), self.full_name()];
        names.dedup();
        names.extend(team.map(|team| name_or_label(self.own_name(), team)));
        names
    }
}

/// When a database got its name.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Naming {
    /// By the cluster's clock, which may have been set since. It tells one of a database's namings from another.
    pub at: Timestamp,
    /// It was at least this long before the answer, by a clock that nobody sets.
    pub age_min: Duration,
    /// And no longer.
    pub is_exact: bool,
}

/// Reads a live row by name, with its naming.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Resolve(pub String);

/// Lists a team's databases as of one moment, with those in its trash.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListOwned(pub String);

/// For this long after it was last known to serve a database, a compute that is cut off may still answer reads of it.
pub const READ_LEASE: Duration = Duration::from_secs(10);

/// Asks which computes may have lost a database unawares, and for how much longer each can answer reads of it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadOusted(pub DatabaseId);

/// As [`ReadOusted`], for any database.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadAllOusted;

/// As [`ReadOusted`], for the databases that have lately lost this name.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadUnnamed(pub String);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Unnamed {
    /// As they are now. A new leader lacks those from before its time, but suspects every compute.
    pub rows: Vec<Row>,
    pub ousted: Vec<(NodeName, Duration)>,
}

/// Asks a compute for the row of a database that it serves under this name, and for when that got it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FindAwake {
    pub name: String,
    pub replica: bool,
}

crate::calls! {
    0x04e0: FindAwake => Option<(Row, Naming)>, from [Gateway];
    0x01e0: Resolve => Answer<Option<(Row, Naming)>>, from [Gateway];
    0x01e1: ListOwned => Answer<Vec<DatabaseId>>, from [Gateway];
    0x01e2: ReadOusted => Answer<Vec<(NodeName, Duration)>>, from [Gateway, Compute];
    0x014a: ReadAllOusted => Answer<Vec<(NodeName, Duration)>>, from [Gateway];
    0x01e3: ReadUnnamed => Answer<Unnamed>, from [Gateway];
}
