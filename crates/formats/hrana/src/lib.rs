//! The libSQL (Hrana) protocol's types and encodings.
//!
//! Every type reads and writes the JSON that the published clients use. Read whole bodies with [`from_json`],
//! which also takes what JavaScript makes of a string cut in mid-character.
//!
//! Serde reads an internally tagged enum by buffering it first. To avoid that, each such enum is read as a flat
//! struct of optional fields and then converted.

mod batch;
mod compact;
mod cursor;
mod dialect;
mod error;
mod json;
mod parts;
mod pipeline;
pub mod protobuf;
pub mod push;
mod socket;
mod standing;
mod stmt;
mod value;

pub use batch::{Batch, BatchResult, Condition, ConditionKind, Step};
pub use compact::{Compact, WriteCompact, as_socket_message, write_entry};
pub use cursor::{CursorEntry, CursorRequest, CursorResponse};
pub use dialect::{Dialect, Form, Manner, Mark, NoUrl};
pub use error::{Error, code};
pub use json::{baton_of, from_json, needs_escapes, to_json, unicode_line_breaks, write_json_line};
pub use parts::{PART_BYTES, json_parts};
pub use pipeline::{
    PipelineRequest, PipelineResponse, RequestKind, StreamRequest, StreamResponse, StreamResult,
    is_script_in_a_batch,
};
pub use socket::{ClientMessage, ServerMessage, SocketRequest, SocketResponse};
pub use standing::{Event, Remains, Ruling, Standing, StreamState, Verb, refuse_to_close};
pub use stmt::{Col, DescribeParam, DescribeResult, NamedArg, Stmt, StmtResult};
pub use value::Value;
