//! Hosts that could mean two databases.
//!
//! A label that ends in `-TEAM` belongs to that team, whether or not it has such a database. So only the admin, who names
//! teams, can change what a host means outside its team.

use tidewell_wire::names::{host_label, join, split};

use crate::{Table, keys, records};

/// Why a name that was read from a host is refused, if it is.
pub fn ambiguity(table: &impl Table, asked: &str) -> Option<String> {
    let exists = |team, name: &str| table.get(&keys::name(Some(team), name)).is_some();
    let (label, whole, short) = match split(asked.strip_suffix('@')?) {
        (name, Some(team)) => {
            let label = Some(host_label(name, team)).filter(|it| exists(team, it) && exists(team, name))?;
            let whole = join(&label, Some(team));
            (label, whole, join(name, Some(team)))
        }
        (label, None) => {
            let readings = label.match_indices('-').map(|(at, _)| (&label[..at], &label[at + 1..]));
            let (name, team) = readings
                .filter(|(name, team)| {
                    !name.is_empty() && !team.is_empty() && records::team(table, team).is_some()
                })
                .find(|(name, team)| exists(team, name) || !exists(team, label))?;
            (label.to_owned(), label.to_owned(), join(name, Some(team)))
        }
    };
    Some(format!(
        "to this token the host `{label}` could mean two databases: use a URL that ends in /db/{short}/ or /db/{whole}/"
    ))
}
