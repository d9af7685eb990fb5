//! What a primary asks of the request that it works for.

use tidewell_core::Origin;
use tidewell_wire::compute::{ComputeError, Token};

/// The engine calls its storage in the request's own task, so the request needn't be passed along.
pub trait Requester: Send + Sync + 'static {
    fn token() -> Token;

    fn origin() -> Origin;

    /// Refuses a large commit before its pages go to the store, if it would be refused afterwards.
    fn allow_upload() -> impl Future<Output = Result<(), ComputeError>> + Send;

    /// The last check before a record goes to the log.
    /// `last_check` is made after the last wait.
    fn allow_commit(
        last_check: impl FnOnce() -> Result<(), ComputeError> + Send,
    ) -> impl Future<Output = Result<(), ComputeError>> + Send;
}
