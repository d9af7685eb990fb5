//! Everything that happens to one database, day by day, worked out on the model before the cluster sees any of it.

use std::collections::HashSet;

use anyhow::{Context, Result};

use super::{
    Application, Home, Template,
    model::Model,
    orm::{Orm, Step},
    table::{TOKENS, USERS},
};
use crate::{
    client::Value,
    pace::{mix, zipf},
};

/// A night adds this many users' worth of rows to each table that has more rows than there are users.
const NIGHTLY_USERS: u64 = 2;

#[derive(Default)]
pub struct Calendar {
    /// Days of two to four sessions, between the import's day and the returning user's.
    pub earlier_days: usize,
    /// The share of nights that have a scan.
    pub scan_share: f64,
    /// Further days with a new user, after the first.
    pub repeats: usize,
    /// How many of each a day with a case has: see [`Day`].
    pub companions: usize,
    pub later_visitors: usize,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum Case {
    /// The first wake after the import
    Import,
    /// A user who had a session on an earlier day
    Returning,
    /// A user who had none
    New,
    /// The same after plain suspends, and a restart of every compute and page server. It runs by itself
    Resident,
    /// The first wake after the import, an aged eviction and such a restart. The last four cases run by themselves
    IdleImport,
    /// A new user, after an aged eviction and such a restart
    Idle,
    /// The same, once the first page server has come back with an empty disk
    LostDisk,
    /// The same, while the page servers in the first one's zone are paused
    LostZone,
}

impl Case {
    pub fn is_idle(self) -> bool {
        matches!(self, Self::IdleImport | Self::Idle | Self::LostDisk | Self::LostZone)
    }
}

pub struct History {
    pub days: Vec<Day>,
}

#[derive(Default)]
pub struct Day {
    /// Other users' writes in the night before.
    pub writes: Vec<Write>,
    /// Whether that night also had a scan.
    pub scans: bool,
    /// A day with a case has one.
    pub sessions: Vec<Session>,
    /// The first pages of new users who come while the first session has written nothing yet.
    pub companions: Vec<Vec<Step>>,
    /// Those of new users who come after the last session.
    pub later_visitors: Vec<Vec<Step>>,
}

pub struct Session {
    pub preamble: Vec<Step>,
    pub pages: Vec<Vec<Step>>,
    pub write: Write,
    /// How many database pages the preamble and the first page read.
    pub page_count: usize,
    /// The share of those that earlier days' sessions and writes had touched. Scans don't count.
    pub known_share: f64,
}

/// A transaction.
pub struct Write {
    pub steps: Vec<Step>,
    /// Counts a row that it inserts: none before it commits, and one ever after.
    pub proof: Step,
}

impl Calendar {
    pub fn cases(&self) -> impl Iterator<Item = Option<Case>> + use<> {
        let earlier = std::iter::repeat_n(None, self.earlier_days);
        let new = std::iter::repeat_n(Some(Case::New), 1 + self.repeats);
        [Some(Case::Import)].into_iter().chain(earlier).chain([Some(Case::Returning)]).chain(new)
    }

    pub fn play(&self, template: &Template, seed: u64) -> Result<History> {
        let mut player = Player::new(template, seed);
        let mut days = Vec::new();
        for case in self.cases() {
            let is_first = days.is_empty();
            let writes = if is_first { Vec::new() } else { player.night()? };
            let scans = !is_first && player.rng.f64() < self.scan_share;
            let count = if case.is_some() { 1 } else { player.rng.usize(2..=4) };
            let companions = player.glances(case.map_or(0, |_| self.companions))?;
            let sessions = (0..count).map(|_| player.session(case)).collect::<Result<_>>()?;
            let later_visitors = player.glances(case.map_or(0, |_| self.later_visitors))?;
            days.push(Day { writes, scans, sessions, companions, later_visitors });
        }
        Ok(History { days })
    }
}

impl Template {
    /// Days of so many sessions each, with nothing between them.
    pub fn play_days(&self, counts: impl Iterator<Item = usize>, seed: u64) -> Result<History> {
        let mut player = Player::new(self, seed);
        let day = |count| {
            let sessions = (0..count).map(|_| player.session(None)).collect::<Result<_>>()?;
            Ok(Day { sessions, ..Day::default() })
        };
        Ok(History { days: counts.map(day).collect::<Result<_>>()? })
    }

    /// The nightly job. It reads the oldest rows of a large table, about so many MiB of them.
    pub fn scan(&self, mb: u64) -> Result<Step> {
        let (mut player, (name, column)) = (Player::new(self, 0), self.application.scanned);
        let table = self.schema.find(name);
        let sample = (0..1000).flat_map(|row| self.schema.row(table, row));
        let row_bytes = sample.map(|field| field.stored_as().1 as u64).sum::<u64>() / 1000;
        let rows = ((mb << 20) / row_bytes).min(self.schema.tables[table].rows);
        let rows_read = format!("SELECT @{column} AS value FROM #{name} NOT INDEXED LIMIT ?");
        let mut orm = player.connect()?;
        orm.run(name, &format!("SELECT count(*), sum(length(value)) FROM ({rows_read})"), &[rows.into()])?;
        orm.steps.pop().context("the scan was not recorded")
    }
}

struct Player<'a> {
    template: &'a Template,
    model: Model,
    seed: u64,
    rng: fastrand::Rng,
    counts: Vec<u64>,
    /// The user of each session so far, by row.
    visitors: Vec<u64>,
    /// The user, place and item of each one's write.
    places: Vec<[Value; 3]>,
    touched: HashSet<u64>,
}

