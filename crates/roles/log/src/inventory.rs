//! The node's answer to a catalog that is being rebuilt.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use tidewell_core::{Position, Record};
use tidewell_wire::fleet::NodeInfo;
use tidewell_wire::rebuild::{HeldSegment, Stamp};

use crate::copy::Copier;
use crate::server::Server;

const SEGMENTS_IN_FLIGHT: usize = 16;

pub async fn seal_all(
    server: Arc<Server>,
    copier: Arc<Copier>,
) -> Result<(NodeInfo, Vec<HeldSegment>), String> {
    let segments = server.update(|state, _| state.seal_all());
    server.durable().await;
    let stamped = stream::iter(segments).map(|segment| stamp(&server, &copier, segment));
    Ok((server.node.info.clone(), stamped.buffer_unordered(SEGMENTS_IN_FLIGHT).try_collect().await?))
}

/// Fails if a record has been trimmed or found damaged since it was listed. The next list then lacks it.
async fn stamp(server: &Server, copier: &Copier, mut segment: HeldSegment) -> Result<HeldSegment, String> {
    // By its address, since it may have had no list of the fleet yet.
    let itself = server.node.network.link(&server.node.info.address);
    for range in &segment.held {
        let mut next = segment.commit.clamp(*range.start(), *range.end());
        while next <= *range.end() {
            let records = copier.fetch(itself.clone(), segment.id, next, *range.end()).await;
            if records.is_empty() {
                return Err(format!("position {next} of database {} can't be read", segment.database));
            }
            for bytes in records {
                let Record { position, term, timestamp, page_count, .. } =
                    Record::decode(&bytes, segment.database, next).map_err(|error| error.to_string())?;
                segment.stamps.push(Stamp { position, term, timestamp, page_count });
                next = Position::next(position);
            }
        }
    }
    Ok(segment)
}
