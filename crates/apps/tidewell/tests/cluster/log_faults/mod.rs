//! Damaged, slow and full log nodes, and orderly stops.
