//! Damaged, slow and full log nodes, and orderly stops.

mod missing_copies;
mod take_overs;
