# A copy gets the deleted words of a full-text index

The manual listed this. It is still open, and `a_copy_lacks_the_deleted_words_of_a_full_text_index` is an expected failure.

**Cause.** A deletion adds a note to the index, and the words stay in its live rows until a merge.

| attempt | outcome |
| --- | --- |
| make FTS5's `secure-delete` the default | Run in plain SQLite 3.55: the word was gone. But deleting 1,000 of 20,000 rows took 1.3 s in place of 0.016 s, and SQLite 3.40 refused the table with "invalid fts5 file format", so exports would stop opening there. A `contentless_delete` table refuses the option, FTS3 and FTS4 lack it, and words that are deleted already stay |
| merge for the copy, as an export does | On paper: a merge moves and frees pages, so no later commit's pages would fit the copy |
| blank the words in place | On paper: each term is stored as a change to the one before, so a live word needs a deleted one's letters |
| zero the index's values in the copy, as those of `sqlite_stat4` are | Built, and run with Python's `libsql`. The word was gone, but a search for a live word found nothing, with no error |
| refuse such a database to tokens that don't manage it | Built, and run likewise. The replica no longer opened, so applications would need managing tokens. And it hid nothing: the same read-only token got the word from `SELECT block FROM f_data` |

An application can set `secure-delete` on its own table, or run `optimize` after it deletes.
