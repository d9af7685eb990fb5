# A move for balance strands a database

An independent tester found it with a paused catalog. The journal had its other form, a gateway that has just lost the catalog.

**How it showed.** One of forty busy databases had no commit for as long as the catalog was away, while its neighbours went on.

**Cause.** A move was a suspend. The database had no owner until its next request woke it, and that needs the catalog.

**Fix.** `Command::HandOver` applies the suspend and the next compute's wake in one step.

1. The owner holds new requests back, and asks its heir. The heir checks its room and its log nodes, and reads the catalog. If that fails or takes 250 ms, the owner serves again.
2. The owner stops for good, lets its tail commit, and sends the heir its suspend.
3. The heir opens a segment, and proposes both.
4. Unless the heir answers with the row within 2 s, the owner proposes its suspend alone.

A gateway without the catalog then finds the database by asking the computes, as it does any awake one.

**Why it is safe.** The command does what its two halves would do in turn, each with its own checks of term, segment and position. The owner never serves after step 2, so its suspend is true whoever sends it, and whenever. The heir serves only once a row shows its claim.
Until then it goes by a row that it has worked out itself, which no other node sees.

**Rejected.** The first design had the heir return its segment, and the owner propose. The owner could then call the move off one round trip later. But the heir would hold a segment whose fate it couldn't ask for, and both would need new states. Step 1 covers the same faults.

**Left.** If the catalog stops between step 1 and the command's answer, neither compute can know who owns the database. An heir that dies after step 1 leaves it idle. Drains still suspend, as do moves before version 8.
Both ways round that wait were run on the log simulator, and are the teeth named "Hand-over". An heir that serves unanswered gives two writers in one term. An owner that serves again acknowledges commits after it has been replaced.
`a_database_outlasts_an_outage_of_the_catalog_that_begins_during_its_move` is expected to fail.

**Cost.** A move holds requests for one more round trip and one read of the catalog.

**Tests.** `a_database_that_has_just_moved_outlasts_an_outage_of_the_catalog`, and `a_gateway_that_loses_the_catalog_during_a_move_still_reaches_the_database`. The second waited for a row with no owner, which no longer comes. It now waits for a row that has none or another.
The log simulator's seeds from 5,000,000,000 hand databases over, often to several heirs at once.
