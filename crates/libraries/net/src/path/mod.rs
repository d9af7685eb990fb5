//! The way that a link's bytes take, which can change while the link lives.
//!
//! Two nodes that can't reach each other can nearly always both reach a third. So when a link's connection falls silent,
//! its dialer opens another through a *go-between*, and the link moves there. No byte is lost, repeated or reordered, so
//! this is safe for every message, a commit too, and nothing above the link takes part.
//!
//! A [`stream`](crate::stream) keeps the bytes across connections, `watch` decides when to move, and `connect` opens the connections,
//! within a `budget`.

mod budget;
mod connect;
mod watch;

pub use connect::Atlas;
pub(crate) use connect::{Bearings, Connector, Opened};
