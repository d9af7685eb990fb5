# Members that restarted with a fast clock emptied the trash

[An earlier fix](../0.3.0/bug-brief-clock-step-spoils-later-restores.md) left this, and an independent tester showed it. The members restarted two days ahead, every node followed them, and a database in the trash was erased. Page servers dropped history in the same way.

**Cause.** Members that start together have no steady time to compare with.

**Fix.** The store's client keeps the `Date` of its last answer. While that is over 15 minutes behind the cluster's time, the trash, expiries, pins, history, usage and the audit log all age by the store's clock. S3 itself refuses a client that is further off.

**Rejected.** The store's clock could set the cluster's time at a start. But one wrong clock, the store's, would then misdate every commit. As a veto, a wrong one only keeps things longer. A limit of one minute was dropped too, since the fault run's clocks differ by ten.

**Left.** Commits of that spell are still misdated. A clock that is under 15 minutes fast erases that much early, and a store that sends no `Date` has no veto.

**Cost.** A client that has had no answer yet makes one more request.

**Test.** The scene `clock_jumps::members_that_restart_days_ahead_of_the_store_erase_no_trash_and_no_history`.
