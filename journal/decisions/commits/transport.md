# One small transport, not gRPC

**Problem.** A commit crosses four connections, and the goal is 10,000 commits for each core-second over all roles: 100 µs
for everything. That leaves room for a few system calls for each commit only if messages for different databases share
them. A 64 MiB record must not hold up other databases' commits on the same connection. And the gateway must know
whether a failed call was ever sent, since that is the difference between a refusal and `OUTCOME_UNKNOWN`.

**Options.** gRPC (tonic) was set aside without being measured: it spends an HTTP/2 stream on each call, doesn't say
whether a call left the process, and gives no way to write from the thread that has just finished an fsync. What
remains is a frame, a handshake and a queue, with postcard, rustls and tokio doing the rest.

**Design.**

- Senders only queue. One task writes out every link that has something queued, so three appends cost one wake-up, and
  under load batches form by themselves while it is inside `write`. A thread outside the runtime can flush inline.
- Large messages go in 128 KiB pieces, in the transport rather than in the log protocol, so page replies and SQL bodies
  get it too. A message stays behind a large one only if it has the same flow (for the log, the same writer).
- The sender refuses a message that is too large, or a large call or reply that its queue has no room for. At first the
  link closed instead, so one tenant's large row, or five large calls at once, failed every other tenant's calls. A refused
  call is `NotSent` and a refused reply is `Lost`, which callers already handle. Large notices still count only towards the
  limit at which a peer is taken to be stuck.
- The TLS key is derived from the cluster's secret. Encryption can then be the default between machines, because there
  is no certificate for an operator to make or rotate.
- Heartbeats have their own thread and connection, so they never queue behind work.
