# Waiting statements used up a compute's mappings

Found by an independent test of teams and limits. One team's 40,000 waiting scripts took all 65,530 mappings. Another team was
refused, and was then blamed when a thread couldn't start.

**Cause.** Each waiting statement held a stack, which is two mappings, and only each database's requests were bounded.

**Fix.** The process has 16,384 stacks, and a team may hold as many as remain free. A statement that writers are waiting for draws
on a reserve. A script that starts with a write now waits for the lock without a stack, as a single statement does.

**Cost.** Two shared counters for each request.

**Test.** `shares::a_teams_waiting_statements_leave_stacks_for_other_teams`, in the engine's tests.
