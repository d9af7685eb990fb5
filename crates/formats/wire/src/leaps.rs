//! How far a rebuild makes terms, generations and tokens' epochs leap, so that it gives out none twice.

use tidewell_core::Timestamp;

/// A rebuild raises terms and generations by at least this much, which is far more than a row can have had since its backup.
pub const LEAP: u64 = 1 << 24;

/// Which rebuild of its database a term or a generation follows. A rebuild that loses commits gives their positions out
/// again, so a position names one state only within a lineage.
pub fn lineage(term_or_generation: u64) -> u64 {
    term_or_generation / LEAP
}

/// Recoveries from copies of a bucket may know nothing of each other, so only the clock can put them in order.
/// This counts seconds since 2024, which keeps a term exact in a JSON number until 2041. It stops in 2058.
fn rebuild_clock(now: Timestamp) -> u32 {
    (now.0 / 1000).saturating_sub(1_704_067_200).min(1 << 30) as u32
}

/// The lineage that a rebuild gives a database of which it has seen none after `highest`. If the clock hasn't passed that,
/// a `drawn` number tells it from other rebuilds.
pub fn next_lineage(highest: u64, now: Timestamp, drawn: u16) -> u64 {
    // One is left out, so that a term of the new one is a whole leap from any before.
    let (least, by_clock) = (highest + 2, u64::from(rebuild_clock(now)));
    if by_clock >= least { by_clock } else { least + u64::from(drawn) }
}

/// The number by which a rebuild is known outside the cluster, given its predecessor's. The clock puts recoveries that know
/// nothing of each other in order, and a `drawn` number tells them apart. It is exact in JSON.
pub fn next_rebuild_number(last: u64, now: Timestamp, drawn: u32) -> u64 {
    const DRAWS: u64 = 1_000_000;
    (u64::from(rebuild_clock(now)) * DRAWS).max(last + 1) + u64::from(drawn) % DRAWS
}

/// A rebuild starts a lineage's terms up to this far in, at random. That tells its [history](Row::history) from that of
/// another recovery whose clock read the same.
pub const SALT_MAX: u32 = 1 << 22;

const TOKEN_EPOCHS_IN_AN_ERA: u32 = 1 << 16;
/// From here on epochs follow the clock. Each second has an even one for a suspension, and an odd one for a revocation.
pub const FIRST_TIMED_EPOCH: u32 = 1 << 24;

/// Above every epoch that any catalog had before this second.
pub fn timed_epoch(now: Timestamp) -> u32 {
    FIRST_TIMED_EPOCH + 2 * rebuild_clock(now)
}

/// The first epoch of a rebuilt catalog, whose predecessor's was `last`.
pub fn next_first_epoch(last: u32, now: Timestamp) -> u32 {
    if timed_epoch(now) > last { timed_epoch(now) } else { last + TOKEN_EPOCHS_IN_AN_ERA }
}

/// What a revocation of this epoch must name, so that the one after it is no suspension.
pub fn revocable(epoch: u32) -> u32 {
    epoch + u32::from(is_suspension(epoch.saturating_add(1)))
}

/// No token of an earlier era has an epoch this high, so a revocation that passes it covers those whose own era is lost.
pub fn first_token_epoch(era: u64) -> u32 {
    u32::try_from(era * u64::from(TOKEN_EPOCHS_IN_AN_ERA)).unwrap_or(u32::MAX)
}

/// Whether a rebuild set this epoch, to suspend the tokens of earlier eras. No other ever falls again.
pub fn is_suspension(epoch: u32) -> bool {
    epoch > 0 && epoch.is_multiple_of(if epoch < FIRST_TIMED_EPOCH { TOKEN_EPOCHS_IN_AN_ERA } else { 2 })
}

/// A rebuild passes over this many serials of a team's keys for each epoch before its first.
pub const SERIALS_IN_AN_EPOCH: u64 = 1 << 16;
