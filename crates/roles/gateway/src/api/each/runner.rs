//! Runs a migration on this gateway, for as long as the catalog takes its reports.
//!
//! It visits the selected names in order, and then the newcomers, in rounds. A round begins by refusing every branch that
//! is under way, whose gateway then reads its source again. So once all of a round's newcomers had the script already,
//! every later branch of a selected database has it too. If any other database has come during that round, the catalog
//! refuses to call the migration done.
//!
//! Two gateways may both run it for a moment. That only wastes work, since each database keeps its own record.

use std::sync::Arc;
use std::time::Duration;

use axum::http::StatusCode;
use futures::{Stream, TryStreamExt, stream};
use tidewell_wire::catalog::{Command, Refusal};
use tidewell_wire::migrations::{
    AwaitRestores, Cursor, Failed, Migration, MigrationChange, Progress, ReadNewcomers, Selection, State,
};
use tidewell_wire::row::Row;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

use super::script::Script;
use super::window::{Outcome, Window};
use crate::auth::Grant;
use crate::body::Charge;
use crate::failure::{Failure, Result};
use crate::gateway::Gateway;
use crate::pace::UNTIL_SERVED;

const REPORT_EVERY: Duration = Duration::from_millis(500);
const MESSAGE_CHARS_MAX: usize = 200;

struct Work {
    gateway: Arc<Gateway>,
    grant: Grant,
    selection: Selection,
    script: Script,
}

struct Runner {
    work: Arc<Work>,
    /// As it was started, but for its mark.
    migration: Migration,
    window: Window,
    next_report: Instant,
    counting: JoinSet<Result<u64>>,
}

impl Gateway {
    /// Gives the new mark, unless another change has come first.
    pub(super) async fn advance(
        &self,
        seen: &Migration,
        state: State,
        progress: Progress,
        ends_round: bool,
    ) -> Result<Option<u64>> {
        let (team, mark) = (seen.selection.team.clone(), rand::random());
        let change = MigrationChange::Advance { seen: seen.mark, mark, state, progress, ends_round }.into();
        Ok(self.propose(&Command::ChangeMigration { team, change }).await?.verdict.ok().map(|()| mark))
    }

    /// If this gives up, some gateway [takes it over](super::take_over).
    pub(super) fn run_migration(self: &Arc<Self>, migration: Migration) {
        let (gateway, name) = (self.clone(), migration.name.clone());
        tokio::spawn(self.leaving.clone().run_until_cancelled_owned(async move {
            if let Err(failure) = gateway.run_or_stop(migration).await {
                tracing::info!(name, reason = failure.message, "this gateway no longer runs the migration");
            }
        }));
    }

    async fn run_or_stop(self: Arc<Self>, migration: Migration) -> Result<()> {
        match self.authority.secrets.recall(&migration.grant) {
            Err(Failure { status: StatusCode::UNAUTHORIZED, message, .. }) => self
                .advance(&migration, State::Stopped(message), migration.progress.clone(), false)
                .await
                .map(drop),
            grant => Runner::new(self, grant?, migration)?.run().await,
        }
    }
}

impl Work {
    /// Fails only if the token has ended.
    async fn visit(&self, mut row: Row) -> Result<Outcome> {
        let Self { gateway, grant, selection, script } = self;
        let apply = |row: Row, is_repeat| async move {
            // A restore that begins after `row` was read makes it a newcomer.
            if row.owner.is_some() {
                gateway.tell_primary(row.clone(), |row| AwaitRestores(row.id)).await?;
            }

            let (_, result) =
                gateway.run_batch(grant, &row, script.batch.clone(), &mut Charge::default()).await?;
            Ok(if script.judge(result)? || is_repeat { Outcome::Applied } else { Outcome::HadIt })
        };
        match gateway.visit(selection, &mut row, apply).await {
            Ok(outcome) => Ok(outcome.unwrap_or(Outcome::Gone)),
            Err(failure) if failure.status == StatusCode::UNAUTHORIZED => Err(failure),
            Err(Failure { code, message, .. }) => {
                let message = message.chars().take(MESSAGE_CHARS_MAX).collect();
                Ok(Outcome::Failed(Failed { database: row.own_name().into(), code: code.into(), message }))
            }
        }
    }
}

impl Runner {
    fn new(gateway: Arc<Gateway>, grant: Grant, migration: Migration) -> Result<Self> {
        let (script, mut counting) = (Script::new(&migration.name, &migration.sql)?, JoinSet::new());
        if migration.progress.total.is_none() {
            let rows = gateway.clone().selected(migration.selection.clone(), None, UNTIL_SERVED);
            counting.spawn(rows.try_fold(0, |count, _| std::future::ready(Ok(count + 1))));
        }
        Ok(Self {
            work: Arc::new(Work { gateway, grant, selection: migration.selection.clone(), script }),
            window: Window::new(migration.progress.clone(), migration.failures_max),
            next_report: Instant::now() + REPORT_EVERY,
            migration,
            counting,
        })
    }

