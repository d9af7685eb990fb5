# A lost large upload stopped all uploads

An independent tester had the store lose a large transaction's upload before its checkpoint. The uploaded position never passed it.

**Cause.** A pointer could name a damaged upload only once a later commit needed none of it.

**Fix.** It also does if an object of the upload is missing, or a second try at copying it has met a bad checksum. Doing so at the first bad checksum failed `a_large_transaction_joins_the_log_despite_one_bad_read`. The pointer names the upload, so the log is trimmed, and the upload can still be put back. The transaction's rows give `DAMAGED` until then.

**Cost.** None. The format is that of 0.4.0.

**Test.** `uploads_get_past_a_large_transaction_whose_own_pack_is_lost` was expected to fail. `a_lost_upload_stops_commits_through_restarts_until_it_is_back` and its two siblings now wait for the uploaded position, and failed at that before the fix.
