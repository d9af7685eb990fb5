# Polling for changes overloaded the catalog

Found by an independent tester. One team polled `GET changes` on 4,000 connections. The catalog's leader grew to a gigabyte and
was voted out, and another team's wakes took a hundred times as long.

**Cause.** A call's price came from a table of routes. A poll reads 1,000 rows, but came later than the table, and so cost 1. A
turn was also given up after half a second, just when the catalog was slowest.

**Fix.** Each management read of many rows is sent through `Gateway::read_many`, which prices it by its own limit. The turn lasts
until the answer comes, even if the client hangs up, and then shrinks to the rows that were found. A list or a poll keeps it while
it asks the computes about them. These turns have a window of their own, since a call waits for one inside its route's turn.

**Cost.** A team gets two full pages at once from a gateway. While the catalog is silent, further lists get 429 after 5 s.

**Test.** `isolation::answers::reads_of_many_rows_keep_their_turns_while_the_catalog_is_slow`.
