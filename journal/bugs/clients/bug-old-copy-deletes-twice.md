# A copy from 0.3.0 made a trigger's deletion twice

A copy that had never pushed ran its own trigger, and sent that trigger's deletion. The server then fired the trigger too, which deleted the next row.

**Cause.** A copy with no receipt was taken for a muted one. Its first receipt then said so, so its later pushes had the fault too.

**Fix.** A copy is certain to be muted in two cases. The catalog notes in a new row that it was made under version 9. In an older database, a copy has pulled after a push, since the gateway refuses that pull to one whose triggers write. Any other copy's push may not both delete a row of a table, and make a change whose triggers may delete from it. An old copy sends both in one transaction, so in one push.

A restore that takes a receipt back, or a rebuild that loses the row's note, only makes a copy uncertain again. A fail-over changes neither. A branch or an import has a new row, and no older copy can push to it with its old token.

Refusing every such deletion until then would have stopped a new copy's plain `DELETE`. Without the row's note, the refusal would have stayed for every database, for ever.

**Cost.** A few bytes in each row of the catalog. In an older database, a new copy's first pushes can be refused needlessly.

**Tests.** `nor_does_one_that_has_never_pushed`, which was expected to fail, and `only_an_older_copy_that_may_rely_on_its_triggers_starts_afresh`, with both real clients.

**The second reading** was of the code alone, and found no hole in the row's note. The state machine sets it from the table's version, so a replay agrees. A reset gives a new row the note together with the old tokens, but its older copies must start afresh.
