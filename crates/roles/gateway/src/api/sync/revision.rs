//! What a copy of Turso's sync holds to say where it stands:
//!
//! ```text
//! ID.HISTORY.POSITION.mPLACES.SIGNATURE
//! ID.HISTORY.POSITION.BASE.TIME.mPLACES.SIGNATURE    for a copy that may lack pages
//! ```
//!
//! `PLACES` is a [summary](tidewell_transfer::Places::summary) of the copy's columns. That part is missing if the copy's
//! triggers aren't muted, as none are until the upgrade from 0.3.0 is final.
//! The signature shows that the copy was given that position, so nobody else can ask for its pages once it has passed.

use tidewell_core::{DatabaseId, Position, Timestamp};
use tidewell_wire::row::Row;
use tidewell_wire::signed::Signer;

use super::{Tip, foreign_copy};
use crate::failure::Result;

#[derive(Clone, Copy)]
pub struct Revision<'a> {
    database: DatabaseId,
    history: u64,
    position: Position,
    pub base: Option<Base>,
    /// If the copy is muted, the summary of its columns.
    pub muted: Option<&'a str>,
}

/// A partial copy's first download. It asks there for the pages that it lacks, whatever it has pulled since.
#[derive(Clone, Copy)]
pub struct Base {
    pub position: Position,
    /// When that was last known to be the newest.
    pub current_at: Timestamp,
}

impl<'a> Revision<'a> {
    pub fn parse(text: &'a str) -> Result<Option<Self>> {
        let mut parts = text.split('.');
        let mut read = || {
            let database = parts.next()?.parse().ok()?;
            let mut number = || parts.next()?.parse().ok();
            let (history, position) = (number()?, Position(number()?));
            let base = number().zip(number());
            let base = base
                .map(|(position, time)| Base { position: Position(position), current_at: Timestamp(time) });
            Some(Self {
                database,
                history,
                position,
                base,
                muted: text.rsplit('.').nth(1)?.strip_prefix('m'),
            })
        };
        (!text.is_empty()).then(|| read().ok_or_else(foreign_copy)).transpose()
    }

    pub fn of(row: &Row, position: Position, base: Option<Base>, muted: Option<&'a str>) -> Self {
        Self { database: row.id, history: row.history().number(), position, base, muted }
    }

    pub fn is_at(self, tip: &Tip) -> bool {
        self.is_of(&tip.row) && self.position == tip.newest
    }

    /// Its position, if that can still be read.
    pub fn within(self, tip: &Tip) -> Result<Option<Position>> {
        if self.database != tip.row.id || self.is_of(&tip.row) && self.position > tip.newest {
            return Err(foreign_copy());
        }
        Ok(Some(self.position).filter(|position| self.is_of(&tip.row) && *position >= tip.row.floor()))
    }

    pub fn signed(self, signer: &Signer) -> String {
        let base = self.base.map(|base| format!(".{}.{}", base.position, base.current_at.0));
        signer.sign(format!(
            "{}.{}.{}{}{}",
            self.database,
            self.history,
            self.position,
            base.unwrap_or_default(),
            self.muted.map(|places| format!(".m{places}")).unwrap_or_default()
        ))
    }

    fn is_of(self, row: &Row) -> bool {
        (self.database, self.history) == (row.id, row.history().number())
    }
}

impl Base {
    pub fn at(tip: &Tip) -> Self {
        Self { position: tip.newest, current_at: Timestamp::now() }
    }

    /// Absent once it is half way out of the history window.
    pub fn renewed(self, tip: &Tip) -> Option<Self> {
        let age_ms = Timestamp::now().0.saturating_sub(self.current_at.0);
        let lasts = self.position >= tip.row.floor() && age_ms < tip.row.settings.history_ms / 2;
        if self.position == tip.newest { Some(Self::at(tip)) } else { lasts.then_some(self) }
    }
}
