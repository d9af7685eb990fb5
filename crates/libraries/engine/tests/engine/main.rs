//! The engine through its public interface, on a host in memory.

mod alter_column;
mod batches;
mod cold;
mod concurrent;
mod counters;
mod data_version;
mod differential;
mod host;
mod limits;
mod math;
mod patterns;
mod prefetch;
mod protocol;
mod random_sql;
mod rebuilds;
mod reuse;
mod routes;
mod sandbox;
mod serial;
mod shares;
mod snapshots;
mod spares;
mod storage;
mod streams;
mod twins;
mod urgency;
