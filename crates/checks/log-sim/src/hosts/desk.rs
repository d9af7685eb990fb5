//! The simulated surroundings of a page server's keeper, which runs as shipped.
//!
//! The keeper is a future that its host polls. To wait, it leaves a request on the desk, and runs on at the first
//! poll after that is met. Its calls of the layers library run to their end within one poll, so the desk puts the
//! store's delays before and after them, where anything can happen.

use std::cell::{Cell, RefCell};
use std::future::poll_fn;
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::pin::Pin;
use std::rc::Rc;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use tidewell_core::{NodeName, PageNo, Position, Timestamp};
use tidewell_layer_reader::Store;
use tidewell_page::keeper::{Deletion, Event, Station, Terms};
use tidewell_page::schedule::Demands;
use tidewell_wire::catalog::{Answer, Applied, Command, Refusal};
use tidewell_wire::row::{self, Row};

use crate::env::Io;
use crate::marks::Mark;
use crate::message::{Asker, Message, Question};
use crate::pages::finish;

pub type Task = Pin<Box<dyn Future<Output = ()>>>;

pub struct Desk {
    pub row: RefCell<Arc<Row>>,
    node: NodeName,
    store: Store,
    scratch: PathBuf,
    grace_ms: u64,
    upload_time: Duration,
    now: Cell<Timestamp>,
    demands: Cell<Demands>,
    wait: RefCell<Wait>,
    /// Work beside the keeper has begun, and runs to its end in this step.
    busy: Cell<bool>,
    events: RefCell<Vec<Event>>,
    marks: RefCell<Vec<Mark>>,
}

/// The keeper asks for a delay or a question, and the desk turns that into a time or a call.
enum Wait {
    Over(Option<Message>),
    Delay(Duration),
    Question(Question),
    Until(Duration),
    Call(u64),
}

impl Desk {
    pub fn new(io: &Io<'_>, store: Store, row: Row) -> Rc<Self> {
        Rc::new(Self {
            row: RefCell::new(row.into()),
            node: io.node.info.name.clone(),
            store,
            scratch: std::env::temp_dir(),
            grace_ms: io.env.weather.grace_ms,
            upload_time: io.env.weather.upload_time,
            now: io.env.timestamp().into(),
            demands: Cell::default(),
            wait: Wait::Over(None).into(),
            busy: false.into(),
            events: RefCell::default(),
            marks: RefCell::default(),
        })
    }

    /// Forgets what the keeper before was waiting for.
    pub fn begin(&self, keeper: impl Future<Output = ()> + 'static) -> Task {
        self.wait.replace(Wait::Over(None));
        Box::pin(keeper)
    }

    /// Takes the catalog's answer, and says whether the keeper was waiting for it.
    pub fn hear(&self, call: u64, answer: Message) -> bool {
        let awaited = matches!(*self.wait.borrow(), Wait::Call(awaited) if awaited == call);
        if awaited {
            self.wait.replace(Wait::Over(Some(answer)));
        }
        awaited
    }

    /// Runs the keeper until it waits or ends.
    pub fn advance(&self, io: &mut Io<'_>, keeper: &mut Task) -> Poll<()> {
        if matches!(*self.wait.borrow(), Wait::Until(time) if time <= io.env.now) {
            self.wait.replace(Wait::Over(None));
        }
        let may_run = || matches!(*self.wait.borrow(), Wait::Over(_));
        if !may_run() {
            return Poll::Pending;
        }
        self.now.set(io.env.timestamp());
        let ended = finish(poll_fn(|cx| match keeper.as_mut().poll(cx) {
            Poll::Pending if may_run() || self.busy.get() => Poll::Pending,
            ended => Poll::Ready(ended),
        }));
        self.wait.replace(match self.wait.replace(Wait::Over(None)) {
            Wait::Delay(mean) => Wait::Until(io.env.now + io.env.around(mean)),
            Wait::Question(question) => Wait::Call(io.ask(self.row().id, Asker::Host, question)),
            other => other,
        });
        self.marks.take().into_iter().for_each(|mark| io.env.mark(mark, true));
        self.events.take().into_iter().for_each(|event| self.record(io, event));
        ended
    }

    fn record(&self, io: &mut Io<'_>, event: Event) {
        match event {
            Event::ChoreEnded { failure: Some(error), .. } => {
                io.env.note(format_args!("a chore failed: {error}"))
            }
            Event::ChoreEnded { .. } => {}
            // Records this small would otherwise never be compacted.
            Event::Uploaded { .. } => {
                self.amend(|demands| demands.memory_pressure = io.env.mishap(io.env.weather.checkpoint));
            }
            Event::Deleted(Deletion::Garbage, count) => io.env.deleted(Mark::GarbageDeleted, count),
            Event::Deleted(Deletion::Strays, count) => io.env.deleted(Mark::StraysSwept, count),
            Event::Deleted(Deletion::Purge, count) => io.env.deleted(Mark::Purged, count),
        }
    }

