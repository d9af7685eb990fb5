//! Damaged, slow and full log nodes, and orderly stops.

mod missing_copies;
mod old_disks;
mod take_overs;
