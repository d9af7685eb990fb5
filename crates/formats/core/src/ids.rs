//! One type for each kind of number, so that a term can't stand in for a position.

use std::fmt;
use std::str::FromStr;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::time::{SystemTime, UNIX_EPOCH};

use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

macro_rules! counter {
    ($(#[$doc:meta])* $name:ident($int:ty)) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(pub $int);

        impl $name {
            #[must_use]
            pub fn next(self) -> Self {
                Self(self.0 + 1)
            }

            /// The one before, or zero.
            #[must_use]
            pub fn previous(self) -> Self {
                Self(self.0.saturating_sub(1))
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(f)
            }
        }
    };
}

macro_rules! random_id {
    ($(#[$doc:meta])* $name:ident($int:ty)) => {
        $(#[$doc])*
        #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(#[serde(with = "postcard::fixint::le")] pub $int);

        impl $name {
            /// Draws from the thread's generator. State machines use the one that they were handed instead.
            pub fn random() -> Self {
                Self(rand::random())
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(f, "{:01$x}", self.0, size_of::<$int>() * 2)
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                fmt::Display::fmt(self, f)
            }
        }

        impl FromStr for $name {
            type Err = std::num::ParseIntError;

            fn from_str(hex: &str) -> Result<Self, Self::Err> {
                <$int>::from_str_radix(hex, 16).map(Self)
            }
        }
    };
}

counter! {
    /// How many write transactions a database has committed.
    Position(u64)
}
counter! {
    /// Rises with each wake, take-over and deletion. A term has at most one writer.
    Term(u64)
}
counter! {
    /// Rises each time that a database is assigned a page server.
    Generation(u64)
}
counter! {
    /// A page's number. The first is 1.
    PageNo(u32)
}
counter! {
    /// Milliseconds since 1970. No promise depends on one.
    Timestamp(u64)
}

random_id! {
    /// Names a cluster, through every rebuild of its catalog and every move of its objects.
    ClusterId(u128)
}
random_id! {
    /// Names a database for ever: a later database of the same name has another id.
    DatabaseId(u128)
}
random_id! {
    /// Names one write-once stretch of a database's log.
    SegmentId(u128)
}
random_id! {
    /// Names a pin, which holds history or uploads against deletion.
    PinId(u128)
}
random_id! {
    /// A log node's permit to append to a segment. It dies with the node's process.
    Handle(u64)
}
random_id! {
    /// Drawn when a node first uses an empty data folder.
    DiskId(u64)
}
random_id! {
    /// Drawn at each start of a node's process.
    Incarnation(u64)
}

/// Where a database's id has its time. The bits on both sides stay random: the first spread its keys, and the last place it.
const TIME_SHIFT: u32 = 64;
const TIME_MASK: u64 = (1 << 44) - 1;

impl DatabaseId {
    /// The id for a database whose creation begins at this time.
    pub fn drawn_at(time: Timestamp) -> Self {
        let rest = Self::random().0 & !(u128::from(TIME_MASK) << TIME_SHIFT);
        Self(rest | u128::from(time.0 & TIME_MASK) << TIME_SHIFT)
    }

    /// When its creation began. An id that is all random, as a34308e drew them, gives any time in 550 years.
    pub fn time(self) -> Timestamp {
        Timestamp((self.0 >> TIME_SHIFT) as u64 & TIME_MASK)
    }
}

/// What the id of an upload that has no pin starts with. Its position follows in 48 bits, and the rest is random.
const UNPINNED_MARK: u128 = 0x756e_7069;

impl PinId {
    /// For a large transaction. The id itself says how long its objects are needed.
    pub fn for_upload_at(position: Position) -> Self {
        Self(UNPINNED_MARK << 96 | u128::from(position.0) << 48 | Self::random().0 >> 80)
    }

    pub fn position(self) -> Option<Position> {
        (self.0 >> 96 == UNPINNED_MARK).then_some(Position((self.0 >> 48) as u64 % (1 << 48)))
    }
}

/// The cluster's time when this machine booted. Zero in a process that is no node.
static BOOTED_AT_US: AtomicI64 = AtomicI64::new(0);

fn since_boot_us() -> i64 {
    let time = nix::time::ClockId::CLOCK_BOOTTIME.now().expect("Linux has this clock");
    std::time::Duration::from(time).as_micros() as i64
}

impl Timestamp {
    /// The largest step that the cluster's time takes at once. Drift can't explain a larger one.
    pub const STEP_MS_MAX: u64 = 60_000;

    /// The cluster's time. On a node it runs on from the boot, so a step of the wall clock doesn't move it.
    pub fn now() -> Self {
        match BOOTED_AT_US.load(Relaxed) {
            0 => Self::on_this_machine(),
            booted_at_us => Self::if_booted_at(booted_at_us),
        }
    }

    pub fn if_booted_at(us: i64) -> Self {
        Self(((us + since_boot_us()) / 1000).max(0) as u64)
    }

    /// When this machine booted, by its wall clock as that now stands.
    pub fn booted_at_us() -> i64 {
        SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |since| since.as_micros() as i64)
            - since_boot_us()
    }

    /// Sets the process's clock, and gives the setting before.
    pub fn set_booted_at(us: i64) -> i64 {
        BOOTED_AT_US.swap(us, Relaxed)
    }

    pub fn on_this_machine() -> Self {
        Self(SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |since| since.as_millis() as u64))
    }
}

/// A node's name, unique in its cluster and kept across restarts. One of up to 23 bytes is held inline.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NodeName(SmolStr);

impl NodeName {
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl From<&str> for NodeName {
    fn from(name: &str) -> Self {
        Self(name.into())
    }
}

impl fmt::Display for NodeName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&self.0)
    }
}

impl fmt::Debug for NodeName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&self.0)
    }
}

/// A database's page size, fixed for its life: a power of two from 512 to 65,536.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "u32")]
pub struct PageSize(u32);

impl PageSize {
    pub const DEFAULT: Self = Self(4096);

    pub fn bytes(self) -> usize {
        self.0 as usize
    }
}

impl TryFrom<u32> for PageSize {
    type Error = &'static str;

    fn try_from(bytes: u32) -> Result<Self, Self::Error> {
        if bytes.is_power_of_two() && (512..=65_536).contains(&bytes) {
            Ok(Self(bytes))
        } else {
            Err("a page size is a power of two from 512 to 65536")
        }
    }
}
