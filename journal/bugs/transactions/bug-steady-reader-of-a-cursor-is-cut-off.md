# A steady reader of a cursor was cut off

An independent test of the real clients found it. At 20 kB a second, it lost its connection after 11,006 rows.

**Cause.** The kernel queued megabytes, and woke the writer only when a third had left, so one write took over 30 s.

**Fix.** `TCP_NOTSENT_LOWAT` keeps the queue at 64 KiB. The reader's own window still opens in steps, so a floor remains.

**Cost.** More wake-ups for large answers. It has not been measured.

**Test.** `failed_requests::cursors::a_slow_reader_that_never_pauses_is_not_cut_off`.
