//! Holds back a commit that may build on pages which only a cache has.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tidewell_wire::compute::ComputeError;
use tidewell_wire::page::{Doubt, Newest, PageError, Vouch, VouchForHeads};
use tokio::time::timeout;

use super::trust::Need;
use super::{Pages, server};

/// A little longer than the page server's own patience.
const QUESTION_TIME: Duration = Duration::from_secs(3);

impl Pages {
    /// Waits until the pages that a commit builds on are known to be in the store.
    pub async fn require_stored(self: &Arc<Self>, is_whole: bool) -> Result<(), ComputeError> {
        let (paging, claim, database) = (&self.paging, &self.claim, self.claim.database());
        if is_whole && claim.row().may_lack_an_object() {
            return Box::pin(server::ask(paging, claim, &VouchForHeads(database))).await;
        }
        let mut need = self.versions().trust.before_commit();
        if need == Need::Question {
            Box::pin(self.ask_once()).await;
            need = self.versions().trust.before_commit();
        }
        if need == Need::Answer || claim.row().may_lack_an_object() {
            let asked = self.versions().trust.ask();
            match Box::pin(self.require_leave()).await {
                // The row has yet to note the loss.
                Err(ComputeError::Damaged(_)) if is_whole => {
                    return Box::pin(server::ask(paging, claim, &VouchForHeads(database))).await;
                }
                answer => answer?,
            }
            self.versions().trust.answered(asked);
        }
        Ok(())
    }

    async fn require_leave(&self) -> Result<(), ComputeError> {
        let (paging, claim, database) = (&self.paging, &self.claim, self.claim.database());
        let answer = server::ask(paging, claim, &Vouch(database)).await;
        let Err(ComputeError::Damaged(_)) = answer else { return answer };
        // The server may not have heard yet of a restore or a `VACUUM` that gets past the damage.
        let at_least = self.versions().committed();
        server::ask(paging, claim, &Newest { database, history: claim.history, at_least }).await?;
        let answer = server::ask(paging, claim, &Vouch(database)).await;
        let Err(ComputeError::Damaged(loss)) = answer else { return answer };
        let vacuum = match server::ask(paging, claim, &VouchForHeads(database)).await {
            Ok(()) => ". A VACUUM will do too, if every row can still be read",
            Err(_) => "",
        };
        Err(ComputeError::Damaged(format!(
            "{loss}. Commits go on once it is back, or after a restore that doesn't need it{vacuum}"
        )))
    }

    /// By the time of a commit, the server that read the pages may be gone, and the store too.
    pub(super) fn ask_ahead_of_commits(self: &Arc<Self>) {
        if !self.is_asking_ahead.swap(true, Relaxed) {
            let (question, pages) = (self.ask_once(), Arc::downgrade(self));
            self.claim.context.spawn(async move {
                let is_answered = question.await;
                let Some(pages) = pages.upgrade() else { return };
                pages.is_asking_ahead.store(false, Relaxed);
                if is_answered && pages.versions().trust.is_in_doubt() {
                    pages.ask_ahead_of_commits();
                }
            });
        }
    }

    /// Gives whether the page server vouched.
    fn ask_once(self: &Arc<Self>) -> impl Future<Output = bool> + use<> {
        let (asked, pages, claim) = (self.versions().trust.ask(), Arc::downgrade(self), &self.claim);
        let call = |server| claim.context.page_link(&server).call(&Vouch(claim.database()));
        let call = claim.page_server().map(call);
        async move {
            let answer = async { timeout(QUESTION_TIME, call?).await.ok()?.ok() }.await;
            let Some(pages) = pages.upgrade() else { return false };
            let trust = &mut pages.versions().trust;
            match answer {
                Some(Ok(())) => trust.answered(asked),
                Some(Err(PageError::Damaged(_))) => trust.hear(Doubt::Loss),
                _ => trust.unanswered(),
            }
            answer == Some(Ok(()))
        }
    }
}
