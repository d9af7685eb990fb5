//! The two types that every layer needs.

pub type Rng = rand::rngs::Xoshiro256PlusPlus;
/// A node's place in the world's list.
pub type NodeId = usize;
