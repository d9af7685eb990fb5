# A reader's overdraft passed a page server's budget

An independent tester found it, in [the fix for very small servers](../storage/bug-small-page-server-cannot-replay-without-uploads.md). While uploads failed, a read of 300 MB of records took a server to 611 MiB, on a budget of 400.

**Cause.** Records could overdraw to all of `--ingest-mb` at any size, which left no room for their checkpoint.

**A failed fix.** With overdrafts ending at 64 MiB, the tester's script passed. But on a busy machine a server with a budget of 128 MB then took 215. We infer that a slow checkpoint had set the overdraft off.

**Fix.** The overdraft is gone, so that read is refused again until the store takes uploads.

**Test.** `writers_of_random_keys_fit_in_a_very_small_budget` showed the second case, once.
