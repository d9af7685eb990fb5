# The audit log missed attempts by tokens that manage nothing

An independent tester found it. Such a token could try erasures and exports, and leave no trace. A revoked database token could also still list Turso's locations.

**Cause.** The recorder passed those tokens on unrecorded.

**Fix.** Their refusals are recorded as routine calls. A team's are recorded one at a time, so a flood takes one place in its pace and can't hold up a revocation. A revoked token's aren't recorded, nor are those of tokens that an application signs for its users.

**Cost.** Each such refusal waits for one command.

**Test.** `gateway::preview_tokens::the_audit_log_has_the_attempts_of_tokens_that_manage_nothing_until_they_end`.
