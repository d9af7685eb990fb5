# Django erased blobs and dropped saves over HTTP (open in part)

An independent tester found it. Each blob was read as `None`, so saving another field erased it. `executemany` committed the rows after one that had failed. In `atomic()`, saving a new object with a given key stored nothing.

**Cause.** The backend looks for a blob's base64 under `value`. It sends `executemany` as a batch with no conditions. And it tells Django that an `UPDATE` has matched a row before it has sent that.

**Fix.** Version 1's answers have each blob under both names. A batch of version 1 from `urllib`, with one text and no conditions, stops at its first failure and tells of it by status.

**Cost.** Blobs take twice the bytes in version 1. The backend still can't bind bytes, so such a save now fails. A program that sends that very batch with `urllib` gets a status in place of each step's error.

**Open.** The dropped save, and the text `NaN` that is read as a float. Each has [a recorded twin](../../decisions/clients/twin-programs.md#shorter-pairs).

**Tests.** In `clients::failures::django`: `it_reads_blobs_over_http` and `executemany_stops_at_the_row_that_fails`. `a_block_saves_a_new_object_that_has_a_key_over_http` and `it_reads_the_text_nan_over_http` are expected to fail.
