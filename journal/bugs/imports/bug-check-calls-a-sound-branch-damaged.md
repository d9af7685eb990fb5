# A check called a sound branch damaged

An independent test of the operator's tools found it. It came in when `tidewell check` began to read signposts.

**It showed** on an untouched branch, once its parent had been surveyed again: the check said that an object was missing, and named the branch's folder.

**Cause.** A branch's head names its ancestor's signposts, which no pin holds, since reads do without them. The check took their absence for damage.

**Fix.** It forgives the absence of borrowed signposts, and still reads them if they are there. A branch's failure now names its lenders' folders too.

**Cost.** A failed check of a branch reads its history's manifests once more.

**Test.** `command_line::checks::a_branch_may_lose_its_parents_signposts_and_not_its_packs`.
