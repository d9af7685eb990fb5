//! The charge for something of a fixed size that the engine notes about a tenant's SQL or schema.

use std::fmt;
use std::sync::Arc;

use super::{Budget, Reservation};
use crate::ffi::SqliteError;

/// It is a field of what it pays for, and has no part in comparing that. Clones share it. Unlike a [`Reservation`], it
/// counts every byte, since there may be very many.
#[derive(Clone, Default)]
pub(crate) struct Held(Option<Arc<Reservation>>);

impl Held {
    pub fn take(budget: &Arc<Budget>, bytes: usize) -> Result<Self, SqliteError> {
        if !budget.has_memory(bytes as i64) {
            return Err(SqliteError::out_of_memory());
        }
        budget.add_memory(bytes as i64);
        Ok(Self(Some(Reservation { budget: budget.clone(), bytes }.into())))
    }
}

impl PartialEq for Held {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Eq for Held {}

impl fmt::Debug for Held {
    fn fmt(&self, to: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(to, "{} bytes", self.0.as_ref().map_or(0, |it| it.bytes))
    }
}
