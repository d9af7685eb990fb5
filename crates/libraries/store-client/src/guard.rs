//! Keeps a client from acting on a store that may be the wrong one.
//!
//! No key is ever reused, so an object that a read finds is right wherever it comes from. Nothing else is: a write
//! would go where nobody looks, and a listing or a 404 would say that objects are gone. Until the guard is lifted
//! those fail as they do in an outage.
//!
//! A store can also be put back in place, so that a deletion which was right a moment ago no longer is. A guard can
//! therefore be told whose *leave* each attempt at one needs.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::future::BoxFuture;
use tokio::sync::SetOnce;

use crate::backend::{Attempt, Fault};

/// How long one attempt waits for the guard to be lifted.
const WAIT: Duration = Duration::from_millis(250);

type Leave = Box<dyn Fn() -> BoxFuture<'static, bool> + Send + Sync>;

/// Clones are lifted together.
#[derive(Clone, Default)]
pub struct Guard {
    lifted: Arc<SetOnce<()>>,
    leave_to_delete: Arc<OnceLock<Leave>>,
}

impl Guard {
    pub fn lifted() -> Self {
        Self { lifted: Arc::new(SetOnce::new_with(Some(()))), ..Self::default() }
    }

    pub fn lift(&self) {
        self.lifted.set(()).ok();
    }

    pub fn is_lifted(&self) -> bool {
        self.lifted.initialized()
    }

    pub async fn until_lifted(&self) {
        self.lifted.wait().await;
    }

    pub fn ask_before_deleting(&self, leave: impl Fn() -> BoxFuture<'static, bool> + Send + Sync + 'static) {
        assert!(self.leave_to_delete.set(Box::new(leave)).is_ok(), "a guard asks one party");
    }

    pub(crate) async fn may_delete(&self) -> bool {
        let Some(leave) = self.leave_to_delete.get() else { return true };
        leave().await
    }

    pub(crate) async fn pass(&self) -> Attempt<()> {
        let lifted = tokio::time::timeout(WAIT, self.until_lifted()).await;
        lifted.or(Err(Fault::Unproven))
    }
}
