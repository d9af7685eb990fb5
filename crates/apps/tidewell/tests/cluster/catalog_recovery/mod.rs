//! What survives the loss of the catalog's disks, and what a rebuild reports.
