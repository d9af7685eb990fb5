# A restore whose reads hung wasn't refused

An independent test of the fixes to storage found it.

**It showed** when the store never answered reads of one block, while another database on that page server uploaded. A restore got no answer in 90 s. When the store recovered it committed, over a write that
had been acknowledged after its caller left.

**Cause.** It came in with the fix for [slow rehearsals](bug-slow-rehearsal-refuses-a-restore.md). The page server judged a rehearsal by the progress of its whole process, and the compute asked again without
limit. Nothing told the compute that the caller had gone.

**Fix.** A rehearsal counts its own finished reads. The compute refuses the restore once that count hasn't passed its highest value for 45 s, so a rehearsal that fails and starts again makes no progress either.
That refusal is an answer of its own: as a plain 503 the gateway sent the restore again, and the caller waited twice as long.

A gateway now tells the compute when a restore's caller hangs up. The compute gives the restore up then, or if the gateway's link closes. It looks for the last time with the write lock held.

Two other waits go by a whole process's progress: a suspend's, and a large transaction's upload. They were left, since each ends when the store's client gives its own request up, and neither starts again.

**Cost.** A restore is refused if the store finishes none of its reads, of up to 8 MiB each, in 45 s, even if it serves others meanwhile.

**Tests.** The scenes `stalled_storage::a_restore_whose_reads_hang_is_refused_though_uploads_go_on` and `a_restore_whose_caller_has_gone_undoes_no_later_write`. Earlier forms of the first passed without the fix, since
nothing was uploaded on its page server, so it now checks that.
