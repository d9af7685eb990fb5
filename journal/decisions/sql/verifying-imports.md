# Verifying an uploaded file without SQLite

**Problem.** A damaged file must be refused with its cause, before anything is stored. The file comes from a tenant, may be
50 GB, and is handled by the gateway, which holds the keys to every database.

**Options.** The obvious one is `PRAGMA quick_check` over a VFS on the spooled pages. It was set aside without being measured.
It would run C on hostile bytes inside the gateway. It runs on one thread. And it answers another question: it evaluates
`CHECK` constraints and needs the file's collations, so it would refuse sound files from applications with functions of their own.

What was built is a walk of every tree, overflow chain and free list in safe Rust, in parallel, with one bit for each page. It
has to parse the schema's rows anyway, because the layers need the trees' roots. Two details keep it small:

- Auto-vacuum's map gives every page's parent. Looking each up would be a random read for each page, so the walk sums a hash of
  the links that it follows, and the map's entries must add up to the same.
- Only the schema's text reaches SQLite. Its rows are put in a blank in-memory database, which must then load.

**How we know that it agrees with SQLite.** A seeded test damages real files at random. Whenever the walk accepts one,
`quick_check` must find no fault in its structure. That held on the first run, of 1,500 seeds. The test's other assertion, that most
damage would be refused, was a wrong guess: 679 were, and the rest fell in values and unused space, where no check can see it.

Listing everything that SQLite said about the accepted files, over 5,000 seeds, showed a gap: 3 had schemas that didn't load. The first
version compiled each definition alone and counted only syntax errors, which misses a row whose name disagrees with its text, and errors
hidden behind "no such table". Loading the whole schema is shorter, and exact. The other 30 or so were keys out of order in a `WITHOUT ROWID` table and
damage inside FTS5 and R-Tree data, which take the file's collations and modules to see. Those are still imported. A later run of 40,000 seeds found no other disagreement.

**Dumps and WAL files** are the command's job, not the gateway's. Both become a temporary SQLite file on the user's machine,
so the server has one input format and a dump is all or nothing. Reading the WAL's frames by hand would save that copy, but only
SQLite's own locks make it safe while the application is still writing.

## Indexes

A file whose index was out of order, or disagreed with its table, used to be imported, and then gave wrong answers. The blank database
that loads the schema also says, through `index_xinfo`, how each index sorts, so the walk now compares neighbouring keys under SQLite's
three collations. Looking each row up in each index would be a random read apiece. Instead the table's walk and the index's each add up a
hash of every entry, and the sums must match. Only a value's first KiB is kept, so that rows of any size take little memory.
The random test now judges by `integrity_check`, and excuses only partial indexes and virtual tables. A second test builds sound
indexes of every kind on awkward values, since a false refusal would be worse than the gap was.

## What takes SQL

Partial indexes, indexed expressions and virtual tables were the remaining ways for a damaged file to give wrong answers. They need the expression evaluated, so SQLite now
does see the file, but only after the walk has found it sound, and through the engine, with a compute's limits. Computes hold the same keys as a gateway and run the same SQL a moment later.

`integrity_check` on each such table would be shortest, but makes a random read for each entry of each index. So the index's definition is turned into a query, one scan of the table gives the same sum of hashes as
the walk, and `integrity_check` is only the judge when the sums differ. That makes the scan safe to get wrong: text that isn't Unicode, or a column named `_rowid_`, costs time and not a false refusal.
A file of 474 MB, with two million rows, an index on an expression and a partial one, imported in 2.1 to 2.8 s before, and in 3.9 to 4.6 s after, though on a build with debug assertions.

A first version tried again under `case_sensitive_like`, for indexes written that way. Its test showed that SQLite refuses to make such an index.

## libSQL's vector indexes

libSQL leaves such an index's tree empty, so the count of its entries called the file damaged. The first guess was to skip that check. On a file that
libSQL had written, plain SQLite then gave `count(*)` as 0 for a table of two rows, since it counts the smallest index, and refused every insert and delete.
So an import drops the index, by running the engine on the spool, and walks the file again. Files without one pay nothing. Its shadow tables go too: libSQL
doesn't refill an index whose metadata is still there.
