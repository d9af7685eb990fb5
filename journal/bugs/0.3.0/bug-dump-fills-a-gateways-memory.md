# One dump filled a gateway's memory

Found by an independent tester. A dump of a database of 1.5 MB, under a read-only token, took gigabytes and ended the gateway.

**Cause.** Each row's `INSERT` repeats the names of its columns, and one name had 1 MB. All the rows of a part of the cursor were
written into one string, which carried the charge for the small rows.

**Fix.** The text waits as pieces that share those names and keep their values unescaped. It is written out 256 KiB at a time, as
the client reads, and each part is charged by its own length. A long literal is split too. The plan's copies of the schema are
charged before they are made. The text itself is unchanged.

**Cost.** A queue entry for each value. A schema of over 80 MiB no longer fits in a team's share.

**Tests.** `isolation::answers::a_dump_far_longer_than_its_rows_is_written_as_it_is_read`, and
`long_literals_come_whole_in_short_parts` in the gateway.
