# A reader's overdraft passed a page server's budget

An independent tester found it, in [the fix for very small servers](bug-small-page-server-cannot-replay-without-uploads.md). While uploads failed, a read of 300 MB of records took a server to 611 MiB, on a budget of 400.

**Cause.** Records could overdraw to all of `--ingest-mb` at any size, which left no room for their checkpoint.

**Fix.** An overdraft ends at 64 MiB of records. That read is refused again until the store takes uploads.

**Test.** `only_a_small_budget_can_be_overdrawn`, and the tester's script.
