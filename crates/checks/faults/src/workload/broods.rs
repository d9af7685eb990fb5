//! Templates whose branches are made at once, and so share their pins. The template is then overwritten, and it and most
//! of its branches are deleted. One branch stays, is read from cold, and becomes the next template.

use std::sync::Arc;

use fastrand::Rng;
use futures::future::join_all;
use parking_lot::Mutex;

use super::{Database, Family, Operator, Options, Origin, Point, Style, Workload};
use crate::client::Transport::Pipeline;
use crate::model::Change;
use crate::record::{Source, Target};
use crate::sleep_ms;

const HISTORY_MS: u64 = 200;

impl Workload {
    pub(super) fn add_broods(&mut self, options: &Options, mut rng: Rng) {
        let (family, clocks_agree) = (Arc::<Mutex<Family>>::default(), !options.skewed_clocks);
        let (own, session, stop) = (family.clone(), self.session.clone(), self.stop.clone());
        self.spawn(async move {
            let operator = || Operator { clocks_agree, ..Operator::new(session.clone(), 20, HISTORY_MS) };
            let create = async |template: Option<Arc<Database>>| {
                let now = Point { target: Target::Now, since: session.record.now() };
                let origin = template.as_ref().map_or(Origin::Empty, |it| Origin::Branch(it, now));
                let made = operator().create(&format!("b{:x}", fastrand::u64(..)), origin).await;
                own.lock().live.extend(made);
            };
            // Enough for a checkpoint, so that there are packs to lend, and later packs in their place.
            let overwrite = async |template: Arc<Database>| {
                let change = Change { keys: 0..64, bytes: 7000 };
                _ = session.write(&template, vec![change], Style::Batch, Pipeline).await;
                session.suspend(&template, false).await
            };
            let delete = async |database: Arc<Database>| operator().delete(&database).await;
            create(None).await;
            while stop.run_until_cancelled(sleep_ms(rng.u64(..12_000))).await.is_some() {
                let Some(template) = own.lock().live.first().cloned() else { return };
                session.suspend(&template, true).await;
                _ = session.audit(&template, Source::Primary).await;
                overwrite(template.clone()).await;
                join_all(vec![Some(template.clone()); rng.usize(2..6)].into_iter().map(&create)).await;
                overwrite(template).await;
                let mut others = std::mem::take(&mut own.lock().live);
                own.lock().live.extend(others.pop());
                join_all(others.into_iter().map(&delete)).await;
            }
        });
        self.resting.push(family);
    }
}
