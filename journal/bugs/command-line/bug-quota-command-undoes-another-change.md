# A quota command undid another change

Found by a tester of the operator's tools. Two overlapping `teams quota` commands for different limits both succeeded, and one limit was gone.

**Cause.** The command read the quota and put all of it back. The catalog compares only what the gateway has read.

**Fix.** The command sends only its own limits, with `merge=true`, and the gateway fills in the rest under that comparison.

**Cost.** None.

**Test.** `a_quota_command_keeps_a_limit_that_changes_meanwhile`.
