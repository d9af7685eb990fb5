//! The libSQL protocol (Hrana), in all its variants.
//!
//! Computes speak only two of them: the JSON pipeline and the JSON cursor. Those pass through unparsed (`forward`).
//! The others are translated into those two, so a stream's rules are written once.

pub mod address;
mod caller;
pub mod copies;
mod departures;
mod django;
mod dump;
mod dump_text;
mod first_api;
mod first_push;
mod forward;
mod hang_ups;
pub mod http;
mod large_push;
mod mark;
mod outline;
mod own;
mod plain_rows;
mod protobuf;
mod python;
mod slow;
pub mod socket;
mod spare;
mod stranded;
mod translate;

pub use address::Address;

pub use http::{MIN_POSITION, POSITION, admit, identified, pass_through, relay, respond, streamed};
pub use own::OwnClient;
pub use plain_rows::PlainRows;

pub use translate::{failure_of_read, no_room_for_read};
