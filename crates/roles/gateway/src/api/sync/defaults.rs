//! Refuses an embedded replica whose older SQLite would read another default than the server, in rows that hold no value for
//! an added column.
//!
//! No statement makes such rows. They come with an import, from an old release, or by a restore. So a gateway looks for them
//! once, and again only after a commit that has no record of its pages. It judges the newest state, which an `UPDATE` can mend.

use quick_cache::sync::Cache;
use tidewell_core::{DatabaseId, Position};
use tidewell_sql_text::quoted;
use tidewell_transfer::misread_column_in;
use tidewell_wire::row::{History, Row};
use tokio::sync::OnceCell;

use super::Tip;
use crate::api::sync::Copier;
use crate::failure::{Failure, Result};
use crate::sharing::Sharing;

const DATABASES_MAX: usize = 1 << 17;

/// A table and its column.
type Misread = Option<[String; 2]>;

pub struct Findings {
    latest: Cache<(DatabaseId, History), (Position, Misread)>,
    looks: Sharing<(DatabaseId, History, Position), OnceCell<Result<Misread>>>,
}

impl Default for Findings {
    fn default() -> Self {
        Self { latest: Cache::new(DATABASES_MAX), looks: Sharing::default() }
    }
}

impl Findings {
    /// Notes what the pages at a position have shown, and refuses for it.
    pub fn judge(&self, row: &Row, position: Position, found: Misread) -> Result<()> {
        self.latest.insert((row.id, row.history()), (position, found.clone()));
        let Some([table, column]) = found.map(|names| names.map(|it| quoted(&it))) else { return Ok(()) };
        let why = format_args!(
            "older rows of {table:.100} hold no value for its added column {column:.100}, and a replica's SQLite would read \
             another default there than the server does. Run UPDATE {table:.100} SET {column:.100} = {column:.100} on the \
             server first. That fires its triggers, and converts any value that doesn't fit its column's type"
        );
        Err(Failure::conflict("CONFLICT", why))
    }
}

impl Copier {
    pub(super) async fn require_same_defaults(&self, Tip { row, newest, .. }: &Tip) -> Result<()> {
        let (findings, newest) = (&self.copies.findings, *newest);
        let sound = match findings.latest.get(&(row.id, row.history())) {
            // A request that began later may have been judged first.
            Some((position, found)) if position >= newest => return findings.judge(row, position, found),
            Some((position, None)) => Some(position),
            _ => None,
        };
        let look = |row: Row| async move {
            let _turn = self.turn_to_read(&row).await?;
            let source = self.source(&row).await?;
            if let Some(sound) = sound.filter(|sound| *sound >= row.floor())
                && source.changed(sound, newest).await?.is_some()
            {
                return Ok(None);
            }
            match source.tables(newest).await? {
                Some(tables) => misread_column_in(&tables).await,
                None => Ok(None),
            }
        };
        let (shared, _) = findings.looks.join((row.id, row.history(), newest), OnceCell::new);
        let found = shared.get_or_init(|| Box::pin(self.patiently(row, look))).await.clone()?;
        findings.judge(row, newest, found)
    }
}
