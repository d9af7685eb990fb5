# A copy gets the deleted words of a full-text index

The manual listed this. It is a stated limit, and `a_copy_lacks_the_deleted_words_of_a_full_text_index` is an expected failure.

**Cause.** A deletion adds a note to the index, and the words stay in its live rows until a merge.

| attempt | outcome |
| --- | --- |
| make FTS5's `secure-delete` the default | Run in plain SQLite 3.55: the word was gone. But deleting 1,000 of 20,000 rows took 1.3 s in place of 0.016 s, and SQLite 3.40 refused the table with "invalid fts5 file format", so exports would stop opening there. A `contentless_delete` table refuses the option, FTS3 and FTS4 lack it, and words that are deleted already stay |
| merge for the copy, as an export does | On paper: a merge moves and frees pages, so no later commit's pages would fit the copy |
| blank the words in place | On paper: each term is stored as a change to the one before, so a live word needs a deleted one's letters |
| zero the index's values in the copy, as those of `sqlite_stat4` are | Built, and run with Python's `libsql`. The word was gone, but a search for a live word found nothing, with no error |
| refuse such a database to tokens that don't manage it | Built, and run likewise. The replica no longer opened, so applications would need managing tokens. And it hid nothing: the same read-only token got the word from `SELECT block FROM f_data` |
| deny a token that doesn't manage the database any read of the shadow tables | Run in plain SQLite 3.40, with an authorizer. `SELECT block FROM f_data` was refused, but so were `optimize` and a dump, which reads those tables by SQL. Exempting the index's own statements would mend the first. But the word was still in the pages, and `a_copy_lacks_the_deleted_words_of_a_full_text_index` gets it from a read-only token with no SQL at all. So it would break dumps and hide nothing |

## Why no fix exists within a copy's promises

Queries of the shadow tables, dumps and copies are three routes to the same rows, and any token that may read has all three. The first two could be closed, but that hides nothing while the third is open.

A copy gets pages, and must be able to search them and to take every later commit's pages on top. So it must hold the index as it is stored, and the words can leave only by a commit. That commit is either the deletion's own, or a later one.

| the words leave | what it costs |
| --- | --- |
| with the deletion, by `secure-delete` | Measured on 0.3.0, with a store of 50 to 300 ms, in a database of 94 MB with 50,000 texts of 150 words. Deleting one row of the cold database took 2.0 to 2.4 s in place of 0.5 to 0.7 s, in five runs each. That misses the goal of 1 s for every application, and still leaves FTS3, FTS4 and `contentless_delete` |
| later, by a merge | One `optimize` of that index raised its stored bytes from 47 MB to 105 MB, and every copy must then pull the index again. It would be due for each token that is issued after a deletion. A self-signed token is issued without the server's knowledge, so a read-only request would have to cause that commit |
| never, but the copy is refused | An index that has had a deletion could then have no copies |

So the manual states it as a limit, and the choice is the application's.

An application can set `secure-delete` on its own table, or run `optimize` after it deletes.
