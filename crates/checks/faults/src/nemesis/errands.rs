//! What an operator or a failing store does to single databases, while nodes fail around them.

use std::sync::Arc;

use fastrand::Rng;
use futures::TryStreamExt;
use futures::future::join_all;
use object_store::{ObjectStore, ObjectStoreExt};

use crate::client::Transport;
use crate::lab::Lab;
use crate::model::{Change, KEYS, PAD_BYTES_MAX};
use crate::record::{Source, What};
use crate::workload::{Database, Operator, Origin, Style, Workload, commit};
use crate::{patiently, sleep_ms};

/// Longer than any episode, so that a deleted database can always come back.
const HISTORY_MS: u64 = 3_600_000;
const CANCEL_ROUNDS: usize = 60;
const TRANSPORTS: [Transport; 3] = [Transport::Pipeline, Transport::Cursor, Transport::Socket];

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Errand {
    Undelete,
    Cancel,
    DamageObjects,
    EndTokens,
    Overload,
    OutgrowMemory,
}

impl Errand {
    /// Gives the database that it leaves behind, if it knows of one.
    pub(super) async fn run(self, lab: &Lab, workload: &Workload, mut rng: Rng) -> Option<Arc<Database>> {
        let session = &lab.session;
        let mut operator = Operator::new(session.clone(), rng.choice([20, 600_000])?, HISTORY_MS);
        let mut database = operator.create(&format!("e{:x}", fastrand::u64(..)), Origin::Empty).await?;
        match self {
            Self::Undelete => {
                for _ in 0..3 {
                    commit(session, &database, 2).await;
                    database = operator.delete_and_undelete(&database, &mut rng).await?.into();
                }
            }
            Self::Cancel => {
                for _ in 0..CANCEL_ROUNDS {
                    let mut victims = workload.databases();
                    victims.truncate(8);
                    victims.push(database.clone());
                    let cancel = async |victim: &Arc<Database>| session.cancel_running(victim).await;
                    let write = async {
                        let change = Change { keys: 0..8, bytes: 100 };
                        let style =
                            Style::Interactive { begin: "BEGIN IMMEDIATE", think_ms: 10, end: "COMMIT" };
                        session.write(&database, vec![change], style, TRANSPORTS[fastrand::usize(..3)]).await
                    };
                    let soon = async {
                        sleep_ms(rng.u64(..40)).await;
                        join_all(victims.iter().map(cancel)).await
                    };
                    _ = tokio::join!(write, session.touch(&database), soon);
                }
            }
            Self::DamageObjects => {
                for _ in 0..3 {
                    damage_an_object(lab, &database, &mut rng).await;
                }
            }
            Self::Overload => session.overload(&database, rng).await,
            Self::OutgrowMemory => _ = super::disk_caches::outgrow_memory(lab, &mut rng).await,
            Self::EndTokens => {
                for transport in TRANSPORTS {
                    session.revoke_in_transaction(&database, transport, rng.bool()).await;
                    session.revoke_while_waiting(&database, transport).await;
                }
            }
        }
        Some(database)
    }
}

/// Spoils one object of an idle database, uses the database, and puts the object back. Meanwhile an answer may be
/// `DAMAGED`, and never wrong.
async fn damage_an_object(lab: &Lab, database: &Arc<Database>, rng: &mut Rng) -> Option<()> {
    let (session, bucket) = (&lab.session, lab.bucket());
    let first = rng.u64(..KEYS - 128);
    let changes = vec![Change { keys: first..first + 128, bytes: PAD_BYTES_MAX / 4 }];
    let write =
        || async { session.write(database, changes.clone(), Style::Batch, Transport::Pipeline).await.ok() };
    patiently(write).await?;
    let folder = format!("db/{}", session.id_of(database).await?).into();
    session.evict_all(std::slice::from_ref(database)).await.then_some(())?;

    let objects: Vec<_> = bucket.list(Some(&folder)).try_collect().await.ok()?;
    let key = rng.choice(objects)?.location;
    let whole = bucket.get(&key).await.ok()?.bytes().await.ok()?;
    let (start, mut spoilt) = (session.record.now(), whole.to_vec());
    let at = rng.choice(0..spoilt.len())?;
    let how = rng.choice(["flip a bit of", "cut short", "remove"])?;
    session.record.note(format!("{how} {key}"));
    spoilt[at] ^= 1 << rng.u8(..8);
    // Whether or not this succeeds, the object is put back.
    _ = match how {
        "remove" => bucket.delete(&key).await,
        "cut short" => bucket.put(&key, whole.slice(..at).into()).await.map(drop),
        _ => bucket.put(&key, spoilt.into()).await.map(drop),
    };

    let replica = Source::Replica { min_position: Some(database.newest()) };
    _ = tokio::join!(session.audit(database, Source::Primary), session.audit(database, replica));
    _ = tokio::join!(session.touch(database), session.export(database));
    patiently(|| async { bucket.put(&key, whole.clone().into()).await.ok() }).await?;
    session.record.add(start, database.life, What::DamagedObject);
    session.audit_all(std::slice::from_ref(database)).await;
    Some(())
}
