//! Clerks whose concurrent transactions name a few busy rows by their keys, and so wait for each other's claims.
//!
//! Each transaction adds an entry to a book, and stores in it what it was told. Rowids commit in order, so the book is the
//! serial order. A reader pages through it by rowid and replays it: each entry must have been told what the model has in its
//! place, no entry may appear behind the reader, and the accounts must be the model's.

use std::collections::BTreeSet;

use fastrand::Rng;
use parking_lot::Mutex;

use super::session::decode;
use super::{Session, Workload};
use crate::client::{Stream, Transport};
use crate::model::Op;
use crate::promise::Promise;
use crate::record::{Failure, Source, What};
use crate::sleep_ms;
use crate::statement::Statement;

const CLERKS: usize = 4;
const ROUNDS: usize = 60;
const ACCOUNTS: u64 = 12;
const RANGE: u64 = 3;

const READ: &str = "SELECT json(n) FROM account WHERE id = ?1";
const SUM: &str = "SELECT json(sum(n)) FROM account WHERE id BETWEEN ?1 AND ?2";
const ADD: &str = "UPDATE account SET n = n + 1 WHERE id = ?1";
const ADD_AND_READ: &str = "UPDATE account SET n = n + 1 WHERE id = ?1 RETURNING json(n)";
const SET: &str = "UPDATE account SET n = ?2 WHERE id = ?1";
const ENTER: &str = "INSERT INTO book (op, kind, a, b, told) VALUES (?1, ?2, ?3, ?4, ?5) RETURNING json(id)";

/// It reads both accounts and sets the first, so two of them could skew.
const SKEW: u64 = 0;
/// It sums a range that begins at the first, and sets the second.
const SPAN: u64 = 1;
/// It adds to the first and is told its value, and adds to the second.
const COUNT: u64 = 2;
/// It adds to both, in one batch.
const BATCH: u64 = 3;

/// Its rowid, op, kind and accounts, and what it was told.
type Entry = [u64; 6];

#[derive(Default)]
struct Fates {
    acknowledged: BTreeSet<Op>,
    void: BTreeSet<Op>,
}

impl Workload {
    pub(super) fn add_clerks(&self, mut rng: Rng) {
        let session = self.session.clone();
        self.tasks.spawn(self.stop.clone().run_until_cancelled_owned(async move {
            let schema = [
                "CREATE TABLE IF NOT EXISTS account (id INTEGER PRIMARY KEY, n)",
                &format!(
                    "INSERT OR IGNORE INTO account SELECT value, 0 FROM generate_series(0, {ACCOUNTS} - 1)"
                ),
                "CREATE TABLE IF NOT EXISTS book (id INTEGER PRIMARY KEY, op, kind, a, b, told)",
            ]
            .map(Statement::new);
            loop {
                if let Some(database) = session.create_apart(&schema).await {
                    session.keep_a_book(&database, &mut rng).await;
                    session.erase(&database).await;
                }
                sleep_ms(500).await;
            }
        }));
    }
}

impl Session {
    async fn keep_a_book(&self, database: &str, rng: &mut Rng) {
        let (fates, working) = (Mutex::<Fates>::default(), Mutex::new(CLERKS));
        let stream = || Stream::new(&self.client, database, Source::Primary, Transport::Pipeline);
        let clerk = async |mut rng: Rng| {
            for _ in 0..ROUNDS {
                let (op, start, mut stream, mut commit_sent) =
                    (self.new_id(), self.record.now(), stream(), false);
                match transact(&mut stream, op, &mut rng, &mut commit_sent).await {
                    Ok(()) => {
                        fates.lock().acknowledged.insert(op);
                        self.record.add(start, 0, What::Call { call: What::ENTRY.into(), failure: None });
                    }
                    Err(failure) => {
                        fates
                            .lock()
                            .void
                            .extend(Some(op).filter(|_| !commit_sent || !failure.may_have_committed()));
                        stream.close().await;
                    }
                }
                sleep_ms(rng.u64(..60)).await;
            }
            *working.lock() -= 1;
        };
        let reader = async {
            let mut book = Book::default();
            loop {
                let (is_last, acknowledged) = (*working.lock() == 0, fates.lock().acknowledged.clone());
                if let Ok(page) = book.page(stream()).await
                    && let Err((promise, what)) =
                        book.replay(page).and_then(|()| book.judge(&acknowledged, &fates.lock().void))
                {
                    return self.record.broken(0, promise, format!("the book of {database}: {what}"));
                }
                if is_last {
                    return;
                }
                sleep_ms(20).await;
            }
        };
        let clerks = Vec::from_iter((0..CLERKS).map(|_| clerk(rng.fork())));
        tokio::join!(futures::future::join_all(clerks), reader);
    }
}

