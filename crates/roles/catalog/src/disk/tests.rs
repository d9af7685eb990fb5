use std::ops::ControlFlow;

use openraft::storage::RaftStateMachine;
use openraft::testing::log::{StoreBuilder, Suite};
use openraft::{EntryPayload, StorageError};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tempfile::TempDir;
use tidewell_catalog_state::{MemoryTable, Op, Table, apply};
use tidewell_core::{DatabaseId, Generation, Timestamp};
use tidewell_wire::catalog::Command;
use tidewell_wire::row::Row;

use super::{LogStore, State, Transfer};
use crate::raft::{Batch, Entry, Types};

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
    run(&mut sender, &mut model, (0..20_000).map(|id| create(id, format!("db-{id}"))).collect()).await;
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
