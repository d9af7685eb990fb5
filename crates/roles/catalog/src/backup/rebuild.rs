//! Rebuilds a lost catalog from its backup, the store and the log nodes, and says what is missing from it.
//!
//! The backup is behind what was lost, by a second or by much more. Before any node can act on its rows, they are
//! compared with what the nodes hold (`census`) and with the store's objects (`salvage`). Nothing is deleted here.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, stream};
use tidewell_catalog_state::backup::{
    Chain, Holdings, Recovered, adopt, drop_intentions, ids, pin_ancestor, recovered_name, revive, unfound,
};
use tidewell_catalog_state::{MemoryTable, Op, apply, read};
use tidewell_core::{DatabaseId, NodeName, Timestamp};
use tidewell_layer_format::ROOT;
use tidewell_layer_writer::{Candidate, Packs};
use tidewell_wire::fleet::{NodeState, Role};
use tidewell_wire::row::{PinPurpose, Row};
use tokio::time::sleep;

use super::census::{self, Census};
use super::listing::{Objects, each_key, list_objects};
use super::read::{Restored, place, restore};
use super::salvage::{Salvage, Subject, salvage};
use super::{RETRY_PAUSE, insist};
use crate::member::Member;

const DATABASES_IN_FLIGHT: usize = 128;
const LOAD_PAIRS: usize = 2048;
const REPORT: &str = "rebuild-report.txt";

/// Loads what can be recovered, given the backup's `keys`, and gives the era that follows. A new cluster has nothing.
pub async fn from(member: &Member, keys: &[String]) -> anyhow::Result<u64> {
    let mut is_new = keys.is_empty() && !member.options.rebuild;
    each_key(member, usize::from(is_new), |_| is_new = false).await;
    if is_new {
        return Ok(0);
    }
    let Restored { mut table, changed, late, findings } = restore(&member.store, keys).await?;
    crate::identity::claim_store(member, &table).await;
    let nodes: Vec<_> = read::nodes(&table).into_iter().map(|record| record.state).collect();
    let now = changed.unwrap_or_else(Timestamp::now);
    drop_intentions(&mut table, now);
    let mut rebuild = Rebuild { member, table, now, findings, may_lack_commits: false };
    rebuild.recover(&nodes).await;
    let Rebuild { mut table, findings, .. } = rebuild;
    late.into_iter().for_each(|op| drop(apply(&mut table, now, op)));
    report(member, &table, changed, &findings)?;

    unfound(&mut table);
    let mut pairs = table.into_iter().peekable();
    while pairs.peek().is_some() {
        let op = Op::Load(pairs.by_ref().take(LOAD_PAIRS).collect());
        insist("load the backup", || member.proposer.propose(op.clone())).await;
    }
    Ok(keys.iter().filter_map(|key| place(key)).max().map_or(0, |(era, _)| era) + 1)
}

fn report(
    member: &Member,
    table: &MemoryTable,
    changed: Option<Timestamp>,
    findings: &[String],
) -> anyhow::Result<()> {
    let source = match changed {
        Some(time) => format!(
            "a backup whose last change is from {}",
            jiff::Timestamp::from_millisecond(time.0 as i64)?
        ),
        None => "no backup".into(),
    };
    let summary = format!(
        "Rebuilt {} databases from the store, the log nodes and {source}. Later usage is lost. Findings: {}.",
        read::totals(table).databases,
        findings.len(),
    );
    let lines: Vec<_> = [&summary].into_iter().chain(findings).map(String::as_str).collect();
    lines.iter().for_each(|finding| tracing::warn!(finding, "rebuild"));
    let path = member.node.args.data_dir.join(REPORT);
    Ok(tidewell_node::write_atomically(&path, (lines.join("\n") + "\n").as_bytes())?)
}

struct Rebuild<'a> {
    member: &'a Member,
    table: MemoryTable,
    now: Timestamp,
    findings: Vec<String>,
    may_lack_commits: bool,
}

