//! Reads the newest backup back into a table. It waits out the store's errors, and leaves out only what is damaged.

use anyhow::Context;
use futures::{StreamExt, TryStreamExt, stream};
use tidewell_catalog_state::{MemoryTable, Op, apply};
use tidewell_core::{Format, FormatError, Timestamp};
use tidewell_layer_reader::Store;
use tidewell_wire::catalog::Command;

use super::{FOLDER, Piece, Stored, insist, part_key};
use crate::disk::Block;

const REQUESTS_IN_FLIGHT: usize = 64;
/// Bytes may be damaged on their way, so only this many bad copies show that the object is.
const READS_OF_DAMAGE: usize = 3;

#[derive(Default)]
pub struct Restored {
    pub table: MemoryTable,
    /// The time of its last change. Absent if there is no backup.
    pub changed: Option<Timestamp>,
    /// Revocations and deletions from beyond a gap, where nothing else can be applied.
    pub late: Vec<Op>,
    pub findings: Vec<String>,
}

/// The era and the index in a key of the backup.
pub fn place(key: &str) -> Option<(u64, u64)> {
    let mut fields = key.strip_prefix(FOLDER)?.split('-').map(|field| field.parse().ok());
    fields.next()?.zip(fields.next()?)
}

pub async fn restore(store: &Store, keys: &[String]) -> anyhow::Result<Restored> {
    let mut restored = Restored::default();
    let base = keys.iter().filter_map(|key| key.strip_suffix("-end")).max();
    let (mut era, mut through) = (0, 0);
    if let Some(stem) = base {
        (era, through) = place(stem).with_context(|| format!("{stem} is a malformed key"))?;
        restored.read_base(store, keys, stem).await.with_context(|| {
            format!(
                "the catalog's backup is damaged. Put its objects back or, to rebuild from what else \
                 there is, move {stem}-end out of {FOLDER}"
            )
        })?;
    }
    let later = |key: &&String| key.ends_with("-log") && place(key) > Some((era, through));
    let logs: Vec<_> =
        keys.iter().filter(later).map(|key| async move { (key, get(store, key).await) }).collect();
    let mut logs = stream::iter(logs).buffered(REQUESTS_IN_FLIGHT);
    let mut has_gap = false;
    while let Some((key, piece)) = logs.next().await {
        let (first, last, batches) = match piece {
            Ok(Piece::Log { first, last, batches }) => (first, last, batches),
            Err(error @ FormatError::Version(..)) => return Err(error).context(key.clone()),
            Ok(_) | Err(_) => {
                restored.findings.push(format!("{key} is damaged, so the changes in it may be lost."));
                continue;
            }
        };
        if base.is_some() && first <= through + 1 && place(key).is_some_and(|(of, _)| of == era) {
            for (_, batch) in batches.into_iter().filter(|(index, _)| *index > through) {
                restored.changed = Some(batch.now);
                batch.ops.into_iter().for_each(|op| drop(apply(&mut restored.table, batch.now, op)));
            }
            through = last;
        } else {
            has_gap = true;
            let ops = batches.into_iter().flat_map(|(_, batch)| batch.ops);
            restored.late.extend(ops.filter(takes_away));
        }
    }
    if has_gap {
        restored.findings.push(format!(
            "The backup lacks the entries after {through}. Of those that follow, only revocations and deletions are kept."
        ));
    }
    Ok(restored)
}

/// Whether an op ends somebody's access to data, or takes a deletion back. Those mean the same whatever came before them.
fn takes_away(op: &Op) -> bool {
    use Command::{Delete, Erase, RevokeTeamTokens, RevokeTokens, Trash, Undelete};
    matches!(
        op,
        Op::Command(
            Delete { .. }
                | Erase { .. }
                | Trash { .. }
                | Undelete { .. }
                | RevokeTokens { .. }
                | RevokeTeamTokens { .. }
        )
    )
}

