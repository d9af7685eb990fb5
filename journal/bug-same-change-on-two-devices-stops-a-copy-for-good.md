# The same change on two devices stops a copy for good

An independent tester had two clients tick off, or delete, the same task, whose trigger sets a time. The later one's pushes are all refused.

**Cause.** The change does nothing on the server, so its effect is a [stray](pushes.md#triggers).

**Open.** No fix has been built. Passing the stray could store a stale total, and dropping it could lose a direct write. Only a time is harmless, but volatile columns are found by firing the trigger, and here it doesn't fire.

**Test.** `known-issues/same_change_on_two_devices_stops_a_copy_for_good.py` is expected to fail.
