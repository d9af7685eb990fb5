# A branch committed on a loss that another page server knew of

An independent tester lost a pack that a parent and its branch shared. The parent's server stopped its commits. The branch's server went on, and its commit went with its caches.

**Cause.** A server told only its own databases.

**Fix.** It sends `FoundDamage` to every page server, and again at each look, which is every 30 s while the loss lasts. The receiver forgets the store's word on the object, and makes it a suspect of each database that relies on it. Each of those asks the store itself, so a false notice stops nothing.

**Cost.** One notice to each server for each lost object, at most every 20 s.

**Test.** `a_loss_stops_commits_in_a_branch_on_another_page_server` failed before the fix.
