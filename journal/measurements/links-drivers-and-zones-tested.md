# The leader's links, the drivers' transports, leaping rowids and zones, on real processes

Someone who wrote none of these tried them on one busy machine, with a build of 059da2dd. Nothing was lost, and no answer was wrong. The times are no benchmarks.

## Found

**A silent TLS handshake held the JavaScript driver for up to 300 s.** Its limit of 10 s ended with the TCP connection, where that of `fetch` covers the handshake too. A paused gateway accepts and then stays silent. The failure would then have been `OUTCOME_UNKNOWN`, though nothing had been sent. It is now `UNAVAILABLE` after 10 s, and `driver.js` has the test. An answer that takes 11.5 s still arrives, over TLS 1.2 and 1.3, on a new connection and a kept one.

**Uneven zones pile large databases on few computes.** With one compute outside the page servers' zone, that compute got all of them. In one run it had 16 while the other compute idled. They moved only once it refused requests, and it refused 16 before the load was even. With two computes, neither can reach 2.4 times the mean load, so refusals are the only relief. This is the design's price, and the manual now says to spread both roles alike.

## Tried without a find

| what | load and faults | result |
| --- | --- | --- |
| gathered writes, and calls at leisure | two runs of 48 clients. The leader was killed, stopped and paused six times in each, and a log node drained | None of 834 revocations, 874 deletions and 844 erasures failed, and no gateway served afterwards. The trash came back whole, and the drains ended. In the run whose bucket was listed, the 451 erased databases had left no object |
| both drivers, with `fetch` for comparison | plain, TLS, nginx that drops kept connections after 40 ms, and a relay that cuts 3% of reads. Gateways were stopped and killed | Each transaction was there once or not at all, as its outcome said |
| a connection's way back from hyper | 15,810 pipelined requests of eight kinds, in pieces of random sizes, with four stops | All answers came in order, and 4,390 writes ran once each. A stop answered a waiting poll at once |
| rowids that leap | 10 writers with chosen and automatic rowids, failed statements, rollbacks and a killed compute, with and without `AUTOINCREMENT` | A reader by `id > ?` missed no automatic rowid in 16,000 rows. It missed only chosen ones, which can lie below its place in SQLite too. A third of commits conflicted, since 6% of rows leapt |
| zones | 24 databases of 90 MB, with a zone's only compute lost, and then with all nodes in one zone | Every wake succeeded |
| a page server paused under cold writers | alone, and beside their own team's flood of cold reads | No write failed. The longest took 1.1 s alone, 2.2 s beside the flood, and 2.5 s with both |

## Only read

- Leisure grows with the fleet, so it was about 7 ms here, and not its 400 ms. The calls at leisure are a tombstone's chores, late uploads, loans given back, the log nodes' pruning of notes, and repeated notices. Each is safe when late. No lease, heartbeat or revocation is among them, and a crowd holds those for 3 ms.
- The choice of the quickest heir only orders the heirs that were allowed before. No member had slow links here.
