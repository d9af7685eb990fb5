# A brief step of the clock spoils later restores

Found by an independent tester. The catalog members' clocks were two days fast for 8 s. That erased the trash, and dated a database's commits two days ahead. A later restore by time succeeded, and dropped every commit since the step.

**Cause.** Nodes followed the members' median at once, however far it jumped, and a database's times never go back.

**Fix.** A node that is sure of the time has a steady clock to compare with. It holds off a jump of over a minute until that has lasted 10 minutes. Deletions that need a date wait meanwhile, since a jump that proves right would cut their time in the trash short. They [now wait only for a large one](bug-deletions-stop-after-a-members-restart.md).
The comparison is with the median of the members' *cluster* times. So a machine whose steady clock stood still catches up at once, and so does everyone after the members restart together.

A wrong time that does get through still dates commits. So a time is refused while the commit after it lies in the future, and the refusal says to name a position.

A hold that is as long as the node has been sure would mend a wrong clock at boot sooner. It was dropped, since a member that had just restarted would then follow alone, and might be the leader.

**Cost.** A true correction of over a minute takes 10 minutes, unless the members are restarted together. A look-up by time reads its head twice.

**Left.** Members that restart together during a step have nothing to compare with, though [the store now keeps them from erasing](../clocks/bug-members-that-restart-fast-empty-the-trash.md). Once the false date has passed, nothing shows that those commits were misdated.

**Tests.** `a_jump_of_the_catalogs_clock_dates_no_commit_and_empties_no_trash` and `a_time_is_refused_while_the_commit_after_it_is_dated_in_the_future`, which both fail on 7bae59b3.
`a_step_back_of_the_clusters_clock_holds_up_no_write_after_a_take_over` now restarts the members after its step, so that the cluster's time still goes back.
