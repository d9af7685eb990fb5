# Requests missed the members that had joined since a node's start

An independent test of the operator's tools found it.

**It showed** after a catalog of one had been grown to three, with no change to `--catalog`. When the first member died, requests that were made before the next election waited 15 s and failed.
If the others restarted too, `tidewell nodes retire --force` never reached them.

**Cause.** A node recorded such members for its next start, but its running client of the catalog tried only those that it had started with.

**Fix.** The client is given them at the same time.

**Cost.** None.

**Test.** `catalog_absent::the_only_listed_member_can_be_given_up_through_those_that_joined`.
