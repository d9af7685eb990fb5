# A retired member got a vote that no list showed

An independent tester found it.

**It showed** when a member that had been retired by force booted once more. It joined as a fourth voter, and after it was stopped, one more member's restart stopped the catalog.

**Cause.** Joining never looked at retirement, and the list hid a retired node that was down.

**Fix.** A name can't join while its recorded disk is retired. A member that starts on such a disk ends. The leader also removes the seat of any stopped member whose disk is retired, which mends clusters that have one.

**Cost.** A new member under a retired one's name joins after its first heartbeat.

**Test.** `catalog_recovery::former_members::a_retired_member_that_boots_again_gets_no_vote`.
