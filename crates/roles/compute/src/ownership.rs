//! A database's stay on this compute, from the first request for it until it is no longer listed.
//!
//! ```text
//! Starting ──▶ Open ──▶ Closing ──▶ Leaving ──▶ Gone
//!    │          │  └──────────────────▲          ▲
//!    ▼          ▼                                │
//!  Failed      Lost ─────────────────────────────┘     (Closing can be lost too)
//! ```
//!
//! An open one can be `Paused` and resumed. Otherwise it never goes back: a database that returns has another ownership.

use parking_lot::Mutex;
use tidewell_wire::compute::ComputeError;
use tokio::sync::Notify;

#[derive(Clone, Debug, PartialEq)]
pub enum Phase {
    /// Requests wait. A start that has been superseded runs to its end, and is then lost.
    Starting {
        is_superseded: bool,
    },
    Failed(ComputeError),
    /// Until a client has asked for it, it is here only because its last owner died.
    Open {
        is_wanted: bool,
    },
    /// New requests wait, and those that continue a transaction go on. It will close if that leaves it idle.
    Paused,
    /// It has been asked to suspend, and admits only requests that continue a transaction.
    Closing,
    /// It serves nothing more, and is taking itself out of the row.
    Leaving,
    /// It serves nothing more, because the row or the log names another.
    Lost,
    Gone {
        was_suspended: bool,
    },
}

#[derive(Clone, Debug)]
pub enum Event {
    Started,
    StartFailed(ComputeError),
    Requested,
    PauseAsked,
    Resumed,
    SuspendAsked,
    /// It has been idle for long enough, or its last requests have had their time.
    Drained,
    Superseded,
    Unlisted {
        was_suspended: bool,
    },
}

impl Phase {
    /// Gives `None` for an event that changes nothing.
    fn after(&self, event: Event) -> Option<Self> {
        Some(match (self, event) {
            (Self::Starting { is_superseded: false }, Event::Started) => Self::Open { is_wanted: false },
            (Self::Starting { is_superseded: false }, Event::Superseded) => {
                Self::Starting { is_superseded: true }
            }
            (Self::Starting { .. }, Event::Started) => Self::Lost,
            (Self::Starting { .. }, Event::StartFailed(failure)) => Self::Failed(failure),
            (Self::Open { is_wanted: false }, Event::Requested) => Self::Open { is_wanted: true },
            (Self::Open { .. }, Event::PauseAsked) => Self::Paused,
            (Self::Paused, Event::Resumed) => Self::Open { is_wanted: true },
            (Self::Open { .. } | Self::Paused, Event::SuspendAsked) => Self::Closing,
            (Self::Open { .. } | Self::Paused | Self::Closing, Event::Drained) => Self::Leaving,
            (Self::Open { .. } | Self::Paused | Self::Closing, Event::Superseded) => Self::Lost,
            (Self::Leaving | Self::Lost, Event::Unlisted { was_suspended }) => Self::Gone { was_suspended },
            (_, Event::PauseAsked | Event::Resumed) => return None,
            (_, Event::Requested | Event::SuspendAsked | Event::Drained | Event::Superseded) => return None,
            (phase, event) => panic!("{event:?} can't happen to a database that is {phase:?}"),
        })
    }

    /// Whether it has stopped for good: no request may enter it, and no record leave.
    pub fn has_ended(&self) -> bool {
        !matches!(
            self,
            Self::Starting { is_superseded: false } | Self::Open { .. } | Self::Paused | Self::Closing
        )
    }

    /// A request that `continues` a held stream may be the one that lets it close.
    fn admits(&self, continues: bool) -> bool {
        matches!((self, continues), (Self::Open { .. }, _) | (Self::Paused | Self::Closing, true))
    }
}

/// Its locks are taken last, and never held across anything else.
pub struct Ownership {
    phase: Mutex<Phase>,
    changed: Notify,
}

impl Ownership {
    pub fn new() -> Self {
        let phase = Mutex::new(Phase::Starting { is_superseded: false });
        Self { phase, changed: Notify::new() }
    }

    /// Gives whether that changed anything.
    pub fn note(&self, event: Event) -> bool {
        let mut phase = self.phase.lock();
        let Some(next) = phase.after(event) else { return false };
        *phase = next;
        drop(phase);
        self.changed.notify_waiters();
        true
    }

    pub fn is(&self, test: impl FnOnce(&Phase) -> bool) -> bool {
        test(&self.phase.lock())
    }

    pub fn admit(&self, continues: bool) -> Result<(), ComputeError> {
        if self.is(|phase| phase.admits(continues)) { Ok(()) } else { Err(ComputeError::NotHere) }
    }

    async fn until<T>(&self, find: impl Fn(&Phase) -> Option<T>) -> T {
        loop {
            let changed = self.changed.notified();
            if let Some(found) = find(&self.phase.lock()) {
                return found;
            }
            changed.await;
        }
    }

    pub async fn started(&self) -> Result<(), ComputeError> {
        let outcome = |phase: &Phase| match phase {
            Phase::Starting { .. } => None,
            Phase::Failed(failure) => Some(Err(failure.clone())),
            _ => Some(Ok(())),
        };
        self.until(outcome).await
    }

    /// Waits out a pause, and gives whether it is open.
    pub async fn is_open_after_pause(&self) -> bool {
        self.until(|phase| (*phase != Phase::Paused).then_some(matches!(phase, Phase::Open { .. }))).await
    }

    pub async fn closing(&self) {
        self.until(|phase| matches!(phase, Phase::Closing).then_some(())).await
    }

    pub async fn ended(&self) {
        self.until(|phase| phase.has_ended().then_some(())).await
    }

    /// Gives whether it was suspended, rather than taken away.
    pub async fn gone(&self) -> bool {
        self.until(
            |phase| if let Phase::Gone { was_suspended } = phase { Some(*was_suspended) } else { None },
        )
        .await
    }
}

#[cfg(test)]
mod tests {
    use super::Event::*;
    use super::*;

    fn after(events: impl IntoIterator<Item = Event>) -> Phase {
        let ownership = Ownership::new();
        events.into_iter().for_each(|event| _ = ownership.note(event));
        ownership.phase.into_inner()
    }

    #[test]
    fn only_a_transaction_enters_one_that_is_closing() {
        let admitted = |phase: Phase| [false, true].map(|continues| phase.admits(continues));
        assert_eq!(admitted(after([])), [false, false]);
        assert_eq!(admitted(after([Started])), [true, true]);
        assert_eq!(admitted(after([Started, SuspendAsked, Requested])), [false, true]);
    }

    #[test]
    fn nothing_reopens_one_that_has_ended() {
        for ended in [
            after([Superseded, Started]),
            after([Started, Drained]),
            after([Started, SuspendAsked, Superseded]),
        ] {
            assert!(ended.has_ended() && !ended.admits(true), "{ended:?}");
            assert!(
                [Requested, SuspendAsked, Drained, Superseded]
                    .into_iter()
                    .all(|event| ended.after(event).is_none())
            );
        }
    }
}
