# A dump shows the deleted words of a full-text index (open)

It was a lead from reading the code. The word of a deleted row is in a later dump, as hexadecimal.

**Cause.** A dump has an index's rows as they are stored, and those [keep the words until a merge](bug-copy-gets-deleted-words.md). Its token could select the same rows.

No fix has been tried. These were weighed:

- Ending the dump with `rebuild` in place of those rows can't serve a contentless index, and would add the rows that were left out of one with external content.
- The gateway could put the rows in a spool, merge them as an export does, and write them last. That needs a share of its disk and threads for each dump.

**Test.** The expected failure `dumps::own::a_dump_lacks_the_deleted_words_of_a_full_text_index`.