/// Reads a key that a listing gave. Nothing deletes it meanwhile, so even "not found" is the store's error.
async fn get(store: &Store, key: &str) -> Result<Piece, FormatError> {
    let mut reads = 0;
    loop {
        let stored = Stored::decode(&insist("read the backup", || store.get(key)).await);
        let own = |stored: Stored| (stored.key == key).then_some(stored.piece);
        let piece = stored.and_then(|stored| own(stored).ok_or(FormatError::Magic("backup of this name")));
        reads += 1;
        if piece.is_ok() || reads == READS_OF_DAMAGE {
            return piece;
        }
    }
}

impl Restored {
    async fn read_base(&mut self, store: &Store, keys: &[String], stem: &str) -> anyhow::Result<()> {
        let Piece::BaseEnd { parts, taken } = get(store, &format!("{stem}-end")).await? else {
            anyhow::bail!("{stem} has no end")
        };
        let part = |key: String| async move {
            anyhow::ensure!(keys.binary_search(&key).is_ok(), "{key} is missing");
            get(store, &key).await.context(key)
        };
        let mut parts = stream::iter(0..parts).map(|n| part(part_key(stem, n))).buffered(REQUESTS_IN_FLIGHT);
        while let Some(part) = parts.try_next().await? {
            let Piece::BasePart(blocks) = part else { anyhow::bail!("{stem} has a malformed part") };
            for (_, block) in blocks {
                let block = Block::unpack(&block)?;
                self.table.extend(block.pairs.iter().map(|(key, value)| (key.to_vec(), value.to_vec())));
            }
        }
        self.changed = Some(taken);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tidewell_catalog_state::read;
    use tidewell_core::DatabaseId;
    use tidewell_wire::row::Row;

    use super::*;
    use crate::backup::stem;
    use crate::raft::Batch;

    const SHOP: DatabaseId = DatabaseId(1);

    /// An empty base, and a piece each for two creations and a revocation.
    fn backup() -> Vec<Stored> {
        let create =
            |id, name: &str| Command::Create { row: Row::new(id, name.into()).into(), branch_of: None };
        let commands = [
            create(SHOP, "shop"),
            create(DatabaseId(2), "other"),
            Command::RevokeTokens { database: SHOP, epoch: 0 },
        ];
        let log = |(index, command): (u64, Command)| {
            let batches = vec![(index, Batch { now: Timestamp(index), ops: vec![command.into()] })];
            Stored {
                key: format!("{}-log", stem(0, index)),
                piece: Piece::Log { first: index, last: index, batches },
            }
        };
        let base = Stored {
            key: format!("{}-end", stem(0, 0)),
            piece: Piece::BaseEnd { parts: 0, taken: Timestamp(0) },
        };
        [base].into_iter().chain((1..).zip(commands).map(log)).collect()
    }

    /// Stores all but the second creation, which it gives.
    async fn store_most(store: &Store) -> (Vec<String>, Stored) {
        let mut pieces = backup();
        let (keys, left) = (pieces.iter().map(|piece| piece.key.clone()).collect(), pieces.remove(2));
        for piece in pieces {
            store.put(&piece.key, piece.encode().into()).await.unwrap();
        }
        (keys, left)
    }

    #[tokio::test]
    async fn a_listed_piece_that_the_store_fails_to_give_is_waited_for() {
        let store = Store::in_memory();
        let (keys, left) = store_most(&store).await;
        let mut reading = std::pin::pin!(restore(&store, &keys));
        assert!(tokio::time::timeout(Duration::from_secs(1), &mut reading).await.is_err());
        store.put(&left.key, left.encode().into()).await.unwrap();
        let Restored { table, findings, .. } = reading.await.unwrap();
        assert_eq!((read::totals(&table).databases, findings.len()), (2, 0));
        assert_eq!(read::row(&table, SHOP).unwrap().token_epoch, 1);
    }

    #[tokio::test]
    async fn a_damaged_piece_is_named_and_later_revocations_are_kept() {
        let store = Store::in_memory();
        let (keys, left) = store_most(&store).await;
        store.put(&left.key, left.encode()[1..].to_vec().into()).await.unwrap();
        let Restored { late, findings, .. } = restore(&store, &keys).await.unwrap();
        assert!(findings[0].contains(&left.key), "{findings:?}");
        assert_eq!(late, [Command::RevokeTokens { database: SHOP, epoch: 0 }.into()]);
    }
}
