//! The arguments of `tidewell db`.

use std::path::PathBuf;

use crate::cli::token::Terms;
use crate::cli::{files, teams, time};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Create an empty database
    Create {
        name: String,
        #[command(flatten)]
        settings: NewSettings,
    },
    /// Create a database from a SQLite file or a SQL dump
    Import {
        name: String,
        /// A -wal file beside it is picked up. Give - for standard input
        file: PathBuf,
        /// The digits with which it turns reals into text: 15 as libSQL on x86-64, 15-portable as SQLite 3.47 to 3.51,
        /// or 17 [default: as its source did]
        #[arg(long, value_parser = files::parse_digits)]
        real_digits: Option<tidewell_sqlite_file::Digits>,
        /// How a dump wrote its reals [default: as the dump shows]
        #[arg(long)]
        real_literals: Option<crate::cli::dump::Printer>,
        /// Its group [default: `default`]
        #[arg(long, value_name = "NAME")]
        group: Option<String>,
    },
    /// Save a consistent SQLite file of a database
    Export {
        name: String,
        /// Give - for standard output [default: NAME.db]
        file: Option<PathBuf>,
        #[command(flatten)]
        point: Point,
        /// Replace the file if it exists
        #[arg(long)]
        force: bool,
    },
    /// List databases, without waking them
    List {
        /// Only names that start with this
        #[arg(long, default_value = "")]
        prefix: String,
        /// Only this group's
        #[arg(long, value_name = "NAME")]
        group: Option<String>,
        /// Only names that sort after this one
        #[arg(long, value_name = "NAME")]
        after: Option<String>,
        /// At most this many [default: all]
        #[arg(long, value_name = "N")]
        limit: Option<std::num::NonZeroUsize>,
    },
    /// Show a database's state, without waking it
    Show { name: String },
    /// Print the URL to give a libSQL client
    Url { name: String },
    /// Change a database's settings
    Configure {
        name: String,
        #[command(flatten)]
        settings: ChangedSettings,
    },
    /// Give a database another name. Its open transactions are aborted, and its own tokens need making again
    Rename { name: String, new_name: String },
    /// Make a database idle now
    Suspend {
        name: String,
        /// Also drop it from every cache, so that the next wake is fully cold. With =aged, leave only its foothold, as a
        /// long sleep would
        #[arg(long, require_equals = true, value_parser = ["aged"], value_name = "aged")]
        evict: Option<Option<String>>,
    },
    /// Copy a database's used pages to its page server's disk, so that its next wakes are quick
    Warm { name: String },
    /// Let a database that was set aside for crashing computes run SQL again
    Reinstate { name: String },
    /// Let a database go on without the commits that its log has lost. They can't be brought back afterwards
    AcceptLoss {
        #[arg(required_unless_present = "all")]
        name: Option<String>,
        /// Every database that waits for lost log disks
        #[arg(long, conflicts_with = "name")]
        all: bool,
    },
    /// Create a database that starts from another and shares its stored pages. It takes the source's settings, but for --delete-protection
    Branch {
        source: String,
        name: String,
        #[command(flatten)]
        point: Point,
        #[command(flatten)]
        settings: NewSettings,
    },
    /// Create an independent copy of a database. It takes the source's settings, but for --delete-protection
    Copy {
        source: String,
        name: String,
        #[command(flatten)]
        settings: NewSettings,
    },
    /// Put a database back to an earlier point, as a new commit
    #[command(mut_group("Point", |group| group.required(true)))]
    Restore {
        name: String,
        #[command(flatten)]
        point: Point,
    },
    /// Make a branch what its parent is now. It keeps its URL and tokens, and what it was can be undeleted under another name
    Reset { name: String },
    /// Show how a database's schema differs from its parent's
    Diff {
        name: String,
        /// Compare it with this database instead
        #[arg(long, value_name = "NAME")]
        against: Option<String>,
    },
    /// Set when a database is deleted by itself
    Expire {
        name: String,
        /// From now, or `none`
        #[arg(value_parser = teams::limit)]
        seconds: teams::Limit,
    },
    /// Make a token that reaches only this database's SQL
    Token {
        name: String,
        #[command(flatten)]
        terms: Terms,
    },
    /// Revoke every token made for a database so far
    RevokeTokens { name: String },
    /// Show what a database has used so far. `tidewell usage` has it by the hour
    Usage { name: String },
    /// List a database's statements, the costliest first
    Statements { name: String },
    /// List a database's running statements, and the holders of its write lock or of claims
    Running { name: String },
    /// List a database's latest requests that took over a second, or one request's reads of the object store
    Slow { name: String, request_id: Option<String> },
    /// Cancel a statement that `db running` lists, and roll back its transaction
    Cancel { name: String, id: String },
    /// List the deleted databases that can be brought back
    Deleted,
    /// Bring back the database that was last deleted under a name
    Undelete {
        name: String,
        /// Give it another name
        #[arg(long = "as", value_name = "NAME")]
        new_name: Option<String>,
        /// Another of that name, from `db deleted`
        #[arg(long)]
        id: Option<String>,
    },
    /// Erase a team's deleted databases of a name now
    Erase {
        name: String,
        /// Only this one, from `db deleted`
        #[arg(long)]
        id: Option<String>,
        /// Don't ask first. It asks only on a terminal
        #[arg(long, short)]
        yes: bool,
    },
    /// Delete a database. It can be undeleted for as long as its history window
    Delete {
        name: String,
        /// Delete it for good at once
        #[arg(long)]
        erase: bool,
        /// Don't ask first. It asks only on a terminal
        #[arg(long, short)]
        yes: bool,
    },
}

