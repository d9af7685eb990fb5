//! The part of the `tidewell` binary that the simulator runs too.

pub mod node;
