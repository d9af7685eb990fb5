# A very small page server couldn't serve a wake while uploads failed

An independent tester found it, while trying to break a fix. With a budget of under 100 MB, a page server served no wake that needed a few MB of records while the store refused uploads.

**Cause.** [Keeping to a small budget](../0.3.0/bug-hot-writers-pass-a-small-budget.md) left a server of 64 MB only 4 MB for records, and counted on checkpoints to make room.

**A failed attempt.** A database that had had no room for 3 s could take more, for records that a reader waited for. That served the wake, but [passed the budget](../0.3.0/bug-overdraft-passes-a-page-servers-budget.md), and was undone.

**Fix.** The process takes about 100 MB whatever its budget, so nothing was gained by dividing a smaller one. A budget under 128 MB is now divided as if it were that, which gives records 21 MB.

**Test.** `the_smallest_server_holds_a_few_mb_of_records_for_a_wake_while_uploads_fail`.
