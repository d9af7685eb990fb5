//! The table's layout. Numbers are big-endian, so that keys sort as they do, and a name that isn't last ends in 0.
//!
//! | key | value |
//! | --- | --- |
//! | `r` database | [`crate::Entry`] |
//! | `r` database `u` hour | its usage, beside the row so that one page on disk takes both changes |
//! | `k` database | the computes that it has crashed |
//! | `c` team | its databases that have crashed computes, or its last [pause](crate::pauses) |
//! | `s` database | the transactions that were lost as it last left a compute |
//! | `e` database | where blind take-overs have ended its segments |
//! | `f` database | its list of [stops](crate::stops) |
//! | `f` database, generation, frames | a stop |
//! | `F` | the time of the latest fence |
//! | `Fc` | how many fences there have been, for each of which rows [skip terms](crate::terms) |
//! | `w` database | when an undelete last gave it a name |
//! | `x` database | nothing: the id is [spent](crate::spent) |
//! | `X` | the spans of time whose ids are spent without such a key |
//! | `z` node, database | nothing: the node was [silent](crate::absentees) while that erased database was listed |
//! | `n` the row's name, which [may end in its team's](crate::names) | database |
//! | `t` team, name | database |
//! | `o` node, database, duty | nothing: the row names that node |
//! | `d` time, database | nothing: the leader must look at the row then |
//! | `p` database, pin | the pin |
//! | `a` branch, ancestor | the pin on that ancestor that the branch shares, or nothing if it has its own |
//! | `b` ancestor, pin, branch | nothing: the branch shares that pin |
//! | `l` ancestor, pin | the objects that the pin's branch uses. Without this key it may use any |
//! | `D` team or all, name, database | nothing: it is in the trash |
//! | `m` team or none, name, database | nothing: it has [had that name](crate::namesakes) |
//! | `E` team, time, database | nothing: it is in the trash |
//! | `S` | the time before which no stay in the trash starts to count |
//! | `Z` team | how many bytes its trash stores |
//! | `A` team or all, time, number | an entry of the audit log |
//! | `G` team or all | a count that earlier releases left, and that nothing reads |
//! | `G` team or all, 255 | where that log starts |
//! | `G` team or none, kind | where that queue of the audit log starts, and its length |
//! | `G` team or none, kind, time, number | nothing: the entry is in that queue |
//! | `G` 254, team or none, kind, time, number | the [piece](crate::archive) of that queue that ends with this call |
//! | `G` 255, team or none, kind | that queue, if it has or needs pieces |
//! | `T` team | the team. The one without a name holds the cluster's totals. A deleted one has the last epoch |
//! | `yt` team | its [terms, and its usage this month](crate::budgets) |
//! | `ya` team, database | nothing: the row has an allowance |
//! | `yr` team | how far the renewal of those allowances has come, while one is under way |
//! | `yg` a gateway's run | the number of its last report of usage, and from version 10 on, its time |
//! | `J` team | its keyring, unless that has only ever had the default group |
//! | `J` team, `s` | the [secret](crate::secrets) that each of its keys rests on |
//! | `J` 255 | the secrets that older keys may rest on |
//! | `K` team | the serials that have left its keyring |
//! | `g` team, group, name | database. The default group has no such keys |
//! | `j` team or none | the overview of its [migrations](crate::migrations) |
//! | `j` team or none, `m` name | a migration |
//! | `j` team or none, `n` number | a database that the running one must visit |
//! | `j` team or none, `o` | nothing: a database that may lack the script has come in this round |
//! | `j` 255, team or none | nothing: it has a running migration |
//! | `Q` | nothing: the totals count databases' sizes |
//! | `u` team or all, hour | usage |
//! | `U` database, team or all | nothing: some of its hours are to move to the store, or to be erased there |
//! | `W` database, team or all | the first of its hours that the store has |
//! | `N` node | [`crate::NodeRecord`] |
//! | `P` node | nothing: that log node went down while it [may have had commits](crate::read::has_left) |
//! | `Vz` | how far [zones](crate::zones) bind |
//! | `q` node | the number of that log node's [arrival](crate::read::arrival), until the backup has it |
//! | `L` disk | the latest stamp of a log disk |
//! | `V` | how many times a node's record has changed |
//! | `B` | [`crate::Backup`] |
//! | `M` | [`crate::records::Musts`] |
//! | `R` | the latest rebuild's report |
//! | `Re` | the first epoch of tokens since that rebuild |
//! | `H` database or team | the epoch that its tokens had before a rebuild [suspended](crate::backup::hold) them |
//! | `O` database | nothing: it may be a branch, and no rebuild has found of what |
//! | `I` | the number of the last [change](crate::changes) to a database |
//! | `Ia` number | a deletion, for as long as followers may ask for it |
//! | `It` team's id, number | the same |
//! | `If` | the number of the last deletion that has been forgotten |
//! | `C` | the cluster's id |
//! | `Y` | the cluster's version |

