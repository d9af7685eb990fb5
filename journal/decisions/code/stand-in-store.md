# The stand-in store: an index of shared blobs, served by `sendfile`

**Problem.** The store shares a machine with the cluster that it is measuring. A storm may ask it for 10,000 ranges a second,
of up to 1 MB, and whatever CPU it takes is missing from the wakes. And the population is 400,000 independent copies of
databases of many objects each, which must fit on one disk.

**Copies.** A file for each key, with hard links for copies, was ruled out on paper: ext4 allows 65,000 links to a file, and
millions of keys would need millions of inodes. Instead a redb table maps each key to a reference-counted blob. One thread
commits all waiting changes together, so they share an fsync. A copy measured 176 bytes of disk and about 70 µs of CPU.

**Serving.** An S3 library or a general HTTP server takes a body as buffers, so each byte is copied out of the page cache and
then into the socket. Owning the socket allows `sendfile`, at the price of some 170 lines of HTTP. Both ways were measured in
the same server, the first as a temporary patch (`cargo run --release -p tidewell-store --example throughput`; one run each, on
32 virtual cores that were busy with compilers, so the rates swung threefold and only the CPU is worth comparing):

| the store's CPU for one GET | 16 KiB | 1 MiB |
| --- | --- | --- |
| read into a fresh buffer, then write | 56 µs | 754 µs |
| `sendfile` | 42 µs | 253 µs |

`sendfile` also says how many bytes really left, which matters because the loser of a hedged pair hangs up. Its drawback is
that a page which isn't cached blocks the thread. So a GET asks the kernel to read ahead before it sleeps through its injected latency.

**A wrong guess.** The first version had no multipart uploads, on the assumption that layers would be small enough for one PUT.
They are streamed in 16 MiB parts. Parts arrive in any order and their offsets aren't known, so they are kept as unsynced files and joined at the end.
