//! Keeps in the row which tokens believe foreign keys to be off, since their holders outlast a suspend or a fail-over.

use std::time::Duration;

use tidewell_core::mix;
use tidewell_hrana::code;
use tidewell_wire::catalog::{Command, KEYS_OFF_TOKENS_MAX};
use tidewell_wire::compute::{ComputeError, Token};

use super::requester::Requester;
use crate::claim::Claim;
use crate::failure;

const CATALOG_WAIT_MAX: Duration = Duration::from_secs(10);
/// The row can change under each.
const TRIES_MAX: usize = 8;

/// It is stored, so a token must always give the same.
pub fn digest(token: Token) -> u64 {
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
    set(claim, digest(R::token()), is_off).await
}

pub async fn end_all<R: Requester>(claim: &Claim) -> Result<(), ComputeError> {
    if !matches!(R::token(), Token::Admin | Token::Team { serial: None, .. }) {
        let message =
            "not authorized: only the admin's token, or the team's own, may allow cascades for everyone";
        return Err(failure::invalid(403, code::SQLITE_AUTH, message));
    }
    let tokens = claim.row().extras.keys_off.clone();
    for token in tokens {
        set(claim, token, false).await?;
    }
    Ok(())
}

async fn set(claim: &Claim, token: u64, is_off: bool) -> Result<(), ComputeError> {
    for _ in 0..TRIES_MAX {
        let (tokens, version) = {
            let row = claim.row();
            (row.extras.keys_off.clone(), row.version)
        };
        if tokens.contains(&token) == is_off {
            return Ok(());
        } else if is_off && tokens.len() >= KEYS_OFF_TOKENS_MAX {
            let message = format_args!(
                "PRAGMA foreign_keys = OFF would have no effect, since its client closes the stream right after it, and \
                 this database already guards {KEYS_OFF_TOKENS_MAX} such tokens against cascades. Send it in one script \
                 with the statements that need it, or have the team's token send PRAGMA tidewell_allow_cascades = everyone"
            );
            return Err(failure::invalid(400, code::SQL_INPUT_ERROR, message));
        }
        let command = Command::NoteKeysOff { database: claim.database(), version, token, is_off };
        let applied = claim.context.node.catalog.call_within(CATALOG_WAIT_MAX, &command).await;
        applied.map_err(failure::unavailable)?.row.inspect(|row| claim.observe(row));
    }
    Err(failure::unavailable("the catalog could not record PRAGMA foreign_keys"))
}
