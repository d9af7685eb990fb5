# A protobuf blob was called malformed

A later independent test of the clients found it. A 2.4 MB blob was refused as "more than 1000000 statements, values and other parts".

**Cause.** Parts were counted without a schema, inside texts and blobs too.

**Fix.** The count follows the fields that can hold parts.

**Test.** `protobuf::tests::a_blob_is_one_part_whatever_it_reads_as_and_a_flood_counts_wherever_it_is`, in the `hrana` crate.
