# `tidewell check` passed a lost database under a team's token

An independent tester found it.

**It showed** as "sound at position 0", for a database of which the store had no object.

**Cause.** The API leaves out the head both for an empty database and for a caller who isn't the admin.

**Fix.** The command first makes a call that only the admin may make.

**Cost.** One request.

**Test.** `command_line::checks::a_token_that_is_not_shown_the_head_checks_nothing`.
