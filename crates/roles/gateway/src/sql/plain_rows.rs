//! A query's rows as plain JSON. Each is written out as it arrives, so that only the JSON is ever held.

use bytes::Bytes;
use tidewell_core::Position;
use tidewell_hrana::{Batch, CursorEntry, CursorRequest, Stmt};

use super::first_api::Plain;
use super::translate::{JSON_BYTES_MAX, Translator};
use crate::body::Charge;
use crate::failure::{Failure, Result};

const PIECE_BYTES: usize = 32 << 10;

#[derive(Default)]
pub struct PlainRows {
    pub position: Position,
    /// An array of their names. Like each piece, it holds its charge.
    pub columns: Bytes,
    /// An array for each row, with commas between them.
    pub pieces: Vec<Bytes>,
}

impl Translator<'_> {
    pub async fn plain_rows(self, query: &str) -> Result<PlainRows> {
        let batch = Batch::chain(["PRAGMA query_only = ON", query].map(Stmt::new));
        let (_, mut cursor) =
            self.cursor(CursorRequest { baton: None, batch }, &mut Charge::default()).await?;
        let (mut rows, mut piece, mut bytes) = (PlainRows::default(), Vec::new(), 0);
        while !cursor.is_done() {
            for entry in cursor.fetch(usize::MAX, &mut Charge::default()).await? {
                match entry {
                    CursorEntry::StepBegin { cols, .. } => {
                        let names = Vec::from_iter(cols.into_iter().map(|col| col.name));
                        let names = serde_json::to_vec(&names).expect("any text can be written");
                        require_within_limit(names.len())?;
                        rows.columns = cursor.charge_part(names.len())?.attach(names.into_boxed_slice());
                    }
                    CursorEntry::Row { row } => {
                        piece.extend((bytes + piece.len() > 0).then_some(b','));
                        serde_json::to_writer(&mut piece, &Vec::from_iter(row.into_iter().map(Plain)))
                            .expect("any value can be written");
                    }
                    CursorEntry::StepEnd { .. } => {}
                    CursorEntry::StepError { error, .. } | CursorEntry::Error { error } => {
                        return Err(Failure::of_statement(error));
                    }
                }
            }
            require_within_limit(rows.columns.len() + bytes + piece.len())?;
            if piece.len() >= PIECE_BYTES || cursor.is_done() {
                bytes += piece.len();
                let piece = std::mem::take(&mut piece).into_boxed_slice();
                rows.pieces.push(cursor.charge_part(piece.len())?.attach(piece));
            }
        }
        Ok(PlainRows { position: cursor.position(), ..rows })
    }
}

fn require_within_limit(bytes: usize) -> Result<()> {
    if bytes > JSON_BYTES_MAX {
        return Err(Failure::too_large(format_args!(
            "the rows are too large: as JSON they are over {JSON_BYTES_MAX} bytes"
        )));
    }
    Ok(())
}
