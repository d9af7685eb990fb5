# One probe for a failing store

**Problem.** With every PUT failing, [20,000 databases](../../measurements/many-machines.md#uploads-that-fail-are-retried-for-each-database) each retried their own upload, and at the store's return they all went at once.

Reading the code showed a second cause. A page server that is short of memory asks its largest holders for checkpoints, and passes over any whose uploads fail. In an outage that is all of them, so it went on down
the list, and so did every database whose ingest had to wait. Thousands that held a few kilobytes each were then due a checkpoint.

**Options.** Only the last was built.

1. A longer back-off for each database. The rate still grows with their number, and the heaviest may be the last to notice the return.
2. Stop after so many failures in a row, and let one upload through as a probe. A few databases whose own uploads always fail would then look like an outage, and would be the probes too.
3. After any failure, put an empty object that belongs to no database. Only if that fails do uploads stop. They return 16 at a time, with eight more each second: first those that someone waits for, then by the log that they free.

The ramp goes by time, not by success. Doubling at each round trip would be back at 512 within two seconds, and a fixed small number can't carry a server's steady uploads.

**Result.** 8,000 light writers and six hot ones, with every PUT failing for 45 s. Uploads fall due after 40 s and not the usual 120, so that the outage catches most of them. Three runs each, in turn, on 12 cores.

```sh
tidewell-load --tidewell BINARY --up "--log-disk-limit-mb 512 --node-option page=--upload-age-ms=40000 --node-option page=--ingest-mb=256" \
    upload-lag --log-disk-limit-mb 512 --writers 8000 --hot 6 --no-kills --phases 3,0,45,22
```

| | before (ee53e23) | after (b1524e2) |
| --- | --- | --- |
| failed requests a second, late in the outage | 2,900 | 6 |
| seconds until normal | 10, 9, 10 | 1, 1, 1 |
| light writers' p99 after the return, ms | 18.9, 14.4, 9.3 | 8.4, 6.0, 7.5 |
| their longest wait | 98, 45, 37 | 25, 17, 22 |
| hot writers' p99 after the return | 214, 528, 286 | 12, 15, 13 |

The light writers' waits of a second on real machines did not appear here, even before. There the hot writers also made up for lost time, at five times their rate, which these don't.

**Nearly missed.** The alert for a failing store counted failed uploads, and there are now hardly any. Failed probes count too.
