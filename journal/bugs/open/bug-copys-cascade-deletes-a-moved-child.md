# A copy's cascade deletes a child that had moved (open)

An independent tester moved a task to another list. A copy then deleted the first list, and its push deleted the moved task. The copy had foreign keys on, or a trigger that cascades.

**Cause.** The client sends each of its cascade's deletions by key, and they run as direct writes.

**No fix.** A second `pyturso` copy pulled the move, and then deleted the list and both tasks itself. For the key and for the trigger, a proxy recorded the same requests from both copies, but for the client's name, and the server had the same rows. So a refusal would stop that program for good. With keys off in the copy, the server's own cascade is right.

**Test.** `known-issues/copys_cascade_deletes_a_child_that_had_moved.py` is expected to fail.
