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

- Only hot writers waited over 5 s. Their median was 90 ms after the kill and 1,274 ms after the pause. The cause was not looked for, and is unknown.
- Before any fault, the aims for an idle first page and for ordinary commits were missed. So was the aim for wakes after each loss.
- With the zone long paused, one idle first page took 1,253 ms, which is over what a cluster with no fault must keep.
