//! The end of a deletion. With a handle of each quorum dead, a segment's writer can neither commit nor confirm a
//! read, and only then is the name freed.

use std::time::Duration;

use anyhow::Context;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tidewell_catalog_state::Op;
use tidewell_core::SegmentId;
use tidewell_wire::log::{FromLog, Reply, Request, ToLog};
use tidewell_wire::row::{Member, Row};
use tokio::sync::oneshot;

use super::Leader;

const SEAL_TIME: Duration = Duration::from_secs(1);

impl Leader {
    pub(super) async fn bury(&self, row: &Row) -> anyhow::Result<()> {
        let segment = row.open_segment().context("the row has no open segment")?;
        let seal = async |member| self.seal(segment.id, member).await.then_some(member);
        let mut seals: FuturesUnordered<_> = segment.members.iter().map(seal).collect();
        let (mut sealed, mut is_stopped) = (Vec::new(), false);
        while !is_stopped && let Some(answer) = seals.next().await {
            sealed.extend(answer);
            is_stopped = row.meets_every_quorum(|member| sealed.contains(&member));
        }
        drop(seals);
        self.seals.lock().retain(|_, waiting| !waiting.is_closed());
        anyhow::ensure!(is_stopped, "fewer than two of its log nodes answer");
        self.propose(Op::Bury { database: row.id, sealed: segment.id }).await
    }

    async fn seal(&self, segment: SegmentId, member: &Member) -> bool {
        let state = self.desk.lock().fleet.peer(&member.node).map(|peer| peer.state.clone());
        let Some(state) = state else { return false };
        if !state.alive && state.retired_disks.contains(&member.disk) {
            return true;
        }
        let (nonce, (sender, answer)) = (rand::random(), oneshot::channel());
        self.seals.lock().insert(nonce, sender);
        let request = Request::Seal { handle: member.handle, nonce };
        self.member.node.network.link_to(&state.info).notify(&ToLog { tag: nonce, segment, request });
        matches!(tokio::time::timeout(SEAL_TIME, answer).await, Ok(Ok(())))
    }

    /// An untrusted answer counts too: it means that the handle died with an earlier process.
    pub fn heard_from_log(&self, message: &FromLog) {
        if let Reply::Sealed { nonce, .. } = message.reply
            && let Some(waiting) = self.seals.lock().remove(&nonce)
        {
            waiting.send(()).ok();
        }
    }
}