impl Rebuild<'_> {
    async fn recover(&mut self, nodes: &[NodeState]) {
        let backed_up: BTreeSet<_> = ids(&self.table).into_iter().collect();
        let (census, mut objects, mut salvaged) = loop {
            let mut census = Census::take(self.member, read::cluster(&self.table), nodes).await;
            census.rows.drain(..).for_each(|row| _ = adopt(&mut self.table, self.now, row));
            let objects = list_objects(self.member, &self.table).await;
            let salvaged = self.salvage_all(&census, &objects, &backed_up).await;
            if census.silent_page_servers.is_empty() || !salvaged.values().any(|it| it.passed_over) {
                break (census, objects, salvaged);
            }
            // If it knows that head to be recorded, it will delete what the chosen one needs.
            for node in &census.silent_page_servers {
                while census::rows_of(self.member, node).await.is_none() {
                    tracing::warn!(node = %node.name, "the rebuild waits for this page server. If its machine is off, start every catalog member with --rebuild-without and its name");
                    sleep(RETRY_PAUSE).await;
                }
            }
        };
        self.findings.extend_from_slice(&census.findings);
        for info in census.nodes.values().filter(|info| nodes.iter().all(|node| node.info.name != info.name))
        {
            apply(&mut self.table, self.now, Op::Node { info: info.clone(), alive: true });
        }

        for (id, salvage) in &salvaged {
            self.add_if_unknown(*id, salvage, objects.contains_key(id));
        }
        let compute = census.in_role(Role::Compute).next().map_or("compute".into(), |node| node.name.clone());
        for id in ids(&self.table) {
            let Objects { generation, uploads, .. } = objects.remove(&id).unwrap_or_default();
            let salvage = salvaged.get_mut(&id);
            salvage.as_deref().inspect(|salvage| self.name_losses(id, salvage));
            let (head, chain) = salvage.map(|it| (it.head.take(), it.chain.take())).unwrap_or_default();
            let found = Recovered {
                head: head.map(|(head, _)| head),
                chain,
                term: census.holdings.get(&id).map(Holdings::highest_term).unwrap_or_default(),
                generation,
                uploads: uploads.into_iter().collect(),
                may_go_on: !census.findings.is_empty(),
            };
            revive(&mut self.table, self.now, id, found, &compute);
        }
        for (child, salvage) in salvaged {
            for (ancestor, packs) in &salvage.borrowed {
                self.pin_packs(child, *ancestor, packs).await;
            }
        }
        if self.may_lack_commits || census.is_partial {
            let computes = nodes.iter().map(|node| &node.info).filter(|node| node.role == Role::Compute);
            census::outlast(self.member, computes).await;
        }
    }

    /// Looks into each database of which the store or the log may have more, or less, than its row says.
    async fn salvage_all(
        &self,
        census: &Census,
        objects: &BTreeMap<DatabaseId, Objects>,
        backed_up: &BTreeSet<DatabaseId>,
    ) -> BTreeMap<DatabaseId, Salvage> {
        let (table, nothing) = (&self.table, &Holdings::default());
        let all: BTreeSet<_> =
            ids(table).iter().chain(objects.keys()).chain(census.holdings.keys()).copied().collect();
        let look = |id: DatabaseId| async move {
            let holdings = census.holdings.get(&id).unwrap_or(nothing);
            let row = match read::entry(table, id) {
                Some(entry) if entry.row.deleted || entry.deleting => return None,
                Some(entry) => entry.row,
                None if read::is_spent(table, id) => return None,
                None => Row::new(id, recovered_name(id)),
            };
            let is_new = !backed_up.contains(&id);
            let as_recorded = objects.get(&id).map_or(row.head.is_none(), |objects| {
                objects.has_head && objects.generation <= row.generation && row.page_server.is_none()
            });
            if as_recorded && !is_new && row.segments.is_empty() && !holdings.has_records() {
                return None;
            }
            // A branch's pin goes only after its objects have, and no deleted branch's matters.
            let is_there =
                |id| objects.contains_key(&id) && read::row(table, id).is_some_and(|row| !row.deleted);
            let branches = read::pins(table, id).into_iter().filter_map(|pin| match pin.purpose {
                PinPurpose::Branch { position, child } if is_there(child) => Some(position),
                _ => None,
            });
            let subject = Subject { row: &row, holdings, branches: &branches.collect::<Vec<_>>(), is_new };
            let read = || salvage(self.member, census, &subject);
            Some((id, insist("read a database's heads", read).await))
        };
        let looks = stream::iter(all).map(look).buffer_unordered(DATABASES_IN_FLIGHT);
        looks.filter_map(std::future::ready).collect().await
    }

    fn add_if_unknown(&mut self, id: DatabaseId, salvage: &Salvage, has_objects: bool) {
        if read::row(&self.table, id).is_some() {
            return;
        }
        let chain = salvage.chain.as_ref().expect("only a row's own head can be gone");
        if salvage.head.is_none() && chain.segments.is_empty() {
            if let Some(last) = chain.lost_through {
                self.findings.push(format!(
                    "A database with the id {id} has lost its commits up to position {last}: the store has no head of it."
                ));
            } else if has_objects {
                self.findings.push(format!(
                    "The objects under {ROOT}{id}/ make no whole database. They stay in the store."
                ));
            }
            return;
        }
        let mut row = Row { version: 1, ..Row::new(id, recovered_name(id)) };
        row.page_size = salvage.head.as_ref().map_or(row.page_size, |(_, size)| *size);
        self.findings.push(format!(
            "Database {} was created after the backup. Its commits are there, but not its name, team or settings.",
            row.name
        ));
        adopt(&mut self.table, self.now, row);
    }

    fn name_losses(&mut self, id: DatabaseId, salvage: &Salvage) {
        let name = read::row(&self.table, id).expect("the row was listed").name;
        let mut losses: Vec<_> =
            salvage.damage.iter().map(|damage| format!("may have lost commits: {damage}")).collect();
        if let Some(Chain { end, lost_through, .. }) = &salvage.chain {
            let known =
                lost_through.map(|last| format!("has lost commits after position {end}, up to {last}"));
            let feared = salvage.is_cut_short.then(|| format!("may have lost commits after position {end}"));
            losses.extend(known.or(feared));
        }
        self.may_lack_commits |= !losses.is_empty();
        if salvage.chain.is_none() {
            losses.push("can't be read: its head is missing. It may have been deleted".into());
        } else if !salvage.awaits.is_empty() {
            let nodes = Vec::from_iter(salvage.awaits.iter().map(NodeName::as_str)).join(",");
            losses.push(format!(
                "waits for missing log disks. If they are lost, rebuild again with --rebuild-without {nodes}"
            ));
        }
        self.findings.extend(losses.iter().map(|loss| format!("Database {name} {loss}.")));
    }

    async fn pin_packs(&mut self, child: DatabaseId, ancestor: DatabaseId, packs: &Packs) {
        let (store, what) = (&self.member.store, "read a branch's ancestor");
        let position = match read::entry(&self.table, ancestor).map(|entry| entry.row) {
            // It may have been trimmed of its head. Any pin keeps all that is left.
            Some(row) if row.deleted => {
                insist(what, || packs.are_in(store, ancestor)).await.then(|| row.floor())
            }
            row => {
                let head = row.and_then(|row| row.head);
                let (heads, _) = insist(what, || Candidate::find(store, ancestor, head.as_ref())).await;
                let recorded = heads.iter().find(|found| Some(found.head.reference()) == head.as_ref());
                recorded.and_then(|head| head.position_using(packs))
            }
        };
        match position {
            Some(position) => pin_ancestor(&mut self.table, self.now, child, ancestor, position),
            None => self.findings.push(format!(
                "Database {} may lack pages: it is a branch, and its ancestor has given them up.",
                read::row(&self.table, child).expect("a database with a head has a row").name
            )),
        }
    }
}
