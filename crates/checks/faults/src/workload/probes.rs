//! Requests that test the edges of the promises: answers that commit nothing, requests sent without waiting, and what
//! a stream remembers.

use std::ops::Range;

use fastrand::Rng;
use serde_json::Value;

use super::session::decode;
use super::{Database, Session, keys};
use crate::client::{Stream, Transport, malformed};
use crate::model::{self, ANOTHER_LIFE, Change, KEYS, Op};
use crate::record::Source::{self, Primary};
use crate::record::{Ack, Failure, Micros, Seen, Status, What};
use crate::sleep_ms;
use crate::statement::Statement;

impl Session {
    /// Reads every cell at the end of a long cursor, which stands still until `stall` is over.
    pub async fn read_slowly(
        &self,
        database: &Database,
        source: Source,
        stall: impl Future<Output = ()>,
    ) -> Result<u64, Failure> {
        let (start, view) = (self.record.now(), model::view(0..KEYS, database.known(), false));
        let mut stream = Stream::new(&self.client, &database.name, source, Transport::Cursor);
        let value = stream.run_slowly(&model::after_padding(view), stall).await;
        let seen = value.and_then(|value| self.seen(database, &value, None));
        self.record_read(database, start, "slow cursor".into(), source, vec![seen])
    }

    /// Commits, and at once asks a replica, which nobody has asked before.
    pub(super) async fn start_replica(&self, database: &Database) {
        let _ = self.touch(database).await;
        let (start, source) = (self.record.now(), Source::Replica { min_position: None });
        let view = model::view(0..8, database.known(), false);
        let seen = self.view(database, source, view, Transport::Pipeline).await;
        let _ = self.record_read(database, start, What::FIRST.into(), source, vec![seen]);
    }

    /// A write that fails with an error that tells what it saw. That must be committed, and the write never.
    pub async fn fail(
        &self,
        database: &Database,
        change: Change,
        transport: Transport,
    ) -> Result<u64, Failure> {
        let (op, start) = (self.new_id(), self.record.now());
        let statement = model::doomed_write(database.life, op, &change);
        let mut stream = Stream::new(&self.client, &database.name, Primary, transport);
        let seen = match stream.run(&[statement], true).await {
            Err(failure) if failure.message.starts_with('[') => decode(&failure.message)
                .map(|[position, state]: [u64; 2]| Seen { position, state, ..Seen::default() }),
            Err(failure) => Err(failure),
            Ok(_) => Err(malformed("a statement that must fail has succeeded")),
        };
        self.record_read(database, start, "error".into(), Primary, vec![seen])
    }

    /// A write that leaves every page as it was. It is a read, and makes no position.
    pub async fn write_nothing(
        &self,
        database: &Database,
        keys: Range<u64>,
        transport: Transport,
    ) -> Result<u64, Failure> {
        let (start, view) = (self.record.now(), model::view(keys, database.known(), false));
        let seen = self.view(database, Primary, model::as_empty_write(view), transport).await;
        self.record_read(database, start, "empty write".into(), Primary, vec![seen])
    }

    /// Sends reads and writes on a few streams of one socket, all before any answer. Says whether all succeeded.
    pub async fn volley(&self, database: &Database, count: u64, rng: &mut Rng) -> bool {
        let (start, streams) = (self.record.now(), rng.usize(1..5));
        let (mut statements, mut writes) = (Vec::new(), Vec::new());
        for _ in 0..count {
            let change = Change { keys: keys(rng, 2), bytes: rng.u64(1..100) };
            let write = (rng.u8(..4) > 0).then(|| (self.new_id(), vec![change.clone()]));
            statements.push(match &write {
                Some((op, changes)) => model::write(database.life, *op, changes).remove(0),
                None => model::view(change.keys, database.known(), false),
            });
            writes.push(write);
        }
        let mut positions = vec![None; statements.len()];
        let answered = |index: usize, value: Result<String, Failure>| {
            positions[index] = match writes[index].take() {
                Some((op, changes)) => self.record_write(database, start, op, "Volley", changes, value),
                None => {
                    let seen = value.and_then(|value| self.seen(database, &value, None));
                    self.record_read(database, start, "volley".into(), Primary, vec![seen])
                }
            }
            .ok();
        };
        let socket = Stream::new(&self.client, &database.name, Primary, Transport::Socket);
        socket.volley(&statements, streams, answered).await;
        for stream in 0..streams {
            let positions = positions.iter().skip(stream).step_by(streams).flatten().copied().collect();
            self.record.add(start, database.life, What::Turns { positions });
        }
        positions.iter().all(Option::is_some)
    }