    async fn run(mut self) -> Result<()> {
        let reason = match self.visit_all().await {
            Ok(true) => return Ok(()),
            Ok(false) => format!("it failed on {} of the databases", self.window.progress.failed),
            Err(failure) if failure.status == StatusCode::UNAUTHORIZED => failure.message,
            Err(failure) => return Err(failure),
        };
        self.report(State::Stopped(reason), false).await
    }

    async fn report(&mut self, state: State, ends_round: bool) -> Result<()> {
        let mark = self
            .work
            .gateway
            .advance(&self.migration, state, self.window.progress.clone(), ends_round)
            .await?;
        self.migration.mark = mark.ok_or(Refusal::Superseded)?;
        self.next_report = Instant::now() + REPORT_EVERY;
        Ok(())
    }

    /// Gives whether the catalog has recorded that it is done.
    async fn visit_all(&mut self) -> Result<bool> {
        match self.window.progress.cursor.clone() {
            Cursor::Start => self.visit_names(None).await?,
            Cursor::AfterName(name) => self.visit_names(Some(name)).await?,
            // This can't be the last round, since the gateway before may have applied the script in it.
            Cursor::Newcomer(_) => self.visit_newcomers().await?,
        };
        while !self.window.has_failed() {
            if self.visit_newcomers().await? {
                continue;
            } else if self.window.progress.failed > 0 {
                break;
            }
            match self.report(State::Done, false).await {
                // A database has come meanwhile. Or else the migration is no longer this gateway's, and the next round fails.
                Err(failure) if failure == Refusal::Superseded.into() => {}
                reported => return reported.map(|()| true),
            }
        }
        Ok(false)
    }

    async fn visit_names(&mut self, after: Option<String>) -> Result<bool> {
        let rows = self.work.gateway.clone().selected(self.migration.selection.clone(), after, UNTIL_SERVED);
        self.visit(rows.map_ok(|row| (Cursor::AfterName(row.own_name().into()), row))).await
    }

    /// Runs one round, and gives whether any newcomer may have lacked the script. One that has gone may have left a branch.
    async fn visit_newcomers(&mut self) -> Result<bool> {
        let mut from = if let Cursor::Newcomer(from) = self.window.progress.cursor { from } else { 0 };
        let (mut end, mut any_lacked) = (u64::MAX, false);
        self.report(State::Running, true).await?;
        while from < end && !self.window.has_failed() {
            let read = ReadNewcomers { team: self.migration.selection.team.clone(), from };
            let mut newcomers = self.work.gateway.node.catalog.call(&read).await?;
            end = end.min(newcomers.end);
            newcomers.page.retain(|(number, _)| *number < end);
            from = newcomers.page.last().map_or(end, |(number, _)| number + 1);
            any_lacked |= newcomers.page.iter().any(|(_, row)| row.is_none());
            let rows = newcomers
                .page
                .into_iter()
                .filter_map(|(number, row)| Some(Ok((Cursor::Newcomer(number + 1), row?))));
            any_lacked |= self.visit(stream::iter(Vec::from_iter(rows))).await?;
            self.window.progress.cursor = Cursor::Newcomer(from);
        }
        Ok(any_lacked)
    }

    /// Gives whether any may have lacked the script.
    async fn visit(&mut self, rows: impl Stream<Item = Result<(Cursor, Row)>>) -> Result<bool> {
        let (mut rows, mut visits) = (std::pin::pin!(rows), JoinSet::<Result<_>>::new());
        let (mut has_more, mut any_lacked) = (true, false);
        while has_more && !self.window.has_failed() || !visits.is_empty() {
            tokio::select! {
                biased;
                () = sleep_until(self.next_report) => self.report(State::Running, false).await?,
                Some(total) = self.counting.join_next() => self.window.progress.total = total.ok().and_then(Result::ok),
                Some(ended) = visits.join_next() => {
                    let (number, outcome) = ended.map_err(Failure::unavailable)??;
                    any_lacked |= matches!(outcome, Outcome::Applied | Outcome::Gone);
                    self.window.end(number, outcome);
                }
                next = rows.try_next(), if has_more && self.window.has_room() => match next? {
                    Some((past, row)) => drop(visits.spawn(self.begin(past, row))),
                    None => has_more = false,
                },
            }
        }
        Ok(any_lacked)
    }

    fn begin(&mut self, past: Cursor, row: Row) -> impl Future<Output = Result<(usize, Outcome)>> + use<> {
        let is_newcomer = matches!(past, Cursor::Newcomer(_));
        let (number, work) = (self.window.begin(past), self.work.clone());
        async move {
            match work.visit(row).await? {
                Outcome::HadIt if is_newcomer => Ok((number, Outcome::Uncounted)),
                outcome => Ok((number, outcome)),
            }
        }
    }
}