async fn transact(stream: &mut Stream, op: Op, rng: &mut Rng, commit_sent: &mut bool) -> Result<(), Failure> {
    let [a, b] = [(); 2].map(|()| (rng.f64().powi(2) * ACCOUNTS as f64) as u64);
    let (kind, enters_first, rolls_back) = (rng.u64(..=BATCH), rng.bool(), rng.u8(..8) == 0);
    let enter = |told| Statement::with(ENTER, [op, kind, a, b, told]);
    if kind == BATCH {
        *commit_sent = true;
        let [begin, commit] = ["BEGIN IMMEDIATE", "COMMIT"].map(Statement::new);
        let batch = [begin, Statement::with(ADD, [a]), enter(0), Statement::with(ADD, [b]), commit];
        return stream.run(&batch, true).await.map(drop);
    }
    let begin = if rng.u8(..16) == 0 { "BEGIN EXCLUSIVE" } else { "BEGIN CONCURRENT" };
    let think_ms = if rng.u8(..20) == 0 { 100 } else { 3 };
    let mut ask = async |statement: Statement| {
        sleep_ms(fastrand::u64(..=think_ms)).await;
        Ok::<_, Failure>(stream.run(&[statement], false).await?.values.remove(0))
    };
    ask(Statement::new(begin)).await?;
    let entry = if enters_first { Some(decode(&ask(enter(0)).await?)?) } else { None };
    let (told, write): (u64, _) = match kind {
        SKEW => {
            let first: u64 = decode(&ask(Statement::with(READ, [a])).await?)?;
            let told = first + decode::<u64>(&ask(Statement::with(READ, [b])).await?)?;
            (told, Statement::with(SET, [a, following(told)]))
        }
        SPAN => {
            let told = decode(&ask(Statement::with(SUM, [a, a + RANGE - 1])).await?)?;
            (told, Statement::with(SET, [b, following(told)]))
        }
        _ => (decode(&ask(Statement::with(ADD_AND_READ, [a])).await?)?, Statement::with(ADD, [b])),
    };
    ask(write).await?;
    ask(entry
        .map_or(enter(told), |id| Statement::with("UPDATE book SET told = ?2 WHERE id = ?1", [id, told])))
    .await?;
    if rolls_back {
        ask(Statement::new("ROLLBACK")).await?;
        return Err(Failure::local(Failure::NOT_SENT, "the clerk rolled back"));
    }
    *commit_sent = true;
    stream.run(&[Statement::new("COMMIT")], true).await.map(drop)
}

fn following(told: u64) -> u64 {
    (told * 31 + 7) % 1_000_003
}

/// The entries after the reader's last, the count of all entries, and the accounts.
type Page = (Vec<Entry>, usize, Vec<u64>);

/// What the reader has seen.
#[derive(Default)]
struct Book {
    last: u64,
    ops: BTreeSet<Op>,
    accounts: [u64; ACCOUNTS as usize],
}

impl Book {
    async fn page(&self, mut stream: Stream) -> Result<Page, Failure> {
        let sql = "SELECT json_array(
            json((SELECT json_group_array(json_array(id, op, kind, a, b, told) ORDER BY id) FROM book WHERE id > ?1)),
            (SELECT count(*) FROM book), json((SELECT json_group_array(n ORDER BY id) FROM account)))";
        decode(&stream.run(&[Statement::with(sql, [self.last])], true).await?.values[0])
    }

    fn replay(&mut self, (entries, count, accounts): Page) -> Result<(), (Promise, String)> {
        if self.ops.len() + entries.len() != count {
            let seen = self.ops.len() + entries.len();
            return Err((
                Promise::Contents,
                format!("it has {count} entries, and a reader by rowid has seen {seen}"),
            ));
        }
        for entry @ [id, op, kind, a, b, told] in entries {
            let (n, a, b) = (&mut self.accounts, a as usize, b as usize);
            let serial = match kind {
                SKEW => n[a] + n[b],
                SPAN => n[a..].iter().take(RANGE as usize).sum(),
                COUNT => n[a] + 1,
                _ => 0,
            };
            match kind {
                SKEW => n[a] = following(serial),
                SPAN => n[b] = following(serial),
                _ => [a, b].into_iter().for_each(|at| n[at] += 1),
            }
            self.last = id;
            if !self.ops.insert(op) {
                return Err((Promise::Refusal, format!("{entry:?} has committed twice")));
            } else if told != serial {
                return Err((
                    Promise::Atomic,
                    format!("in its place, {entry:?} would have been told {serial}"),
                ));
            }
        }
        if accounts != self.accounts {
            return Err((
                Promise::Contents,
                format!("the accounts are {accounts:?}, not {:?}", self.accounts),
            ));
        }
        Ok(())
    }

    fn judge(&self, acknowledged: &BTreeSet<Op>, void: &BTreeSet<Op>) -> Result<(), (Promise, String)> {
        match (acknowledged.difference(&self.ops).next(), void.intersection(&self.ops).next()) {
            (Some(op), _) => Err((Promise::OneHistory, format!("it lacks {op}, which was acknowledged"))),
            (_, Some(op)) => {
                Err((Promise::Refusal, format!("it has {op}, which was rolled back or refused")))
            }
            _ => Ok(()),
        }
    }
}

#[test]
fn a_write_skew_a_late_rowid_or_a_lost_write_breaks_a_promise() {
    let broken = |entries: &[Entry], count, first_two: [u64; 2]| {
        let accounts = [&first_two[..], &[0; ACCOUNTS as usize - 2]].concat();
        Book::default().replay((entries.into(), count, accounts)).err().map(|(promise, _)| promise)
    };
    let (first, serial, skewed) = ([1, 1, SKEW, 0, 1, 0], [3, 2, SKEW, 1, 0, 7], [3, 2, SKEW, 1, 0, 0]);
    assert_eq!(broken(&[first, serial], 2, [7, 224]), None);
    assert_eq!(broken(&[first, skewed], 2, [7, 7]), Some(Promise::Atomic));
    assert_eq!(broken(&[first, serial], 3, [7, 224]), Some(Promise::Contents));
    assert_eq!(broken(&[first, serial], 2, [0, 224]), Some(Promise::Contents));
}
