# Two old log disks lose commits from an outage of the catalog

Found by an independent tester.

**How it showed.** Commits reached two log nodes while the catalog was away. Both disks went back, and the compute's was lost. Twenty rows were gone with no report.

**Cause.** Stamps need the catalog, and receipts lay only on the compute's disk.

**Fix.** The compute also sends its receipts to each database's page server, which keeps and checks them with the same code. A receipt still names only a committed position, so no report is false.

**Cost.** One call every 50 ms to each such page server, while a member lags. It needs version 8. No answer waits for a receipt, so [a power cut just after a commit](../../decisions/commits/disk-stamps.md) can still hide its loss.

**Test.** `commits_that_two_old_disks_lose_are_reported_by_their_page_server_if_their_computes_disk_is_lost`.
