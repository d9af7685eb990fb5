# A rebuild on an old copy left an erased database unavailable

An independent test of storage found it.

**It showed** when a database had been erased, the bucket was put back to a copy from before that, and the catalog was rebuilt while the page servers ran on. The database was listed again, and gave 503 until its page server restarted.

**Cause.** A page server that had seen a row go took every later live copy of it for a late one.

**Fix.** It asks the catalog again, and believes a row that it asked for after it had seen that row go.

**Cost.** One read of the catalog for each such late copy.

**Test.** The scene `page_servers_that_have_erased_databases_serve_them_after_a_rebuild_on_an_old_copy`.
