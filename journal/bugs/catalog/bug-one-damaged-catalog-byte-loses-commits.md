# One damaged byte in a member's table lost commits

An independent test of the log and the catalog found it.

**It showed** as 17 of 300 databases without their last acknowledged row, once a follower whose `state.redb` had one changed byte came to lead. A flipped bit in
the table's name made every database 404.

**Cause.** Redb doesn't check its checksums on reads, nor when it opens a file after a quick repair. A block proves which keys it covers, but not that it is
their latest version, so a damaged page number could lead to an older block.

**Fix.** The member has redb check the whole file as it opens it. `CheckedFile` keeps each page's checksum from that read, or from its last write, and fails any
later read that differs. So damage that arrives while the member runs stops it too, before a snapshot or a backup can spread it.

**Cost.** A start reads the whole file, so its time grows with the table. Each page that is read or written costs a CRC, and 8 bytes of memory.

**Test.** The catalog's `disk::tests::a_file_whose_table_has_lost_its_name_does_not_open` and `pages_that_go_back_while_the_file_is_open_are_never_believed`.
