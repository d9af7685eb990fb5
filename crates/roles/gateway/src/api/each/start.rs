//! Records a migration as running, and runs it.

use std::sync::Arc;

use futures::TryStreamExt;
use tidewell_core::Timestamp;
use tidewell_wire::catalog::{Command, Refusal};
use tidewell_wire::keyring::Reach;
use tidewell_wire::migrations::{Migration, MigrationChange, ReadMigrations, State};
use tidewell_wire::version::Version;

use super::namesakes::label;
use super::reaches;
use super::script::Script;
use crate::auth::{Grant, Secret};
use crate::failure::{Failure, Result};
use crate::gateway::Gateway;
use crate::pace::WAIT_MAX;
use crate::routing::Backoff;

impl Gateway {
    /// Starts it from the first database under the caller's token, unless it is running.
    pub(super) async fn start_migration(
        self: &Arc<Self>,
        caller: &Grant,
        secret: &Secret,
        wanted: Migration,
    ) -> Result<Migration> {
        let Migration { name, selection, sql, failures_max, .. } = wanted;
        if let Some(why) =
            tidewell_sql_text::comment_refusal(&sql).or(tidewell_sql_text::failed_dump_refusal(&sql))
        {
            return Err(Failure::bad_request(why));
        }
        let grant = secret.store(caller);
        let (started, mark) = (Timestamp::now(), rand::random());
        let new =
            Migration { name, selection, sql, failures_max, grant, started, mark, ..Migration::default() };
        self.durably(Backoff::new(self.hold_time()).retry(|| self.try_to_start(caller, &new))).await
    }

    async fn try_to_start(self: &Arc<Self>, caller: &Grant, new: &Migration) -> Result<Migration> {
        let (team, name) = (new.selection.team.clone(), &new.name);
        let script = Script::new(name, &new.sql)?;
        let keeps_namesakes = self.node.versions().may_use(Version::RELEASE_0_5);

        let (round, namesakes) =
            self.node.catalog.call(&ReadMigrations { team: team.clone(), name: Some(name.clone()) }).await?;
        for known in namesakes {
            let is_same = Script::new(name, &known.sql)?.digest == script.digest;
            if is_same && known.state == State::Running && known.selection == new.selection {
                return Ok(known);
            } else if !is_same && self.is_own(caller, &known) && self.may_have_reached(&known, new).await? {
                return Err(Failure::conflict(
                    "NAME_TAKEN",
                    format_args!("databases have had another script as `{name}`: give this one a new name"),
                ));
            } else if !keeps_namesakes && !reaches(caller, &known.selection) {
                // This one would take its place, and it could no longer be shown or resumed.
                return Err(Failure::conflict(
                    "NAME_TAKEN",
                    format_args!(
                        "a migration named `{name}` is outside this token's reach, and the upgrade to 0.5.0 isn't final"
                    ),
                ));
            }
        }
        let migration = new.clone().into();
        let change = match keeps_namesakes {
            true => MigrationChange::StartWithin { round, migration, reach: label(caller.reach()) },
            false => MigrationChange::Start { round, migration },
        };
        let command = Command::ChangeMigration { team: team.clone(), change: change.into() };
        let changing = || Failure::unavailable("the team's migrations keep changing");
        match self.propose(&caller.guard().over(command)).await?.verdict {
            Err(Refusal::Superseded) => return Err(changing()),
            Err(Refusal::Conflict(_)) if self.make_way_for(caller, team).await? => return Err(changing()),
            verdict => verdict?,
        }
        self.run_migration(new.clone());
        Ok(new.clone())
    }

    /// Whether `old` may have been applied to a database that `new` selects. Each database refuses a second script by itself,
    /// but only after those that lack the first may have taken the second.
    async fn may_have_reached(self: &Arc<Self>, old: &Migration, new: &Migration) -> Result<bool> {
        let has_migrated = old.progress.migrated + old.progress.migrated_ahead > 0;
        let Some(both) = old.selection.shared_with(&new.selection).filter(|_| has_migrated) else {
            return Ok(false);
        };
        let rows = self.clone().selected(both, None, WAIT_MAX);
        rows.try_any(|row| std::future::ready(row.extras.made_at <= Some(old.started))).await
    }

    /// Stops a migration that a token for previews runs, unless the caller's is one too. Gives whether to try again.
    async fn make_way_for(&self, caller: &Grant, team: Option<String>) -> Result<bool> {
        if matches!(caller.reach(), Reach::Previews(_)) {
            return Ok(false);
        }
        let ((_, mut all), _) = self.read_many(caller, &ReadMigrations { team, name: None }).await?;
        let Some(running) = all.pop().filter(|it| it.state == State::Running) else { return Ok(true) };
        let gives_way = matches!(self.reach_of(&running), Some(Reach::Previews(_)));
        if gives_way {
            let state = State::Stopped("it made way for another of the team's migrations".into());
            self.advance(&running, state, running.progress.clone(), false).await?;
        }
        Ok(gives_way)
    }
}
