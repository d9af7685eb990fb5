# A restored mark lets a push into an import (open)

An independent tester found it, while trying to break a fix. After a restore to before a copy's first push, an export or branch that later takes the database's name takes that copy's old writes, under a team's token.

**Cause.** The restore carries the copy's mark with no receipt, and such a mark passes as one of 7bae59b3's.

No fix has been tried. The restore could write a receipt.

**Test.** `known-issues/restored_mark_lets_a_push_into_an_import.py` is expected to fail.
