# A dump shows the deleted words of a full-text index (open)

It was a lead from reading the code. The word of a deleted row is in a later dump, as hexadecimal.

**Cause.** A dump has an index's rows as they are stored, and those [keep the words until a merge](../0.3.0/bug-copy-gets-deleted-words.md). Its token could select the same rows.

Four ways were tried by script, on a real cluster and its dumps, with five kinds of FTS5 and FTS4 index. Each index had 900 of its table's 1,000 rows, of which one was then deleted.

| attempt | outcome |
| --- | --- |
| leave the segments out, and end with `rebuild` | The word was gone. But with external content a search found 999 rows in place of 899, and a contentless index refused |
| `optimize` in the dump's transaction, and roll that back | The word was gone, but a read-only token got `SQLITE_READONLY`. Any other dump would hold the write lock |
| copy the segments into a temporary index, and merge that | Refused, since no stream may write a shadow table. That rule keeps forged segments from the computes |
| load the rows into a scratch file, and merge there | The word was gone, and searches were right |

So the last is a possible fix, and it has not been built into the gateway. Each dump of such a database would need an export's turn, disk and time limit, which any read-only token could then use up. A dump could fail where it now succeeds, and its token could still select the words.

Until then, [an export](../../../docs/import-export.md) is the form to hand to others, since it has no deleted words.

**Test.** The expected failure `dumps::own::a_dump_lacks_the_deleted_words_of_a_full_text_index`.
