# Kept tokens were refused for a minute after a rebuild was accepted

An independent tester found it.

**It showed** for named, group and self-signed tokens, on a database that had woken during the hold.

**Cause.** A primary judges a token with a serial by what it has been told, and read its team again only after 60 s. Nobody tells it that a suspension is lifted.

**Fix.** A token that only a suspension would refuse is judged by the lease, which the acceptance outwaits.

**Cost.** None.

**Test.** The scene `holds::an_acceptance_decides_at_once_for_named_tokens`.
