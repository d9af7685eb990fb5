//! Each role's driver. It does for the state machines what the real role does, and decides as little as it can.

mod catalog;
mod cell;
mod compute;
mod log;
mod pages;
mod primary;

pub use catalog::CatalogHost;
pub use compute::ComputeHost;
pub use log::LogHost;
pub use pages::PageHost;

use crate::basics::NodeId;
use crate::env::Io;
use crate::message::Message;

pub trait Host {
    /// A new process starts, with nothing in memory.
    fn start(&mut self, io: &mut Io<'_>);

    fn handle(&mut self, io: &mut Io<'_>, from: NodeId, message: Message);
}
