//! Giving a database a name.
//!
//! A command asks for `NAME.TEAM`, which must be free in the team. The row gets plain `NAME` if no other row has that, and
//! keeps what it got. So the admin's URLs never pass to another database while theirs has its name.
//! A command that asks for plain `NAME`, as all did up to 3674eee, needs that to be free in the cluster.

use tidewell_core::Timestamp;
use tidewell_wire::catalog::Refusal;
use tidewell_wire::names::{host_label, join, name_in_label, split};
use tidewell_wire::row::Row;

use crate::version::is_0_4;
use crate::{Entry, Table, keys};

/// The name that a row gets if it asks for this one.
pub(crate) fn available(table: &impl Table, row: &Row, wanted: &str) -> Result<String, Refusal> {
    let is_taken =
        |team, name: &str| table.get(&keys::name(team, name)).is_some_and(|id| keys::last_id(&id) != row.id);
    let ((name, asked_in), team) = (split(wanted), row.team.as_deref());
    if is_taken(team, name) || asked_in.is_none() && is_taken(None, name) {
        return Err(Refusal::NameTaken);
    }
    if let Some(team) = asked_in.and(team) {
        let label = host_label(name, team);
        if let Some(twin) =
            name_in_label(name, team).into_iter().chain([&*label]).find(|it| is_taken(Some(team), it))
        {
            return Err(Refusal::Conflict(format!(
                "`{name}` would share a host name with the database `{twin}`"
            )));
        }
    }
    Ok(join(name, team.filter(|_| is_taken(None, name))))
}

/// A token that reaches the database by its new name may read none of the history from before.
pub(crate) fn note_renaming(table: &impl Table, now: Timestamp, before: Option<&Entry>, after: &mut Entry) {
    if let Some(before) = before.filter(|it| it.row.name != after.row.name && is_0_4(table)) {
        let shared = before.row.name.bytes().zip(after.row.name.bytes()).take_while(|(a, b)| a == b).count();
        let earlier = before.row.extras.renamed.map_or(u8::MAX, |(_, shared)| shared);
        after.row.extras.renamed = Some((now, shared.min(earlier.into()) as u8));
    }
}
