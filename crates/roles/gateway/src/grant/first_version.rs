//! Tokens as releases up to 3674eee made them.

use serde::{Deserialize, Serialize};
use tidewell_core::{DatabaseId, Format, Timestamp};

#[derive(Serialize, Deserialize)]
pub enum Grant {
    Admin,
    Team {
        name: String,
        id: u64,
        epoch: u32,
    },
    Database {
        name: String,
        id: DatabaseId,
        epoch: u32,
        read_only: bool,
        expires: Option<Timestamp>,
        owner: Option<String>,
    },
}

impl Format for Grant {
    const NAME: &'static str = super::Grant::NAME;
    const MAGIC: [u8; 4] = super::Grant::MAGIC;
    const VERSION: u16 = 1;
}

impl From<Grant> for super::Grant {
    fn from(old: Grant) -> Self {
        match old {
            Grant::Admin => Self::Admin,
            Grant::Team { name, id, epoch } => Self::Team { name, id, epoch, mark: 0, scope: None },
            Grant::Database { name, id, epoch, read_only, expires, owner } => {
                Self::Database { name, id, epoch, read_only, expires, owner, mark: 0, maker: None }
            }
        }
    }
}
