//! Seeds that are expected to fail. A failure stops all other seeds in its process, so these have their own.

use tidewell_log_sim::{HARSH_SEEDS_FROM, run};

/// Each new segment of a take-over is refused at about the 27th of its 32 tiny records.
#[test]
#[should_panic(expected = "no progress")]
fn a_take_over_finds_room_for_many_tiny_records_in_a_small_log() {
    run(HARSH_SEEDS_FROM + 39_138, false);
}
