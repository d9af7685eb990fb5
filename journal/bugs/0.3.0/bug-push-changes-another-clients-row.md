# A push deleted another client's row

An independent tester inserted and deleted a row of a table without a key, while another client inserted one. The push deleted the other's.

**Cause.** The client inserts without the rowid, and deletes by it.

**Fix.** A change by rowid after an insert is refused unless both sides' rowids are known to be level. See [the design](../../decisions/clients/pushes.md).

**Cost.** A copy that inserts there and then changes an older row must start afresh, even as the only writer.

**Test.** `a_push_goes_by_rowid_only_where_the_copys_rowids_are_the_servers`.
