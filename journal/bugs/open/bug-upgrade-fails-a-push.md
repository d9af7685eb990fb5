# A rolling upgrade failed a push

`deploy/test_upgrade.py` found it, from 7bae59b3 to d32bbf74. One push of about 4,100 was refused with "it may repeat changes that have been stored: push again".

**Cause.** A primary that hadn't seen the client read its mark [refused the push](../../decisions/clients/pushes.md#repeats), and a database can move between the two requests.

**Fix.** Each push stores a *receipt* beside its mark, with a digest of the values of its last 64 changes. A push begins at some mark that was once stored. If that is an earlier one, it holds the whole of the last stored push, and at least one change after it. So a push without that run is no retry, whoever told it its mark. Passing the reads on in a hand-over would have missed a kill, and a move from 7bae59b3.

That release writes no receipt, and runs every push. So until the upgrade is final, a mark without one is judged only by its numbers.

**Cost.** A row of about 170 bytes for each copy, read and written by each push. A retry that crosses a move is missed if a `transform` gives its changes other values each time, and its numbers leave room.

**Still open.** A push that writes all of the last one again, and then more, has a retry's bytes. If it crosses a move it is refused once. So is a copy's first push after a restore or an upgrade.

**Tests.** `a_push_is_stored_though_its_database_has_moved_since_it_read_its_mark`. `that_holds_for_one_which_writes_all_of_the_last_again_and_then_more` is expected to fail.
