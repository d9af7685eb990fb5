//! The log role: `tidewell-log-state` between sockets and files.
//!
//! A connection's reader applies requests to the state machine under one lock. Everything queued is then written
//! with one synchronous call, by the same thread if the batch is small and the disk quick, and otherwise by a thread
//! of its own. The writer sends the acknowledgements. Reads from disk, polls of the catalog and rewriting run beside.

mod copy;
mod disk;
mod inventory;
mod metrics;
mod notes;
mod roster;
mod scrub;
mod server;
mod stamp_file;
mod stamps;
mod upkeep;

use std::sync::Arc;

use anyhow::Context;
use tidewell_core::Timestamp;
use tidewell_log_state::frame::{self, Frame};
use tidewell_log_state::{Config, LogNode, Stamps};
use tidewell_net::{Link, Router};
use tidewell_node::{Node, NodeArgs};
use tidewell_wire::fleet::Role;
use tidewell_wire::log::{CopySegment, FromLog, Request, ToLog, Trim};
use tidewell_wire::roster::ReadRoster;

use crate::copy::Copier;
use crate::disk::Folder;
use crate::inventory::Inventory;
use crate::notes::Notes;
use crate::roster::RosterFile;
use crate::server::Server;
use crate::stamp_file::Found;
use crate::stamps::Stamper;

const SHORT_SEGMENTS_QUEUED_MAX: usize = 4096;

#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// The most that the data folder may take on disk, in MiB
    #[arg(long, value_name = "MB", default_value_t = 2048)]
    #[arg(value_parser = clap::value_parser!(u64).range(Config::DISK_LIMIT_BYTES_MIN >> 20..1 << 30))]
    pub log_disk_limit_mb: u64,
}

/// Runs a log node until its process ends.
pub async fn run(args: NodeArgs, options: Options) -> anyhow::Result<()> {
    let node = Node::start(args, Role::Log).await?;
    let folder = Folder::new(&node.args.data_dir);
    folder.require_fit()?;
    let config = Config::for_disk_limit(options.log_disk_limit_mb << 20);
    let notes =
        Notes::open(&node.args.data_dir, options.log_disk_limit_mb << 20).context("can't read the notes")?;
    notes.start(&node).await;
    let mut found = Found::read(&node.args.data_dir).context("can't read the disk's stamp")?;
    let mut state = LogNode::new(
        config,
        Stamps::unjudged(node.info.disk, Timestamp(0)),
        node.info.incarnation,
        rand::random(),
    );
    recover(&folder, &mut state, &mut found).with_context(|| format!("can't recover the log in {folder}"))?;
    let stamp_file = found.open();
    let (stamper, stamps) = Stamper::open(&node, stamp_file.stamp());
    state.stamps = stamps;

    let (short, to_mend) = tokio::sync::mpsc::channel(SHORT_SEGMENTS_QUEUED_MAX);
    let server = Server::start(node.clone(), folder, state, notes, stamp_file, short)?;
    let copier = Arc::new(Copier::new(server.clone()));
    tokio::spawn(copier.clone().mend(to_mend));
    let (requests, trims, reads, replies) = (server.clone(), server.clone(), server.clone(), copier.clone());
    let inventory = Inventory::new(server.clone(), copier.clone());
    let roster = RosterFile::start(node.clone()).await.context("can't read the roster")?;
    let listed = roster.clone();
    node.serve(
        inventory
            .routes(Router::new())
            .notice(move |message: ToLog, link| {
                if let Request::Append { .. } | Request::Confirm { .. } = message.request {
                    link.executor().note_request(message.tag);
                }
                requests.apply(|state, now| state.request(now, link, message))
            })
            .notice(move |Trim(uploads), _| {
                let trims = trims.clone();
                tokio::spawn(async move {
                    trims
                        .note_uploads(uploads.iter().map(|&(id, new)| (id, new, new.lineage)).collect())
                        .await;
                    trims.update(|state, now| {
                        uploads
                            .into_iter()
                            .for_each(|(database, uploaded)| state.trim(now, database, uploaded))
                    })
                });
            })
            .call(move |ReadRoster| std::future::ready(listed.roster()))
            .after_read(move |_| reads.start_batch())
            .notice(move |reply: FromLog, _| replies.hear(reply))
            .call(move |request: CopySegment| copier.clone().copy(request)),
    )?;
    // Beside the rest, since a catalog that has restarted or is being rebuilt asks this node before it answers.
    tokio::spawn(stamper.run(server.clone()));
    tokio::spawn(upkeep::rewrite(server.clone()));
    tokio::spawn(scrub::run(server.clone()));
    tokio::spawn(scrub::outlast_nameless_damage(server.clone()));
    metrics::report(server, roster).await
}

fn recover(folder: &Folder, state: &mut LogNode<Link>, stamp: &mut Found) -> anyhow::Result<()> {
    for file in folder.list()? {
        let bytes = folder.sync_and_read(file).with_context(|| file.to_string())?;
        let scan = frame::scan(&bytes, file.salt).with_context(|| file.to_string())?;
        if scan.skipped > 0 {
            tracing::warn!(%file, stretches = scan.skipped, "skipped damaged or torn frames");
        }
        for Frame { database, position, .. } in &scan.unreadable {
            tracing::warn!(%file, %database, %position, "a record is damaged or torn");
        }
        stamp.compare(file, &scan);
        state.recover(file, bytes.len() as u64, &scan);
    }
    let stats = state.stats();
    tracing::info!(segments = stats.segments, bytes = stats.live_bytes, "recovered the log");
    Ok(())
}
