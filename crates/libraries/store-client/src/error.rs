//! Failures, sorted by the caller's next move.

pub type Result<T, E = Error> = std::result::Result<T, E>;

/// It may reach a tenant, so it has no room for an address, a key or the store's own words. The client logs those.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    #[error("the object is missing")]
    Missing,
    /// The object ends before the range does.
    #[error("the object is cut short")]
    CutShort,
    /// It is whole, but can't be read until an operator has restored it.
    #[error("the object is archived")]
    Archived,
    /// Send less, and try again later.
    #[error("the object store is limiting requests")]
    Throttled,
    /// Try again later. A write may have taken effect.
    #[error("the object store is unavailable")]
    Unavailable,
}
