# Pulls passed the page server's budget

Found by an independent tester. Partial copies that fetched scattered pages of rows that don't compress took a page server far past
its memory.

**Cause.** Such a page is a slice of the buffer that its group was fetched in. A pull gathered up to 2,048 of them, and each kept
over a megabyte after the cache had dropped it.

**Fix.** `View::read_all` copies each page as it arrives. A gateway also asks for 256 pages at a time, so a call holds 1 MiB, and
the limit of 10 s applies to each batch.

**Cost.** A copy of each page that is pulled, and up to eight round trips where there was one.

**Test.** The layer writer's `gathered_pages_keep_none_of_the_buffers_that_they_came_in`.
