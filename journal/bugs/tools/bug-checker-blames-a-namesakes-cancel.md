# The fault run's checker missed a namesake's cancel

Found by an independent fault run of 1,200 s on 163b985 (seed 214775659, with power loss, torn writes and a rebuild). It broke `Errors` once, and kept every other promise.

**Cause.** The load goes on using a deleted database's name. One such read rightly ran on a later database of that name, and was cancelled there.
It had no rows to show where it ran, so the checker looked for the cancel only among the deleted database's events.

**Fix.** While a database may be deleted, what happens to its namesakes can explain its errors too. The system didn't change. The run wasn't repeated: its record was checked again.

**Cost.** None.

**Test.** `a_cancel_interrupts_a_request_for_a_deleted_namesake_and_for_no_other_database`.
