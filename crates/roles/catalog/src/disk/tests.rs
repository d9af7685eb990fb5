use std::ops::ControlFlow;

use futures::FutureExt;
use openraft::storage::{RaftLogStorage, RaftLogStorageExt, RaftStateMachine};
use openraft::testing::log::{StoreBuilder, Suite};
use openraft::{EntryPayload, RaftLogReader, StorageError};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tempfile::TempDir;
use tidewell_catalog_state::{MemoryTable, Op, Table, apply};
use tidewell_core::{DatabaseId, Generation, Timestamp};
use tidewell_wire::catalog::Command;
use tidewell_wire::row::Row;

use super::state::STATE;
use super::{Block, LogStore, State, Transfer, blocks};
use crate::entries::{Batch, Entry, Types};

const CACHE_BYTES: usize = 1 << 20;

struct InFolder;

impl StoreBuilder<Types, LogStore, State, TempDir> for InFolder {
    async fn build(&self) -> Result<(TempDir, LogStore, State), StorageError<Types>> {
        let folder = TempDir::new().unwrap();
        let stores =
            (LogStore::open(folder.path()).unwrap(), State::open(folder.path(), CACHE_BYTES).unwrap());
        Ok((folder, stores.0, stores.1))
    }
}

#[tokio::test]
async fn passes_the_storage_suite_of_openraft() {
    Suite::test_all(InFolder).await.unwrap();
}

fn contents(table: &impl Table, from: &[u8]) -> Vec<(Vec<u8>, Vec<u8>)> {
    let mut all = Vec::new();
    table.scan(from, |key, value| {
        all.push((key.to_vec(), value.to_vec()));
        ControlFlow::Continue(())
    });
    all
}

async fn run(state: &mut State, model: &mut MemoryTable, ops: Vec<Op>) {
    let (index, now) = (state.applied_index() + 1, Timestamp(1));
    ops.iter().for_each(|op| drop(apply(model, now, op.clone())));
    let log_id = openraft::testing::log_id::<Types>(1, 1, index);
    let entry = Entry { log_id, payload: EntryPayload::Normal(Batch { now, ops }) };
    state.apply(futures::stream::iter([Ok((entry, None))])).await.unwrap();
}

fn create(id: u128, name: String) -> Op {
    Command::Create { row: Box::new(Row::new(DatabaseId(id), name)), branch_of: None }.into()
}

#[tokio::test]
async fn reads_match_a_plain_map_across_flushes_and_a_restart() {
    let folder = TempDir::new().unwrap();
    let (mut state, mut model) = (State::open(folder.path(), CACHE_BYTES).unwrap(), MemoryTable::new());
    let mut rng = StdRng::seed_from_u64(1);
    for step in 0..600 {
        let database = DatabaseId(rng.random_range(0..step + 1));
        let op = match rng.random_range(0..3) {
            0 => create(step, format!("db-{}", rng.random_range(0..60))),
            1 => Command::Delete { database }.into(),
            _ => Command::Purge { database, generation: Generation(0), again_ms: 0 }.into(),
        };
        run(&mut state, &mut model, vec![op]).await;
        if rng.random_bool(0.05) {
            let state = state.clone();
            tokio::spawn(async move { state.flush().await.unwrap() });
            tokio::task::yield_now().await;
        }
        let from = [rng.random_range(b'a'..=b'z')];
        assert_eq!(state.read(|table| contents(table, &from)), contents(&model, &from), "step {step}");
    }
    state.flush().await.unwrap();
    while std::sync::Arc::strong_count(&state.0) > 1 {
        tokio::task::yield_now().await;
    }
    drop(state);
    let state = State::open(folder.path(), CACHE_BYTES).unwrap();
    assert_eq!(
        (state.applied_index(), state.read(|table| contents(table, b""))),
        (600, contents(&model, b""))
    );
}

#[tokio::test]
async fn a_snapshot_arrives_in_parts_and_replaces_everything() {
    let ((_from, _, mut sender), (_to, _, mut receiver)) =
        (InFolder.build().await.unwrap(), InFolder.build().await.unwrap());
    let mut model = MemoryTable::new();
    run(&mut sender, &mut model, (0..100_000).map(|id| create(id, format!("db-{id}"))).collect()).await;
    run(&mut receiver, &mut MemoryTable::new(), vec![create(u128::MAX, "stale".into())]).await;
    sender.flush().await.unwrap();

    let snapshot = sender.snapshot().unwrap();
    let (mut parts, mut transfer, abandoned) =
        (snapshot.snapshot.parts(), Transfer::start(), Transfer::start());
    receiver.receive(abandoned, &vec![("left".into(), "over".into())]).unwrap();
    let mut count = 0;
    while let Some(pairs) = parts.recv().await {
        receiver.receive(transfer, &pairs.unwrap()).unwrap();
        (transfer, count) = (transfer.next(), count + 1);
    }
    assert!(count > 1);
    assert!(receiver.receive(abandoned.next(), &Vec::new()).is_err());
    assert!(receiver.received(transfer.next()).is_none(), "a part is missing");
    receiver.install_snapshot(&snapshot.meta, receiver.received(transfer).unwrap()).await.unwrap();
    assert!(receiver.read(|table| contents(table, b"")) == contents(&model, b""));
}

