# A proxy's 404 was taken for damage

An independent test of the command line and outside reports had a proxy answer a plain 404 for 5 s. Cold reads got `DAMAGED`, and a node that started then ended with "there is no such bucket".

**Cause.** Every 404 was `Missing`, which is never retried.

**Fix.** Only S3's own codes mean that something is missing, and any other 404 is an outage. `HeadObject` has no body to carry a code, so the client no longer uses it.

**Cost.** A store URL that reaches some other web server is now waited for, with a warning, and no longer refused.

**Test.** `a_proxys_own_page_is_an_outage_whatever_its_status`.
