//! The protobuf encoding, from a server's side: requests are decoded and responses encoded.
//!
//! `requests` and `responses` declare the messages, and convert them to and from the types that JSON uses.

mod requests;
mod responses;
#[cfg(test)]
mod tests;

use prost::encoding::{DecodeContext, WireType, decode_key, decode_varint, skip_field};
use prost::{Message, Oneof};

use crate::{
    ClientMessage, CursorEntry, CursorRequest, CursorResponse, PipelineRequest, PipelineResponse,
    ServerMessage,
};

/// A part can take two bytes to send and over a hundred to hold, so a limit on bytes isn't enough.
const PARTS_MAX: usize = 1_000_000;
/// The decoder's own limit.
const DEPTH_MAX: usize = 100;

/// The fields of a message, by number, that can hold any number of parts.
struct Shape(&'static [(u32, &'static Shape)]);

static CONDITION: Shape = Shape(&[(3, &CONDITION), (4, &CONDITIONS), (5, &CONDITIONS)]);
static CONDITIONS: Shape = Shape(&[(1, &CONDITION)]);
static STMT: Shape = Shape(&[]);
static BATCH: Shape = Shape(&[(1, &Shape(&[(1, &CONDITION), (2, &STMT)]))]);
static PIPELINE: Shape = Shape(&[(2, &Shape(&[(2, &Shape(&[(1, &STMT)])), (3, &Shape(&[(1, &BATCH)]))]))]);
static CURSOR: Shape = Shape(&[(2, &BATCH)]);
static SOCKET_REQUEST: Shape =
    Shape(&[(4, &Shape(&[(2, &STMT)])), (5, &Shape(&[(2, &BATCH)])), (6, &Shape(&[(3, &BATCH)]))]);
static CLIENT_MESSAGE: Shape = Shape(&[(2, &SOCKET_REQUEST)]);

/// Why a message can't be read.
pub type Malformed = String;

pub fn decode_pipeline(bytes: &[u8]) -> Result<PipelineRequest, Malformed> {
    decode::<requests::Pipeline>(bytes, &PIPELINE)?.read()
}

pub fn decode_cursor(bytes: &[u8]) -> Result<CursorRequest, Malformed> {
    decode::<requests::Cursor>(bytes, &CURSOR)?.read()
}

pub fn decode_client_message(bytes: &[u8]) -> Result<ClientMessage, Malformed> {
    decode::<requests::ClientMessage>(bytes, &CLIENT_MESSAGE)?.read()
}

/// The baton of a pipeline or cursor that is malformed or cut short, if it comes first.
pub fn leading_baton(mut start: &[u8]) -> Option<&str> {
    decode_key(&mut start).ok().filter(|key| *key == (1, WireType::LengthDelimited))?;
    let length = decode_varint(&mut start).ok()?;
    str::from_utf8(start.get(..length as usize)?).ok()
}

pub fn encode_pipeline(response: PipelineResponse) -> Vec<u8> {
    responses::Pipeline::from(response).encode_to_vec()
}

/// A cursor's messages each follow their length.
pub fn encode_cursor_start(CursorResponse { baton, base_url }: CursorResponse) -> Vec<u8> {
    responses::Pipeline { baton, base_url, results: Vec::new() }.encode_length_delimited_to_vec()
}

pub fn append_cursor_entry(entry: CursorEntry, out: &mut Vec<u8>) {
    responses::CursorEntry::from(entry).encode_length_delimited(out).expect("a vector can grow");
}

pub fn encode_server_message(message: ServerMessage) -> Vec<u8> {
    responses::ServerMessage::from(message).encode_to_vec()
}

/// How many parts a message would be decoded to, unless that is too many.
pub fn pipeline_parts(bytes: &[u8]) -> Result<usize, Malformed> {
    parts(bytes, &PIPELINE)
}

pub fn cursor_parts(bytes: &[u8]) -> Result<usize, Malformed> {
    parts(bytes, &CURSOR)
}

pub fn client_message_parts(bytes: &[u8]) -> Result<usize, Malformed> {
    parts(bytes, &CLIENT_MESSAGE)
}

fn parts(bytes: &[u8], shape: &Shape) -> Result<usize, Malformed> {
    let parts = Some(count_parts(bytes, shape, DEPTH_MAX)).filter(|parts| *parts <= PARTS_MAX);
    parts.ok_or_else(|| format!("it has more than {PARTS_MAX} statements, values and other parts"))
}

fn decode<M: Message + Default>(bytes: &[u8], shape: &Shape) -> Result<M, Malformed> {
    if bytes.len() / 2 > PARTS_MAX {
        parts(bytes, shape)?;
    }
    M::decode(bytes).map_err(|error| error.to_string())
}

/// The length-delimited fields of a message, and of those within it that its shape names. Texts and blobs are one each.
fn count_parts(mut bytes: &[u8], shape: &Shape, depth_left: usize) -> usize {
    let mut parts = 0;
    while let Ok((tag, kind)) = decode_key(&mut bytes) {
        if kind == WireType::LengthDelimited {
            let length = decode_varint(&mut bytes).ok();
            let Some(part) = length.and_then(|length| bytes.split_off(..length as usize)) else { break };
            let inner = shape.0.iter().find(|(number, _)| *number == tag).zip(depth_left.checked_sub(1));
            parts += 1 + inner.map_or(0, |((_, shape), depth)| count_parts(part, shape, depth));
        } else if skip_field(kind, tag, &mut bytes, DecodeContext::default()).is_err() {
            break;
        }
    }
    parts
}

#[derive(Clone, PartialEq, Message)]
struct Value {
    #[prost(oneof = "ValueKind", tags = "1, 2, 3, 4, 5")]
    kind: Option<ValueKind>,
}

#[derive(Clone, PartialEq, Oneof)]
enum ValueKind {
    #[prost(message, tag = 1)]
    Null(()),
    #[prost(sint64, tag = 2)]
    Integer(i64),
    #[prost(double, tag = 3)]
    Float(f64),
    #[prost(string, tag = 4)]
    Text(String),
    #[prost(bytes, tag = 5)]
    Blob(Vec<u8>),
}
