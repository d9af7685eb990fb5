# A deleted branch stayed on the tier

Found by an independent tester. A branch of an erased parent was deleted, and its rows stayed on a disk.

**Cause.** A deletion wiped only the objects under the branch's own id.

**Fix.** `dismiss` also wipes each ancestor that is deleted. A live one still has those rows, so it is spared, and deleting a template's branches doesn't make the others cold.

**Cost.** One to three reads of the catalog for a typical deletion.

**Test.** `a_deleted_branch_takes_its_erased_parents_packs_off_every_disk`.

**Left.** A server that misses the notice finds the branch only if its tier has one of the branch's own objects, as a rule its head.
