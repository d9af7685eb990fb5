# A sound full-text table was called damaged

Found by a tester of the operator's tools. A file from SQLite 3.40 with a computed real in an FTS5 table was refused as damaged, and so was its dump.

**Cause.** The real is indexed as text, which now has more digits, and a dump carries the old index.

**Fix.** A dump's table that has such a real and fails its check is indexed again, with a note. The file is refused with that cause and the way forward, as for an index on an expression. Rebuilding every table that fails was rejected, since it would hide damage.

**Cost.** Loading a dump scans each full-text table's content.

**Test.** `a_full_text_index_of_shorter_reals_is_rebuilt_from_a_dump`.
