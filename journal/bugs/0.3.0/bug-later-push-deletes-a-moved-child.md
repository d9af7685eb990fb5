# A later push deleted a child that had followed its parent

An independent tester found it. A copy renamed a parent and pushed, and then moved the child by an insert and a deletion. The server was left with no child.

**Cause.** [Sending a write on](../clients/bug-push-loses-a-write-to-a-child-that-followed.md) to the row's new key also sent deletions that meant only the old one.

**Fix.** Such a deletion can mean either row, so the push is refused. Updates are still sent on.

**Cost.** The copy must pull, and delete the row again if it meant to.

**Test.** `a_later_push_reaches_a_child_that_a_cascade_has_moved`.
