//! The messages that roles exchange, and the catalog's rows, which many of them carry.
//!
//! A message is a [`Call`], which gets one reply, or a [`Notice`], which gets none. The transport frames each
//! with a checksum. A method number's high byte names the role that serves it. [`version`] says how they may change.

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::callers::Callers;

pub mod activity;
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
pub mod links;
pub mod log;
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

/// Anything that can travel between nodes.
pub trait Message: Serialize + DeserializeOwned + Send + 'static {}
impl<T: Serialize + DeserializeOwned + Send + 'static> Message for T {}

/// A request with one reply. Calls on one connection may be handled and answered in any order.
pub trait Call: Message {
    const METHOD: u16;
    /// The roles whose job needs it. The receiver refuses it from any other.
    const CALLERS: Callers;
    type Reply: Message;

    /// Those of the [callers](Self::CALLERS) that may send this very message.
    fn callers(&self) -> Callers {
        Self::CALLERS
    }
}

/// A one-way message, lost if its connection breaks.
pub trait Notice: Message {
    const METHOD: u16;
    /// The roles whose job needs it. The receiver refuses it from any other.
    const CALLERS: Callers;

    /// Those of the [callers](Self::CALLERS) that may send this very message.
    fn callers(&self) -> Callers {
        Self::CALLERS
    }

    /// Notices with the same flow arrive in the order sent. Others may overtake a large one.
    fn flow(&self) -> u64 {
        0
    }
}

/// Each line ends with the roles that may make the call, or `any`. `by` names a function that narrows them for one request.
macro_rules! calls {
    ($($method:literal: $request:ty => $reply:ty, from $callers:tt $(by $narrow:path)?;)*) => {$(
        impl $crate::Call for $request {
            const METHOD: u16 = $method;
            const CALLERS: $crate::callers::Callers = $crate::callers::callers!($callers);
            type Reply = $reply;
            $(fn callers(&self) -> $crate::callers::Callers {
                $narrow(self)
            })?
        }
    )*};
}
pub(crate) use calls;

/// Asks any node whether its process answers.
#[derive(Clone, Debug, Serialize, serde::Deserialize)]
pub struct Ping;

calls! {
    0x0001: Ping => tidewell_core::Incarnation, from any;
}
