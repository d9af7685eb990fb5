# One store client

**Problem.** The client was the `object_store` crate over hyper, with our retries and hedges on top. Scripts against a mock store, and the real MinIO, showed these faults.

- Every awaited read went twice at once, whatever the store was like. A loser over 128 KiB was cut off, so a wake opened three connections, each with a look-up.
- Each call had seven attempts, and its callers had more. Under `503 SlowDown` the store got 40 times its usual requests.
- The first attempt was given up after 2 s, so a store that took 4.1 s failed every wake.
- A copy that was answered by an empty 200 counted as done, and a failed page restarted a whole listing.
- On MinIO nothing over one part could be uploaded. Our marker's key held the upload's id, and MinIO allows 255 bytes between slashes. The id is now the marker's content.

All figures below are from a 32-core virtual machine that was overloaded by other work, with a load average of 60 to 600. CPU times are two or three times those of an idle machine, so compare them only within a table.

## When to hedge

`cargo run -p tidewell-store --example hedging` draws 400,000 wakes of two rounds of two reads from each profile. It is arithmetic, with no I/O and no errors. Times are in ms.

| the second copy goes | requests for each read | flat: p50 / p99 / p99.9 | S3-like: p50 / p99 / p99.9 |
| --- | --- | --- | --- |
| never | 1.00 | 439 / 582 / 595 | 95 / 296 / 4,121 |
| at once | 2.00 | **332 / 511 / 551** | 69 / 176 / 246 |
| at the p50 | 1.50 | 436 / 576 / 592 | 90 / 204 / 277 |
| at the p75 | 1.25 | 440 / 582 / 594 | 94 / 217 / 290 |
| at the p90 | 1.10 | 440 / 582 / 594 | **95 / 233 / 309** |
| at the p95 | 1.05 | 439 / 582 / 594 | 95 / 243 / 321 |

On the flat profile any delay throws the whole gain away. On the S3-like one, a hedge at the p90 removes the stalls for a tenth more requests. Sending both at once would take another 57 ms off the p99 there,
but halve the wakes that a partition's 5,500 GETs a second allow. So no fixed policy suits both, and the client chooses by the spread that it sees. The sooner of two copies gains about a fifth of the distance from p10 to p90,
which is 42 ms on the flat profile and about 10 ms on the other. We priced a request at 20 ms, between the two.

The losers' latencies count too, since the winners alone look steadier than the store is, and the client would talk itself out of hedging. We chose p10 to p90 over the quartiles because it notices a change
after an eighth of the window, not a quarter. Neither alternative was built.

On a cluster, with 2,000 cold wakes by key at 50 a second on the flat profile, three runs each in turn:

| | p50, ms | p99, ms | page server's CPU, ms | MB read |
| --- | --- | --- | --- | --- |
| before (a34308e) | 301, 302, 326 | 513, 492, 586 | 6.2, 4.9, 5.5 | 0.82 |
| this client, under the same read path | 299, 301, 303 | 518, 517, 521 | 4.0, 4.1, 3.4 | 1.47 |

On the S3-like profile, in one run each of a mixed storm, a wake by key had a p99 of 242 ms and a maximum of 332, for 4.8 requests a wake. With `--no-hedge` it had 272 and 2,126 ms, for 4.5.

## CPU

**Wrong guess.** We expected signing and building URLs to lead. They were a tenth of the client. Connecting, and waking hyper's task for each connection, cost far more.

`client_cost`, an example of the same crate, makes only a wake's reads: four of them, of 1.1 MB in all, hedged, on the flat profile. These are release builds, three runs each in turn.

| | CPU for each wake, ms | connections for each wake | MB sent by the store |
| --- | --- | --- | --- |
| `object_store` over hyper; losers over 128 KiB cut off at once | 2.60, 2.10, 2.98 | 3.0 | 1.1 |
| our own requests; those losers cut off when their answer begins | 1.61, 1.26, 1.94 | 3.0 | 2.1 |
| **the same, with losers received to their end** | 1.09, 1.06, 1.40 | 0.16, all while the pool fills | 2.2 |
| the same, with the kernel dropping their bytes (`MSG_TRUNC`) | 1.06, 1.05, 1.23 | 0.16 | 2.2 |

