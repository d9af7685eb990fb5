//! Keeps in the row which tokens believe foreign keys to be off, since their holders outlast a suspend or a fail-over.

use std::time::Duration;

use tidewell_core::mix;
use tidewell_wire::catalog::Command;
use tidewell_wire::compute::{ComputeError, Token};

use super::requester::Requester;
use crate::claim::Claim;
use crate::failure;

const CATALOG_WAIT_MAX: Duration = Duration::from_secs(10);
/// The row can change under each.
const TRIES_MAX: usize = 8;

/// It is stored, so a token must always give the same.
fn digest(token: Token) -> u64 {
    let parts = match token {
        Token::Admin => [0, 0, 0],
        Token::Team { mark, .. } | Token::Database { mark, .. } if mark != 0 => [3, 0, mark],
        Token::Team { id, epoch, .. } => [1, epoch.into(), id],
        Token::Database { epoch, expires, .. } => [2, epoch.into(), expires.map_or(0, |at| at.0)],
    };
    parts.into_iter().fold(0, |digest, part| mix(digest ^ part))
}

pub fn is_noted<R: Requester>(claim: &Claim) -> bool {
    let tokens = &claim.row().extras.keys_off;
    !tokens.is_empty() && tokens.contains(&digest(R::token()))
}

pub async fn note<R: Requester>(claim: &Claim, is_off: bool) -> Result<(), ComputeError> {
    for _ in 0..TRIES_MAX {
        if is_noted::<R>(claim) == is_off {
            return Ok(());
        }
        let (database, version) = (claim.database(), claim.row().version);
        let command = Command::NoteKeysOff { database, version, token: digest(R::token()), is_off };
        let applied = claim.context.node.catalog.call_within(CATALOG_WAIT_MAX, &command).await;
        applied.map_err(failure::unavailable)?.row.inspect(|row| claim.observe(row));
    }
    Err(failure::unavailable("the catalog could not record PRAGMA foreign_keys"))
}
