# Both drivers' feeds waited for ever at a bad certificate

An independent tester found it. They did nothing and said nothing. A write in JavaScript got `OUTCOME_UNKNOWN`, though nothing had been sent.

**Cause.** Every failure to connect was taken for an outage.

**Fix.** A certificate that fails its check is thrown. So is an unknown host or one without TLS, unless that address has worked before. JavaScript takes any failed look-up or connect for a request that wasn't sent, and the fault run now checks that such a write is absent.

**Test.** `test_a_certificate_that_is_not_trusted_is_no_outage`, and its twin in `clients/driver-js/driver.js`.