use tidewell_core::{DatabaseId, DiskId, NodeName, PinId, Timestamp};
use tidewell_wire::audit::{CallId, CallKind};
use tidewell_wire::team::Scope;

pub const ROWS: &[u8] = b"r";
pub const DUTIES: &[u8] = b"o";
pub const DUE: &[u8] = b"d";
pub const SPENT: &[u8] = b"x";
pub const SPENT_SPANS: &[u8] = b"X";
pub const LONG_AUDIT_QUEUES: &[u8] = b"G\xff";
pub const ABSENTEES: &[u8] = b"z";
pub const TEAMS: &[u8] = b"T";
const REVOKED: u8 = b'K';
pub const KEYRINGS: &[u8] = b"J";
pub const FIRST_SECRETS: &[u8] = b"J\xff";
pub const RENEWALS: &[u8] = b"yr";
pub const LAST_REPORTS: &[u8] = b"yg";
pub const COUNTS_SIZES: &[u8] = b"Q";
pub const MOVING_USAGE: &[u8] = b"U";
pub const MIGRATING: &[u8] = b"j\xff";
pub const NODES: &[u8] = b"N";
pub const NODE_CHANGES: &[u8] = b"V";
pub const ZONES: &[u8] = b"Vz";
pub const BACKUP: &[u8] = b"B";
pub const FENCE: &[u8] = b"F";
pub const FENCES: &[u8] = b"Fc";
pub const TRASH_FROM: &[u8] = b"S";
pub const MUSTS: &[u8] = b"M";
pub const REBUILD: &[u8] = b"R";
pub const FIRST_EPOCH: &[u8] = b"Re";
pub const RECOVERIES: &[u8] = b"Rr";
pub const SUSPENSIONS: &[u8] = b"H";
pub const ORPHANS: &[u8] = b"O";
pub const LAST_CHANGE: &[u8] = b"I";
pub const FORGOTTEN_DELETION: &[u8] = b"If";
pub const CLUSTER: &[u8] = b"C";
pub const VERSION: &[u8] = b"Y";

/// Whether a key is in a part of the table that stays small, however many databases are idle.
pub fn is_dense(key: &[u8]) -> bool {
    key.starts_with(DUTIES)
}

pub fn with_id(prefix: &[u8], id: DatabaseId) -> Vec<u8> {
    [prefix, &id.0.to_be_bytes()].concat()
}

/// The id that a key or a value ends with.
pub fn last_id(bytes: &[u8]) -> DatabaseId {
    DatabaseId(u128::from_be_bytes(*bytes.last_chunk().expect("it ends with an id")))
}

/// The first key above this one.
pub fn after(mut key: Vec<u8>) -> Vec<u8> {
    key.push(0);
    key
}

pub fn row(database: DatabaseId) -> Vec<u8> {
    with_id(ROWS, database)
}

pub fn crashes(database: DatabaseId) -> Vec<u8> {
    with_id(b"k", database)
}

pub fn teams_crashes(team: &str) -> Vec<u8> {
    of_team(b'c', team)
}

/// Release 0.2.0 wrote these records. Nothing reads them, and they are erased with their databases.
pub fn losses(database: DatabaseId) -> Vec<u8> {
    with_id(b"s", database)
}

pub fn ends(database: DatabaseId) -> Vec<u8> {
    with_id(b"e", database)
}

pub fn stops(database: DatabaseId) -> Vec<u8> {
    with_id(b"f", database)
}

pub fn generation(database: DatabaseId, generation: u32) -> Vec<u8> {
    [&stops(database)[..], &generation.to_be_bytes()].concat()
}

pub fn stop(database: DatabaseId, of_generation: u32, frames: u32) -> Vec<u8> {
    [&generation(database, of_generation)[..], &frames.to_be_bytes()].concat()
}

pub fn named(database: DatabaseId) -> Vec<u8> {
    with_id(b"w", database)
}

pub fn suspended_database(database: DatabaseId) -> Vec<u8> {
    with_id(b"Hd", database)
}

pub fn suspended_team(name: &str) -> Vec<u8> {
    [b"Ht", name.as_bytes()].concat()
}

pub fn spent(database: DatabaseId) -> Vec<u8> {
    with_id(SPENT, database)
}

