# A branch whose gateway died held all of its parent

It was found by reading, while [a like leak](../deletion/bug-crash-keeps-an-erased-parent.md) was being fixed.

**It showed** as an erased parent that kept all its objects for as long as its branch stayed unwritten, if the gateway had died just as it made the branch.

**Cause.** The branch's row and the list of what it borrows were two commands, and only the gateway knew that the second was owed.

**Fix.** One new command, `CreateBranch`, does both. It replaces a loop that sent the second command again, which a dead gateway couldn't do. Sending the list first would not have done, since `Create` pins every ancestor anew.

**Cost.** An older release can't read a log or backup that holds the command. A branch takes one command fewer.

**Test.** The scene `stalled_storage::a_branch_whose_gateway_dies_as_it_is_made_holds_only_what_it_uses`.
