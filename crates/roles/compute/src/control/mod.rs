//! All that a compute does besides clients' requests: for the catalog, for operators and for other nodes.

pub mod departure;
pub mod hog;
pub mod insight;
pub mod inspection;
pub mod news;
pub mod slow;
pub mod survey;
pub mod weighing;
