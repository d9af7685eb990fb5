# A row that can gain fields

**The problem.** A row is postcard, which has no field names, and it lies inside commands, backups, messages and log nodes' files. A new field would change all of those formats at once.
Twice before, a field was smuggled into a neighbour's bytes as an appended case (the settings, the hot set). Many more fields are coming, under rolling upgrades.

| option | verdict |
| --- | --- |
| a new version of every enclosing format | a reader for each, at each new field |
| protobuf for the whole row | old bytes still need their decoder, and every row grows by a tag a field |
| a trailing field that is read if bytes are left | a nested row has its neighbours' bytes after it |
| more cases for the last byte | chosen |

The last field was a `bool`, so its byte has 254 unused values. Two of them say that a list of tagged, length-prefixed fields follows. A row with none has exactly its old bytes, so no stored version changes and an idle row costs what it did.
A new field is one line in `row.rs`. The fixed fields are listed again in `row/stored.rs`, so adding one to `Row` itself doesn't compile.

Unknown fields are kept and written back, since rows pass through nodes that may be older. That keeps their bytes, and doesn't make an older node obey them: a field that changes behaviour must wait for the cluster's version.
