//! Reads the newest backup back into a table. It waits out the store's errors, and leaves out only what is damaged.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Context;
use futures::{StreamExt, TryStreamExt, stream};
use tidewell_catalog_state::backup::is_replayed;
use tidewell_catalog_state::{Op, apply, read};
use tidewell_core::{DatabaseId, Format, FormatError, Position, Timestamp};
use tidewell_layer_reader::Store;
use tidewell_wire::catalog::Command;
use tidewell_wire::fleet::Progress;
use tidewell_wire::version::{Misfit, Version};

use super::{Piece, Stored};
use crate::backup_keys::{FOLDER, part_key, place, reach_of};
use crate::disk::{Block, Scratch};
use crate::entries::Batch;
use crate::retry::insist;

const REQUESTS_IN_FLIGHT: usize = 64;
/// Bytes may be damaged on their way, so only this many bad copies show that the object is.
const READS_OF_DAMAGE: usize = 3;

#[derive(Default)]
pub struct Restored {
    /// The time of the table's last change. Absent if there is no backup.
    pub changed: Option<Timestamp>,
    /// How far the table has come. Absent if there is no base.
    pub reached: Option<Progress>,
    /// The backup once reached further, so the table may lack changes that were acknowledged as backed up.
    pub has_gap: bool,
    /// What can still be used from beyond the gap, each with its time.
    pub late: Vec<(Timestamp, Command)>,
    /// What else that shows of each database.
    pub traces: BTreeMap<DatabaseId, Trace>,
    pub findings: Vec<String>,
}

/// What the commands beyond a gap show of a database, even if they were refused.
#[derive(Clone, Copy, Default)]
pub struct Trace {
    pub is_created: bool,
    /// Its objects were deleted. Nothing else is then kept here.
    pub is_erased: bool,
    pub is_branch: bool,
    /// The highest position of any of its heads.
    pub uploaded: Position,
    /// How far the log nodes say that they have trimmed it, which they do only under a recorded head.
    pub trimmed: Position,
}

pub fn newest_base(keys: &[String]) -> Option<&str> {
    keys.iter().map(String::as_str).filter(|key| key.ends_with("-end")).max()
}

/// Fills an empty `table`. Fails with a [`Misfit`] where the backup comes to require a version after `newest`, since
/// what follows would pass for damage.
pub async fn restore(
    store: &Store,
    keys: &[String],
    table: &mut Scratch,
    newest: Version,
) -> anyhow::Result<Restored> {
    let require_fit = |table: &Scratch| match read::version(table).map(|it| it.required) {
        Some(required) if required > newest => {
            Err(Misfit::TooOld { newest, required }).context("this node can't read the catalog's backup")
        }
        _ => Ok(()),
    };
    let mut restored = Restored::default();
    if let Some(stem) = newest_base(keys).and_then(|key| key.strip_suffix("-end")) {
        restored.reached = Some(place(stem).with_context(|| format!("{stem} is a malformed key"))?);
        restored.read_base(store, keys, stem, table).await.with_context(|| {
            format!(
                "the catalog's backup is damaged. Put its objects back or, to rebuild from what else \
                 there is, move {stem}-end out of {FOLDER}"
            )
        })?;
        require_fit(table)?;
    }
    let later = keys.iter().filter(|key| key.ends_with("-log") && place(key) > restored.reached);
    let logs: Vec<_> = later.map(|key| async move { (key, get(store, key).await) }).collect();
    let mut logs = stream::iter(logs).buffered(REQUESTS_IN_FLIGHT);
    let (mut damaged, mut late) = (Vec::new(), BTreeMap::new());
    while let Some((key, piece)) = logs.next().await {
        let (era, first, last, batches, refused) = match (place(key), piece) {
            (Some(Progress { era, .. }), Ok(Piece::Log { first, last, batches })) => {
                (era, first, last, batches, BTreeSet::new())
            }
            (Some(Progress { era, .. }), Ok(Piece::JudgedLog { first, last, batches, refused })) => {
                (era, first, last, batches, refused)
            }
            (_, Err(error @ FormatError::Version(..))) => return Err(error).context(key.clone()),
            _ => {
                damaged.push(key);
                continue;
            }
        };
        let reached = restored.reached.filter(|it| it.era == era && first <= it.index + 1);
        for (index, Batch { now, ops }) in batches {
            match reached {
                Some(reached) if index <= reached.index => {}
                Some(_) => {
                    restored.changed = Some(now);
                    ops.into_iter().for_each(|op| drop(apply(table, now, op)));
                }
                None => late.extend((0..).zip(ops).filter_map(|(place, op)| {
                    let is_refused = refused.contains(&(index, place));
                    Some(((Progress { era, index }, place), (now, command_of(op)?, is_refused)))
                })),
            }
        }
        require_fit(table)?;
        restored.reached = reached.map(|_| Progress { era, index: last }).or(restored.reached);
    }

    // A later piece may have covered what an earlier one lacked.
    let reached = restored.reached;
    late.retain(|(place, _), _| Some(*place) > reached);
    restored.traces = traces(late.values().map(|(_, command, _)| command));
    let done = late.into_values().filter(|(.., is_refused)| !is_refused);
    restored.late = done.filter_map(|(at, command, _)| Some((at, replayed(command)?))).collect();
    let lost = damaged.into_iter().filter(|key| place(key) > reached);
    restored.findings.extend(lost.map(|key| format!("{key} is damaged, so the changes in it are lost.")));
    restored.has_gap = keys.iter().filter_map(|key| reach_of(key)).max() > reached;
    if restored.has_gap {
        restored.findings.push(
            "The backup has a gap, which may have held revocations, deletions, teams and settings. Every team's and \
             database's token is therefore revoked: make new ones."
                .into(),
        );
    }
    Ok(restored)
}

