//! The memory that one request's answer takes while it is being built.

use std::sync::Arc;

use tidewell_budget::{Budget, Reservation};
use tidewell_hrana::{Col, Error, code};
use tidewell_sqlite::Size;

/// What is left of an error's message when the answer has no room for it.
const SHORT_MESSAGE_BYTES: usize = 80;

pub struct Room {
    used_bytes: usize,
    /// They count against the limits on memory, and not against that on an answer.
    escape_bytes: usize,
    reservation: Reservation,
}

impl Room {
    pub fn new(budget: Arc<Budget>) -> Self {
        Self { used_bytes: 0, escape_bytes: 0, reservation: Reservation::new(budget) }
    }

    pub fn used_bytes(&self) -> usize {
        self.used_bytes
    }

    pub fn free_bytes(&self) -> usize {
        self.reservation.budget.config.response_bytes_max - self.used_bytes
    }

    pub fn take(&mut self, size: impl Into<Size>) -> Result<(), Error> {
        let Size { bytes, escape_bytes } = size.into();
        if bytes > self.free_bytes() {
            return Err(too_large());
        }
        if !self.reservation.resize(self.used_bytes + bytes + self.escape_bytes + escape_bytes) {
            let message = "out of memory: the answers not yet read passed this database's limit on memory";
            return Err(self
                .reservation
                .budget
                .crowding()
                .unwrap_or_else(|| Error::new(code::SQLITE_NOMEM, message)));
        }
        self.used_bytes += bytes;
        self.escape_bytes += escape_bytes;
        Ok(())
    }

    pub fn take_for(&mut self, cols: &[Col]) -> Result<(), Error> {
        let texts = cols.iter().flat_map(|col| [&col.name, &col.decltype]).flatten();
        self.take(texts.fold(Size::from(size_of_val(cols)), |size, text| size.and_text(text.as_bytes())))
    }

    /// A message can be far longer than the step that asks for it, so one that doesn't fit is cut short.
    pub fn fit(&mut self, mut error: Error) -> Error {
        if self.take(Size::default().and_text(error.message.as_bytes())).is_err() {
            error.message = error.message[..error.message.floor_char_boundary(SHORT_MESSAGE_BYTES)].into();
        }
        error
    }

    /// Starts afresh. What was taken stays counted until the result is dropped.
    pub fn hand_over(&mut self) -> Self {
        std::mem::replace(self, Self::new(self.reservation.budget.clone()))
    }

    /// Gives back all that was taken since `used_bytes` were in use.
    pub fn shrink_to(&mut self, used_bytes: usize) {
        self.used_bytes = self.used_bytes.min(used_bytes);
        self.escape_bytes = self.escape_bytes.min(self.used_bytes * Size::ESCAPE_BYTES_MAX);
        self.reservation.resize(self.used_bytes + self.escape_bytes);
    }
}

pub fn too_large() -> Error {
    Error::new(
        code::RESPONSE_TOO_LARGE,
        "the result is too large for one answer; page through it, or use a cursor",
    )
}
