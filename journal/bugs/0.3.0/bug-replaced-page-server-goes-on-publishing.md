# A page server that was replaced under its name went on publishing

Found by an independent tester. A frozen server thawed beside its replacement, and both uploaded heads and deleted objects. No row was lost.

**Cause.** A row names its page server only by name, so the old process took up its successor's generation.

**Fix.** A server takes no turn at the store, and sends no chore's command, while the fleet lists another disk under its name.

**Left.** It learns that from its first heartbeat after the thaw. The catalog itself still checks only the generation.

**Test.** `a_page_server_that_was_replaced_under_its_name_uploads_nothing`.
