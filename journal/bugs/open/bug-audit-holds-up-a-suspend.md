# An audit waits without limit, and holds up the suspend

The journal had it first, from a reading of the code.

**How it showed.** The only good copy of a commit was on a silent log node. Its writer could neither roll over nor suspend, so its compute couldn't be drained. New writes were queued, and ended with an unknown outcome.

**Cause.** The suspend waited for the audit, and for confirmations that only the silent node could give.

**Fix.** Once an audit has waited for a second, the writer admits no record, and suspends when it is asked to. That is safe since a suspend closes the segment at its true end, and adds no commit. The next wake's survey holds writes back until the copy is in sight.

**What still waits.** A commit above the missing one would be lost with it, and silence doesn't show that a disk is gone. So writes wait for that node, or for its retirement. So does a suspend whose tail was already sent, since that tail can neither commit nor be taken back. The API's `suspend` also waits, for its upload.
This takes two faults: one holder that answers with its records ends the audit.

**Cost.** None.

**Test.** `a_writer_that_waits_for_the_only_good_copy_takes_no_commit_and_holds_up_no_drain`. For the wait that is left, `a_database_commits_while_the_only_good_copy_of_an_earlier_commit_is_silent` is expected to fail. The tooth "a writer rolls over a hole" shows what not waiting does.
