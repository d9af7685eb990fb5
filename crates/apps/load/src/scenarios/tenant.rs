//! One application's database, and the sending of its recorded history.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};

use crate::{
    apps::{
        Template,
        history::{History, Session, Write},
        orm::Step,
    },
    client::hrana::{Database, Stream},
    report::Waits,
};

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
}

impl Tenant {
    fn connect(&self) -> Stream {
        Stream::new(&self.database, self.template.application.keeps_stream)
    }

    async fn send(&self, stream: &mut Stream, steps: &[Step]) -> Result<()> {
        for step in steps {
            let answer = stream.execute(&step.statement).await?;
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

    pub async fn session(
        &self,
        session: &Session,
        due: Instant,
        pause: Duration,
        timing: &Timing,
    ) -> Result<()> {
        let think = async || tokio::time::sleep(pause.mul_f64((2.0 + 2.0 * fastrand::f64()) / 3.0)).await;
        let mut stream = self.connect();
        self.send(&mut stream, &session.preamble).await?;
        let (first, rest) = session.pages[0].split_at(1);
        self.send(&mut stream, first).await?;
        timing.first_read.record(due.elapsed());
        self.send(&mut stream, rest).await?;
        timing.first_page.iter().for_each(|waits| waits.record(due.elapsed()));
        for page in &session.pages[1..] {
            think().await;
            let start = Instant::now();
            self.send(&mut stream, page).await?;
            timing.later_page.record(start.elapsed());
        }
        think().await;
        let start = Instant::now();
        self.write(stream, &session.write).await?;
        timing.write.record(start.elapsed());
        Ok(())
    }

    /// The writes and the scan that come before a day.
    pub async fn night(&self, day: usize) -> Result<()> {
        let day = &self.history.days[day];
        for write in &day.writes {
            self.write(self.connect(), write).await?;
        }
        if day.scans {
            self.send(&mut Stream::new(&self.database, false), std::slice::from_ref(&self.scan)).await?;
        }
        Ok(())
    }

    /// Looks for the row that each session's write inserted, up to this day.
    pub async fn audit(&self, last: usize) -> Result<()> {
        let sessions = self.history.days[..=last].iter().flat_map(|day| &day.sessions);
        let proofs: Vec<_> = sessions.map(|session| session.write.proof.clone()).collect();
        self.send(&mut Stream::new(&self.database, false), &proofs).await
    }
}
