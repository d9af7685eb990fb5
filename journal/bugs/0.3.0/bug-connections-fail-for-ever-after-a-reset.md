# Connections failed for ever after a reset

An independent tester found it. After `db reset`, every request of an open connection got `STREAM_EXPIRED`, and so did its `ROLLBACK`: in Knex, Python, SQLAlchemy's pool and the serverless driver.

**Cause.** A reset gives the name a new database. The gateway treated the old baton like a bad token, and the client kept it or was handed it back.

**Fix.** That one request fails under status 200, with a baton of the present database. It keeps the stream's settings, and an open transaction fails until it is rolled back.
The compute still refuses the old baton, since that is how a gateway finds a stale route.

**Cost.** One failed request for each connection. A stream that had temporary objects stays expired on purpose: after a wrapper's `ROLLBACK`, its statements would reach permanent tables of the same names.

**Test.** `failed_requests::endings::a_stream_fails_once_and_carries_on_when_its_name_has_passed_to_another_database`.
