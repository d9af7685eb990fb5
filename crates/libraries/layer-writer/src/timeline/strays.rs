//! Deletes the objects of uploads that failed. No ledger lists them, and a sweep finds only those of earlier generations.
//!
//! An attempt whose head reached the store is left to that sweep, since a rebuilt catalog may choose that head.

use tidewell_core::Timestamp;
use tidewell_layer_format::{Error, Result};
use tidewell_layer_reader::{Store, Written};

use super::Timeline;
use crate::multipart::delete_listed;

/// What one failed attempt began to write.
pub(super) struct Strays {
    keys: Vec<String>,
    head: Option<String>,
    /// A request that was abandoned may land late, so they are deleted once more at this time.
    again_at: Option<Timestamp>,
}

impl Strays {
    /// `head` is the key that its head was to have.
    pub fn of(written: &Written, head: Option<String>) -> Option<Self> {
        let mut keys = written.take();
        let head = keys.extract_if(.., |key| Some(&*key) == head.as_ref()).last();
        (!keys.is_empty()).then_some(Self { keys, head, again_at: None })
    }

    /// Gives false if they must stay.
    async fn delete(&self, store: &Store) -> Result<bool> {
        if let Some(head) = &self.head {
            match store.length(head).await {
                Err(Error::Missing(_)) => {}
                found => return found.map(|_| false),
            }
        }
        delete_listed(store, self.keys.clone()).await.map(|()| true)
    }
}

impl Timeline {
    /// A store for one attempt at writing, and what it has written.
    pub(super) fn attempt(&self) -> (Store, Written) {
        let written = Written::default();
        (self.shelf.store.noting_writes(&written), written)
    }

    pub fn has_strays(&self) -> bool {
        !self.state.lock().strays.is_empty()
    }

    /// Deletes what failed uploads have left. What can't be deleted now is kept for the next call.
    pub async fn delete_strays(&self, now: Timestamp, grace_ms: u64) -> Result<()> {
        let store = self.shelf.store.background();
        let take = || self.state.lock().strays.extract_if(.., |it| it.again_at <= Some(now)).next();
        while let Some(mut strays) = take() {
            let outcome = strays.delete(&store).await;
            let goes_again = matches!(outcome, Ok(true)) && strays.again_at.is_none();
            if goes_again {
                strays.again_at = Some(Timestamp(now.0 + grace_ms));
            }
            if goes_again || outcome.is_err() {
                self.state.lock().strays.push(strays);
            }
            outcome?;
        }
        Ok(())
    }
}
