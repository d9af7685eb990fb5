# A hung store kept four large transactions for 100 s

An independent tester found it. They had taken 133 s before uploads under way were bounded, and one alone took 44 s.

**Cause.** The compute gave them up after 50 s, as it should. The gateway then ran each again, since its hold begins only after the first try.
The first guess, by reading, was that the clock of a stall restarted. But all four ended in the same second.

**Fix.** If the store has finished no large upload during a stall, the compute says that the store is down, and no gateway tries that again. An upload that hangs beside others that go on still gets its second try.

**Cost.** A large transaction gets 503 after a hang of 20 to 40 s, which its second try used to outlast.

**Test.** `large_commits_that_hang_together_are_refused_within_a_minute`.
