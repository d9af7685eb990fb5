//! The node's answers to a catalog that has restarted, or is being rebuilt.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use tidewell_core::{Body, PageChange, PageSize, Position, Record};
use tidewell_net::Router;
use tidewell_wire::notes::{AddNotes, Fact, Note};
use tidewell_wire::rebuild::{
    HeldSegment, ListWritten, Need, ReadDiskStamp, SealAll, Sealed, Stamp, Written,
};

use crate::copy::Copier;
use crate::server::Server;

const SEGMENTS_IN_FLIGHT: usize = 16;

pub struct Inventory {
    server: Arc<Server>,
    copier: Arc<Copier>,
}

impl Inventory {
    pub fn new(server: Arc<Server>, copier: Arc<Copier>) -> Arc<Self> {
        Arc::new(Self { server, copier })
    }

    pub fn routes(self: &Arc<Self>, router: Router) -> Router {
        let (sealed, listed, server) = (self.clone(), self.clone(), self.server.clone());
        let stamped = server.clone();
        router
            .call(move |ReadDiskStamp| std::future::ready(stamped.apply(|state, _| state.stamps.synced())))
            .call(move |AddNotes(notes)| {
                let heard = notes.iter().filter(|note| note.progress != Note::UNSAVED);
                heard.for_each(|note| server.node.witness.recall(note.progress));
                server.notes.clone().take(server.node.clone(), notes)
            })
            .call(move |SealAll| sealed.clone().seal_all())
            .call(move |request: ListWritten| listed.clone().written(request))
    }

    async fn written(self: Arc<Self>, ListWritten { seal, stamp }: ListWritten) -> Written {
        let mut segments = self.server.update(|state, _| state.seal_some(&seal));
        for segment in segments.iter_mut().filter(|segment| stamp.contains(&segment.id)) {
            if let Ok(stamped) = self.stamp(segment.clone()).await {
                *segment = stamped;
            }
        }
        let uploads = self.server.notes.list().into_iter().filter_map(|note| match note.fact {
            Fact::Uploaded(database, uploaded) if note.progress == Note::UNSAVED => {
                Some((database, uploaded))
            }
            _ => None,
        });
        Written { node: self.server.node.present_info(), segments, uploads: uploads.collect() }
    }

    async fn seal_all(self: Arc<Self>) -> Result<Sealed, String> {
        let segments = self.server.update(|state, _| state.seal_all());
        self.server.durable().await;
        let stamped = stream::iter(segments).map(|segment| self.stamp(segment));
        let segments = stamped.buffer_unordered(SEGMENTS_IN_FLIGHT).try_collect().await?;
        Ok(Sealed {
            node: self.server.node.present_info(),
            stamp: self.server.apply(|state, _| state.stamps.synced()),
            segments,
            has_nameless_damage: self.server.apply(|state, _| state.has_nameless_damage()),
            notes: self.server.notes.list(),
        })
    }

    /// Reads every record. Fails if one has been trimmed or found damaged since it was listed. The next list then lacks it.
    async fn stamp(&self, mut segment: HeldSegment) -> Result<HeldSegment, String> {
        // By its address, since it may have had no list of the fleet yet.
        let itself = self.server.node.network.link_to(&self.server.node.info);
        for range in &segment.held {
            let (mut next, mut passed_over, mut term) = (*range.start(), None, None);
            while next <= *range.end() {
                let records = self.copier.fetch(itself.clone(), segment.id, next, *range.end()).await;
                if records.is_empty() {
                    return Err(format!("position {next} of database {} can't be read", segment.database));
                }
                for bytes in records {
                    let record = Record::decode(&bytes, segment.database, next);
                    let stamp = stamp_of(record.map_err(|error| error.to_string())?);
                    let begins_term = term.replace(stamp.term) != Some(stamp.term);
                    if begins_term || stamp.need.is_some() || next >= segment.commit.min(*range.end()) {
                        segment.stamps.extend(passed_over.take().filter(|_| stamp.need.is_some()));
                        segment.stamps.push(stamp);
                    } else {
                        passed_over = Some(stamp);
                    }
                    next = next.next();
                }
            }
        }
        Ok(segment)
    }
}

fn stamp_of(Record { position, term, timestamp, page_count, body, .. }: Record) -> Stamp {
    let need = match body {
        Body::Pages(changes) if position == Position(1) && !make_every_page(&changes, page_count) => {
            Some(Need::FirstHead)
        }
        Body::Pages(_) => None,
        Body::Stored { pin, .. } => Some(Need::Upload(pin)),
        Body::Restore { target, .. } => Some(Need::History(target)),
    };
    Stamp { position, term, timestamp, page_count, need }
}

/// As the first changes of a database that was created empty do.
fn make_every_page(changes: &[PageChange], page_count: u32) -> bool {
    let needs_no_page =
        |change: &PageChange| matches!(change.apply(PageSize::DEFAULT.bytes(), |_| None), Ok(Some(_)));
    changes.len() == page_count as usize && changes.iter().all(needs_no_page)
}
