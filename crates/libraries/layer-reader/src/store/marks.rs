//! Notes in the store which pieces of an object have failed their seals, for damage that only history has.
//!
//! A *mark* is an empty object at `KEY.saved/garbled_OFFSET_LENGTH`, and goes with its object like any remnant. It only says
//! what to read again, so an object that has been put back passes.

use bytes::Bytes;
use tidewell_core::{DatabaseId, Suspect};
use tidewell_layer_format::{Error, Result};

use crate::store::remnants::FOLDER;
use crate::{Object, Store};

const NAME: &str = "garbled_";

fn piece_of(key: &str) -> Option<(u32, u32)> {
    let (offset, length) = key.split_once(FOLDER)?.1.strip_prefix(NAME)?.split_once('_')?;
    Some((offset.parse().ok()?, length.parse().ok()?))
}

impl Store {
    /// Marks a suspected piece, if this database has its object and the seal does fail.
    pub async fn mark_if_garbled(&self, owner: DatabaseId, suspect: Suspect) -> Result<()> {
        let (object, Some((offset, length))) = (Object::new(owner, suspect.into()), suspect.piece) else {
            return Ok(());
        };
        match self.confirm_piece(object, (offset, length)).await {
            Err(Error::Missing(_)) => Ok(()),
            Err(Error::Damaged { .. }) => {
                self.put(&format!("{}{FOLDER}{NAME}{offset}_{length}", object.key()), Bytes::new()).await
            }
            outcome => outcome,
        }
    }

    /// Fails if a marked piece of the object still fails its seal.
    pub async fn confirm_marked(&self, object: Object) -> Result<()> {
        for key in self.list(&format!("{}{FOLDER}", object.key())).await? {
            if let Some(piece) = piece_of(&key) {
                self.confirm_piece(object, piece).await?;
            }
        }
        Ok(())
    }
}
