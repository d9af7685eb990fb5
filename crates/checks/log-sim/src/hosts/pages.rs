//! A page server: the shipped follower, timeline and keeper.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use rand::RngExt;
use tidewell_core::{DatabaseId, Position, Timestamp};
use tidewell_layer_reader::Store;
use tidewell_layer_writer::Timeline;
use tidewell_page::keeper::{self, Keeper, Station};
use tidewell_page::schedule;
use tidewell_wire::catalog::Applied;
use tidewell_wire::row::Row;
use tidewell_writer::{Followed, Follower};

use super::Host;
use super::cell::Cell;
use super::desk::{Desk, Task};
use crate::env::{Io, NodeId};
use crate::message::{Asker, Message, Question};
use crate::pages::{check_view, finish};

const TICK: Duration = Duration::from_millis(60);

#[derive(Default)]
pub struct PageHost {
    /// With this process's own cache.
    store: Option<Store>,
    tenants: BTreeMap<DatabaseId, Tenant>,
    /// The row versions that took databases away.
    released: BTreeMap<DatabaseId, u64>,
}

struct Tenant {
    desk: Rc<Desk>,
    loaded: Option<Loaded>,
    keeper: Option<Task>,
}

struct Loaded {
    cell: Cell<Follower>,
    timeline: Rc<Timeline>,
}

impl PageHost {
    fn learn(&mut self, io: &mut Io<'_>, row: Row) {
        let ours = row.page_server.as_ref() == Some(&io.node.info.name);
        if let Some(tenant) = self.tenants.get_mut(&row.id) {
            let known = tenant.desk.row();
            if row.version <= known.version {
                return;
            }
            if row.uploaded() > known.uploaded() {
                for node in schedule::trim_targets(&known) {
                    io.send_to(&node, Message::Trim(row.id, row.uploaded()));
                }
            }
            if ours && (row.generation, row.deleted) == (known.generation, known.deleted) {
                tenant.desk.row.replace(row.clone().into());
                return tenant.offer(io, io.id, &Message::Row(row.into()));
            }
            self.tenants.remove(&row.id);
        }
        if self.released.get(&row.id).is_some_and(|version| *version >= row.version) {
            return;
        }
        if ours {
            let store = self.store.clone().expect("it has started");
            self.tenants
                .insert(row.id, Tenant { desk: Desk::new(io, store, row), loaded: None, keeper: None });
        } else {
            self.released.insert(row.id, row.version);
        }
    }
}

impl Host for PageHost {
    fn start(&mut self, io: &mut Io<'_>) {
        *self = Self { store: Some(io.env.store.with_own_cache()), ..Self::default() };
        io.after(TICK, Message::Tick);
    }

    fn handle(&mut self, io: &mut Io<'_>, from: NodeId, message: Message) {
        if !matches!(message, Message::Row(_)) {
            self.tenants.values_mut().for_each(|tenant| tenant.offer(io, from, &message));
        }
        match message {
            Message::Row(row) => self.learn(io, *row),
            Message::Pins(call, _) => {
                if let Some(tenant) = self.tenants.get_mut(&call.database) {
                    tenant.desk.hear(call.id, message);
                    tenant.read_some_position(io);
                }
            }
            Message::Answer(call, ref answer) => {
                if let Some(tenant) = self.tenants.get_mut(&call.database)
                    && tenant.desk.hear(call.id, message.clone())
                {
                    tenant.keep(io);
                }
                match (**answer).clone() {
                    Ok(Applied { row: Some(row), .. }) => self.learn(io, row),
                    Ok(_) => {
                        self.tenants.remove(&call.database);
                        self.released.insert(call.database, u64::MAX);
                    }
                    Err(_) => {}
                }
            }
            Message::Upload(database) => {
                self.tenants
                    .get(&database)
                    .inspect(|tenant| tenant.desk.amend(|demands| demands.press(io.env.timestamp())));
            }
            Message::Tick => {
                self.tenants.values_mut().for_each(|tenant| tenant.keep(io));
                io.after(TICK, Message::Tick);
            }
            _ => {}
        }
    }
}

impl Tenant {
    fn offer(&mut self, io: &mut Io<'_>, from: NodeId, message: &Message) {
        if self.loaded.as_mut().is_some_and(|loaded| loaded.cell.offer(io, from, message)) {
            self.ingest(io);
        }
    }

    fn ingest(&mut self, io: &mut Io<'_>) {
        let Some(Loaded { cell, timeline }) = &mut self.loaded else { return };
        while let Some(followed) = cell.with(io, Follower::take) {
            let Followed::Records { first, records } = followed else { return self.unload(io) };
            assert_eq!(first, timeline.applied().position.next(), "a page server's records have a gap");
            for (position, record) in (first.0..).map(Position).zip(&records) {
                let serial = io.env.oracle.identify(record);
                io.env.oracle.seen(self.desk.row().id, position, serial);
                // A zombie may find the objects that a record names deleted.
                if finish(timeline.apply(record)).is_err() {
                    return self.unload(io);
                }
            }
            let age_ms = io.env.around(io.env.weather.upload_time).as_millis() as u64;
            let upload_by = Timestamp(io.env.timestamp().0 + age_ms);
            self.desk.amend(|demands| demands.upload_by = demands.upload_by.or(Some(upload_by)));
        }
    }

    fn unload(&mut self, io: &mut Io<'_>) {
        (self.loaded, self.keeper) = (None, None);
        io.ask(self.desk.row().id, Asker::Host, Question::ReadRow);
    }

    /// Runs the keeper as far as it can go, after starting one if there is none.
    fn keep(&mut self, io: &mut Io<'_>) {
        if io.env.now < io.env.store_down_until {
            return;
        }
        let (desk, row) = (self.desk.clone(), self.desk.row());
        if let Some(keeper) = &mut self.keeper {
            if desk.advance(io, keeper).is_ready() {
                (self.loaded, self.keeper) = (None, None);
            }
        } else if row.deleted {
            self.keeper = Some(self.desk.begin(async move { keeper::purge(&*desk).await }));
        } else {
            let opened = finish(Timeline::open(desk.terms().store, row.id, row.page_size, row.head.as_ref()));
            let Ok(timeline) = opened.map(Rc::new) else { return self.unload(io) };
            let cell = Cell::start(io, row.id, Follower::new(Row::clone(&row), timeline.applied().position));
            self.loaded = Some(Loaded { cell, timeline: timeline.clone() });
            self.keeper = Some(self.desk.begin(async move { Keeper::new(&*desk, &timeline).run().await }));
            self.ingest(io);
        }
    }

    /// A zombie's read may fail, but none gives a wrong page.
    fn read_some_position(&self, io: &mut Io<'_>) {
        let (Some(Loaded { timeline, .. }), row) = (&self.loaded, self.desk.row()) else { return };
        let floor = timeline.head().map_or(0, |head| head.reference().floor.0);
        let at = Position(io.env.rng.random_range(floor..=timeline.applied().position.0));
        finish(async { check_view(&io.env.oracle, row.id, at, timeline.view(at..=at).await?).await }).ok();
    }
}
