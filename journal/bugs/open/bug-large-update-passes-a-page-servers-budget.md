# A large update takes a page server past a small budget (open)

An independent tester found it. One `UPDATE` of every leaf in a database of 300 MB took a page server to 221 to 266 MiB, with a budget of 200. At 7bae59b3 it reached 278.

**Cause.** Not found. The guess was that a checkpoint runs six batches and up to 14 packs at once, however little memory it has reserved.

**A failed attempt.** Both were cut to fit that memory, which left two of each. Three runs then peaked at 234 to 256 MiB, so the change was dropped. The reads that copy a large transaction to its spool, up to 64 MiB at once, reserve nothing either, and weren't tried.

**Test.** `known-issues/large_update_passes_a_page_servers_budget.py` is expected to fail.
