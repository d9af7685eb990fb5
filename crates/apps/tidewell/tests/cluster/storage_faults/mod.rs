//! Bad bytes, bad answers and slowness from scratch disks and the store.
