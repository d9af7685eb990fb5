//! The two kinds of message, and the macro that declares calls.

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::callers::Callers;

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
