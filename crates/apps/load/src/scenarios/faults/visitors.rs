//! Client sessions that come around a storm's peak, each to a cold application.

use std::{sync::Arc, time::Duration};

use anyhow::Result;
use rayon::prelude::*;

use crate::{
    apps::{App, Template, history::Calendar},
    pace::{for_each, open_loop, surge},
    report::Waits,
    scenarios::{
        Bench, SET_UP_WIDTH, fresh_name, sessions,
        tenant::{Tenant, Timing},
    },
};

const PAUSE: Duration = Duration::from_millis(500);

/// Every case has the same users and statements, on new copies.
pub struct Visitors(Vec<Arc<Tenant>>);

impl Visitors {
    pub async fn plan(bench: &Bench, count: u64, size_mb: u64) -> Result<Self> {
        let apps = [App::Tracker, App::Market, App::Forum].into_iter().take(count as usize);
        let templates = sessions::templates(bench, apps.map(|app| (app, size_mb)), 4, None).await?;
        let (calendar, prefix) = (Calendar::default(), fresh_name("app"));
        let tenant = |number: u64| {
            let template: &Arc<Template> = &templates[number as usize % templates.len()];
            Ok(Arc::new(Tenant {
                database: bench.cluster.database(&format!("{prefix}-{number}")),
                history: calendar.play(template, number)?,
                scan: template.scan(1)?,
                template: template.clone(),
            }))
        };
        let numbers = Vec::from_iter(bench.plan.shard.members(count as usize).map(|number| number as u64));
        tokio::task::block_in_place(|| numbers.into_par_iter().map(tenant).collect::<Result<_>>()).map(Self)
    }

    pub async fn copy(&self, bench: &Bench) -> Result<()> {
        let (admin, _fast) = (&bench.cluster.admin, bench.fast_store().await?);
        for_each(&self.0, SET_UP_WIDTH, async |tenant| {
            admin.copy(&tenant.database.name, &format!("template-{}", tenant.template.name)).await?;
            admin.suspend(&tenant.database.name, true).await
        })
        .await
    }

    /// They come in the middle third of the storm.
    pub async fn come(&self, bench: &Bench, storm: Duration, first_page: Waits) -> Result<()> {
        let moments = surge(&mut fastrand::Rng::with_seed(0), self.0.len(), storm / 3);
        let schedule = moments.into_iter().map(move |moment| storm / 3 + moment).zip(self.0.clone());
        open_loop(&bench.report, schedule, move |tenant, due| {
            let timing = Timing { first_page: vec![first_page.clone()], ..Timing::default() };
            async move { tenant.session(&tenant.history.days[0].sessions[0], due, PAUSE, &timing).await.map(drop) }
        })
        .await
    }

    /// Looks for each session's write from cold, and deletes the copies.
    pub async fn audit(&self, bench: &Bench) -> Result<()> {
        let (admin, _fast) = (&bench.cluster.admin, bench.fast_store().await?);
        for_each(&self.0, SET_UP_WIDTH, async |tenant| {
            admin.suspend(&tenant.database.name, true).await?;
            tenant.audit(0).await.unwrap_or_else(|error| bench.report.fail(&error));
            admin.delete(&tenant.database.name).await
        })
        .await
    }
}
