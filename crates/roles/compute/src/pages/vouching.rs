//! Holds back a commit that may build on pages which only a cache has.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tidewell_wire::compute::ComputeError;
use tidewell_wire::page::{Doubt, PageError, Vouch};
use tokio::time::timeout;

use super::trust::Need;
use super::{Pages, server};

/// A little longer than the page server's own patience.
const QUESTION_TIME: Duration = Duration::from_secs(3);

impl Pages {
    /// Waits until the pages that a commit builds on are known to be in the store.
    pub async fn require_stored(self: &Arc<Self>) -> Result<(), ComputeError> {
        let mut need = self.versions().trust.before_commit();
        if need == Need::Question {
            Box::pin(self.ask_once()).await;
            need = self.versions().trust.before_commit();
        }
        if need == Need::Answer || self.claim.row().extras.lost_object {
            let asked = self.versions().trust.ask();
            Box::pin(server::ask(&self.paging, &self.claim, &Vouch(self.claim.database()))).await?;
            self.versions().trust.answered(asked);
        }
        Ok(())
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
        let call = |server| claim.context.page_link(server).call(&Vouch(claim.database()));
        let row = claim.row();
        let call = row.page_server.as_ref().map(call);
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