    async fn wait(&self, request: Wait) -> Option<Message> {
        poll_fn(|_| if self.busy.get() { Poll::Pending } else { Poll::Ready(()) }).await;
        let before = self.wait.replace(request);
        assert!(
            matches!(before, Wait::Over(_)),
            "the simulator can't run a keeper that waits for two things"
        );
        poll_fn(|_| match &mut *self.wait.borrow_mut() {
            Wait::Over(answer) => Poll::Ready(answer.take()),
            _ => Poll::Pending,
        })
        .await
    }

    async fn wait_for_store(&self) {
        self.wait(Wait::Delay(self.upload_time / 4)).await;
    }
}

impl Station for Desk {
    fn terms(&self) -> Terms<'_> {
        Terms {
            node: &self.node,
            store: &self.store,
            scratch: &self.scratch,
            shape: None,
            grace_ms: self.grace_ms,
            upload_age_ms: self.upload_time.as_millis() as u64,
            awake_history_ms: 0,
            last_look_ms: self.grace_ms,
        }
    }

    fn now(&self) -> Timestamp {
        self.now.get()
    }

    fn row(&self) -> Arc<Row> {
        self.row.borrow().clone()
    }

    fn demands(&self) -> Demands {
        self.demands.get()
    }

    fn amend(&self, change: impl FnOnce(&mut Demands)) {
        let mut demands = self.demands();
        change(&mut demands);
        self.demands.set(demands);
    }

    fn held(&self) -> Option<Position> {
        None
    }

    fn touched(&self) -> Vec<PageNo> {
        Vec::new()
    }

    fn report(&self, event: Event) {
        self.events.borrow_mut().push(event);
    }

    /// The host learns from every answer as it arrives.
    fn learn(&self, _: Option<Row>) {}

    /// The keeper looks again at the host's next tick.
    async fn news(&self, _: Option<Timestamp>) {
        self.wait(Wait::Delay(Duration::ZERO)).await;
    }

    /// A run lasts only seconds, so pauses are shorter. Every delay here is random.
    async fn pause(&self, length: Duration, _: RangeInclusive<f64>) {
        self.wait(Wait::Delay(length / 8)).await;
    }

    /// No simulated database is large enough to want one.
    async fn survey(
        &self,
        _: &tidewell_layer_reader::Head,
    ) -> Option<(Option<tidewell_core::Signposts>, u64)> {
        None
    }

    async fn turn(&self) -> impl Sized {}

    /// It is put off for long enough that records may be uploaded past it.
    async fn beside<T>(&self, work: impl Future<Output = T>) -> T {
        let start = Timestamp(self.now().0 + self.upload_time.as_millis() as u64 * (self.now().0 % 3));
        poll_fn(|_| if self.now() < start { Poll::Pending } else { Poll::Ready(()) }).await;
        self.busy.set(true);
        let outcome = work.await;
        self.busy.set(false);
        outcome
    }

    async fn pins(&self) -> Answer<Vec<row::Pin>> {
        match self.wait(Wait::Question(Question::ReadPins)).await {
            Some(Message::Pins(_, pins)) => {
                self.wait_for_store().await;
                Ok(pins)
            }
            Some(Message::Answer(_, answer)) => Err(answer.expect_err("pins come in a message of their own")),
            other => unreachable!("the catalog answered with {other:?}"),
        }
    }

    async fn apply(&self, command: &Command) -> Answer<Applied> {
        self.wait_for_store().await;
        let Some(Message::Answer(_, answer)) =
            self.wait(Wait::Question(Question::apply(command.clone()))).await
        else {
            unreachable!("a command has an answer")
        };
        if let (Command::SwapHead { generation, .. }, Ok(Applied { verdict, row: Some(row) })) =
            (command, &*answer)
        {
            let mut marks = self.marks.borrow_mut();
            marks.extend((row.generation > *generation).then_some(Mark::ZombiePageServer));
            marks.extend(matches!(verdict, Err(Refusal::Pinned { .. })).then_some(Mark::HeadRefusedForPin));
        }
        *answer
    }

    /// The simulated catalog is never lost, and has no backup.
    async fn deletion_is_backed_up(&self) -> Answer<bool> {
        Ok(true)
    }

    async fn reread(&self) {
        self.wait(Wait::Question(Question::ReadRow)).await;
    }
}
