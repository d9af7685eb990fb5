//! Runs guesses. Each is tried, asks for the pages that it missed, and is tried again whenever some have come.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use rustc_hash::FxHashMap;
use tidewell_budget::{Reach, fiber};
use tidewell_core::{PageNo, ReadClass};
use tidewell_engine::Snapshot;
use tokio::time::Instant;

use super::shape::Lookup;
use super::trial::Trials;
use super::{Follower, Guess, State};

/// A guess that needs more is a scan, which read-ahead will serve.
const PAGES_A_GUESS_MAX: usize = 160;
/// What guesses miss in this long is asked for together, so that later guesses don't hold it up.
const TURN_TIME: Duration = Duration::from_millis(2);

/// A page that takes this long comes from the store, and the application's choices among rows may wait for it.
const STALL_TIME: Duration = Duration::from_millis(15);

/// A guess that waits for pages.
struct Open {
    guess: Guess,
    /// A page that it misses twice has been dropped or refused, and would be again.
    missed: BTreeSet<PageNo>,
}

impl Follower {
    /// Runs the guesses that are waiting, and all that follow from them. One call at a time is enough.
    pub async fn follow_keys(&self) {
        // A wake whose compute has all its pages only learns.
        let is_cold = self.database.budget().guesses.has_waited();
        for reach in [Reach::ThisPage, Reach::NextPage] {
            let has_work = self.following(|state| {
                let waiting = &mut state.spell.waiting[reach as usize];
                waiting.retain(|it| is_cold || state.playbook.needs_vetting(it.lookup.shape));
                !waiting.is_empty()
            });
            if has_work && self.run_guesses(reach).await.is_none() {
                self.following(|state| state.spell.waiting[reach as usize].clear());
            }
        }
    }

    fn ask_schema(&self, trials: &mut Trials, real: &Arc<dyn Snapshot>, Lookup { shape, sql, .. }: &Lookup) {
        if !self.following(|state| state.playbook.has_met(*shape))
            && let Some(rules) = trials.assumed(real, sql, self.following(|state| state.reads_leaves))
        {
            self.following(|state| state.playbook.meet(*shape, rules));
        }
    }

    /// `None` if it gave up.
    async fn run_guesses(&self, reach: Reach) -> Option<()> {
        let (allowance, storage, mut cpu) =
            (&self.database.budget().guesses, self.database.storage(), Duration::ZERO);
        let may_go_on = || allowance.is_left(reach) && !self.database.budget().is_stopped.load(Relaxed);
        may_go_on().then_some(())?;
        let mut trials = Trials::begin(&self.database, &mut cpu).await?;
        allowance.spend_time(reach, cpu);
        let (mut open, mut due, budget) = (Vec::new(), BTreeSet::new(), trials.budget());
        let (mut arriving, mut waiters) = (FuturesUnordered::new(), FxHashMap::<_, Vec<usize>>::default());
        let queries_before = self.following(|state| state.queries);
        let is_outdated = || {
            reach == Reach::NextPage
                && self.following(|state| {
                    state.queries != queries_before
                        || !state.spell.waiting[Reach::ThisPage as usize].is_empty()
                })
        };
        while may_go_on() && !is_outdated() {
            for guess in self.following(|state| std::mem::take(&mut state.spell.waiting[reach as usize])) {
                due.insert(open.len());
                open.push(Open { guess, missed: BTreeSet::new() });
            }
            while let Some(Some(page)) = arriving.next().now_or_never() {
                due.extend(waiters.remove(&page).into_iter().flatten());
            }
            if due.is_empty() {
                let has_alternatives = self.following(|state| !state.spell.alternatives.is_empty());
                let stalled = tidewell_executor::sleep_until(Instant::now() + STALL_TIME);
                tokio::select! {
                    biased;
                    page = arriving.next() => match page {
                        Some(page) => due.extend(waiters.remove(&page).into_iter().flatten()),
                        None => break,
                    },
                    () = self.has_guesses() => {}
                    () = stalled, if has_alternatives => self.following(State::take_up_alternatives),
                }
                continue;
            }
            let (real, mut wanted, cpu_before) = (storage.snapshot().ok()?, Vec::new(), cpu);
            let try_some = || {
                while let Some(number) = due.pop_first() {
                    let Open { guess, missed: before } = &mut open[number];
                    if self.following(|state| state.is_overtaken(guess.rank)) {
                        continue;
                    }
                    if std::mem::take(&mut guess.asks_schema) {
                        self.ask_schema(&mut trials, &real, &guess.lookup);
                    }
                    let tried = trials.run(&real, &guess.lookup, guess.wants_neighbours);
                    let Lookup { shape, sql, .. } = &guess.lookup;
                    if tried.is_none() || self.following(|state| state.playbook.needs_vetting(*shape)) {
                        let vetted = tried.as_ref().and_then(|_| trials.vetted(&real, sql));
                        self.following(|state| state.playbook.vet(*shape, vetted));
                    }
                    if let Some((rows, _)) = &tried {
                        self.following(|state| state.show_rows(*shape, rows, guess.rank));
                    }
                    let mut missed = tried.map(|(_, missed)| missed).unwrap_or_default();
                    missed.retain(|&page| before.len() < PAGES_A_GUESS_MAX && before.insert(page));
                    // A real query's own pages are no guess.
                    if guess.rank.depth > 0 || guess.wants_neighbours {
                        let reach = if guess.rank.choice.is_some() { Reach::OtherChoice } else { reach };
                        allowance.spend_pages(reach, &mut missed, storage.page_size().bytes());
                    }
                    for page in missed {
                        wanted.extend((!waiters.contains_key(&page)).then_some(page));
                        waiters.entry(page).or_default().push(number);
                    }
                    if !may_go_on() || fiber::cpu_time_now() > cpu_before + TURN_TIME {
                        break;
                    }
                }
            };
            fiber::run(&budget, &mut cpu, try_some).await.ok()?;
            allowance.spend_time(reach, cpu - cpu_before);
            // A page waits for the best of its own guesses. Those for a next page delay nobody, and most are in vain.
            let class = if reach == Reach::ThisPage {
                real.prefetch(&wanted);
                ReadClass::Prefetch
            } else {
                real.guess(&wanted);
                ReadClass::Speculative
            };
            for page in wanted {
                let real = real.clone();
                arriving.push(async move { real.read(page, class).map(|_| page).await });
            }
            tokio::task::yield_now().await;
        }
        trials.end(&self.database);
        may_go_on().then_some(())
    }
}
