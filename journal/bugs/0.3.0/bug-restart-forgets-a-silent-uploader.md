# A restart forgot that an erasure had passed a silent node

The journal listed it as the rest of [an earlier bug](bug-late-upload-leaks-an-object.md). An erased database's object stayed in the store.

**Cause.** Only a page server's memory knew which databases to list again.

**Fix.** The catalog keeps a key for each such database and silent node, written before the listing. Page servers ask for those nodes at their start, and when one falls silent or returns. One command then removes the keys and makes the tombstones, and only for ids that the catalog has itself recorded as spent.

**Cost.** About 30 bytes for each erasure and silent node, until that returns or is retired. A rebuild may forget them.

**Tests.** `such_an_upload_leaks_nothing_though_every_page_server_restarts`.
