# A garbled object was saved only in part, and passed on

An independent tester found three bugs around a pack with bad checksums.

| how it showed | cause | fix |
| --- | --- | --- |
| A commit gave `DAMAGED` once the caches had gone, though the tier had all of the pack when the damage was found | Only the piece that had failed was saved. No read met the others, since the tier served them | All that the caches have of the object is saved, each range once |
| A copy or a branch was made of known damage, and a copy of a pack that was cut short | Neither looked at the row's suspects, and a copy checked no length | Both read each suspected piece that they need, and a copy confirms its packs as a branch does |
| A restore made a sound database unreadable | Its rehearsal checked only the lengths of packs | It reads each block that the present snapshot lacks |

**Cost.** A restore now takes time in proportion to what it brings back. Remnants can be as large as their object.

**Left.** The store makes a copy's objects, and a branch shares them, so both inherit a bad checksum that nobody has found yet.

**Tests.** The last three scenes in `homes::known_damage`.
