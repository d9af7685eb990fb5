//! Charges each management answer to its team, until the client has taken its last byte.
//!
//! Every route passes here, so none can forget to. An answer that streams pays for each part itself.

use std::sync::Arc;

use axum::Extension;
use axum::body::HttpBody;
use axum::extract::{Request, State};
use axum::middleware::Next;
use axum::response::Response;

use super::Shared;
use crate::auth::bearer;
use crate::body::{Charge, Payer, SMALL_BYTES};
use crate::failure::{Failure, Result};

/// The charge for what an answer is made from. It covers the making, and ends when the answer itself is charged.
pub type Source = Extension<Arc<Charge>>;

pub async fn charge(State(gateway): Shared, request: Request, next: Next) -> Result<Response> {
    let payer = Payer::of(&gateway.authority.authenticate(bearer(request.headers())).await?);
    let is_read = request.method().is_safe();
    let (mut head, body) = next.run(request).await.into_parts();
    head.extensions.remove::<Arc<Charge>>();
    let Some(bytes) = body.size_hint().exact().filter(|bytes| *bytes > SMALL_BYTES as u64) else {
        return Ok(Response::from_parts(head, body));
    };
    let charge = gateway.bodies.charge(payer, bytes as usize).map_err(|refusal| match is_read {
        true => refusal,
        false => {
            Failure::outcome_unknown(format_args!("there is no room for the answer: {}", refusal.message))
        }
    })?;
    let whole = axum::body::to_bytes(body, usize::MAX).await.map_err(Failure::outcome_unknown)?;
    Ok(Response::from_parts(head, charge.attach(whole).into()))
}
