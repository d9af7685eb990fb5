# A replayed Save deleted its row's children

An independent tester found it in the [one rule](../../decisions/clients/one-rule-for-pushes.md), before any release had that. A copy saved a parent by an upsert, pulled and pushed. The push succeeded, and the parent's children were gone. Release 0.4.0 refused the same pushes.

A pull replays an upsert as a deletion and an insert. The rule refuses that if the deletion's actions have reached any row. It missed them in two ways.

**The child's place had a note already.** An action's write was counted only when it made a new note. But a child can have a removed one's rowid, a trigger can delete a child and make it again, and a trigger can set a reference that an action then clears. Now each change counts every place that its actions reach.

**The key came back in another case.** Keys were compared by the hash of their exact values. Under `NOCASE`, an upsert with `SET id = excluded.id` is replayed as a deletion of `a` and an insert of `A`. That also fired an insert's trigger for an update, as it did in 0.4.0. Now a key that comes back is compared as its index would: without case, without trailing spaces, or as a number. Notes of effects still go by exact values, since both sides name a stored row by those.

**Cost.** A push reads two more PRAGMAs for each table, and copies each change's key. That wasn't timed.

**Test.** `a_replayed_save_deletes_no_child_that_has_a_removed_ones_rowid`, `nor_one_that_a_trigger_has_made_again` and `a_key_comes_back_though_its_case_differs`.
