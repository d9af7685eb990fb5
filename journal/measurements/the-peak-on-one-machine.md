# The peak on one machine

This is **one run** of `tidewell-load peak` at 18f81586, measured for each machine: one storage machine's share of the brief. Nothing was lost or wrong. The longest wait after a zone's loss **missed** its 5 s, both times.

```sh
CARGO_PROFILE_RELEASE_LTO=off cargo build --release -p tidewell -p tidewell-load
target/release/tidewell-load --tidewell target/release/tidewell --dir cluster \
  --up "--node-option compute=--cache-mb=512 --node-option page=--disk-cache-mb=10000" \
  peak --streamed --population 1333 --sizes-mb 256:30,768:35,2560:28:wiki,12800:7:wiki \
  --session-mb 2048 --hot-mb 2048 --warm-up 30 --phases calm,killed,paused,resumed
```

The rates are whole: 100 wakes in a minute, 57 ordinary writers and ten hot ones. The databases have a quarter of the brief's sizes, and the caches were shrunk as shown. The phase `stall` did not run.
All 18 nodes, the stand-in store and the generator shared one virtual machine: 32 AMD EPYC cores, 125 GiB and one ext4 disk, whose time for a sync wasn't taken. The share was thus spread over three page servers and three computes, and not carried by one.
The run took 760 s and 5,479 core-seconds, and its cores waited 612 s in all for the host's. It left 59 GB in use on the disk, with the system and the build.

Waits are in ms. "Before" and "after" are the 30 s on each side of the storm's peak. Bold figures miss a must.

| | first answer, p99 | idle first page, p99 | commit, p99 | hot commit, p99 | hot rows committed | longest first answer, commit, hot commit |
| --- | --- | --- | --- | --- | --- | --- |
| must, before any fault | 600 | 1,200 | 50 | 150 | 95% | |
| aim | 500 | 700 | 15 | 60 | all | |
| calm | 433 | 944 | 17 | 36 | 100% | 497, 42, 89 |
| before the kill | 520 | 648 | 20 | 52 | 100% | 520, 34, 353 |
| before the pause | 424 | 631 | 17 | 39 | 100% | 424, 23, 63 |
| must, after a zone's loss | 2,000 | | | | | 5,000 |
| aim | 1,000 | | | | | 2,000 |
| after the kill | 1,087 | 2,640 | 206 | 4,891 | 100% | 1,087, 521, **6,140** |
| after the pause | 1,788 | 2,363 | 503 | 14,057 | 95.5% | 1,788, 857, **17,891** |
| the zone still paused | 428 | 1,253 | 12 | 27 | 100% | 428, 22, 43 |
| after it resumed | 374 | 753 | 39 | 342 | 100% | 374, 76, 745 |

The run counted no failure. After each phase, every acknowledged commit was read back from cold, while a lost zone was still lost.
Each row has 46 to 100 first answers and 7 to 18 idle first pages, so those two p99s are the longest wait.

## What missed

- Only hot writers waited over 5 s. Their median was 90 ms after the kill and 1,274 ms after the pause. [The causes](../decisions/commits/hot-writers-after-a-zones-loss.md) have since been found.
- Before any fault, the aims for an idle first page and for ordinary commits were missed. So was the aim for wakes after each loss.
- With the zone long paused, one idle first page took 1,253 ms, which is over what a cluster with no fault must keep.

## Later runs with a smaller storm

These are the runs of [the fail-over's study](../decisions/commits/hot-writers-after-a-zones-loss.md#where-the-time-goes), which gives their command and builds. None counted a failure.
A row has about 25 first answers and three first pages on each side of the peak, so those p99s are the longest wait.

| build, tables, fault | before: first answer | idle first page | commit | hot commit | after: first answer | idle first page | commit | longest |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| A, 2 GiB, paused | 402 | 710 | **110** | **208** | 1,127 | 964 | 589 | 1,272 |
| A, 8 GiB, paused | 328 | **1,226** | **237** | **425** | 434 | 1,260 | 451 | 2,712 |
| A, 8 GiB, killed | 588 | 843 | **121** | **1,646** | 626 | 1,491 | 402 | **6,693** |
| B, 8 GiB, paused | 254 | 861 | 11 | 28 | 1,381 | 397 | 363 | 3,285 |
| B, 8 GiB, killed | 478 | **1,373** | 12 | 31 | 618 | 980 | 166 | **6,865** |
| B, the same with computes' and logs' folders in memory | **635** | 611 | 10 | 24 | 447 | 690 | 166 | 1,535 |

A's commits before the fault were far slower than both the first run's and B's. It ran on another virtual machine, whose disk wasn't timed, and before the disk cache was written in runs. Which of those counts is unknown.
The three slow first answers and first pages weren't traced.

## Stalled uploads

One run of build B had the whole share's rates, and the default log disks and page servers' memory. Its hot tables had 1 GiB, and its other databases 256 MiB. It had ten cores, and all its folders were in memory.

```sh
tidewell-load --tidewell tidewell --up "--node-option compute=--cache-mb=1024 --node-option page=--disk-cache-mb=1500" \
  peak --streamed --population 100 --sizes-mb 256 --schemas shop --session-mb 256 --hot-mb 1024 --warm-up 15 --phases stall
```

Uploads failed for 168 s. The logs began to slow the hot writers after about 90 s, and had nearly stopped them after 138 s, with 1,000 MiB on the fullest. Nothing was lost or wrong.

| over the storm's 300 s | p50 | p99 | longest |
| --- | --- | --- | --- |
| first answers | 177 | 496 | 514 |
| idle first pages, of which there were 18 | 431 | 1,826 | 1,826 |
| ordinary commits | 2.1 | 25 | 139 |
| hot commits | 13 | 63,865 | 65,012 |

Page servers then uploaded 212 MB/s, and the logs were nearly empty within 30 s. The hot writers had caught up after about 50 s, with all their rows. No operator's call was made.
