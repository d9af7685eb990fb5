//! Keeps a client from acting on a store that may be the wrong one.
//!
//! No key is ever reused, so an object that a read finds is right wherever it comes from. Nothing else is: a write
//! would go where nobody looks, and a listing or a 404 would say that objects are gone. Until the guard is lifted
//! those fail as they do in an outage.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::SetOnce;

use crate::backend::{Attempt, Fault};

/// How long one attempt waits for the guard to be lifted.
const WAIT: Duration = Duration::from_millis(250);

/// Clones are lifted together.
#[derive(Clone, Debug, Default)]
pub struct Guard(Arc<SetOnce<()>>);

impl Guard {
    pub fn lifted() -> Self {
        Self(Arc::new(SetOnce::new_with(Some(()))))
    }

    pub fn lift(&self) {
        self.0.set(()).ok();
    }

    pub fn is_lifted(&self) -> bool {
        self.0.initialized()
    }

    pub async fn until_lifted(&self) {
        self.0.wait().await;
    }

    pub(crate) async fn pass(&self) -> Attempt<()> {
        let lifted = tokio::time::timeout(WAIT, self.until_lifted()).await;
        lifted.map_err(|_| Fault::Failed("the store is not yet known to be the cluster's".into()))
    }
}
