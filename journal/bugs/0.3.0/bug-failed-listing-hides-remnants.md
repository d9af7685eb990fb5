# A failed listing hid an object's remnants

A review of the code found it. While listings failed, a read of rows that had been saved from a lost object gave `DAMAGED`, which tells clients not to try again.

**Cause.** `read_remnants` took a failed listing for an empty one, so that the loss would still be reported.

**Fix.** A failure to list or fetch remnants is an error of its own. The reader gets 503, and the error still names the object, so the page server looks into it and stops commits. Passing the listing's error on would have dropped that.

**Cost.** While listings fail, a read of a lost object that has no remnants gives 503 too.

**Tests.** The scene `a_read_of_remnants_is_told_to_try_again_while_listings_fail`. `a_loss_that_a_read_meets_while_listings_fail_stops_commits` passed before, and guards the other half.
