//! Answers those who follow a team's databases, from the [`Bulletin`], and asks computes for what no row shows yet.
//!
//! Computes are asked only about awake databases, and only while somebody follows those.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tidewell_catalog_state::{Table, changes, read};
use tidewell_core::{DatabaseId, NodeName, Position};
use tidewell_wire::catalog::Answer;
use tidewell_wire::changes::{AwaitChanges, FindCommits, News};
use tidewell_wire::fleet::Role;
use tidewell_wire::sync::WAIT_MAX;
use tokio::time::{Instant, sleep, timeout_at};

use super::Leader;
use super::bulletin::{Bulletin, Scope};

const DATABASES_AN_ANSWER: usize = 1000;
/// A watch ends with the first commit of any of its databases, and the rest are then asked about again.
const DATABASES_A_WATCH: usize = 64;
const DATABASES_A_SURVEY: usize = 4096;
/// If a compute says nothing in this time, its databases count as changed.
const SURVEY_TIME: Duration = Duration::from_secs(1);
/// After news, so that a busy database costs its compute and the leader only so many calls.
const WATCH_REST: Duration = Duration::from_millis(2);
const FAILURE_REST: Duration = Duration::from_millis(100);

fn new_bulletin(table: &impl Table) -> Bulletin {
    let computes =
        read::nodes(table).into_iter().map(|it| it.state.info).filter(|it| it.role == Role::Compute);
    let awake = computes.flat_map(|compute| read::entries_on(table, &compute.name, None, usize::MAX));
    Bulletin::new(changes::last_change(table), awake)
}

impl Leader {
    fn with_bulletin<T>(&self, work: impl FnOnce(&mut Bulletin) -> T) -> T {
        work(self.bulletin.lock().get_or_insert_with(|| self.member.state.read(new_bulletin)))
    }

    pub async fn await_changes(self: Arc<Self>, request: AwaitChanges) -> Answer<News> {
        let AwaitChanges { followed, mut mark, mut deletions_from, is_first, wait } = request;
        let (scope, deadline) = (&followed.team, Instant::now() + wait.min(WAIT_MAX));
        self.member.barrier.pass().await?;
        if is_first {
            self.survey(scope).await;
        }
        loop {
            let ((mut stirred, needs_watch), (mut changed, next, changes_from)) = self
                .with_bulletin(|it| (it.subscribe(&followed), it.read(&followed, mark, DATABASES_AN_ANSWER)));
            let deletions = self.member.state.read(|table| {
                // One that has gone since the bulletin was read must not be listed after its deletion.
                if let Some(changed) = &mut changed {
                    changed.retain(|it| changes::is_followed(table, &followed, it.id));
                }
                let from = deletions_from.unwrap_or_else(|| changes::last_change(table) + 1);
                changes::deletions(table, &followed, from, DATABASES_AN_ANSWER)
            });
            let is_quiet = changed.as_ref().is_some_and(Vec::is_empty)
                && changes_from.is_some()
                && deletions.as_ref().is_some_and(|it| it.deleted.is_empty() && !it.has_more);
            (mark, deletions_from) = (next, deletions.as_ref().map(|it| it.next));
            if is_quiet && Instant::now() < deadline {
                let keep_watch = async {
                    loop {
                        self.watch(scope);
                        needs_watch.notified().await;
                    }
                };
                tokio::select! {
                    _ = timeout_at(deadline, stirred.changed()) => {}
                    () = keep_watch => {}
                }
                mark.notice = self.with_bulletin(|it| it.first_wanted(&stirred));
                continue;
            }
            return Ok(News { era: self.rebuild_number, changed, mark, changes_from, deletions });
        }
    }

    /// Has the bulletin cover every commit that was acknowledged before the call.
    async fn survey(&self, scope: &Scope) {
        let (called, turn) = (Instant::now(), self.with_bulletin(|it| it.survey_turn(scope)));
        let mut last = turn.lock().await;
        if last.is_some_and(|began| began > called) {
            return;
        }
        let (began, questions) = (Instant::now(), self.with_bulletin(|it| it.all_awake(scope)));
        let parts = questions
            .iter()
            .flat_map(|(compute, all)| all.chunks(DATABASES_A_SURVEY).map(move |it| (compute, it)));
        join_all(parts.map(|(compute, known)| self.survey_part(compute, known))).await;
        *last = Some(began);
    }

    async fn survey_part(&self, compute: &NodeName, known: &[(DatabaseId, Position)]) {
        let has_answered = self.find_commits(compute, known, false).await;
        self.with_bulletin(|it| it.surveyed(known.iter().map(|it| it.0), has_answered));
    }

    /// Has each awake database's next commit reach the bulletin.
    fn watch(self: &Arc<Self>, scope: &Scope) {
        for (compute, all) in self.with_bulletin(|it| it.begin_watch(scope)) {
            for known in all.chunks(DATABASES_A_WATCH).map(Vec::from) {
                let (leader, scope, compute) = (self.clone(), scope.clone(), compute.clone());
                self.spawn(async move {
                    let has_answered = leader.find_commits(&compute, &known, true).await;
                    sleep(if has_answered { WATCH_REST } else { FAILURE_REST }).await;
                    leader.with_bulletin(|it| it.end_watch(&scope, &compute, known.iter().map(|it| it.0)));
                });
            }
        }
    }

    async fn find_commits(&self, compute: &NodeName, known: &[(DatabaseId, Position)], waits: bool) -> bool {
        let time = SURVEY_TIME + if waits { WAIT_MAX } else { Duration::ZERO };
        let commits = self.call(compute, time, FindCommits { known: known.into(), waits }).await;
        commits.map(|commits| self.with_bulletin(|it| it.committed(compute, commits))).is_ok()
    }
}
