# When to poll instead of sleeping

**Problem.** [Polling](commit-path.md) halves a lone client's wait, and takes up to a core in each process. It began whenever
messages came less than a millisecond apart, whoever sent them. All figures are from runs of 1 to 1.5 s, made in turn, on 14 cores of
a 32-core EPYC virtual machine whose other cores were busy. One build's rate varied by a fifth.

**First idea: only the compute needs it.** With sixteen clients on one database, turning it off in the gateway and the log nodes kept
the rate at 17,000 commits a second, and raised commits for each core-second from 4,800 to 6,100. So 73c7cd5 stopped those two from
polling while their messages arrived in batches. By then the compute had become faster and was no longer the limit, and the same
rule cost a fifth of the rate (26,300, 27,400 and 26,100 against 22,900, 22,100 and 19,400) and saved no CPU for each update. It was removed.

**The waste was elsewhere.** We had measured only closed loops. With 1,000 independent writers, every process polled all the time:

| commits a second | cores, polling on short waits | p50 ms | cores, polling only for haste | p50 ms |
| --- | --- | --- | --- | --- |
| 1,000 | 1.8, 1.5 | 0.77, 0.70 | 1.2, 1.2 | 0.84, 0.79 |
| 4,000 | 5.4, 5.2 | 0.57, 0.52 | 2.2, 2.4 | 0.71, 0.83 |
| 15,000 | 4.9, 4.8 | 0.69, 0.63 | 3.4, 3.5 | 0.77, 0.82 |

**Choice (727799c).** A wake-up lowers a client's rate only if that client sends again as soon as it has its answer. So a process polls
only while most requests come within 4 ms of their database's last. Independent writers give up 0.1 to 0.3 ms. For one and sixteen
flat-out clients it polls as before. Sixteen seemed a tenth slower at first, so one build ran with the rule on and off, five times
each: updates were 9% slower with it and orders 7% faster, and each process slept as often either way. We take that for noise.
A flat-out client still keeps about 3.7 cores busy, if they are otherwise idle.

**Small machines**, with the whole cluster and the client on the same cores, one run each:

| cores | polls | 1 client, p50 ms: b2d1a8a, now | 16 clients, commits a second |
| --- | --- | --- | --- |
| 1 | no | 0.77, 0.58 | 5,600, 5,900 |
| 2 | no | 0.89, 0.81 | 7,100, 8,400 |
| 8 | yes | 0.54, 0.50 | 19,600, 21,100 |
| 8, with `--spin-us 0` | no | now 0.95 | now 12,400 |

So it pays at eight cores, and stays off below that.

**Not built.** Sleeping on a timer until just before the next message is expected would save part of each poll, at the price of a
late wake-up whenever the guess is wrong.
