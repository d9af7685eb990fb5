# Overflow chains in the layout

## The problem

No interior page names an overflow page, so those stayed in buckets by page number, and four predictors guessed at them: stretches and a read-ahead of buckets on the page server, and two more on the compute.
All of them assumed that a chain lies near its leaf, or in ascending order. After rows have been deleted in the order of a random index, the free list is scattered, and so is the next blob.
At a34308e a cold 10 MB blob in reused pages took 29 to 82 s, a round for nearly every bucket that it touched. A `DELETE` held the write lock for as long.

[Tree order](tree-order.md) had turned down following the pointers, because it would put SQLite's cell format in the shape. That takes three lines of numbers.

## Where a chain goes

| option | verdict |
| --- | --- |
| Every chain with its leaf, cutting a large parent's leaves into several groups | Two rounds for any row. But a scan of the other columns of 200 KB rows would read a hundred times the bytes. Not built |
| A group for every chain | A row of the table for each, which every wake fetches: 800 KB for a GB of 20 KB rows. Not built |
| Chains packed together in key order, apart from their leaves | Only the directory could say where one is, which is a fourth round. Not built |
| By length: with the leaf, in the bucket of the first page, or in sections of their own | Built |

The bucket of a chain's first page is a place that a reader can work out, and it adds no row to the table. Only chains of 256 KiB or more get rows.

**Finding a chain's owner** was the hard part. A checkpoint has mostly differences, and reading every changed leaf would make a writer with a random index fetch that whole index each time.
So a leaf is read only if it changes group, or if some changed overflow page has no owner yet. The candidates are then the right edge, the differences whose bytes hold that page's number, and, for reused pages, the leaves that the directory marks as having chains.
A difference leaves out a last byte that happens not to change, so about one first chain in 256 is missed. It then goes to its bucket, or to its sections if it is long.

**Wrong guesses**, each found by a test of reused pages:

- That a new chain's pages are all images. Compressible content over freed pages is logged as differences, and so is the new leaf that owns it.
- That a new chain's first page has changed. A blob that replaces a similar one can start on the very same bytes, and part from it later.

## What each change gains

Debug builds, once each, on a 32-core virtual machine with a load average of about 300. The store took 50 to 300 ms. The first row is from the report of the fault.

| | 10 MB in reused pages | a `DELETE` of 20 MB | a writer behind that, from 0.7 s |
| --- | --- | --- | --- |
| a34308e | 29 to 82 s | | |
| chains placed, and sections fetched side by side | 1.2 s | 2.3 s | 1.6 s |
| and up to 1 MiB of the chain sent with each page | 0.7 s | 0.6 s | no wait |

What is left is two rounds, and sending the answer. `tests/overflow.rs` in the writer counts the rounds.

## What was deleted, and what that cost

Stretches and the read-ahead of buckets are gone. Cold scans of 100 MB in the same conditions, in seconds, reading every row whole, and then only a column before the blob:

| bytes in a row | with the read-ahead of buckets | with chains placed, and the compute as it was |
| --- | --- | --- |
| 8,000 | 2.4, 1.7 | 1.5, 1.4 |
| 20,000 | 2.2, 1.2 | 8.8, 1.2 |
| 100,000 | 2.6, 0.3 | 7.9, 0.3 |
| 1,000,000 | 2.9, 0.2 | 7.3, 0.5 |

Chains that aren't with their leaves need someone to ask for them ahead of a scan. Only the compute knows whether the statement reads them, so that is its job: it has the leaves ahead, and a chain's first page brings the rest.

## Old databases

They aren't converted in the background. That would rewrite every page of a database whose owner asked for nothing, double its stored bytes for the length of its history, and end a branch's sharing.
Their short chains take the round that stretches used to save.
