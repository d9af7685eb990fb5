# A very small page server can't serve a wake while uploads fail (open)

An independent tester found it, while trying to break a fix. With a budget of under 100 MB, a page server served no wake that needed a few MB of records while the store refused uploads.

**Cause.** [Keeping to a small budget](../0.3.0/bug-hot-writers-pass-a-small-budget.md) left a server of 64 MB only 4 MB for records, and counted on checkpoints to make room.

**The attempt.** A database that had had no room for 3 s could take more, for records that a reader waited for. That served the wake, but [passed the budget](../0.3.0/bug-overdraft-passes-a-page-servers-budget.md), and was undone. An overdraft only while uploads fail wasn't tried.

**Test.** `known-issues/small_page_server_cannot_replay_without_uploads.py`, which depends on timing.