pub fn name(team: Option<&str>, name: &str) -> Vec<u8> {
    match team {
        None => [b"n", name.as_bytes()].concat(),
        Some(team) => [b"t", team.as_bytes(), b"\0", name.as_bytes()].concat(),
    }
}

pub fn missed_by(node: &NodeName) -> Vec<u8> {
    [ABSENTEES, node.as_str().as_bytes(), b"\0"].concat()
}

pub fn duties_of(node: &NodeName) -> Vec<u8> {
    [DUTIES, node.as_str().as_bytes(), b"\0"].concat()
}

pub fn duty(node: &NodeName, database: DatabaseId, duty: Duty) -> Vec<u8> {
    [DUTIES, node.as_str().as_bytes(), b"\0", &database.0.to_be_bytes(), &[duty as u8]].concat()
}

/// The node's name and the database in a duty's key.
pub fn split_duty(key: &[u8]) -> (&[u8], DatabaseId) {
    (&key[1..key.len() - 18], last_id(&key[..key.len() - 1]))
}

pub fn due(at: Timestamp, database: DatabaseId) -> Vec<u8> {
    with_id(&[DUE, &at.0.to_be_bytes()].concat(), database)
}

pub fn pins_on(database: DatabaseId) -> Vec<u8> {
    with_id(b"p", database)
}

pub fn pin(database: DatabaseId, pin: PinId) -> Vec<u8> {
    [&pins_on(database)[..], &pin.0.to_be_bytes()].concat()
}

pub fn loans_by(owner: DatabaseId) -> Vec<u8> {
    with_id(b"l", owner)
}

pub fn loan(owner: DatabaseId, pin: PinId) -> Vec<u8> {
    [&loans_by(owner)[..], &pin.0.to_be_bytes()].concat()
}

pub fn ancestors_of(branch: DatabaseId) -> Vec<u8> {
    with_id(b"a", branch)
}

pub fn ancestor(branch: DatabaseId, ancestor: DatabaseId) -> Vec<u8> {
    with_id(&ancestors_of(branch), ancestor)
}

pub fn siblings(ancestor: DatabaseId, pin: PinId) -> Vec<u8> {
    [&with_id(b"b", ancestor)[..], &pin.0.to_be_bytes()].concat()
}

fn of_team(kind: u8, team: &str) -> Vec<u8> {
    [&[kind], team.as_bytes(), b"\0"].concat()
}

pub fn trash_named(team: Option<&str>, name: Option<&str>) -> Vec<u8> {
    let name = name.map(|name| [name.as_bytes(), b"\0"].concat());
    [of_team(b'D', team.unwrap_or_default()), name.unwrap_or_default()].concat()
}

pub fn formerly_named(team: Option<&str>, name: &str) -> Vec<u8> {
    [&of_team(b'm', team.unwrap_or_default()), name.as_bytes(), b"\0"].concat()
}

pub fn trash_by_age(team: &str, at: Option<Timestamp>) -> Vec<u8> {
    of_team(b'E', team).into_iter().chain(at.into_iter().flat_map(|at| at.0.to_be_bytes())).collect()
}

pub fn trash_bytes(team: &str) -> Vec<u8> {
    of_team(b'Z', team)
}

pub fn with_call(prefix: &[u8], (time, number): CallId) -> Vec<u8> {
    [prefix, &time.0.to_be_bytes(), &number.to_be_bytes()].concat()
}

/// The call that a key ends with.
pub fn last_call(key: &[u8]) -> CallId {
    let (rest, number) = key.split_last_chunk().expect("it ends with a number");
    let time = rest.last_chunk().expect("a time comes before that");
    (Timestamp(u64::from_be_bytes(*time)), u32::from_be_bytes(*number))
}

pub fn audit(team: &str, id: Option<CallId>) -> Vec<u8> {
    let log = of_team(b'A', team);
    id.map(|id| with_call(&log, id)).unwrap_or(log)
}

pub fn audit_extent(team: &str) -> Vec<u8> {
    [of_team(b'G', team), vec![u8::MAX]].concat()
}

pub fn audit_queue(team: &str, kind: CallKind) -> Vec<u8> {
    [of_team(b'G', team), vec![kind as u8]].concat()
}

pub fn long_audit_queue(team: &str, kind: CallKind) -> Vec<u8> {
    [LONG_AUDIT_QUEUES, &audit_queue(team, kind)[1..]].concat()
}

pub fn audit_pieces(team: &str, kind: CallKind) -> Vec<u8> {
    [b"G\xfe", &audit_queue(team, kind)[1..]].concat()
}

