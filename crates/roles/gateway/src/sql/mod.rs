//! The libSQL protocol (Hrana), in all its variants.
//!
//! Computes speak only two of them: the JSON pipeline and the JSON cursor. Those pass through unparsed (`forward`).
//! The others are translated into those two, so a stream's rules are written once.

mod address;
mod caller;
mod departures;
mod django;
mod dump;
mod dump_text;
mod first_api;
mod first_push;
mod forward;
mod hang_ups;
mod http;
mod large_push;
mod mark;
mod outline;
mod own;
mod plain_rows;
mod protobuf;
mod python;
mod slow;
mod socket;
mod spare;
mod stranded;
mod translate;

pub use address::Address;
pub use departures::Departures;
pub use forward::trivial_query;
pub use http::{MIN_POSITION, POSITION, admit, answer, identified, pass_through, relay, respond, streamed};
pub use own::OwnClient;
pub use plain_rows::PlainRows;
pub use slow::TRACES_AT_ONCE;
pub use translate::{failure_of_read, no_room_for_read};
