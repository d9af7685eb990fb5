# Uploads that hung raised no alert

An independent test of the operator's tools found it.

**It showed** when the store answered reads and left PUTs unanswered. Nothing was uploaded, and no rule of `deploy/alerts.yml` held.

**Cause.** `UploadsFailing` wanted a failure every 10 s, and a silent upload takes 90 s to fail.

**Fix.** The gauge `tidewell_page_failing_databases` counts the databases that have commits to upload and whose last try went unanswered. The rule also holds while that is above 0.

A first attempt showed only whether the page server's probe of the store fails. That is an empty object, which passes where only larger requests are lost, as in the test.

**Cost.** A page server looks over its databases every 5 s. One database that can't upload for ten minutes now raises the alert.

**Test.** The scene `a_page_server_whose_uploads_hang_counts_the_databases_that_wait`. The rule was tried once with `promtool` 2.42 on made-up series: it fires ten minutes after the gauge rises, ends when it falls,
and doesn't fire without its new half. CI doesn't run that.