#[derive(clap::Args, serde::Serialize)]
pub struct Settings {
    /// Suspend it after this long without a request
    #[arg(long, value_name = "MS")]
    idle_timeout_ms: Option<u64>,
    /// How far back a branch or a restore can reach
    #[arg(long, value_name = "MS")]
    history_ms: Option<u64>,
    /// Take BEGIN for BEGIN CONCURRENT, so that an ORM's transactions overlap. A COMMIT can then fail on a conflict
    #[arg(long, value_name = "BOOL", num_args = 0..=1, default_missing_value = "true")]
    concurrent_transactions: Option<bool>,
    /// Let applications follow its changed rows
    #[arg(long, value_name = "BOOL", num_args = 0..=1, default_missing_value = "true")]
    #[serde(skip_serializing_if = "Option::is_none")]
    row_changes: Option<bool>,
    /// Refuse to delete it
    #[arg(long, value_name = "BOOL", num_args = 0..=1, default_missing_value = "true")]
    delete_protection: Option<bool>,
    /// The size beyond which no commit may grow it, or `none`
    #[arg(long, value_name = "BYTES", value_parser = teams::limit)]
    #[serde(skip_serializing_if = "Option::is_none")]
    size_limit_bytes: Option<teams::Limit>,
    #[command(flatten)]
    monthly: Option<teams::Monthly>,
}

#[derive(clap::Args, serde::Serialize)]
pub struct NewSettings {
    /// Delete it after so long [default: never]
    #[arg(long, value_name = "SECONDS")]
    expires_in_s: Option<u64>,
    /// Its group [default: its source's, or `default`]
    #[arg(long, value_name = "NAME")]
    group: Option<String>,
    #[command(flatten)]
    #[serde(flatten)]
    settings: Settings,
}

#[derive(clap::Args, serde::Serialize)]
pub struct ChangedSettings {
    /// Refuse all SQL
    #[arg(long, value_name = "BOOL", num_args = 0..=1, default_missing_value = "true")]
    block_reads: Option<bool>,
    /// Refuse commits
    #[arg(long, value_name = "BOOL", num_args = 0..=1, default_missing_value = "true")]
    block_writes: Option<bool>,
    #[command(flatten)]
    #[serde(flatten)]
    settings: Settings,
}

#[derive(clap::Args, serde::Serialize)]
#[group(multiple = false)]
pub struct Point {
    /// A position in the history window
    #[arg(long, value_name = "N")]
    position: Option<u64>,
    /// A time in the history window, such as 2027-01-05T12:00:00Z
    #[arg(long, value_name = "TIME", value_parser = time::moment)]
    timestamp: Option<String>,
}

impl Command {
    /// The database that it changes, or that it makes another from.
    pub(super) fn subject(&self) -> Option<&str> {
        match self {
            Self::Configure { name, .. }
            | Self::Suspend { name, .. }
            | Self::Rename { name, .. }
            | Self::Warm { name }
            | Self::Restore { name, .. }
            | Self::Reset { name }
            | Self::Expire { name, .. }
            | Self::RevokeTokens { name }
            | Self::AcceptLoss { name: Some(name), .. }
            | Self::Delete { name, .. }
            | Self::Branch { source: name, .. }
            | Self::Copy { source: name, .. } => Some(name),
            _ => None,
        }
    }
}
