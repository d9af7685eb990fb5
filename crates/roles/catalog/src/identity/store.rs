//! Checks a member's store, by which the leader then checks every other node's.
//!
//! The store must hold what the member's own disk says was put there: the marker, and the backup so far. That rules out
//! another store and an old copy, even if every member names it. A majority of the members must then find this one's
//! probe, which rules out a fresh copy.

use std::future::ready;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use openraft::{EntryPayload, RaftLogReader};
use serde::{Deserialize, Serialize};
use tidewell_catalog_state::{Backup, Op, read};
use tidewell_net::Router;
use tidewell_node::{CHECK_FOLDER, probe_key, refuse};
use tidewell_store_client::{CheckError, Client, Error};
use tidewell_wire::Call;
use tidewell_wire::callers::Callers;
use tidewell_wire::catalog::{Answer, CatalogError};
use tidewell_wire::fleet::Progress;
use tidewell_wire::rebuild::{CheckProbe, NameStore};
use tokio::sync::SetOnce;
use tokio::time::{sleep, timeout};

use super::claim;
use crate::backup_keys::has_taken;
use crate::entries::Seat;
use crate::marker;
use crate::member::Member;
use crate::options::Options;
use crate::raft::gate::Gate;
use crate::raft::history;
use crate::retry::insist;
use crate::store_watch::minding;

/// How long an answer waits for this member's own check.
const OWN_CHECK_TIME: Duration = Duration::from_secs(1);
const ANSWER_TIME: Duration = Duration::from_secs(30);
const PAUSE: Duration = Duration::from_millis(10);

/// Asks a member whether its store holds another's probe.
#[derive(Serialize, Deserialize)]
struct SeeProbe(u128);

impl Call for SeeProbe {
    const METHOD: u16 = 0x01c7;
    const CALLERS: Callers = Callers::MEMBERS;
    type Reply = Option<bool>;
}

/// Asks a member whether its store has passed its check.
#[derive(Serialize, Deserialize)]
struct HasPassed;

impl Call for HasPassed {
    const METHOD: u16 = 0x01b2;
    const CALLERS: Callers = Callers::MEMBERS;
    type Reply = bool;
}

pub async fn has_passed(member: &Member, seat: &Seat) -> bool {
    let answer = member.directory.link(&member.node.network, seat).call(&HasPassed);
    timeout(OWN_CHECK_TIME, answer).await == Ok(Ok(true))
}

async fn holds(store: &Client, probe: u128) -> Option<bool> {
    match store.head(&probe_key(probe)).await {
        Ok(_) => Some(true),
        Err(error) => (error == Error::Missing).then_some(false),
    }
}

/// The leader's answer to another node's probe.
pub async fn find_probe(member: &Member, probe: u128) -> Answer<bool> {
    let unknown = || CatalogError::Unavailable("the catalog can't check the store yet".into());
    let look = async {
        timeout(OWN_CHECK_TIME, member.node.store_guard().until_lifted()).await.map_err(|_| unknown())?;
        holds(member.store.client(), probe).await.ok_or_else(unknown)
    };
    minding(member, look).await
}

/// Starts this member's check, and adds its part in the others' to the router.
pub fn check_store(
    router: Router,
    gate: &Arc<Gate>,
    serves: impl Fn() -> bool + Clone + Send + Sync + 'static,
) -> Router {
    let matches_disk = Arc::new(SetOnce::new());
    let (own, matched) = (gate.clone(), matches_disk.clone());
    tokio::spawn(async move {
        let comparison = async {
            compare_with_disk(&own).await;
            matched.set(()).ok();
        };
        let is_found = |probe| {
            let (own, matched) = (&own, &matched);
            async move {
                matched.wait().await;
                ask_voters(own, probe).await
            }
        };
        tokio::join!(comparison, own.node.check_store(&own.store, is_found));
    });
    let (name, guard) = (gate.node.args.store.to_string(), gate.node.store_guard().clone());
    let router =
        router.call(move |NameStore| ready(name.clone())).call(move |HasPassed| ready(guard.is_lifted()));
    let (store, gate) = (gate.store.clone(), gate.clone());
    let router = router.call(move |CheckProbe(probe)| {
        let (gate, serves) = (gate.clone(), serves.clone());
        async move {
            gate.node.store_guard().is_lifted().then_some(())?;
            holds(&gate.store, probe).await.filter(|is_found| *is_found || serves())
        }
    });
    router.call(move |SeeProbe(probe)| {
        let (store, matches_disk) = (store.clone(), matches_disk.clone());
        async move {
            timeout(OWN_CHECK_TIME, matches_disk.wait()).await.ok()?;
            holds(&store, probe).await
        }
    })
}

