# A VACUUM didn't get past a failed checkpoint

An independent tester found it. A refusal advised `VACUUM`, which committed, and later commits still gave `DAMAGED` until the page server restarted.

**Cause.** A failed checkpoint leaves its span closed. A `VACUUM` that fits in a record lands in the open span, which was closed only if no other waited. The way past damage looks only at closed spans.

**Fix.** An upload that may make a checkpoint first closes the open span, if that gets past damage.

**Cost.** None without damage.

**Test.** The scene `a_vacuum_that_fits_in_a_record_gets_past_a_checkpoint_that_has_failed`.
