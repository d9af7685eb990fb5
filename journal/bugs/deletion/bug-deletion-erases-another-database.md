# Deleting one database erased another

Found by a review of the promises. A deleted database is promised to come back until its window ends, unless it was erased.
But once a team's deleted databases stored more than its quota, each further deletion erased the oldest, with no word to the caller.

**Cause.** That rule was meant to bound what a team stores. A team's history has no such bound either: both end with their
window, and both are billed.

**Fix.** A deletion erases nothing else. It is a new command, since an older log must give the same table when it is replayed.
Refusing the deletion instead would have broken "delete a database to make room".

**Cost.** A team's deleted databases can store more than its quota, for one history window.

**Tests.** `gateway::mistakes::a_deleted_database_is_erased_only_on_request_or_at_the_end_of_its_window`, which used to expect
the erasure, and `teams::an_older_releases_deletion_is_replayed_with_the_erasure_that_it_caused`.
