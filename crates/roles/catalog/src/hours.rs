//! The leader's moves of [old hourly usage](tidewell_catalog_state::hours) to the store.

mod sweep;

use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use tidewell_catalog_state::Op;
use tidewell_catalog_state::hours::{Move, plan, queued};
use tidewell_core::Format;
use tidewell_wire::hours::{folder, hours_in};
use tidewell_wire::team::Scope;
use tokio::time::sleep;

pub use self::sweep::sweep;
use crate::member::Member;

const LOOK_EVERY: Duration = Duration::from_secs(10);
/// About 350 moves a second, which keeps up with 20 million databases that work in every hour.
const MOVES_IN_FLIGHT: usize = 64;

pub async fn keep(member: Arc<Member>) {
    let member = &*member;
    loop {
        let next = |after: Option<&Scope>| member.state.read(|table| queued(table, after, 1).pop());
        let scopes = std::iter::successors(next(None), |last| next(Some(last)));
        let attempt = |scope| async move {
            if let Err(error) = move_hours(member, scope).await {
                tracing::warn!(%error, "can't move usage to the store");
                sleep(LOOK_EVERY).await;
            }
        };
        stream::iter(scopes).for_each_concurrent(MOVES_IN_FLIGHT, attempt).await;
        sleep(LOOK_EVERY).await;
    }
}

async fn move_hours(member: &Member, scope: Scope) -> anyhow::Result<()> {
    let (store, folder) = (member.store.client(), folder(&scope));
    let now = member.time_to_erase_by().await?;
    let Move { piece, moved } = member.state.read(|table| plan(table, now, scope));
    if let Some(piece) = piece {
        store.put(&piece.key, vec![piece.encode().into()]).await?;
    }
    if let Some(expired) = moved.expired {
        let mut keys = store.list(&folder).await?;
        keys.retain(|key| hours_in(key).is_some_and(|hours| hours.end <= expired));
        store.delete(&keys).await?;
    }
    if moved.hours.is_none() {
        store.erase_hidden(&folder, |_| true).await?;
    }
    member.proposer.propose(Op::UsageMoved(moved)).await?;
    Ok(())
}
