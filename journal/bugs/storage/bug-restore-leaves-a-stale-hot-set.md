# A restore left a stale hot set

A test failed under load in 41 runs of 250: the wake after a restore and one session fetched 11 MB.

**Cause.** A wake's end leaves its lesson to the head that settles the database. But a restore's checkpoint that was already on its way made a head that counted as settled. The catalog then took the database from its page server, with the lesson unsaved and the hot set's copies stale.

**Fix.** A checkpoint that leaves the hot set stale doesn't count as settled. The head that settles it brings the copies up to date, and takes the lesson.

**Cost.** One more head after such a checkpoint, if nothing follows it.

**Test.** `a_returning_user_needs_no_group…` no longer allows an extra session. It holds the store's uploads until the wake has ended, and so failed at its first run without the fix.