The second row includes a cheaper check for congestion: one read at a time has a timer, where every read had one. On the S3-like profile the old client took 2.5 to 2.7 ms and the new one 0.82 to 0.88, with 1.2 MB.
The last row is the commit "Have the kernel drop a loser's bytes uncopied". It gains little and can't work under TLS, so it was removed.

**The price is bytes.** Where both copies go at once, the store now sends twice as much. It is still cheaper than a plain connection on loopback, and a TLS handshake is dearer yet. Hedging stops when the network is the limit.

One profile of each, in ms for each wake:

| | old | new |
| --- | --- | --- |
| the kernel's TCP, with connecting | 0.82 | 0.33 |
| sleeping and waking | 0.67 | 0.36 |
| the kernel's copy, and clearing new memory | 0.27 | 0.22 |
| signing, URLs and HTTP | 0.59 | 0.14 |
| allocating and copying | 0.46 | 0.13 |
| the runtime, and the rest | 0.46 | 0.26 |

Three fifths of what is left is in the kernel: one send and a few receives for each request, a wake-up for each answer, and one copy of its bytes. Fewer or smaller requests are the way on from here.

## Back to libraries

Those figures were for hand-written HTTP and signing. Much of their gain came from keeping connections and from having no task for each, and hyper's lowest layer allows both. So we measured again with `client_cost`, side by side, three times, at a load average of 120:

| | CPU for each wake, ms |
| --- | --- |
| our own HTTP and signatures | 1.05, 1.16, 1.25 |
| our own HTTP, signed by `object_store`'s `AwsAuthorizer` | 1.27, 1.45, 1.50 |
| that, over hyper's connections, driven by the caller's task, with 64 KiB buffers | 1.44, 1.49, 1.69 |
| the same with buffers of 408 KiB | 1.54, 1.67, 1.87 |

So the signer costs 0.25 ms, since it parses the URL and derives its key each time, and hyper 0.13 for one more copy. We took both: a parser and a signer of our own are not worth a tenth of a wake.
Having a hedge reuse its read's signature ("Sign a read and its hedge once") gave 1.18, 1.57 and 1.77 ms against 1.24, 1.60 and 1.79, in pairs, and was removed.
`aws-sigv4` was not tried, since `object_store` is linked already.

What stays ours is the pool, because hyper's looks the name up for each connection and has a task for each, and the dozen S3 calls. `object_store`'s own calls hide what the rules below need: the error's code, an upload's progress, and a copy's result.
One thing was lost. If a store refuses an upload and hangs up before it has all of it, the log may now show the broken connection and not the refusal.

## Retries and throttling

Retries now come from a token bucket, and throttling is answered as Google's SRE book describes: a request is held back with a chance that follows from the share lately accepted. We considered a rate that is halved
at each `SlowDown`, but one stray refusal would then slow a whole node. In the tests, on paused time, 200 reads a second are offered:

| the store | requests a second that it gets |
| --- | --- |
| fails everything | under 225. Seven attempts at each of two copies would be 2,800 |
| throttles everything | under 15 |
| accepts 50 a second | under 95, and at least 47 are served. Within 5 s of the limit's end no read is held back |

A cluster that woke five databases a second sent a mock store 13 requests a second, and 12 once every answer was `SlowDown`.

## Time-outs

A short time-out finds a dead connection quickly, and a long one lets a slow store answer. We do both: after 2 s a second copy goes, and the first is kept for 30 s. So no estimate of the latency has to be right before
a read can succeed. With the store at 4.1 to 4.5 s, ten wakes of ten now finish, in 8.7 to 9.0 s.

## Checksums

An upload's SHA-256 is signed, which is part of every S3 signature and needs nothing of the store but that. A CRC header would be cheaper, but stores differ in which they accept on a part, and one that ignores it says nothing.
Uploads over HTTPS used to go without, on the view that TLS guards them. But TLS often ends at a proxy, and a test now changes a bit there.
