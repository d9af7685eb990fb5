//! Whether an op took effect.

use tidewell_wire::catalog::Refusal;

pub(crate) type Verdict = Result<(), Refusal>;

pub(crate) fn require(condition: bool) -> Verdict {
    if condition { Ok(()) } else { Err(Refusal::Superseded) }
}
