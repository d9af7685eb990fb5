# A cut upload emptied an object on SeaweedFS

An independent test of storage cut one `PutObject` between its headers and its body. SeaweedFS 4.18 stored an empty head, even after the retry had succeeded, and the log was trimmed.

**Cause.** SeaweedFS takes a request with no body for an empty object, whatever its length or signed SHA-256, unless it has `Content-MD5`. The client sent none, and believed any `ETag`.

**Fix.** Every request with a body carries `Content-MD5`, and the `ETag` is compared with it. The stand-in store checks the header too.

**Cost.** An MD5 of every uploaded byte, on loopback too: about 2 s of one core for each GB.

**Test.** `an_upload_carries_its_md5_and_counts_only_if_the_store_shows_that_it_has_it`.
