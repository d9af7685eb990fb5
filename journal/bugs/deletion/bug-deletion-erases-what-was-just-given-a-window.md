# A deletion erased a database that had just been given a window

An independent test of the core saw it in the code, and a scene showed it. A database had a `history_ms` of 0. One caller deleted it while another lengthened its window. Both calls succeeded, and it was erased with no way back.

**Cause.** The gateway chose to erase from the row that it had read, up to half a second earlier, and sent a command that holds whatever the row has become.

**Fix.** It sends the erasure that names the row's version. If the settings have changed since, the deletion gets 409, as one into the trash always did. `?erase=true` doesn't depend on them.

**Cost.** None.

**Test.** The scene `deletions::a_deletion_erases_nothing_that_has_just_been_given_a_window`.
