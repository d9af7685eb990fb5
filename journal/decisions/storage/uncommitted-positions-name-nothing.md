# An uncommitted position names nothing

A compute asks for a page at the position where it last changed, and adds a later position up to which the page is unchanged. The page server may
read anywhere in between, so it needs no history for a page that changed long ago. That later position was the snapshot's, committed or not.

Reading the code showed the flaw. A primary that is cut off from the log has a record queued at position 4. Its successor commits another
record at 4. The old primary asks for a page "at 3, unchanged until 4", gets the successor's image, and caches it as of 3. The request that
fetched it is never answered, which is why this looked harmless. But a read at 3, confirmed before the cut and still running, shares the
cache, and its answer leaves with a page from the other term.

The fault runs had not found it: it needs a zombie that still reaches its page server, a cold page, and a read that outlasts the take-over.
`tests/faults/snapshots.rs` arranges all three, with a cursor that its client leaves unread. It returned the successor's row before the fix.

The later position is now at most the compute's commit point. A page is unchanged up to there too, so the request loses nothing.