pub fn keyring(team: &str) -> Vec<u8> {
    of_team(b'J', team)
}

pub fn secrets_of_keys(team: &str) -> Vec<u8> {
    [&keyring(team)[..], b"s"].concat()
}

pub fn revoked(team: &str) -> Vec<u8> {
    of_team(REVOKED, team)
}

pub fn migrations(team: &str) -> Vec<u8> {
    of_team(b'j', team)
}

pub fn migration(team: &str, name: &str) -> Vec<u8> {
    [&migrations(team)[..], b"m", name.as_bytes()].concat()
}

pub fn newcomer(team: &str, number: Option<u64>) -> Vec<u8> {
    migrations(team).into_iter().chain(*b"n").chain(number.into_iter().flat_map(u64::to_be_bytes)).collect()
}

pub fn round_owed(team: &str) -> Vec<u8> {
    [&migrations(team)[..], b"o"].concat()
}

pub fn migrating(team: &str) -> Vec<u8> {
    [MIGRATING, team.as_bytes()].concat()
}

pub fn in_group(team: &str, group: &str, name: &str) -> Vec<u8> {
    [&of_team(b'g', team), group.as_bytes(), b"\0", name.as_bytes()].concat()
}

pub fn team(name: &str) -> Vec<u8> {
    [TEAMS, name.as_bytes()].concat()
}

/// The team, if this is one of the keys from which its revocations are read.
pub fn revoking(key: &[u8]) -> Option<&str> {
    let name = key.strip_prefix(TEAMS).or_else(|| key.strip_prefix(&[REVOKED])?.strip_suffix(b"\0"))?;
    str::from_utf8(name).ok()
}

pub fn tab(team: &str) -> Vec<u8> {
    [b"yt", team.as_bytes()].concat()
}

pub fn allowed(team: &str) -> Vec<u8> {
    [b"ya", team.as_bytes(), b"\0"].concat()
}

pub fn renewal(team: &str) -> Vec<u8> {
    [RENEWALS, team.as_bytes()].concat()
}

pub fn last_report(run: u64) -> Vec<u8> {
    [LAST_REPORTS, &run.to_be_bytes()].concat()
}

pub fn usage_of(scope: &Scope) -> Vec<u8> {
    match scope {
        Scope::Database(database) => [&row(*database)[..], b"u"].concat(),
        Scope::Team(team) => [b"ut", team.as_bytes(), b"\0"].concat(),
        Scope::All => b"ua".to_vec(),
    }
}

pub fn usage(scope: &Scope, hour: u32) -> Vec<u8> {
    [&usage_of(scope)[..], &hour.to_be_bytes()].concat()
}

pub fn stored_usage(scope: &Scope) -> Vec<u8> {
    [b"W", &usage_of(scope)[..]].concat()
}

pub fn moving_usage(scope: &Scope) -> Vec<u8> {
    [MOVING_USAGE, &usage_of(scope)].concat()
}

/// The inverse of [`moving_usage`].
pub fn scope_of(key: &[u8]) -> Scope {
    match &key[MOVING_USAGE.len()..] {
        [b'r', id @ .., b'u'] => Scope::Database(last_id(id)),
        [b'u', b't', name @ .., 0] => Scope::Team(String::from_utf8_lossy(name).into()),
        _ => Scope::All,
    }
}

pub fn last_hour(key: &[u8]) -> u32 {
    u32::from_be_bytes(*key.last_chunk().expect("it ends with an hour"))
}

/// Those of a team, or else all.
pub fn deletions(team_id: Option<u64>) -> Vec<u8> {
    team_id.map_or(b"Ia".into(), |id| [&b"It"[..], &id.to_be_bytes()].concat())
}

pub fn deletion(team_id: Option<u64>, number: u64) -> Vec<u8> {
    [&deletions(team_id)[..], &number.to_be_bytes()].concat()
}

pub fn stamp(disk: DiskId) -> Vec<u8> {
    [&b"L"[..], &disk.0.to_be_bytes()].concat()
}

pub fn node(name: &NodeName) -> Vec<u8> {
    [NODES, name.as_str().as_bytes()].concat()
}

pub fn arrival(name: &NodeName) -> Vec<u8> {
    [b"q", name.as_str().as_bytes()].concat()
}

pub fn undrained(name: &NodeName) -> Vec<u8> {
    [b"P", name.as_str().as_bytes()].concat()
}

/// The way in which a row names a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Duty {
    Owner = 0,
    Replica = 1,
    Pages = 2,
    Log = 3,
}
