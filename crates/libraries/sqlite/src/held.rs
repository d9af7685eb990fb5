//! The charge for something of a fixed size that the engine notes about a tenant's SQL or schema.

use std::fmt;
use std::sync::Arc;

use tidewell_budget::{Budget, Reservation};

use crate::codes::SqliteError;

/// It is a field of what it pays for, and has no part in comparing that. Clones share it. Unlike a [`Reservation`], it
/// counts every byte, since there may be very many.
#[derive(Clone, Default)]
pub struct Held(Option<Arc<Reservation>>);

impl Held {
    pub fn take(budget: &Arc<Budget>, bytes: usize) -> Result<Self, SqliteError> {
        let reservation = Reservation::exactly(budget, bytes).ok_or_else(SqliteError::out_of_memory)?;
        Ok(Self(Some(reservation.into())))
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
        write!(to, "{} bytes", self.0.as_ref().map_or(0, |it| it.bytes()))
    }
}
