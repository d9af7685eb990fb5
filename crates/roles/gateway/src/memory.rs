//! The gateway's one budget of memory, and how it is divided. `docs/limits.md` has the same table.
//!
//! SQL's requests and answers have parts to themselves, so that no transfer can crowd them out. Everything else that the gateway
//! does for tenants draws on one more part, through pools whose own limits keep any one kind of work from taking all of it.

use tidewell_shares::Shares;

pub const MB_BY_DEFAULT: usize = 6144;
/// With less, a request of the largest size wouldn't fit in its team's share.
const MB_MIN: usize = 1024;
/// So that one team's slow calls can't hold every turn.
pub const TEAMS_SERVED_MIN: usize = 4;

/// Each is so many of the budget's [`PARTS`]. One more is left for the program, its routes and its small caches.
#[derive(Clone, Copy)]
pub enum Part {
    LargeBodies,
    Sockets,
    ParsedAnswers,
    Store,
    Sqlite,
    Work,
}

const PARTS: usize = 24;

impl Part {
    fn size(self) -> usize {
        match self {
            Self::ParsedAnswers => 1,
            Self::LargeBodies | Self::Sockets => 2,
            Self::Store => 3,
            Self::Sqlite => 5,
            Self::Work => 10,
        }
    }
}

pub struct Memory {
    bytes: usize,
    work: Shares,
}

impl Memory {
    /// Kubernetes gives 0 for a pod that has asked for nothing.
    pub fn new(mb: usize) -> Self {
        let mb = if mb == 0 { MB_BY_DEFAULT } else { mb };
        if mb < MB_MIN {
            tracing::warn!("a gateway's budget of memory is at least {MB_MIN} MiB, though it was given {mb}");
        }
        let mut memory = Self { bytes: mb.max(MB_MIN).saturating_mul(1 << 20), work: Shares::default() };
        memory.work = memory.halved(Part::Work);
        memory
    }

    pub fn bytes_of(&self, part: Part) -> usize {
        self.bytes / PARTS * part.size()
    }

    /// The bytes of a part, of which a team may have half.
    pub fn halved(&self, part: Part) -> Shares {
        Shares::new(self.bytes_of(part), self.bytes_of(part) / 2)
    }

    /// A pool for work, of so many things that each take so many bytes. A small budget allows fewer.
    pub fn pool(&self, count: usize, bytes_each: usize) -> Shares {
        let all = count.min(self.bytes_of(Part::Work) / 5 * 4 / bytes_each);
        self.work.part(all, (count / TEAMS_SERVED_MIN).min(all / 2), bytes_each)
    }

    /// A pool of bytes for caches, which only save time. It is so many tenths of the part for work.
    pub fn pool_for_caches(&self, tenths: usize) -> Shares {
        let bytes = self.bytes_of(Part::Work) / 10 * tenths;
        self.work.part(bytes, bytes / 2, 1)
    }

    /// A pool of bytes for things of any size. It leaves a team enough for the turns in which it works on them.
    pub fn pool_for_giants(&self) -> Shares {
        self.work.part(usize::MAX, self.work.team_max() / 4 * 3, 1)
    }
}

#[test]
fn the_parts_leave_one_over_and_the_pools_share_theirs() {
    use Part::*;

    assert_eq!(
        [LargeBodies, Sockets, ParsedAnswers, Store, Sqlite, Work].map(Part::size).iter().sum::<usize>(),
        PARTS - 1
    );
    let memory = Memory::new(MB_MIN);
    let pools = [memory.pool(1000, 8 << 20), memory.pool_for_caches(4), memory.pool_for_giants()];
    let mut held = Vec::new();
    for team in (0..100).map(|team| tidewell_core::TeamId::of(&team.to_string())) {
        for (pool, amount) in pools.iter().zip([1, 8 << 20, 8 << 20]) {
            held.extend(std::iter::from_fn(|| pool.of(team).try_take(amount).ok()));
        }
    }
    assert_eq!(held.len(), memory.bytes_of(Work) / (8 << 20));
}
