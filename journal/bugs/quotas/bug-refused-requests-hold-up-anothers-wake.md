# Refused requests held up the owner's wake

Found by an independent test of teams and limits. The owner's `SELECT 1` took 13 s behind 20,000 requests whose token didn't open
the database.

**Cause.** All requests for a name share one lookup, and after a refusal the next in line began it again.

**Fix.** A refusal ends the shared lookup. Each request that waited then checks its own token, in parallel, and those that pass
share a lookup that no other may join.

**Cost.** A valid request that meets a refused one makes one more read.

**Test.** `isolation::tokens::refused_requests_do_not_take_turns_ahead_of_the_owners`.
