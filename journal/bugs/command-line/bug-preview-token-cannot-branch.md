# The manual's token for previews couldn't run `db branch`

An independent tester found it. The command said that there was no database named `main`.

**Cause.** It looks its source up first, to bind the call to its id, and this token can't see its parent.

**Fix.** After a 404 it sends the creation unbound, and the gateway decides.

**Test.** `gateway::preview_tokens::the_manuals_examples_run_with_the_tokens_that_they_name` runs the manual's lines through a shell.
