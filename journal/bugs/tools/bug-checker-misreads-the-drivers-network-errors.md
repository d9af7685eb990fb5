# The checker misread the JavaScript driver's network errors

A short fault run with `--clients` failed `Errors` and `Refusal`. A `COMMIT` through `@tidewell/client` had got `OUTCOME_UNKNOWN` from the driver, and had committed.

**Cause.** The load was wrong, and the driver right. The load knew the driver's network errors by the words `fetch failed`. Since b26c139a the driver uses `node:http`, whose errors have other words. The load recorded those as unknown errors, and so as refusals.

**Fix.** An error that has the driver's own words for an unsent or unanswered request counts as no answer, whatever its cause says. That is how such errors counted before.

**Test.** `real_clients_commit_whole_transactions_while_their_gateways_are_killed` requires such an outcome from that driver.
