//! What a fleet has besides busy databases: large ones that are mostly cold, and a herd of small ones that are
//! wanted all at once.

use std::ops::Range;
use std::sync::Arc;

use fastrand::Rng;
use futures::future::join_all;
use parking_lot::Mutex;

use super::session::decode;
use super::{Database, Family, Kind, Operator, Options, Origin, Session, Style, Workload, manage};
use crate::client::Stream;
use crate::client::Transport::{Cursor, Pipeline};
use crate::model::{self, Change, KEYS};
use crate::record::{Failure, Seen, Source};
use crate::statement::Statement;
use crate::{library, sleep_ms};

const HERD_CREATORS: u64 = 8;

impl Workload {
    pub(super) fn add_libraries(&mut self, options: &Options, mut rng: Rng) {
        for kind in [Kind::Library { imported: true }, Kind::Library { imported: false }] {
            let family = Arc::<Mutex<Family>>::default();
            let mut operator = Operator::new(self.session.clone(), 400, options.history_ms);
            operator.clocks_agree = !options.skewed_clocks;
            let prefix = format!("l{:x}", fastrand::u32(..));
            self.spawn(manage(operator, family.clone(), prefix, kind, rng.fork(), self.stop.clone()));
            self.repeat(vec![family.clone()], 0..1500, rng.fork(), visit);
            self.resting.push(family);
        }
    }

    pub(super) fn add_herd(&self, options: &Options, rng: Rng) {
        let (prefix, size) = (format!("h{:x}", fastrand::u32(..)), options.herd);
        for creator in 0..HERD_CREATORS {
            // A quarter stay awake, so that a node's death leaves many to take over.
            let idle_timeout_ms = if creator % 4 == 0 { 600_000 } else { 50 };
            let mut operator = Operator::new(self.session.clone(), idle_timeout_ms, options.history_ms);
            let (herd, prefix, stop) = (self.herd.clone(), prefix.clone(), self.stop.clone());
            self.spawn(async move {
                for number in
                    (creator..size).step_by(HERD_CREATORS as usize).take_while(|_| !stop.is_cancelled())
                {
                    let created = operator.create(&format!("{prefix}-{number}"), Origin::Empty).await;
                    herd.lock().live.extend(created);
                }
            });
        }
        let herd = self.herd.clone();
        self.repeat(vec![herd.clone()], 1000..12_000, rng, move |session, _, rng| {
            stampede(session, herd.lock().live.clone(), rng)
        });
    }
}

/// One request to each database, all at once.
async fn stampede(session: Session, herd: Vec<Arc<Database>>, mut rng: Rng) {
    let request = async |database: &Database, choice: u8| {
        let replica = Source::Replica { min_position: Some(database.newest()) };
        match choice {
            0..4 => drop(session.touch(database).await),
            4..8 => drop(session.read(database, Source::Primary, 0..8, Pipeline).await),
            8 => drop(session.read(database, replica, 0..8, Pipeline).await),
            _ => drop(session.suspend(database, true).await),
        }
    };
    join_all(herd.iter().map(|database| request(database, rng.u8(..10)))).await;
}

/// A few joins and writes at once, mostly from cold.
async fn visit(session: Session, database: Arc<Database>, mut rng: Rng) {
    if rng.u8(..3) == 0 {
        session.suspend(&database, true).await;
    }
    let request = async |mut rng: Rng| {
        sleep_ms(rng.u64(..30)).await;
        let first = rng.u64(..KEYS - 64);
        let source = match rng.u8(..6) {
            0 => Source::Replica { min_position: Some(database.newest()) },
            _ => Source::Primary,
        };
        let (readers, bytes) = match rng.u8(..40) {
            0..10 => return drop(session.page(&database, source, first).await),
            10..20 => return drop(session.join(&database, source, first..first + 1, 20).await),
            20..26 => return drop(session.join(&database, source, first..first + 8, 100).await),
            30 if rng.u8(..3) == 0 => return drop(session.audit(&database, source).await),
            31 if rng.u8(..3) == 0 => return drop(session.export(&database).await),
            26 => (64, 10),
            27..30 => (4, 0),
            _ => (1, 10),
        };
        let changes = vec![Change { keys: first..first + readers, bytes }; rng.usize(1..3)];
        let style = rng.choice([Style::Single, Style::Batch, Style::Undoing]).unwrap();
        let _ = session.write(&database, changes, style, if rng.bool() { Pipeline } else { Cursor }).await;
    };
    join_all((0..rng.u8(1..5)).map(|_| request(rng.fork()))).await;
}

impl Session {
    /// Reads as an application does, a request at a time, each with a key from an earlier answer. So the compute learns to
    /// follow those keys ahead, and the join that ends the page, which is checked, reads what its guesses have fetched.
    async fn page(&self, database: &Database, source: Source, key: u64) -> Result<u64, Failure> {
        let ask = async |sql: String| {
            let mut stream = Stream::new(&self.client, &database.name, source, Pipeline);
            stream.run(&[Statement::new(&sql)], true).await.map(|mut answer| answer.values.remove(0))
        };
        let reader = ask(format!("SELECT id, v FROM reader WHERE handle = 'reader-{key}'")).await?;
        let isbn = ask(format!("SELECT isbn FROM loan WHERE reader = '{reader}' ORDER BY id DESC")).await?;
        for table in ["book", "note"] {
            ask(format!("SELECT v FROM {table} WHERE isbn = '{isbn}'")).await?;
        }
        self.join(database, source, key..key + 1, 20).await
    }

    /// Joins a library's tables, and then reads which state that was.
    async fn join(
        &self,
        database: &Database,
        source: Source,
        keys: Range<u64>,
        limit: u64,
    ) -> Result<u64, Failure> {
        let (start, view) = (self.record.now(), model::view(keys.clone(), database.known(), false));
        let statements =
            [Statement::new("BEGIN"), library::join(keys, limit), view, Statement::new("COMMIT")];
        let answer = Stream::new(&self.client, &database.name, source, Pipeline).run(&statements, true).await;
        let seen = answer.and_then(|answer| {
            let joined = Some(decode(&answer.values[1])?);
            Ok(Seen { joined, ..self.seen(database, &answer.values[2], answer.header)? })
        });
        self.record_read(database, start, "join".into(), source, vec![seen])
    }
}
