# A database that recorded a head during every listing was never swept

A second reading of [the fix for slow listings](bug-one-hung-request-fails-a-transaction-or-holds-up-uploads.md) found it.

**Cause.** A sweep took a head that its listing lacked for one that the store had lost, and then deleted nothing.

**Fix.** It asks the store for that head. The argument for a sweep's safety doesn't change, since it already allows a head that is newer than the listing.

**Cost.** One request in such a sweep.

**Test.** `a_sweep_deletes_strays_though_a_head_was_recorded_during_its_listing`.
