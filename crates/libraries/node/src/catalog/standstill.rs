//! Asks the catalog's members why none of them serves. All of a node's requests share one answer.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tidewell_wire::Call;
use tidewell_wire::catalog::{Answer, CatalogError};
use tidewell_wire::fleet::NodeReport;
use tidewell_wire::standstill::{CallRoll, Outlook, Standstill, Unstall, Word};
use tokio::time::{Instant, sleep, timeout_at};

use super::Catalog;

pub(super) const UNSTALL_TIME: Duration = Duration::from_millis(500);
const ANSWER_LASTS: Duration = Duration::from_millis(500);
const STRAGGLERS_TIME: Duration = Duration::from_millis(50);
const ROLL_TIME: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Inquiry {
    last: Mutex<Option<(Instant, Option<Standstill>)>>,
    turn: tokio::sync::Mutex<()>,
}

impl Inquiry {
    pub fn forget(&self) {
        *self.last.lock() = None;
    }

    fn fresh(&self) -> Option<Option<Standstill>> {
        self.last.lock().clone().filter(|(at, _)| at.elapsed() < ANSWER_LASTS).map(|(_, answer)| answer)
    }
}

impl Catalog {
    /// What the members last said, unless a leader has answered since.
    pub fn last_standstill(&self) -> Option<Standstill> {
        self.inquiry.last.lock().as_ref()?.1.clone()
    }

    /// Why the catalog doesn't serve, if it doesn't and a member knows.
    pub async fn standstill(&self) -> Option<Standstill> {
        let _turn = self.inquiry.turn.lock().await;
        match self.inquiry.fresh() {
            Some(answer) => answer,
            None => self.unstall(None).await,
        }
    }

    /// Gives every member an operator's word, and asks the same afresh.
    pub async fn unstall(&self, word: Option<Word>) -> Option<Standstill> {
        let request = Unstall { word, is_relayed: false };
        let outlooks = self.ask_most(UNSTALL_TIME, &request).await;
        let outlook = outlooks.into_iter().max().unwrap_or_default();
        let standstill = if let Outlook::Waits(standstill) = outlook { Some(standstill) } else { None };
        *self.inquiry.last.lock() = Some((Instant::now(), standstill.clone()));
        standstill
    }

    /// The nodes, as the member that knows the most finds them.
    pub async fn call_roll(&self) -> Vec<NodeReport> {
        let worth = |list: &Vec<NodeReport>| {
            let count = |which: fn(&&NodeReport) -> bool| list.iter().filter(which).count();
            (count(|node| node.state.alive), count(|node| node.is_awaited))
        };
        self.ask_most(ROLL_TIME, &CallRoll).await.into_iter().max_by_key(worth).unwrap_or_default()
    }

    /// Asks every member. Once most have answered, the rest get only a moment more, since some are likely silent.
    async fn ask_most<C: Call>(&self, within: Duration, request: &C) -> Vec<C::Reply> {
        let ask = |member: String| self.network.link_to_member(&member).call(request);
        let mut pending: FuturesUnordered<_> = self.members().into_iter().map(ask).collect();
        let (members, mut answers, mut deadline) = (pending.len(), Vec::new(), Instant::now() + within);
        while let Ok(Some(answer)) = timeout_at(deadline, pending.next()).await {
            answers.extend(answer);
            if 2 * answers.len() > members {
                deadline = deadline.min(Instant::now() + STRAGGLERS_TIME);
            }
        }
        answers
    }

    pub(super) async fn require_hope(&self) -> Answer<()> {
        let lasting = self.standstill().await.filter(|it| it.is_lasting);
        lasting.map_or(Ok(()), |it| Err(CatalogError::Awaits(it.advice)))
    }

    pub(super) async fn until_hopeless(&self) -> CatalogError {
        loop {
            sleep(ANSWER_LASTS).await;
            if let Err(refusal) = Box::pin(self.require_hope()).await {
                return refusal;
            }
        }
    }
}
