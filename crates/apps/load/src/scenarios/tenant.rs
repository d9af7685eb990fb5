//! One application's database, and the sending of its recorded history.

use std::{
    ops::Range,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use futures::future::try_join_all;
use tokio::sync::Mutex;

use crate::{
    apps::{
        Template,
        history::{History, Session, Write},
        orm::Step,
    },
    client::{
        admin::Admin,
        hrana::{Database, Stream},
    },
    report::Waits,
};

const COMPANIONS_APART: Duration = Duration::from_millis(100);
/// Under the default idle timeout, so that they come in one wake.
const VISITORS_APART_MAX: Duration = Duration::from_secs(25);

pub struct Tenant {
    pub database: Database,
    pub template: Arc<Template>,
    pub history: History,
    pub scan: Step,
}

/// Where a session's waits are recorded. The first two run from its scheduled moment, and so include the preamble.
#[derive(Default)]
pub struct Timing {
    pub first_read: Waits,
    pub first_page: Vec<Waits>,
    pub later_page: Waits,
    pub write: Waits,
    pub write_by_app: Waits,
    pub companion: Waits,
    pub later_visitor: Waits,
}

impl Tenant {
    fn connect(&self) -> Stream {
        Stream::new(&self.database, self.template.application.keeps_stream)
    }

    async fn send(&self, stream: &Mutex<Stream>, steps: &[Step]) -> Result<()> {
        for step in steps {
            let answer = stream.lock().await.execute(&step.statement).await?;
            step.check(&answer.outcomes[0]).with_context(|| format!("database {}", self.database.name))?;
        }
        Ok(())
    }

    async fn write(&self, stream: Stream, Write { steps, proof }: &Write) -> Result<()> {
        let statements: Vec<_> = steps.iter().map(|step| step.statement.clone()).collect();
        let answer = stream.commit_once(&statements, &proof.statement).await?;
        let checked = steps.iter().zip(&answer.outcomes).try_for_each(|(step, outcome)| step.check(outcome));
        checked.with_context(|| format!("database {}", self.database.name))
    }

    /// Makes it as a copy of its template, fully cold.
    pub async fn create(&self, admin: &Admin) -> Result<()> {
        admin.copy(&self.database.name, &format!("template-{}", self.template.name)).await?;
        admin.suspend(&self.database.name, true).await
    }

    /// Gives the first page's wait.
    pub async fn session(
        &self,
        session: &Session,
        due: Instant,
        pause: Duration,
        timing: &Timing,
    ) -> Result<Duration> {
        self.session_among(session, &[], due, pause, timing).await
    }

    /// The same while other users' first pages arrive. All share one connection, and so take turns, a statement at a time.
    pub async fn session_among(
        &self,
        session: &Session,
        companions: &[Vec<Step>],
        due: Instant,
        pause: Duration,
        timing: &Timing,
    ) -> Result<Duration> {
        let think = || tokio::time::sleep(pause.mul_f64((2.0 + 2.0 * fastrand::f64()) / 3.0));
        let stream = Mutex::new(self.connect());
        let own = async {
            let (first, rest) = session.pages[0].split_at(1);
            self.send(&stream, first).await?;
            timing.first_read.record(due.elapsed());
            self.send(&stream, rest).await?;
            let wait = due.elapsed();
            timing.first_page.iter().for_each(|waits| waits.record(wait));
            for page in &session.pages[1..] {
                think().await;
                self.page_at(&stream, page, Instant::now(), &timing.later_page).await?;
            }
            Ok(wait)
        };
        let mut others = Vec::new();
        for (page, number) in companions.iter().zip(1..) {
            others.push(self.page_at(&stream, page, due + COMPANIONS_APART * number, &timing.companion));
        }
        self.send(&stream, &session.preamble).await?;
        let (wait, _) = tokio::try_join!(own, try_join_all(others))?;
        think().await;
        let start = Instant::now();
        self.write(stream.into_inner(), &session.write).await?;
        [&timing.write, &timing.write_by_app].iter().for_each(|waits| waits.record(start.elapsed()));
        Ok(wait)
    }

    async fn page_at(
        &self,
        stream: &Mutex<Stream>,
        page: &[Step],
        due: Instant,
        waits: &Waits,
    ) -> Result<()> {
        if due > Instant::now() {
            tokio::time::sleep_until(due.into()).await;
        }
        self.send(stream, page).await.map(|()| waits.record(due.elapsed()))
    }

    /// A day's later visitors, one after another and evenly spread over a time. They must come after its session.
    pub async fn later_visitors(&self, day: usize, during: Range<Instant>, waits: &Waits) -> Result<()> {
        let pages = &self.history.days[day].later_visitors;
        let apart = (during.end - during.start) / (pages.len().max(2) as u32 - 1);
        for (page, number) in pages.iter().zip(0..) {
            let due = during.start + apart.min(VISITORS_APART_MAX) * number;
            self.page_at(&self.connect().into(), page, due.max(Instant::now()), waits).await?;
        }
        Ok(())
    }

    /// The writes and the scan that come before a day.
    pub async fn night(&self, day: usize) -> Result<()> {
        let day = &self.history.days[day];
        for write in &day.writes {
            self.write(self.connect(), write).await?;
        }
        if day.scans {
            self.send(&Stream::new(&self.database, false).into(), std::slice::from_ref(&self.scan)).await?;
        }
        Ok(())
    }

    /// A day's sessions, as fast as they go.
    pub async fn day(&self, day: usize) -> Result<()> {
        for session in &self.history.days[day].sessions {
            self.session(session, Instant::now(), Duration::ZERO, &Timing::default()).await?;
        }
        Ok(())
    }

    /// Looks for the row that each session's write inserted, up to this day.
    pub async fn audit(&self, last: usize) -> Result<()> {
        let sessions = self.history.days[..=last].iter().flat_map(|day| &day.sessions);
        let proofs: Vec<_> = sessions.map(|session| session.write.proof.clone()).collect();
        self.send(&Stream::new(&self.database, false).into(), &proofs).await
    }
}
