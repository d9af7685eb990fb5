# A very small page server couldn't serve a wake while uploads failed

An independent tester found it, while trying to break a fix. With a budget of under 100 MB, a page server served no wake that needed a few MB of records while the store refused uploads.

**Cause.** [Keeping to a small budget](bug-hot-writers-pass-a-small-budget.md) left a server of 64 MB only 4 MB for records, and counted on checkpoints to make room.

**Fix.** A database that has had no room for 3 s may take up to `--ingest-mb` or [64 MiB](bug-overdraft-passes-a-page-servers-budget.md), for records that a reader waits for. So may an awaited load of a head. The rule asks for no cause, so it covers uploads that hang and checkpoints that meet damage.
What stuck databases have overdrawn doesn't count against the others.

**Cost.** Such a server can pass its budget while its uploads are failing or very slow, as it could before.

**Test.** The scene `a_small_page_server_serves_a_wake_while_the_store_takes_no_upload`, with refused and with hung uploads.
