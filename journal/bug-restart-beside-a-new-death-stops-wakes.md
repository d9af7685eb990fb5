# A restart beside a new death stops wakes (open)

It is a limit in the manual, and `known-issues/restart_beside_a_new_death_stops_wakes.py` shows it.

**It shows** as wakes that wait for an operator, when one member dies in the same few seconds as the others restart, so that no [pledge](absent-members.md) speaks for it.

**Why it stays.** A command may be on the dead member and on one restarted member only, and nothing proves that this one's disk hasn't gone back. The log nodes' records now show any such command that
a commit has followed. They can't show a creation. Going on after a time would therefore let one old disk and one slow machine lose an acknowledged database, which waiting keeps.
`tidewell nodes retire NAME --force` is the operator's word that the disk is gone.
