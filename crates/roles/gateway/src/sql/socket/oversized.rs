//! Finds out whose statement a message holds that is too large to read.
//!
//! Knex never reconnects, so the statement is refused and the socket stays open. Any other such message closes the
//! socket: a batch may begin a transaction, and the writes that were sent behind it would then commit alone.

use std::io::Cursor;

use serde::Deserialize;
use tidewell_hrana::{RequestKind, from_json};
use tokio_tungstenite::tungstenite::protocol::frame::coding::{Data, OpCode};
use tokio_tungstenite::tungstenite::protocol::frame::{Frame, FrameHeader};

/// Clients put the ids first.
pub const START_BYTES: usize = 256;

/// The start and the length of a text that comes in one frame, from the start of that frame.
pub fn start_of(wire: &[u8]) -> Option<(Frame, u64)> {
    let mut cursor = Cursor::new(wire);
    let (header, length) = FrameHeader::parse(&mut cursor).ok()??;
    let mask = header.mask.filter(|_| header.is_final && header.opcode == OpCode::Data(Data::Text))?;
    let masked = wire[cursor.position() as usize..].iter().take(START_BYTES);
    let text: Vec<u8> = masked.zip(mask.iter().cycle()).map(|(byte, mask)| byte ^ mask).collect();
    Some((Frame::message(text, header.opcode, false), length))
}

/// The ids of the request and its stream, if it is an `execute`.
pub fn ids(start: &[u8]) -> Option<(i32, i32)> {
    #[derive(Deserialize)]
    struct Message {
        request_id: i32,
        request: Request,
    }
    #[derive(Deserialize)]
    struct Request {
        #[serde(rename = "type")]
        kind: RequestKind,
        stream_id: i32,
    }
    let mut commas = (0..start.len()).filter(|at| start[*at] == b',');
    let Message { request_id, request } =
        commas.find_map(|at| from_json(&[&start[..at], b"}}"].concat()).ok())?;
    (request.kind == RequestKind::Execute).then_some((request_id, request.stream_id))
}
