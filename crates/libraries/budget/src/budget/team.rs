//! What one team's databases hold of a process between them.
//!
//! Of memory, stacks and disk, a team may hold as much as remains free. So it leaves at least half to the others, however
//! many databases it has. Only one database alone may take more of the disk, as for a `VACUUM`.

use std::sync::LazyLock;

use tidewell_core::TeamId;
use tidewell_shares::{Share, Shares};

use crate::config::Config;

/// Each stack is two of the 65,530 mappings that Linux allows a process. Without one to spare, no thread can start.
const STACKS_MAX: usize = 16_384;
/// For work that others are waiting for.
const STACKS_RESERVED: usize = 8192;

static MEMORY: LazyLock<Shares> = LazyLock::new(Shares::default);
static STACKS: LazyLock<Shares> = LazyLock::new(Shares::default);

/// The memory that SQLite holds for all of the process's databases.
pub fn process_memory_bytes() -> u64 {
    MEMORY.held() as u64
}

/// What a host shares out, beside the process's memory and stacks.
pub struct Teams {
    spill: Shares,
    heavy_seats: Shares,
}

#[derive(Clone)]
pub struct Team {
    pub memory: Share,
    pub spill: Share,
    stacks: Share,
    /// Heavy work runs on threads of its own, where only the kernel shares out the cores.
    pub heavy_seats: Share,
}

/// The right to one stack, until it is dropped.
pub struct StackLeave<'a>(&'a Share);

impl Teams {
    pub fn new(config: &Config) -> Self {
        Self { spill: Shares::default(), heavy_seats: Shares::new(usize::MAX, config.threads_max.get()) }
    }

    /// A database that has no team is one by itself.
    pub fn get(&self, team: Option<&str>) -> Team {
        let [memory, spill, stacks, heavy_seats] = [&MEMORY, &self.spill, &STACKS, &self.heavy_seats]
            .map(|shares: &Shares| team.map_or_else(|| shares.apart(), |team| shares.of(TeamId::of(team))));
        Team { memory, spill, stacks, heavy_seats }
    }
}

impl Team {
    pub fn has_room_for_a_stack(&self, is_awaited: bool) -> bool {
        if is_awaited {
            self.stacks.held_by_all() < STACKS_MAX + STACKS_RESERVED
        } else {
            self.stacks.is_modest(STACKS_MAX)
        }
    }

    pub fn count_stack(&self) -> StackLeave<'_> {
        self.stacks.add(1);
        StackLeave(&self.stacks)
    }
}

impl Drop for StackLeave<'_> {
    fn drop(&mut self) {
        self.0.add(-1);
    }
}
