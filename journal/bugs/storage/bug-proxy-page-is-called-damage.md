# A proxy's page was taken for a damaged object

An independent test of storage had a proxy answer 200 with its own page. Cold reads and exports got `DAMAGED: ... is cut short` for a sound object.

**Cause.** A 200 was accepted for a range that starts at 0, and for any read of a whole object, such as the catalog's backup.

**Fix.** Every read now asks for a range, and needs a `Content-Range`, or an `ETag` of S3's form. [A 404](bug-a-proxys-404-is-taken-for-damage.md) needs S3's code.

**Cost.** Nothing.

**Test.** `a_proxys_own_page_is_an_outage_whatever_its_status`.