#[tokio::test]
async fn the_log_survives_a_restart_drops_a_torn_end_and_refuses_damage() {
    let folder = TempDir::new().unwrap();
    let id = |term, index| openraft::testing::log_id::<Types>(term, 1, index);
    let blank = |term, index| [Entry { log_id: id(term, index), payload: EntryPayload::Blank }];
    let mut log = LogStore::open(folder.path()).unwrap();
    let vote = crate::entries::Vote::new(2, 1);
    log.save_vote(&vote).await.unwrap();
    log.blocking_append((0..6).flat_map(|index| blank(1, index))).await.unwrap();
    log.purge(id(1, 1)).await.unwrap();
    log.truncate_after(Some(id(1, 3))).await.unwrap();
    log.blocking_append(blank(2, 4)).await.unwrap();
    let path = folder.path().join("raft.log");
    let before = std::fs::read(&path).unwrap();
    log.blocking_append(blank(2, 5)).await.unwrap();
    let whole = std::fs::read(&path).unwrap();

    let last_frame = (0..whole.len()).find(|at| whole[*at] != before[*at]).unwrap();
    let end = whole.iter().rposition(|byte| *byte != 0).unwrap() + 1;
    for at in 0..end + 8 {
        let mut bytes = whole[..end + 8].to_vec();
        bytes[at] ^= 0x10;
        std::fs::write(&path, bytes).unwrap();
        let Ok(mut log) = LogStore::open(folder.path()) else {
            assert!(at < last_frame, "a torn end, at {at}, is no damage");
            continue;
        };
        assert!(at >= last_frame, "damage at {at} went unnoticed");
        let ids: Vec<_> =
            log.try_get_log_entries(..).await.unwrap().iter().map(|entry| entry.log_id).collect();
        assert_eq!(ids[..3], [id(1, 2), id(1, 3), id(2, 4)]);
        assert!(at >= end || ids.len() == 3);
        assert!(at < end + 4 || ids[3..] == [id(2, 5)]);
        assert_eq!(log.read_vote().await.unwrap(), Some(vote));
        assert_eq!(log.get_log_state().await.unwrap().last_purged_log_id, Some(id(1, 1)));
    }
}

#[test]
fn blocks_split_and_merge_like_a_plain_map_and_a_lost_or_damaged_one_is_an_error() {
    use redb::{ReadableDatabase, ReadableTable, ReadableTableMetadata};

    // Enough for several threads.
    const KEYS: u16 = 12_000;
    let database =
        redb::Database::builder().create_with_backend(redb::backends::InMemoryBackend::new()).unwrap();
    let write = |edits| {
        super::state::write(&database, |it| Ok(blocks::write(&mut it.open_table(STATE)?, &edits)?)).unwrap();
        database.begin_read().unwrap().open_table(STATE).unwrap()
    };
    let mut table = write(Vec::new());
    let (mut model, mut rng) = (MemoryTable::new(), StdRng::seed_from_u64(1));
    let mut lengths = Vec::new();
    for keep in [0.9, 0.5, 0.0, 0.0, 0.0, 0.0, 0.9] {
        let mut change = || {
            let key = rng.random_range(0..KEYS).to_be_bytes().to_vec();
            (key.into(), rng.random_bool(keep).then(|| vec![rng.random(); rng.random_range(0..200)]))
        };
        let changes: super::table::Changes = (0..KEYS).map(|_| change()).collect();
        table = write(blocks::repack(&table, &changes).unwrap());
        for (key, value) in changes {
            match value {
                Some(value) => model.insert(key.to_vec(), value),
                None => model.remove(&key[..]),
            };
        }
        for key in (0..KEYS).map(u16::to_be_bytes) {
            let block = Block::find(&table, &key).unwrap();
            assert_eq!(
                block.position(&key).ok().map(|at| block.pairs[at].1.to_vec()),
                Table::get(&model, &key)
            );
        }
        lengths.push(table.len().unwrap());
    }
    assert!(lengths[0] > 12 * 16 && lengths[5] < 12 * 8, "{lengths:?}");

    let (key, stored) =
        table.iter().unwrap().nth(3).unwrap().map(|(k, v)| (k.value().to_vec(), v.value().to_vec())).unwrap();
    for at in 0..stored.len() {
        let mut damaged = stored.clone();
        damaged[at] ^= rng.random_range(1..=255u8);
        assert!(Block::unpack(&damaged).is_err() && Block::unpack(&stored[..at]).is_err());
    }
    let transaction = database.begin_write().unwrap();
    let mut table = transaction.open_table(STATE).unwrap();
    table.remove(&key[..]).unwrap();
    assert!(Block::find(&table, &key).is_err());
}

