# A pushed upsert fired a trigger for values that it never tried

The code that this describes has since given way to [one rule](../../decisions/clients/one-rule-for-pushes.md).

An independent reader found it with seed 850 of `random_pushes.py`, on a real cluster with one copy. A trigger logs `BEFORE INSERT … WHEN new.name = 9`. The copy upserted a row with the name 0, which changed another column of a row whose name was 9. The push succeeded, and the server had a log row that the copy lacked.

**Cause.** The push has the values that the upsert left. It comes with no effects, so the server runs it as an upsert of those, with its triggers on.
Rehearsing it as an update had avoided that, and [was undone](bug-lone-copy-is-refused-for-good-by-its-triggers.md). That fix's test became an expected failure of its first half, a refusal, which hid its second.

**Fix.** An upsert that finds its row and has no effects is refused, if its table has a `BEFORE INSERT` trigger with a condition, and an insert of those values would make it write.

**Cost.** That copy must start afresh. So must one whose client has merely lost the trigger's effects, since it sends the same bytes.

**Still open.** A trigger with no condition, whose effect the client has lost, gets the values that were left.

**Test.** `an_upsert_that_updates_fires_no_trigger_for_values_that_it_never_tried_to_insert`, which failed before.