fn command_of(op: Op) -> Option<Command> {
    use Command::{CreateBranch, Purge, SwapHead, Trimmed};
    let command = match op {
        Op::Christen(row) => Command::Create { row, branch_of: None },
        Op::Command(command) => command.bare().clone(),
        _ => return None,
    };
    let is_trace = matches!(command, CreateBranch { .. } | SwapHead { .. } | Purge { .. } | Trimmed { .. });
    (is_trace || is_replayed(&command)).then_some(command)
}

fn replayed(command: Command) -> Option<Command> {
    match command {
        Command::CreateBranch { row, .. } => Some(Command::Create { row, branch_of: None }),
        command => Some(command).filter(is_replayed),
    }
}

fn traces<'a>(commands: impl Iterator<Item = &'a Command>) -> BTreeMap<DatabaseId, Trace> {
    let (mut traces, mut erased) = (BTreeMap::<_, Trace>::new(), BTreeSet::new());
    for command in commands {
        match command {
            Command::Create { row, .. } => traces.entry(row.id).or_default().is_created = true,
            Command::CreateBranch { row, .. } => {
                let trace = traces.entry(row.id).or_default();
                (trace.is_created, trace.is_branch) = (true, true);
            }
            Command::SwapHead { database, head, .. } => {
                let trace = traces.entry(*database).or_default();
                trace.uploaded = trace.uploaded.max(head.position);
            }
            // Only a tombstone's page server sends these, so its erasure wasn't refused.
            Command::Purge { database, .. } | Command::Trimmed { database, .. } => {
                _ = erased.insert(*database)
            }
            _ => {}
        }
    }
    traces.extend(erased.into_iter().map(|id| (id, Trace { is_erased: true, ..Trace::default() })));
    traces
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
    async fn read_base(
        &mut self,
        store: &Store,
        keys: &[String],
        stem: &str,
        table: &mut Scratch,
    ) -> anyhow::Result<()> {
        let Piece::BaseEnd { parts, taken } = get(store, &format!("{stem}-end")).await? else {
            anyhow::bail!("{stem} has no end")
        };
        let part = |key: String| async move {
            anyhow::ensure!(keys.binary_search(&key).is_ok(), "{key} is missing");
            get(store, &key).await.context(key)
        };
        let mut parts = stream::iter(0..parts).map(|n| part(part_key(stem, n))).buffered(REQUESTS_IN_FLIGHT);
        // A base that is written again may be cut into other parts, and a late request may leave one of the first.
        let mut next = Some(bytes::Bytes::new());
        while let Some(part) = parts.try_next().await? {
            let Piece::BasePart(blocks) = part else { anyhow::bail!("{stem} has a malformed part") };
            for (_, block) in &blocks {
                let block = Block::unpack(block)?;
                anyhow::ensure!(next.as_ref() == Some(&block.from), "{stem} has parts that don't fit");
                next.clone_from(&block.until);
            }
            table.add_blocks(&blocks);
        }
        anyhow::ensure!(next.is_none_or(|next| next.is_empty()), "{stem} lacks its last part");
        self.changed = Some(taken);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tidewell_core::DatabaseId;
    use tidewell_wire::row::Row;
    use tidewell_wire::version::ClusterVersion;

    use super::*;
    use crate::backup_keys::stem;

    const SHOP: DatabaseId = DatabaseId(1);

    /// An empty base, and a piece each for two creations and a deletion.
    fn backup() -> Vec<Stored> {
        let create =
            |id, name: &str| Command::Create { row: Row::new(id, name.into()).into(), branch_of: None };
        let commands =
            [create(SHOP, "shop"), create(DatabaseId(2), "other"), Command::Delete { database: SHOP }];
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

    fn scratch() -> Scratch {
        Scratch::new(tempfile::tempdir().unwrap().path()).unwrap()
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
        let mut table = scratch();
        let mut reading = Box::pin(restore(&store, &keys, &mut table, Version::NEWEST));
        assert!(tokio::time::timeout(Duration::from_secs(1), &mut reading).await.is_err());
        store.put(&left.key, left.encode().into()).await.unwrap();
        let Restored { findings, .. } = reading.await.unwrap();
        assert_eq!((read::totals(&table).databases, findings.len()), (1, 0));
        assert!(read::row(&table, SHOP).unwrap().deleted && read::lookup(&table, "other").is_some());
    }

    #[tokio::test]
    async fn a_damaged_piece_is_a_gap_unless_a_later_one_covers_it() {
        let store = Store::in_memory();
        let (mut keys, left) = store_most(&store).await;
        store.put(&left.key, left.encode()[1..].to_vec().into()).await.unwrap();
        let Restored { late, findings, has_gap, .. } =
            restore(&store, &keys, &mut scratch(), Version::NEWEST).await.unwrap();
        assert!(has_gap && findings[0].contains(&left.key), "{findings:?}");
        assert_eq!(late, [(Timestamp(3), Command::Delete { database: SHOP })]);

        let batches = backup().into_iter().skip(2).flat_map(|stored| match stored.piece {
            Piece::Log { batches, .. } => batches,
            _ => Vec::new(),
        });
        let piece = Piece::Log { first: 2, last: 4, batches: batches.collect() };
        keys.push(format!("{}-log", stem(0, 4)));
        store.put(&keys[4], Stored { key: keys[4].clone(), piece }.encode().into()).await.unwrap();
        let mut table = scratch();
        let Restored { late, findings, has_gap, .. } =
            restore(&store, &keys, &mut table, Version::NEWEST).await.unwrap();
        assert!(!has_gap && late.is_empty() && findings.is_empty(), "{findings:?}");
        assert!(read::lookup(&table, "other").is_some());
    }

    #[tokio::test]
    async fn what_follows_an_upgrade_to_an_unknown_version_is_no_gap() {
        let store = Store::in_memory();
        let (keys, Stored { key, .. }) = store_most(&store).await;
        let (newest, required) = (Version(6), Version(7));
        let ops = vec![
            Op::BackedUp(Default::default()),
            Op::RaiseVersion(ClusterVersion { required, in_use: newest }),
        ];
        let piece = Piece::Log { first: 2, last: 2, batches: vec![(2, Batch { now: Timestamp(2), ops })] };
        store.put(&keys[2], Stored { key, piece }.encode().into()).await.unwrap();
        store.put(&keys[3], "only the next release reads this".into()).await.unwrap();
        let refusal = restore(&store, &keys, &mut scratch(), newest).await.err().expect("it is refused");
        assert_eq!(refusal.downcast_ref(), Some(&Misfit::TooOld { newest, required }));
        assert!(restore(&store, &keys, &mut scratch(), required).await.unwrap().has_gap);
    }

    #[tokio::test]
    async fn a_base_that_was_moved_away_is_a_gap_and_an_unfinished_one_is_not() {
        let store = Store::in_memory();
        let (mut keys, left) = store_most(&store).await;
        store.put(&left.key, left.encode().into()).await.unwrap();
        keys.push(part_key(&stem(0, 9), 0));
        let restored = restore(&store, &keys, &mut scratch(), Version::NEWEST).await.unwrap();
        assert_eq!((restored.has_gap, restored.reached), (false, Some(Progress { era: 0, index: 3 })));
        keys.push(format!("{}-done", stem(0, 9)));
        assert!(restore(&store, &keys, &mut scratch(), Version::NEWEST).await.unwrap().has_gap);
    }
}