/// The table is flushed only now and then, so the log may know of a later one. Committed or not, that is in the store.
async fn latest_backup(gate: &Gate) -> Option<Backup> {
    let (applied, known) = (gate.state.applied_index(), gate.state.read(read::backup)?);
    let entries = gate.log.clone().try_get_log_entries(applied + 1..).await.unwrap_or_default();
    let ops = entries.into_iter().flat_map(|entry| match entry.payload {
        EntryPayload::Normal(batch) => batch.ops,
        EntryPayload::Blank | EntryPayload::Membership(_) => Vec::new(),
    });
    let later = ops.filter_map(|op| {
        if let Op::BackedUp(backup) | Op::Saved(backup, _) = op { Some(backup) } else { None }
    });
    later.filter(|backup| backup.era == known.era).chain([known]).max_by_key(|backup| backup.through)
}

async fn compare_with_disk(gate: &Gate) {
    let (cluster, backup) = (gate.node.cluster(), latest_backup(gate).await);
    let (args, folder) = (&gate.node.args.store, gate.node.args.data_dir.display());
    let through = backup.and_then(|backup| Some(Progress { era: backup.era, index: backup.through? }));
    let has_marker = async {
        (cluster.is_none() && through.is_none())
            || insist("look for the cluster's marker", || marker::exists(&gate.store, cluster)).await
    };
    let has_backup = async {
        let Some(through) = through else { return true };
        insist("look for a backup", || has_taken(&gate.store, through)).await
    };
    match tokio::join!(has_marker, has_backup) {
        (false, _) => refuse(format_args!(
            "{args} is not the store of the cluster that the data folder {folder} belongs to: it lacks that \
             cluster's marker. Correct the store's options or --data-dir"
        )),
        (_, false) => refuse(format_args!(
            "{args} is an old copy of the cluster's store: it lacks the catalog's latest backup. Name the real \
             store. If only this copy is left, empty every member's folder and start the first with --rebuild"
        )),
        _ => {}
    }
}

/// Whether a majority of the voters finds the probe, once that is certain.
async fn ask_voters(gate: &Gate, probe: u128) -> Option<bool> {
    while !gate.is_open() {
        sleep(PAUSE).await;
    }
    let members = gate.holdings().await?.membership;
    let voters = members.voter_ids().filter_map(|id| members.get_node(&id));
    let ask = |seat| gate.directory.link(&gate.node.network, seat).call(&SeeProbe(probe));
    let mut answers: FuturesUnordered<_> = voters.map(|seat| timeout(ANSWER_TIME, ask(seat))).collect();
    let (voters, mut found, mut missed) = (answers.len(), 0, 0);
    while let Some(answer) = answers.next().await {
        let Ok(Ok(Some(is_found))) = answer else { continue };
        *(if is_found { &mut found } else { &mut missed }) += 1;
        if 2 * found > voters || 2 * missed >= voters {
            return Some(is_found);
        }
    }
    None
}

/// Repeats a check while the store fails, and ends the process if the store refuses.
async fn require<F: Future<Output = Result<(), CheckError>>>(gate: &Gate, check: impl Fn() -> F) {
    let check = || async {
        match check().await {
            Err(lack @ CheckError::Lacks { .. }) => {
                refuse(format_args!("Tidewell can't use {}: {lack}", gate.node.args.store))
            }
            outcome => outcome,
        }
    };
    insist("check the store's calls", check).await;
}

/// Ends the process unless members that are all empty may start a catalog on this store. Gives the number of its
/// history.
pub async fn may_found(gate: &Gate, options: &Options) -> u64 {
    require(gate, || gate.store.check_access(CHECK_FOLDER)).await;
    let is_used = insist("look for the cluster's marker", || marker::exists(&gate.store, None)).await;
    match (is_used, options.rebuild) {
        (true, false) => refuse(
            "every member of the catalog is empty, but the store belongs to a cluster. Put the members' disks back, \
             or start this member with --rebuild",
        ),
        (false, true) => refuse(format_args!(
            "--rebuild finds no cluster in {}. Name the store that the lost catalog used",
            gate.node.args.store
        )),
        (false, false) => {
            require(gate, || gate.store.check_calls(CHECK_FOLDER)).await;
            if !claim::claim(&gate.store, gate.node.info.disk).await {
                refuse(format_args!(
                    "another new cluster has claimed {}. Give each cluster a bucket of its own. If that cluster's \
                     folders are gone for good and it has never served, delete the objects under {}",
                    gate.node.args.store,
                    claim::FOLDER
                ));
            }
            0
        }
        (true, true) => history::draw(&gate.store).await,
    }
}
