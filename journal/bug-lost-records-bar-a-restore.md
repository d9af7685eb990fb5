# A lost chunk of records bars a restore past it (open)

An independent tester found it. After a page server's restart, a restore gave `DAMAGED` for a position that still exported. A refused commit also advises `VACUUM`, which fails too.

**Cause,** by reading. A timeline loads every chunk of its head's log, and a restore needs it loaded. `require_leave` adds its advice to every refusal.

No fix has been tried. A timeline could load with an unreadable span, as a restore's target does.

**Test.** The known issue `damaged_records_bar_a_restore_past_them`.
