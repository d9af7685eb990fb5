# A key that was added again refused a valid token

**Found by** an independent tester. The first request after a few quiet seconds got 401.

**Cause.** The gateway gave the token the serial of the removed key, since it judged its kept keys by revocations of any age.

**Fix.** It uses a kept key only with leased revocations, unless the catalog is silent. A removal outwaits that lease.

**Cost.** A self-signed token waits for one read of the catalog after its team has been quiet for 4 s.

**Test.** `signing_keys::a_key_that_is_added_again_works_at_once`.
