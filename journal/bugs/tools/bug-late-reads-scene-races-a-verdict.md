# The scene of late reads raced the leader's verdict

It was found when `detours::late_reads_leave_a_page_server_whose_way_to_the_store_is_slow` began to fail after unrelated changes. Of 12 seeds, 8 or 9 failed, on either of two builds.

**Cause.** At 200 bytes a second the page server's probes of the store fail too, and the leader replaces it, often before any compute has two late reads on it. Requests were then served in time,
but the scene also required that a compute had left by itself.

**Fix.** It is now two scenes. One keeps the fault and the bound of 1.5 s. The other has larger heads and a rate that probes pass, and requires that a compute leaves. A higher rate alone didn't do, since small heads then came in time.

The second scene allowed a wait of 4 s for a time, until [a lone late read](../storage/bug-lone-late-read-stays-on-its-page-server.md) could leave too. Both now have the bound of 1.5 s.
