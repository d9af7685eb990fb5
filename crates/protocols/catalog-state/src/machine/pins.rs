//! Pins on history.

use tidewell_core::{DatabaseId, Format, PinId, Position};
use tidewell_wire::catalog::Refusal;
use tidewell_wire::row::{Pin, PinPurpose, Row};

use crate::machine::Machine;
use crate::pins::ancestors;
use crate::records::StoredPin;
use crate::table::{collect_from, load};
use crate::verdict::{Verdict, require};
use crate::{Entry, TableMut, keys, read, siblings};

impl<T: TableMut> Machine<'_, T> {
    pub fn pin(&mut self, entry: &mut Entry, pin: Pin) -> Verdict {
        let known = load::<StoredPin>(self.table, &keys::pin(pin.database, pin.id)).map(|known| known.0);
        match (known.map(|known| known.purpose), &pin.purpose) {
            (Some(known), new) if known == *new => return Ok(()),
            (Some(PinPurpose::Read { position, expires }), PinPurpose::Read { expires: new, .. }) => {
                require(pin.held() == Some(position))?;
                if *new < expires {
                    return Ok(());
                }
            }
            (Some(_), _) => return Err(Refusal::Superseded),
            (None, purpose) => {
                entry.require_live()?;
                if let PinPurpose::Restore { term, .. } | PinPurpose::Upload { term, .. } = purpose {
                    require(entry.row.term == *term && entry.row.owner.is_some())?;
                }
                if let Some(position) = pin.held() {
                    self.require_in_history(&entry.row, position)?;
                }
                // No restore commits without this pin.
                if matches!(purpose, PinPurpose::Restore { .. }) && crate::version::is_0_3(self.table) {
                    crate::migrations::note_newcomer(self.table, &entry.row, false);
                }
            }
        }
        self.put_pin(entry, pin);
        Ok(())
    }

    pub fn put_pin(&mut self, entry: &mut Entry, pin: Pin) {
        entry.pinned = true;
        if let PinPurpose::Read { expires, .. } = pin.purpose {
            entry.pins_expire = Some(entry.pins_expire.map_or(expires, |first| first.min(expires)));
        }
        self.table.put(&keys::pin(pin.database, pin.id), &StoredPin(pin).encode());
    }

    fn require_in_history(&self, row: &Row, position: Position) -> Verdict {
        let (floor, uploaded) = (row.floor(), row.uploaded());
        let already_held = || read::pins(self.table, row.id).iter().any(|pin| pin.held() == Some(position));
        if (floor..=uploaded).contains(&position) || already_held() {
            Ok(())
        } else {
            Err(Refusal::OutsideHistory { floor, uploaded })
        }
    }

    pub fn require_pins_kept(&self, database: DatabaseId, floor: Position, kept: &[Position]) -> Verdict {
        let pins = read::pins(self.table, database);
        match pins.iter().filter_map(Pin::held).filter(|held| *held < floor && !kept.contains(held)).min() {
            Some(position) => Err(Refusal::Pinned { position }),
            None => Ok(()),
        }
    }

    pub fn unpin(&mut self, entry: &mut Entry, pin: PinId) {
        let key = keys::pin(entry.row.id, pin);
        let Some(StoredPin(pin)) = load(self.table, &key) else { return };
        self.table.delete(&key);
        self.table.delete(&keys::loan(entry.row.id, pin.id));
        self.have_trimmed(entry);
        let prefix = keys::pins_on(entry.row.id);
        entry.pinned = !collect_from(self.table, &prefix, &prefix, 1, |_, _| ()).is_empty();
        let abandoned =
            matches!(pin.purpose, PinPurpose::Upload { position, .. } if position > entry.row.uploaded());
        if (entry.held_back || abandoned) && !entry.row.deleted {
            entry.make_due();
        }
        if entry.awaits_sweep() {
            entry.held_back = false;
        }
        if !entry.pinned {
            entry.held_back = false;
            entry.pins_expire = None;
        } else if entry.row.head.is_none() {
            entry.held_back |=
                read::pins(self.table, entry.row.id).iter().any(|pin| self.awaits_sweep(&entry.row, pin));
        }
    }

    /// A database with no head has no due time. So an abandoned upload's pin stays, until a page server has swept it.
    fn awaits_sweep(&self, row: &Row, pin: &Pin) -> bool {
        let is_bare = row.head.is_none() && row.open_segment().is_none() && !row.deleted;
        let is_upload = matches!(pin.purpose, PinPurpose::Upload { .. }) && pin.id.position().is_some();
        is_bare && is_upload && crate::version::is_0_3(self.table)
    }

    pub fn drop_spent_pins(&mut self, entry: &mut Entry) {
        if !entry.pinned {
            return;
        }
        // With no open segment, no take-over can commit anything more of any term so far.
        let closed = entry.row.open_segment().is_none();
        let (position, uploaded, deleted) = (entry.row.position, entry.row.uploaded(), entry.row.deleted);
        entry.pins_expire = None;
        for pin in read::pins(self.table, entry.row.id) {
            let spent = match pin.purpose {
                PinPurpose::Branch { .. } | PinPurpose::Siblings { .. } => false,
                PinPurpose::Read { expires, .. } => expires <= self.now,
                PinPurpose::Restore { .. } => deleted || (closed && uploaded >= position),
                PinPurpose::Doubt { position: at, .. } => deleted || uploaded > at,
                PinPurpose::Upload { position: at, .. } => {
                    deleted || uploaded >= at || (closed && position < at)
                }
            };
            if spent && self.awaits_sweep(&entry.row, &pin) {
                entry.held_back = true;
            } else if spent {
                self.unpin(entry, pin.id);
            } else if let PinPurpose::Read { expires, .. } = pin.purpose {
                entry.pins_expire = Some(entry.pins_expire.map_or(expires, |first| first.min(expires)));
            }
        }
    }

    /// What a new branch of this parent must pin.
    pub fn lineage(
        &self,
        parent: DatabaseId,
        position: Position,
    ) -> Result<Vec<(DatabaseId, Position)>, Refusal> {
        let source = read::entry(self.table, parent).ok_or(Refusal::NotFound)?;
        source.require_live()?;
        self.require_in_history(&source.row, position)?;
        let held = |ancestor| Some((ancestor, siblings::held(self.table, parent, ancestor)?));
        Ok(ancestors(self.table, parent).into_iter().filter_map(held).chain([(parent, position)]).collect())
    }

    pub fn pin_ancestors(&mut self, child: DatabaseId, parent: DatabaseId, position: Position) -> Verdict {
        let shares = siblings::shares(self.table, child, parent);
        for (database, position) in self.lineage(parent, position)? {
            match shares {
                true => self.share_pin(child, database, position, None),
                false => self.pin_ancestor(child, database, position),
            }
        }
        Ok(())
    }

    /// Gives a branch that shares no pin on this database one of its own.
    pub fn pin_ancestor(&mut self, child: DatabaseId, database: DatabaseId, position: Position) {
        self.table.put(&keys::ancestor(child, database), &[]);
        let pin = Pin { id: PinId(child.0), database, purpose: PinPurpose::Branch { position, child } };
        let pinned = self.edit(database, |machine, entry| {
            machine.put_pin(entry, pin);
            Ok(())
        });
        pinned.expect("a pinned row exists");
    }

    pub fn unpin_ancestors(&mut self, child: DatabaseId) {
        for ancestor in ancestors(self.table, child) {
            self.unpin_ancestor(child, ancestor);
        }
    }

    pub fn unpin_ancestor(&mut self, child: DatabaseId, ancestor: DatabaseId) {
        let pin = siblings::pin_id(self.table, child, ancestor);
        self.table.delete(&keys::ancestor(child, ancestor));
        self.leave_pin(child, (ancestor, pin), false);
    }
}
