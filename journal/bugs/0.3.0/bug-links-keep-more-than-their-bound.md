# A link kept more than its test had allowed

Found by an independent review of changed tests.

**How it showed.** A link keeps what it has sent until its peer acknowledges that. Its test allowed 128 KiB, until 4a3d0228 raised that to 576 KiB for a burst.

**Cause.** That change spared messages of about 100 KB an acknowledgement, and let a burst run to 512 KiB, which they didn't need.

**Fix.** A burst is acknowledged at 120 KiB, and the test has its first bound again, for a slow link too.

**Cost.** A longer burst gets about four times as many acknowledgements, which is half as many as before that change. That wasn't measured.

**Test.** `a_peer_that_only_listens_still_frees_what_is_kept`.
