# A push's late cascade left a wrong count

An independent tester had triggers keep each tag's number of posts. One push deleted a tag and gave its name to another. A second renamed a tag and deleted one of its posts. Each stored a wrong count.

**Cause.** [Actions run at a push's end](../../decisions/clients/pushes.md#no-effects-until-the-end). The cascade's trigger found the key's next holder, and the post's trigger found none.

**Fix.** Both are refused: an action for a key that came back, if the child's triggers may write the parent or change a third table's rows, and a change of a child that has yet to follow its parent, if its triggers may write the parent's table. The triggers of an action's grandchildren aren't looked at.

**Cost.** Harmless triggers, such as one that stamps the parent, are refused there too, and the copy must start afresh.

**Test.** `a_late_cascade_leaves_no_wrong_count`.
