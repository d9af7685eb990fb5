//! The messages that roles exchange, and the catalog's rows, which many of them carry.
//!
//! A message is a [`Call`], which gets one reply, or a [`Notice`], which gets none. The transport frames each
//! with a checksum. A method number's high byte names the role that serves it. [`version`] says how they may change.

use serde::Serialize;

pub(crate) use crate::message::calls;
pub use crate::message::{Call, Message, Notice};

pub mod activity;
mod allowance;
mod answer;
pub mod audit;
pub mod awaited;
pub mod balance;
pub mod baton;
pub mod budget;
pub mod callers;
pub mod catalog;
pub mod changes;
pub mod compute;
pub mod crashes;
pub mod fleet;
pub mod guard;
pub mod homes;
pub mod hours;
pub mod keyring;
mod leaps;
pub mod links;
pub mod log;
mod message;
pub mod migrations;
pub mod names;
pub mod notes;
pub mod page;
pub mod rebuild;
pub mod ring;
pub mod roster;
pub mod row;
pub mod signed;
pub mod standstill;
pub mod stops;
pub mod sync;
pub mod team;
pub mod trash;
pub mod version;

/// Asks any node whether its process answers.
#[derive(Clone, Debug, Serialize, serde::Deserialize)]
pub struct Ping;

calls! {
    0x0001: Ping => tidewell_core::Incarnation, from any;
}
