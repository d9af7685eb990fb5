//! Transactions that take the write lock late, and so are replayed when another has committed first.
//!
//! Other writes ask for their position, and would conflict with every commit. These read only a few cells, before and
//! after their changes, and learn their position from the answer to `COMMIT`. The check holds both reads against the
//! place in history that this gives them. Each also copies into its receipt the rowid and the random number that it
//! was told, and an audit compares the copies with what was stored.

use std::ops::Range;

use fastrand::Rng;

use super::session::{Database, Session, Style, decode};
use super::{change, keys};
use crate::client::{Stream, Transport};
use crate::model::{self, Change, Op};
use crate::record::{Ack, Failure, Link, Source, Told, What};
use crate::sleep_ms;
use crate::statement::Statement;

/// Starts a few at once, so that they overlap even on a quiet database.
pub(super) async fn transact(session: &Session, database: &Database, mut rng: Rng) {
    let one = async |mut rng: Rng| {
        let changes: Vec<_> = (0..rng.usize(1..4)).map(|_| change(&mut rng)).collect();
        let begin = if rng.u8(..3) == 0 { "BEGIN" } else { "BEGIN CONCURRENT" };
        let think_ms = if rng.u8(..20) == 0 { 100 } else { 2 };
        let end = if rng.u8(..12) == 0 { "ROLLBACK" } else { "COMMIT" };
        if rng.u8(..8) == 0 {
            let style = Style::Interactive { begin: "BEGIN CONCURRENT", think_ms, end };
            let transport = if rng.bool() { Transport::Cursor } else { Transport::Socket };
            return drop(session.write(database, changes, style, transport).await);
        }
        let read = if rng.bool() { changes[0].keys.clone() } else { keys(&mut rng, 8) };
        session.write_late(database, Late { begin, read, changes, think_ms, end }).await;
    };
    futures::future::join_all((0..rng.u8(1..4)).map(|_| one(rng.fork()))).await;
}

struct Late {
    begin: &'static str,
    read: Range<u64>,
    changes: Vec<Change>,
    think_ms: u64,
    end: &'static str,
}

impl Session {
    async fn write_late(&self, database: &Database, late: Late) {
        let (op, start, mut commit_sent) = (self.new_id(), self.record.now(), false);
        let mut stream = Stream::new(&self.client, &database.name, Source::Primary, Transport::Pipeline);
        let result = converse(&mut stream, database, op, &late, &mut commit_sent).await;
        match &result {
            Ok(ack) => database.heard(ack.link.position, start),
            Err(_) => stream.close().await,
        }
        let (how, changes) = (format!("{}{:?}", What::LATE, late.begin), late.changes);
        self.record.add(start, database.life, What::Write { op, how, changes, commit_sent, result });
    }
}

async fn converse(
    stream: &mut Stream,
    database: &Database,
    op: Op,
    Late { begin, read, changes, think_ms, end }: &Late,
    commit_sent: &mut bool,
) -> Result<Ack, Failure> {
    let before = decode(&stream.run(&[Statement::new(begin), model::digest(read)], false).await?.values[1])?;
    let mut ask = async |statement: Statement, is_last: bool| {
        sleep_ms(fastrand::u64(..=*think_ms)).await;
        let answer = stream.run(&[statement], is_last).await;
        answer.map_err(|failure| Failure { in_transaction: true, ..failure })
    };
    for statement in model::unplaced_write(database.life, op, changes) {
        ask(statement, false).await?;
    }
    let receipt = decode(&ask(model::receipt(op), false).await?.values[0])?;
    ask(model::countersign(op, receipt), false).await?;
    let after = decode(&ask(model::digest(read), false).await?.values[0])?;
    *commit_sent = *end == "COMMIT";
    let header = ask(Statement::new(end), true).await?.header;
    if !*commit_sent {
        return Err(Failure::local(Failure::NOT_SENT, "the client rolled back"));
    }
    let link = Link { position: header.expect("the pipeline has the header"), op, parent: 0 };
    Ok(Ack { blind: true, told: Some(Told { keys: read.clone(), before, after }), ..Ack::new(link, header) })
}
