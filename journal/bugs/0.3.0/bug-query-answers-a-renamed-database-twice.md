# A query answered twice for a renamed database

**Found by** an independent tester. A sum over 1,100 tenants counted one twice.

**Cause.** The selection is listed by name, a page at a time.

**Fix.** The listing skips a token id that it has given. A line has the name under which it ran.

**Cost.** A query or a migration holds an id for each database.

**Test.** `migrations::a_query_answers_once_for_a_database_that_is_renamed_onto_a_later_page`.
