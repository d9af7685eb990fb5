# The checker took a refused call for a suspend

A fault run of `upgrades` from 937884c9 failed `Status` six times: a status lacked an upload that a suspend had waited for.

**Cause.** The load was wrong. A gateway of 0.3.0 answers `{"evict": "aged"}` with 400, and does nothing. The load excused that error by recording the call as a success, so the checker expected its upload. Each of the six statuses came right after such an eviction, while a gateway still ran 0.3.0.

**Fix.** The load records nothing for a call that such a gateway has refused.

**Test.** None in CI, where one binary stands for both releases. A run with `--older-tidewell` shows it.