    /// Records a write that was one statement, given its answer.
    pub(super) fn record_write(
        &self,
        database: &Database,
        start: Micros,
        op: Op,
        how: &str,
        changes: Vec<Change>,
        value: Result<String, Failure>,
    ) -> Result<u64, Failure> {
        let result = value.and_then(|value| Ok(Ack::new(decode(&value)?, None)));
        let position = result.as_ref().map(|ack| ack.link.position).map_err(Failure::clone);
        let write = What::Write { op, how: how.into(), changes, commit_sent: true, result };
        self.record.add(start, database.life, write);
        position
    }

    /// A new stream must have nothing of any other's, and must keep what it is then given, whatever happens meanwhile.
    pub async fn remember(
        &self,
        database: &Database,
        transport: Transport,
        rng: &mut Rng,
    ) -> Result<(), Failure> {
        let mut stream = Stream::new(&self.client, &database.name, Primary, transport);
        self.recall(database, &mut stream, [0, 0], false).await?;
        let (op, start) = (self.new_id(), self.record.now());
        let changes = vec![Change { keys: keys(rng, 2), bytes: 10 }];
        let mut statements = model::write(database.life, op, &changes);
        statements.insert(0, Statement::new(&format!("PRAGMA analysis_limit = {op}")));
        let value = stream.run(&statements, false).await.map(|mut answer| answer.values.remove(1));
        let position = self.record_write(database, start, op, "Remembered", changes, value)?;
        sleep_ms(rng.u64(..3000)).await;
        self.recall(database, &mut stream, [op, position], true).await
    }

    /// With `last`, it leaves a temporary table behind, which no later stream may find.
    async fn recall(
        &self,
        database: &Database,
        stream: &mut Stream,
        [setting, rowid]: [u64; 2],
        last: bool,
    ) -> Result<(), Failure> {
        let start = self.record.now();
        let sql = [
            "SELECT life FROM identity",
            "PRAGMA analysis_limit",
            "SELECT last_insert_rowid()",
            "SELECT count(*) FROM temp.sqlite_schema",
            "CREATE TEMP TABLE litter AS SELECT 1",
            // One that nothing can use is refused.
            "SELECT count(*) FROM litter",
        ];
        let statements = sql.map(Statement::new);
        let result = stream.run(&statements[..4 + 2 * usize::from(last)], last).await.and_then(|answer| {
            let numbers =
                answer.values[..4].iter().map(|value| decode(value)).collect::<Result<Vec<u64>, _>>()?;
            let other =
                Failure { status: 200, ..Failure::local("", format!("{ANOTHER_LIFE}: {}", numbers[0])) };
            if numbers[0] == database.life { Ok(numbers[1..].to_vec()) } else { Err(other) }
        });
        let outcome = result.as_ref().map(drop).map_err(Failure::clone);
        self.record.add(start, database.life, What::Recall { expected: vec![setting, rowid, 0], result });
        outcome
    }

    /// Asks for the database's status. Its name must not come to mean another life meanwhile.
    pub async fn show(&self, database: &Database) {
        let start = self.record.now();
        let shown = self.client.call("GET", &format!("databases/{}", database.name), Value::Null).await;
        let result = shown.and_then(|shown| serde_json::from_value::<Status>(shown).map_err(malformed));
        self.record.add(start, database.life, What::Show { result });
    }
}
