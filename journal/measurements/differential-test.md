# What the differential test found

The engine runs seeded random SQL beside plain SQLite, while its stream hops between pooled connections, commits fail, the cache
goes cold and buffers spill. Both bugs that it found are in stock SQLite. A local application rarely meets them, and a pool that
hands any statement to any connection does.

**A database wiped by `ROLLBACK TO`.** The 24 seeds that CI runs passed. In a run of 1,000, seeds 442 and 517 failed with "no such
table". I suspected the scout, then spilling. In seed 517 the committed file had an empty schema and passed `integrity_check`.

SQLite notes that a file "was empty" from its page count *before* it reads the header. On a connection that hasn't read yet, that
count is zero. So on a new connection,

```sql
SAVEPOINT s; PRAGMA user_version = 1; ROLLBACK TO s; COMMIT;
```

formats the database afresh. Python's SQLite 3.40 does the same to a local file. Most statements read the schema first, which
hides it. The engine now reads the schema whenever a connection is new, or the schema has changed, or the file was last seen
empty.

**False damage in FTS5.** `PRAGMA quick_check` reported a checksum mismatch after another connection had written to the index.
FTS5 drops its cached structure when it is queried, but not when it is checked. The engine now queries each FTS5 table first.

After both fixes, 3,000 seeds of 600 statements agree.

## The change counter

SQLite stamps page 1 at every commit, and keeps its cache only while that stamp is unchanged. Two things are wrong with that here:
a restore can bring back an old stamp, and a one-row UPDATE would log two pages. So the VFS answers that one read from positions,
and leaves page 1 out of a commit when only the stamp moved. The schema counter has the same weakness across a restore, so
snapshots carry an epoch.
