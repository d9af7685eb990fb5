# A proxy's 200 passed for a finished upload

An independent test of storage had a proxy answer 200 with its own page during a `CompleteMultipartUpload`. The pack was recorded though it never existed, and the commit's sound upload was deleted.

**Cause.** After a doubtful completion the client sent `HeadObject`, and took any success for yes. `PutObject` likewise took any `ETag`.

**Fix.** Every completion is now judged by the object's length, read with a ranged `GetObject`, whose `Content-Range` no proxy's page has. A `PutObject` needs an `ETag` that is its MD5, or else the same reading of its length.

**Cost.** One more request for each multipart object, and for each object on a store whose tags aren't MD5s.

**Test.** `a_multipart_upload_is_complete_only_if_its_object_has_every_parts_bytes`.
