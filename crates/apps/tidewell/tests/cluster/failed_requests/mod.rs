//! What a failure does to a stream, and what its client is told.
