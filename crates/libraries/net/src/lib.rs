//! Multiplexed, authenticated connections between nodes.
//!
//! A process has one [`Network`], which keeps one [`Link`] to each node that it talks to. A message for a node
//! reaches that node or fails, whoever has its address. Links are symmetric:
//! either end can send calls and notices, and the process's one [`Router`] handles whatever arrives. It refuses
//! a message from a role that is not among that message's callers.
//!
//! Sending never waits. A message is queued, and one task writes out every link that has something queued, so
//! messages for many databases share a system call. A large message goes in pieces, which small ones overtake.
//! On links to and from the catalog's members, messages may also wait for company.
//!
//! Nothing here retries or times out a call: only the caller knows whether that is safe. But a link whose connection
//! falls silent goes round the cut, through a third node that its [`Atlas`] names.

mod frame;
mod handshake;
mod keys;
mod link;
mod network;
mod outbox;
mod path;
mod rope;
mod router;
mod stream;

pub use handshake::Identity;
pub use keys::{Accepted, Keys};
pub use link::{CallError, Link, Traffic};
pub use network::Network;
pub use path::Atlas;
pub use router::{Replies, Router};
