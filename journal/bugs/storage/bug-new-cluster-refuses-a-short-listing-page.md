# A new cluster refused a store with short listing pages

An independent test of the command line and outside reports gave the first catalog member a store whose first page was short, as S3 allows. It ended, saying that the store lacks `ListObjectsV2`.

**Cause.** The check of the store's calls read one page.

**Fix.** It follows the token.

**Cost.** Nothing.

**Test.** `the_check_passes_a_store_whose_listings_have_short_pages`.
