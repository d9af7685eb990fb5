# Escaped text filled a compute's memory

Found by an independent test of teams and limits. Two queries of 150 bytes grew a compute with 512 MiB of limits by 3 GB.

**Cause.** An answer's texts were counted by their raw bytes, and then written as JSON at up to six bytes a character.

**Fix.** Each text, column name and message also counts for what JSON will add to it. That counts against the limits on memory
only: counting it against the 160 MiB of an answer would have refused large texts with many quotes or line ends, which worked
before.

**Cost.** One more pass over each text in an answer.

**Test.** `isolation::compute_shares::text_counts_for_its_length_as_json`.
`large_answers::unread_answers_count_against_their_databases_memory` relied on an answer that outgrew the limit, and now uses a
limit that it fits in.
