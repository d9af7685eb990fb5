# The gateway forwards bytes, and translates everything else into them

## The problem

libSQL has eight variants of one protocol: pipelines and cursors in JSON and protobuf, two version 1 calls, and WebSocket in both
encodings. A warm read has 0.3 ms for gateway, compute and log nodes together. The rules for streams, aborts and fail-over are
subtle, and should exist once.

## Options

1. **Parse every variant at the gateway, and send computes one binary form.** Every request pays for two parses and two encodings.
2. **Forward every variant as bytes.** Computes would speak eight variants, and hold a session for each idle WebSocket, which must
   then survive suspends and fail-overs.
3. **Forward the two JSON endpoints as bytes, and translate the rest into them.** Every high-level client uses those two by default.

We built 3. A WebSocket stream is then a pipeline stream whose baton the gateway keeps, so it outlives a suspend or a fail-over with
no code of its own.

## What parsing costs

Option 1 wasn't built, but `v1/execute` does the same work, with JSON where the binary form would be. This is the gateway's CPU for each
request, in µs, from `/proc` under `wrk` with 64 connections. There were three alternating runs of 3 s, in a release build with 16
threads, on a 32-core EPYC machine that other work kept at a load of 60 to 90. Only the comparison means much.

| | user | system |
| --- | --- | --- |
| one row, forwarded, admin token | 18, 19, 16 | 24, 26, 22 |
| one row, forwarded, a database's token | 20, 21, 13 | 25, 22, 19 |
| one row, translated | 24, 33, 19 | 23, 23, 20 |
| 100 rows, forwarded | 28, 26, 21 | 32, 31, 24 |
| 100 rows, translated | 102, 82, 82 | 35, 37, 34 |

Forwarding saves little on one row, and more than half on a hundred. Checking a signed token is lost in the noise, so there is no cache
of tokens. The profile was flat: a fifth went to the kernel's switches and wake-ups, and no function of ours had 3%.

The baton is parsed only for a replica, or after a failure. Those are the only times that the gateway needs to know what a request holds.

## What we got wrong

- The first limits counted only bytes in HTTP bodies. Reading the code again showed two holes. The WebSocket library buffers up to 32 MiB
  of an unfinished message, even before `hello`, so the gateway now watches each connection's byte count. And two bytes of protobuf can
  decode to over a hundred, so large messages have their parts counted first.
- Merging a stream's queued requests into one pipeline looked like a free saving. But the first one's answer would wait for the last, which
  may wait for a lock that the client releases only after that answer. Only a trailing close is merged.