impl<'a> Player<'a> {
    fn new(template: &'a Template, seed: u64) -> Self {
        Self {
            template,
            model: Model::new(template.image.clone()),
            seed,
            rng: fastrand::Rng::with_seed(seed),
            counts: template.schema.tables.iter().map(|table| table.rows).collect(),
            visitors: Vec::new(),
            places: Vec::new(),
            touched: HashSet::new(),
        }
    }

    fn connect(&mut self) -> Result<Orm<'_>> {
        Ok(Orm {
            connection: self.model.connect()?,
            schema: &self.template.schema,
            spelling: self.template.application.spelling,
            rng: &mut self.rng,
            counts: &mut self.counts,
            steps: Vec::new(),
            inserted: None,
        })
    }

    fn visitor(&mut self, case: Option<Case>) -> u64 {
        if case == Some(Case::Returning) {
            return self.visitors[self.rng.usize(..self.visitors.len())];
        }
        let users = self.template.schema.tables[USERS].rows;
        let by_zipf = std::iter::repeat_with(|| mix(zipf(&mut self.rng, users) ^ mix(self.seed)) % users);
        let mut fit =
            by_zipf.take(10_000).filter(|user| case != Some(Case::New) || !self.visitors.contains(user));
        fit.next().expect("some user has had no session: give fewer days, or a larger size")
    }

    /// Chooses the next visitor, and gives the token that they bring.
    fn arrive(&mut self, case: Option<Case>) -> Value {
        let (schema, visitor) = (&self.template.schema, self.visitor(case));
        self.visitors.push(visitor);
        // One time in five, on a second device.
        let device = u64::from(self.rng.u8(..5) == 0);
        schema.field(TOKENS, 0, visitor + device * schema.tables[USERS].rows).into()
    }

    /// The first pages of so many new users.
    fn glances(&mut self, count: usize) -> Result<Vec<Vec<Step>>> {
        let app = self.template.application;
        let glance = |_| {
            let token = self.arrive(Some(Case::New));
            let mut orm = self.connect()?;
            let user = (app.sign_in)(&mut orm, &token)?;
            (app.home)(&mut orm, &user).map(|_| orm.steps)
        };
        let pages = (0..count).map(glance).collect();
        self.touched.extend(self.model.take_touched());
        pages
    }

    fn session(&mut self, case: Option<Case>) -> Result<Session> {
        let (app, token) = (self.template.application, self.arrive(case));
        let mut orm = self.connect()?;
        let (preamble, ()) = record(&mut orm, app.preamble)?;
        let (first, (user, home)) = record(&mut orm, |orm| {
            let user = (app.sign_in)(orm, &token)?;
            (app.home)(orm, &user).map(|home| (user, home))
        })?;
        drop(orm);
        let read = self.model.take_touched();
        let known_share = read.intersection(&self.touched).count() as f64 / read.len() as f64;
        self.touched.extend(&read);

        let (mut orm, mut pages) = (self.connect()?, vec![first]);
        let opened = [(); 2].map(|()| choose_item(&mut orm, app, &home));
        for item in [Some(&opened[0]), None, Some(&opened[1])] {
            let (page, ()) = record(&mut orm, |orm| {
                (app.sign_in)(orm, &token)?;
                match item {
                    Some(item) => (app.item)(orm, item),
                    None => (app.other_page)(orm, &user, &home),
                }
            })?;
            pages.push(page);
        }
        let [_, item] = opened;
        let write = transact(&mut orm, |orm| (app.write)(orm, &user, &home.place, &item))?;
        drop(orm);
        self.touched.extend(self.model.take_touched());
        self.places.push([user, home.place, item]);
        Ok(Session { preamble, pages, write, page_count: read.len(), known_share })
    }

    /// The large tables grow, and most places that have been visited get something new.
    fn night(&mut self) -> Result<Vec<Write>> {
        let (Template { application: app, schema, .. }, places) = (self.template, self.places.clone());
        let (mut orm, users) = (self.connect()?, schema.tables[USERS].rows);
        let mut writes = vec![transact(&mut orm, |orm| {
            for table in schema.tables.iter().filter(|table| table.rows > 3 * users) {
                orm.insert_many(table.name, NIGHTLY_USERS * table.rows / users, &[])?;
            }
            Ok(())
        })?];
        for [user, place, item] in &places {
            if orm.rng.u8(..3) > 0 {
                writes.push(transact(&mut orm, |orm| (app.write)(orm, user, place, item))?);
            }
        }
        drop(orm);
        self.touched.extend(self.model.take_touched());
        Ok(writes)
    }
}

/// One from the first page, most often near its top. One time in eight, a link leads to one of any age.
fn choose_item(orm: &mut Orm, app: &Application, home: &Home) -> Value {
    if home.items.is_empty() || orm.rng.u8(..8) == 0 {
        let table = orm.schema.find(app.items);
        return orm.schema.id(table, orm.rng.u64(..orm.schema.tables[table].rows)).into();
    }
    home.items[zipf(orm.rng, home.items.len() as u64) as usize].clone()
}

fn record<T>(orm: &mut Orm, work: impl FnOnce(&mut Orm) -> Result<T>) -> Result<(Vec<Step>, T)> {
    let result = work(orm)?;
    Ok((std::mem::take(&mut orm.steps), result))
}

fn transact(orm: &mut Orm, work: impl FnOnce(&mut Orm) -> Result<()>) -> Result<Write> {
    orm.connection.execute_batch("BEGIN")?;
    let (steps, ()) = record(orm, work)?;
    orm.connection.execute_batch("COMMIT")?;
    let (table, id) = orm.inserted.take().context("the transaction inserted nothing")?;
    let name = orm.schema.tables[table].name;
    orm.run(name, &format!("SELECT count(*) FROM #{name} WHERE @id = ?"), &[id])?;
    Ok(Write { steps, proof: orm.steps.pop().context("the proof was not recorded")? })
}
