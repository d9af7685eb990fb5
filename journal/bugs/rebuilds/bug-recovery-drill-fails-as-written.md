# The recovery drill failed as written

Found by an independent test of the operator's tools. Its first command couldn't write `drill/credentials.json`.

**Cause.** Nothing made the folder.

**Fix.** `tidewell credentials` makes it, for its owner alone.

**Cost.** None.

**Test.** `the_drills_credentials_are_made_in_a_private_folder_and_never_replaced`.
