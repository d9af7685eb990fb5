# A member that was refused kept its vote

An independent test of the operator's tools found it.

**It showed** as a catalog of three that stopped when one died, after a fourth member had once been started with the wrong store.

**Cause.** A learner got its vote when it had caught up, which is before its store is checked.

**Fix.** The leader asks a learner whether its store has passed, and promotes it only then.

**Cost.** A new member gets no vote while the store is down.

**Test.** `catalog_recovery::members::a_new_member_gets_no_vote_until_its_store_has_passed`.
