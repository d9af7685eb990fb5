//! What a rebuild tells the operator. Every database that may lack a commit, its name or its team is named there.

use tidewell_catalog_state::backup::{Chain, hold, recovered_name};
use tidewell_catalog_state::{Table, read};
use tidewell_core::{DatabaseId, NodeName, Position, Timestamp};
use tidewell_layer_format::ROOT;
use tidewell_wire::catalog::{Command, Refusal};
use tidewell_wire::rebuild::Hold;
use tidewell_wire::row::Row;

use super::salvage::{Salvage, has_unknown_head};
use crate::member::Member;

const FILE: &str = "rebuild-report.txt";
pub const LOST_PIECES: &str = "The backup lacks uploads of which the log nodes have no notes left. If the store has \
                               lost heads too, commits may be lost unseen.";

pub const GAP: &str = "The backup has a gap.";
pub const LOST_REVOCATION: &str = "The store has lost the end of the backup, which held a revocation, and may have held \
                                   deletions, teams and settings. Every team's and database's token is therefore \
                                   revoked: make new ones.";

pub const RESTARTED_LOGS: &str = "Too many log nodes have restarted since the backup's end to prove that it is whole, \
                                  since their disks may have gone back with the store.";
pub const LOST_END: &str = "The store has lost the end of the backup, which held an acknowledged change.";
pub const UNREAD_NOTES: &str = "Too few log nodes have given their notes to prove that the backup is whole.";
/// The catalog keeps no more of a report. The file has them all.
const LINES_KEPT_MAX: usize = 1000;

/// Gives the lines for the catalog to keep. `doubts` say why the backup isn't proven whole.
pub fn write(
    member: &Member,
    table: &impl Table,
    [changed, doubted_end]: [Option<Timestamp>; 2],
    doubts: &[&str],
    findings: &[String],
) -> anyhow::Result<Vec<String>> {
    let date = |time: Timestamp| jiff::Timestamp::from_millisecond(time.0 as i64);
    let end = changed.map(date).transpose()?;
    let source = end.map_or("no backup".into(), |end| format!("a backup whose last change is from {end}"));
    let mut lines = vec![format!(
        "Rebuilt {} databases from the store, the log nodes and {source}. Later usage is lost. Findings: {}.",
        read::totals(table).databases,
        findings.len(),
    )];
    lines.extend(doubts.iter().map(ToString::to_string));
    if let Some(end) = doubted_end.map(date).transpose()? {
        let whose = if doubted_end == changed { "The" } else { "An earlier rebuild's" };
        lines.push(format!(
            "{whose} backup ends at {end}. Later deletions, teams, settings and uploads may be undone, \
             and so may renames, resets, creations, undeletions and changes to expiries."
        ));
    }
    let Hold { suspends_tokens, keeps_objects, .. } = hold::hold(table);
    lines.extend(suspends_tokens.then(|| {
        "Teams' and databases' tokens from before are suspended until you run `tidewell rebuild accept` with \
         --keep-tokens or --revoke-tokens."
            .into()
    }));
    lines.extend(keeps_objects.then(|| {
        "No object from before is deleted until you run `tidewell rebuild accept --allow-deletion`.".into()
    }));
    lines.extend_from_slice(findings);
    lines.iter().for_each(|finding| tracing::warn!(finding, "rebuild"));
    let path = member.node.args.data_dir.join(FILE);
    tidewell_node::write_atomically(&path, (lines.join("\n") + "\n").as_bytes())?;
    if let Some(more) = lines.len().checked_sub(LINES_KEPT_MAX).filter(|more| *more > 0) {
        lines.truncate(LINES_KEPT_MAX);
        lines.push(format!("{more} more lines are in {FILE}, in the folder of {}.", member.node.info.name));
    }
    Ok(lines)
}

/// What a database lacks, of all that was seen of it anywhere.
pub fn losses(row: &Row, salvage: &Salvage) -> Vec<String> {
    let mut losses: Vec<_> =
        salvage.damage.iter().map(|damage| format!("may have lost commits: {damage}")).collect();
    if salvage.lacks_head {
        let head = match row.head.as_ref().filter(|_| !has_unknown_head(row)) {
            Some(head) => format!("any head other than {}", head.object.key),
            None => "its head".into(),
        };
        losses.push(format!(
            "can't be read: its head is missing or damaged. It may have been deleted. If you put back {head}, rebuild again before it is written"
        ));
    }
    if salvage.lacks_objects {
        losses.push(
            "lacks objects that its head lists. The store has lost them, or it is a copy that was cut short"
                .into(),
        );
    }
    if let Some(Chain { end, .. }) = &salvage.chain {
        let known =
            salvage.lost_through().map(|last| format!("has lost commits after position {end}, up to {last}"));
        let feared = salvage.is_cut_short.then(|| format!("may have lost commits after position {end}"));
        losses.extend(known.or(feared));
    }
    if !salvage.awaits.is_empty() {
        let nodes = Vec::from_iter(salvage.awaits.iter().map(NodeName::as_str)).join(",");
        losses.push(format!(
            "waits for missing log disks. If they are lost, rebuild again with --rebuild-without {nodes}"
        ));
    }
    losses.iter().map(|loss| format!("Database {} {loss}.", row.name)).collect()
}

