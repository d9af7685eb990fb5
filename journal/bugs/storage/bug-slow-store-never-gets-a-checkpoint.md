# A slow store never got a large checkpoint

An independent test of storage slowed the store to 1 MB/s after a commit of 120 MB. Its checkpoint was given up as silent and begun again, for ever.

**Cause.** 14 parts of 8 MiB went at once. Most of each lay in socket buffers, where the client can't see it move, for longer than its patience.

**Fix.** A packer starts with one upload at a time, adds two for each quick one, and halves them after a slow one. Since many packers may share the store, a write's second attempt also waits in proportion to all the bytes under way. A page server counts sent bytes as work, too. Watching the socket's send queue was no use: the bytes lie in the receiver's buffer.

**Cost.** A large upload takes three more rounds to reach full speed, and a store that hangs is given up later.

**Test.** The scene `a_store_that_is_slow_takes_a_large_commit_and_then_its_checkpoint`.
