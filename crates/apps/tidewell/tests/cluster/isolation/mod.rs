//! A request reaches only the database that it means, and one team can't use up a node.
