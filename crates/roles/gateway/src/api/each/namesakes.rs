//! Which migration a name means, since jobs may run one file on several selections.
//!
//! A caller means those that tokens of its own reach have started. Only if there are none does it mean the others that it
//! reaches. So what a preview's job has run never stands in for production's.

use tidewell_wire::keyring::Reach;
use tidewell_wire::migrations::{Migration, ReadMigrations, Selection, State};

use super::migrations::Which;
use super::reaches;
use crate::auth::Grant;
use crate::failure::{Failure, Result};
use crate::gateway::Gateway;

/// The migrations of one name that a caller reaches.
pub struct Namesakes {
    running: Option<Migration>,
    latest: Migration,
    /// The other ones that it means.
    earlier: Vec<Migration>,
}

/// The same for all tokens that open the same databases.
pub fn label(reach: &Reach) -> String {
    match reach {
        Reach::Group(group) => format!("group {group}"),
        other => other.prefix().map(|prefix| format!("prefix {prefix}")).unwrap_or_default(),
    }
}

impl Gateway {
    /// Absent once a rotation has ended its token.
    pub(super) fn reach_of(&self, migration: &Migration) -> Option<Reach> {
        Some(self.authority.secrets.recall(&migration.grant).ok()?.reach().clone())
    }

    pub(super) fn is_own(&self, caller: &Grant, migration: &Migration) -> bool {
        reaches(caller, &migration.selection)
            && self.reach_of(migration).is_none_or(|reach| label(&reach) == label(caller.reach()))
    }

    pub(super) async fn namesakes(&self, caller: &Grant, which: &Which, name: &str) -> Result<Namesakes> {
        let read = ReadMigrations { team: caller.acting_for(which.team.clone())?, name: Some(name.into()) };
        let ((_, mut found), _) = self.read_many(caller, &read).await?;
        let named = (which.group.is_some() || which.prefix.is_some()).then(|| Selection {
            team: read.team,
            group: which.group.clone(),
            prefix: which.prefix.clone().unwrap_or_default(),
        });
        found.retain(|it| {
            reaches(caller, &it.selection) && named.as_ref().is_none_or(|named| *named == it.selection)
        });
        let running = found.last().filter(|it| it.state == State::Running).cloned();
        if found.iter().any(|it| self.is_own(caller, it)) {
            found.retain(|it| self.is_own(caller, it));
        }
        // The catalog doesn't know the reach of one from before version 10, so it keeps that beside its successor.
        let starter = |it: &Migration| Some((it.selection.clone(), label(&self.reach_of(it)?)));
        let starters = Vec::from_iter(found.iter().map(starter));
        let mut later = starters.iter();
        found.retain(|_| later.next().is_some_and(|it| it.is_none() || !later.as_slice().contains(it)));
        let absent = || Failure::not_found(format_args!("there is no migration named {name:?}"));
        Ok(Namesakes { running, latest: found.pop().ok_or_else(absent)?, earlier: found })
    }
}

impl Namesakes {
    pub fn latest(self) -> Migration {
        self.latest
    }

    pub fn running_or_latest(self) -> Migration {
        self.running.unwrap_or(self.latest)
    }

    /// The latest if it runs, or if it has stopped and covers all others that have. Otherwise the one that covers all the others,
    /// since its `done` will be taken for theirs.
    pub fn into_resumable(self) -> Result<Migration> {
        let Self { latest, earlier: mut all, .. } = self;
        let is_left = |it: &Migration| it.state != State::Done && !latest.selection.contains(&it.selection);
        if latest.state == State::Running || (latest.state != State::Done && !all.iter().any(is_left)) {
            return Ok(latest);
        }
        all.push(latest);
        let widest = all.iter().find(|wide| all.iter().all(|it| wide.selection.contains(&it.selection)));
        widest.cloned().ok_or_else(|| {
            let describe = |Migration { selection: Selection { group, prefix, .. }, .. }: &Migration| {
                let group = group.iter().map(|group| format!("group `{group}`"));
                let prefix = (!prefix.is_empty()).then(|| format!("prefix `{prefix}`"));
                Vec::from_iter(group.chain(prefix)).join(" with ")
            };
            let (name, each) = (&all[0].name, Vec::from_iter(all.iter().map(describe)).join(", and for "));
            Failure::conflict("CONFLICT", format_args!("`{name}` has run for {each}: say which to resume"))
        })
    }
}
