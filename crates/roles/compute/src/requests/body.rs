//! A request's JSON: it is paid for, and then parsed.

use std::fmt::Display;

use bytes::Bytes;
use tidewell_core::TeamId;
use tidewell_hrana::{Compact, PipelineRequest, baton_of, code, json_parts, push};
use tidewell_sqlite::crash::carry_blame;
use tidewell_wire::compute::{ComputeError, Sql};

use super::desk::Desk;
use crate::bulk::Paid;
use crate::failure;

/// A larger body is parsed on another thread, so that this one can serve other databases.
const INLINE_BYTES_MAX: usize = 1 << 20;
/// Fewer are bounded by the number of requests.
const PARTS_FEW: usize = 1024;

fn not_valid(why: impl Display) -> ComputeError {
    failure::invalid(400, code::PROTOCOL_ERROR, format_args!("the body is not valid: {why}"))
}

fn look<T>(sql: &Sql, read: impl FnOnce(&[u8]) -> T) -> T {
    if sql.body.len() > INLINE_BYTES_MAX {
        tidewell_executor::block_in_place(|| read(&sql.body))
    } else {
        read(&sql.body)
    }
}

pub async fn pay(desk: &Desk, sql: &Sql) -> Result<Paid, ComputeError> {
    match look(sql, json_parts).map_err(not_valid)? {
        ..=PARTS_FEW => Ok(Paid::NOTHING),
        parts => Box::pin(wait_for_room(desk, sql, parts)).await,
    }
}

async fn wait_for_room(desk: &Desk, sql: &Sql, parts: usize) -> Result<Paid, ComputeError> {
    let (host, target) = (&desk.host, &sql.target);
    let baton = look(sql, baton_of).and_then(|baton| desk.batons.read(&baton));
    let holding =
        baton.and_then(|baton| host.awake(target.database).find_map(|it| it.streams.holding(baton.stream)));
    let placed = || Some(target.placement.as_ref()?.row.tenant());
    let team = host.group(target).or_else(placed).unwrap_or(TeamId::alone(target.database));
    host.context.bulk.pay(holding, team, parts).await
}

/// Only a push may have a float without a value.
pub async fn parse_pipeline(sql: &Sql) -> Result<PipelineRequest, ComputeError> {
    let refusal = match parse(&sql.body).await {
        Err(refusal) if push::seems_a_push(&sql.body) => refusal,
        parsed => return parsed,
    };
    let mended = look(sql, |body| str::from_utf8(body).map(push::with_lost_infinities)).map_err(not_valid)?;
    let request: PipelineRequest = Box::pin(parse(&mended.into())).await?;
    if push::Push::of(&request.requests).is_some() { Ok(request) } else { Err(refusal) }
}

pub async fn parse<T: Compact + Send + 'static>(body: &Bytes) -> Result<T, ComputeError> {
    let parsed = if body.len() <= INLINE_BYTES_MAX {
        T::parse(body)
    } else {
        let body = body.clone();
        tokio::task::spawn_blocking(carry_blame(move || T::parse(&body)))
            .await
            .map_err(failure::unavailable)?
    };
    parsed.map_err(not_valid)
}