/// For a database whose log nodes may have overwritten the only trace of its last upload.
pub fn unnoted(row: &Row, salvage: Option<&Salvage>) -> String {
    let end = salvage.and_then(|it| it.chain.as_ref()).map_or(row.position, |chain| chain.end);
    format!(
        "Database {} may have lost commits after position {end}, if the store has lost a later head.",
        row.name
    )
}

pub fn expiry(name: &str, is_lifted: bool) -> String {
    match is_lifted {
        true => format!("Database {name} was written after its expiry, which is therefore lifted."),
        false => format!(
            "Database {name} is deleted, since its expiry has passed. Undelete it if that was lifted."
        ),
    }
}

pub fn stopped_migration((team, name): (Option<String>, String)) -> String {
    let whose = team.map(|team| format!(" of team {team}")).unwrap_or_default();
    format!(
        "The migration {name}{whose} is stopped, since it may have been before. Resume it if it should go on."
    )
}

/// For a database that may be a branch of any older one.
pub fn orphan(name: &str) -> String {
    format!(
        "Database {name} may be a branch, and only its head can say of what. Put that back and rebuild again, or erase the \
         database, before you allow deletion."
    )
}

/// For an id that the backup lacks, and of which nothing can be read.
pub fn remnant(id: DatabaseId, salvage: &Salvage, has_objects: bool) -> Option<String> {
    let lost = salvage.lost_through().map(|last| headless(id, last));
    lost.or_else(|| {
        has_objects
            .then(|| format!("The objects under {ROOT}{id}/ make no whole database. They stay in the store."))
    })
}

pub fn headless(id: DatabaseId, last: Position) -> String {
    format!(
        "A database with the id {id} has lost its commits up to position {last}: the store has no head of it."
    )
}

/// How a row's name and team differ from those that it was last `seen` with. `is_new` if the backup lacks it.
pub fn renaming(row: &Row, seen: Option<&Row>, is_new: bool) -> Option<String> {
    let name = &row.name;
    match seen {
        Some(seen) if seen.name != *name => Some(format!(
            "Database {name} was last named {0}. Any database that is named {0} now is another.",
            seen.name
        )),
        Some(Row { team: Some(team), .. }) if row.team.is_none() => {
            Some(format!("Database {name} belonged to the team {team}, which is lost."))
        }
        _ => (is_new && *name == recovered_name(row.id)).then(|| {
            format!("Database {name} was created after the backup. Its name, team and settings are lost.")
        }),
    }
}

/// For a command from beyond the backup's gap.
pub fn refusal(table: &impl Table, command: &Command, refusal: &Refusal) -> Option<String> {
    let database = |id: &DatabaseId| read::row(table, *id).map(|row| format!("database {}", row.name));
    let (what, of) = match command {
        Command::Create { row, .. } => ("creation", format!("database {}", row.name)),
        Command::CreateTeam { name, .. } => ("creation", format!("team {name}")),
        Command::ChangeKeyring { team, .. } => ("change to the groups or tokens", format!("team {team}")),
        Command::DeleteTeam { name } => ("deletion", format!("team {name}")),
        Command::Rename { database: id, .. } => ("renaming", database(id)?),
        Command::ConfigureTeam { name, .. } | Command::SetTerms { team: name, .. } => {
            ("change to the quota", format!("team {name}"))
        }
        Command::Configure { database: id, .. } => ("change to the settings", database(id)?),
        Command::Undelete { database: id, .. } | Command::UndeleteAsNew { database: id, .. } => {
            ("undeletion", database(id)?)
        }
        Command::Trash { database: id, .. }
        | Command::TrashAndEvict { database: id, .. }
        | Command::Erase { database: id, .. }
        | Command::Delete { database: id } => ("deletion", database(id)?),
        _ => return None,
    };
    Some(format!(
        "One {what} of {of} from after the gap is refused, though it may once have succeeded: {refusal}."
    ))
}
