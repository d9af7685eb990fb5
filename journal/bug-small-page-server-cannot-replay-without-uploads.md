# A very small page server can't serve a wake while uploads fail (open)

An independent tester found it, while trying to break a fix. With a budget of under 100 MB, a page server may not serve a wake while the store refuses uploads.

**Cause.** [Keeping to a small budget](bug-hot-writers-pass-a-small-budget.md) leaves a server of 64 MB only 4 MB for records.

No fix has been tried. The refusal also blames the log nodes.

**Test.** `known-issues/small_page_server_cannot_replay_without_uploads.py` is expected to fail.
