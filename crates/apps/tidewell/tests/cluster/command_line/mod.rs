//! The shell, imports and checks do what they say.
