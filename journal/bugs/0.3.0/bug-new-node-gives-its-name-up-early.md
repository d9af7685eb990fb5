# A new node gave its name up too early

An independent tester saw a node end with `name-taken` after 1.6 s, where the manual says about 6 s. A holder that has just stopped may not be found dead by then.

**Cause.** It counted refused heartbeats, which news of the fleet brings forward.

**Fix.** At least 5 s must have passed too. That costs nothing.

**Test.** `name::a_burst_of_heartbeats_gives_no_name_up`.