#[test]
fn a_first_start_that_was_cut_off_leaves_nothing_in_the_way() {
    let folder = TempDir::new().unwrap();
    std::fs::write(folder.path().join("state.redb.new"), vec![0; 1 << 20]).unwrap();
    assert_eq!(State::open(folder.path(), CACHE_BYTES).unwrap().applied_index(), 0);
}

/// A flushed state of several pages, none of which is cached.
async fn with_rows(folder: &TempDir) -> (State, MemoryTable) {
    let (mut state, mut model) = (State::open(folder.path(), 0).unwrap(), MemoryTable::new());
    run(&mut state, &mut model, (0..2000).map(|id| create(id, format!("db-{id}"))).collect()).await;
    state.flush().await.unwrap();
    (state, model)
}

#[tokio::test]
async fn a_file_whose_table_has_lost_its_name_does_not_open() {
    let folder = TempDir::new().unwrap();
    drop(with_rows(&folder).await);
    let path = folder.path().join("state.redb");
    let mut bytes = std::fs::read(&path).unwrap();
    for at in 0..bytes.len() - 13 {
        if bytes[at..].starts_with(b"progressstate") {
            bytes[at + 12] ^= 1;
        }
    }
    std::fs::write(&path, bytes).unwrap();
    assert!(State::open(folder.path(), CACHE_BYTES).is_err());
}

#[tokio::test]
async fn pages_that_go_back_while_the_file_is_open_are_never_believed() {
    let folder = TempDir::new().unwrap();
    let (mut state, mut model) = with_rows(&folder).await;
    let (path, mut earlier) = (folder.path().join("state.redb"), Vec::new());
    // The same pages are used again and again, so an earlier file has a sound table in the same places.
    for epoch in 0..12 {
        earlier.push(std::fs::read(&path).unwrap());
        run(&mut state, &mut model, vec![Command::RevokeTokens { database: DatabaseId(7), epoch }.into()])
            .await;
        state.flush().await.unwrap();
    }
    let file = std::fs::File::options().write(true).open(&path).unwrap();
    for bytes in earlier {
        std::os::unix::fs::FileExt::write_all_at(&file, &bytes, 0).unwrap();
        let read = std::panic::AssertUnwindSafe(|| state.read(|table| contents(table, b"")));
        assert!(std::panic::catch_unwind(read).ok().is_none_or(|read| read == contents(&model, b"")));
    }
}

#[tokio::test]
async fn the_log_is_held_for_a_lagging_backup_up_to_a_bound() {
    let folder = TempDir::new().unwrap();
    let mut log = LogStore::open(folder.path()).unwrap();
    let blank = |index| Entry {
        log_id: openraft::testing::log_id::<Types>(1, 1, index),
        payload: EntryPayload::Blank,
    };
    log.blocking_append((0..100).map(blank)).await.unwrap();
    let cut = |through, bytes_max| {
        let backup = tidewell_catalog_state::Backup { through, ..Default::default() };
        super::cut_at(&log, Some(backup), 90, bytes_max)
    };
    let (reaches, all) = ([None, Some(10), Some(70), Some(95)], log.written_bytes());
    assert_eq!(reaches.map(|through| cut(through, all + 1)), [None, None, None, Some(90)]);
    assert_eq!(reaches.map(|through| cut(through, all)), [90, 90, 70, 90].map(Some));
    assert_eq!(super::cut_at(&log, None, 90, all + 1), Some(90), "a rebuild's load needs no backup");

    let table_of = |base_bytes| Some(tidewell_catalog_state::Backup { base_bytes, ..Default::default() });
    let is_held_for_a_member = |bytes| super::is_cheaper_than_a_snapshot(&log, table_of(bytes));
    assert_eq!([all, all + 1].map(is_held_for_a_member), [false, true]);
}

#[tokio::test]
async fn a_member_with_much_left_to_apply_waits_for_itself() {
    let (_folder, mut log, mut state) = InFolder.build().await.unwrap();
    let entry = |index| Entry {
        log_id: openraft::testing::log_id::<Types>(1, 1, index),
        payload: EntryPayload::Normal(Batch {
            now: Timestamp(1),
            ops: vec![Op::Load(vec![(vec![0], vec![0; 1 << 20])])],
        }),
    };
    log.blocking_append((0..8).map(entry)).await.unwrap();
    let goes_on =
        |state: &State, committed| super::nearly_applied(&log, state, committed).now_or_never().is_some();
    assert!(goes_on(&state, 1) && !goes_on(&state, 6));
    state.apply(futures::stream::iter((0..6).map(|index| Ok((entry(index), None))))).await.unwrap();
    assert!(goes_on(&state, 6));
}
