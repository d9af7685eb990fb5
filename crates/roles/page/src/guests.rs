//! The databases whose reads this server serves though they aren't assigned to it, because their own server has failed
//! while the catalog is silent.
//!
//! A guest is kept apart from the attached databases, so only reads find it. It has no keeper, and so changes nothing in
//! the store, the log or the catalog.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tidewell_core::DatabaseId;
use tidewell_wire::row::Row;

use crate::database::Database;

#[derive(Default)]
pub struct Guests(Mutex<HashMap<DatabaseId, Guest>>);

struct Guest {
    database: Arc<Database>,
    is_used: bool,
}

impl Guests {
    pub fn find(&self, id: DatabaseId) -> Option<Arc<Database>> {
        let mut guests = self.0.lock();
        let guest = guests.get_mut(&id)?;
        guest.is_used = true;
        Some(guest.database.clone())
    }

    /// Gives whether it was here already.
    pub fn take_in(&self, row: Row, start: impl FnOnce(Row) -> Arc<Database>) -> bool {
        self.note(&row);
        let mut guests = self.0.lock();
        let was_here = guests.contains_key(&row.id);
        guests.entry(row.id).or_insert_with(|| Guest { database: start(row), is_used: true });
        was_here
    }

    /// A guest leaves when its row has another head, since the objects of the old one will be deleted.
    pub fn note(&self, row: &Row) {
        let basis = |row: &Row| (row.history(), row.deleted, row.head.as_ref().map(|it| it.object.clone()));
        let guest = self.0.lock().get(&row.id).map(|guest| guest.database.clone());
        match guest.filter(|guest| guest.row().version < row.version) {
            Some(guest) if basis(&guest.row()) == basis(row) => guest.row_changed(row.clone()),
            Some(_) => self.dismiss(row.id),
            None => {}
        }
    }

    /// Whether anything has found it since the last such question.
    pub fn take_use(&self, id: DatabaseId) -> bool {
        self.0.lock().get_mut(&id).is_some_and(|guest| std::mem::take(&mut guest.is_used))
    }

    pub fn dismiss(&self, id: DatabaseId) {
        self.0.lock().remove(&id).inspect(|guest| guest.database.detach());
    }
}
