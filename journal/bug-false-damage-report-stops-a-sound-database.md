# A false report of damage stops a sound database (open)

An independent tester found it, while trying to break a fix. A hand-written report of damage that names a wrong extent stops a sound database until a `VACUUM`.

**Cause.** `confirm_piece` checks the reported extent's seal, and not that it is a piece. Only the admin can report.

No fix has been tried. The extent could be checked against the head.

**Test.** `known-issues/false_damage_report_stops_a_sound_database.py` is expected to fail.
