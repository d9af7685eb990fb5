# What limits wakes a second

**Problem.** One 32-core machine held a p99 of one second at a mean of 1,250 cold wakes a second, and should at 2,000. The storm peaks at twice its mean.

**Wrong guess.** We had put the limit down to [CPU](wake-cost.md). Reading each role's CPU and the queues every second of a storm at 2,000 showed otherwise. These are single runs at f13adf4, with 25,000 databases of 1 GiB and 1,000 writers. The middle columns are from the storm's peak.

| cluster | idle cores | withheld by the host | page servers' windows: in use, of | reads waiting | p99 by key, index, transaction, ms |
| --- | --- | --- | --- | --- | --- |
| the default, without hedges | 11 | 0 to 6 | 640 of 640 MiB | 600 | 2,327, 3,396, 1,542 |
| the default, without tiers | 12 | 0 to 7 | 600 to 640 of 640 MiB | 550 to 730 | 2,339, 3,439, 1,529 |
| twice the page servers, computes and gateways | 5 | 2 to 5 | 400 to 1,140 of 1,280 MiB | mostly none | 1,992, 2,175, 2,091 |

So the first limit was the read scheduler's window, a sixth of a page server's memory. A wake reads 1.2 MB and each read takes about 185 ms, so two windows of 320 MiB allow about 2,900 wakes a second.
More page servers lifted that, but had room to hedge through the peak. They spent 6.8 ms of CPU on a wake instead of 5.9, and the gateways then held wakes back.

In three more runs the host withheld 10 to 20 cores. The gateway's pings were late throughout, its limit fell as far as its floor, and p99 was 6 to 18 s.

| option | verdict |
| --- | --- |
| a larger default `--cache-mb` | every server would pay for it, and fresh memory is a third of a filling server's CPU |
| a window of a third for all reads | hedges would go on up to twice the rate, just when cores are short |
| **only needed reads stretch it to a third** | it is then 1.5 times what they use, which leaves no room for hedges or speculation. The cache makes way, so the budget holds |
| less CPU on the compute, the gateway or the stand-in store | their profiles are flat. The largest parts are fresh memory and scouts on the compute, a fifth each, and `sendfile` on the store, at 43% |

One page server with 576 MiB, at a mean of 300 wakes a second, has the same pressure on its window. Three runs each, in turn, on a machine with twice as much to do as it had cores:

| | p99 by index, ms | by key | peak memory, MiB | MB read for each wake |
| --- | --- | --- | --- | --- |
| before | 3,178, 3,807, 3,574 | 2,058, 2,556, 2,591 | 543 to 547 | 1.30 to 1.33 |
| stretched | 2,067, 819, 1,312 | 1,723, 749, 1,326 | 540 to 543 | 1.31 to 1.40 |

## On a quiet machine

A release build of 0b05299 holds 2,000 a second on 32 idle AMD EPYC cores, which the store and the generator share. No answer was wrong or missing. No higher rate was tried.

```sh
storm="tidewell-load --connections 15000 --tidewell BINARY --dir DIR storm --streamed --sizes-mb 1024 --population 25000"
$storm --set-up-only
$storm --wakes 24000 --seconds 12 --writers 1000 --follow-ups 1 --no-scan
```

| wakes a second | by key, p50/p99 ms | by index | transaction | writers' commits | CPU ms, requests and MB for a wake | core-seconds withheld by the host |
| --- | --- | --- | --- | --- | --- | --- |
| 2,000 | 390/674 | 440/775 | 451/701 | 4.7/27 | 6.1, 4.9, 1.32 | 20 |
| 2,000 | 371/626 | 421/734 | 424/661 | 2.8/13 | 4.8, 4.9, 1.33 | 1 |
| 2,000 | 370/613 | 423/709 | 423/652 | 3.0/15 | 5.1, 5.0, 1.32 | 3 |
| 1,500 | 355/592 | 404/662 | 408/612 | 2.8/14 | 5.5, 5.8, 1.48 | 1 |
| 1,500 | 358/591 | 409/657 | 414/620 | 2.8/13 | 5.3, 5.9, 1.44 | 0 |
