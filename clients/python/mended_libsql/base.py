# docs
from django_libsql import base


class DatabaseWrapper(base.DatabaseWrapper):
    def _set_autocommit(self, autocommit):
        with self.wrap_database_errors:
            self.connection.isolation_level = None if autocommit else "DEFERRED"

    def _commit(self):
        with self.wrap_database_errors:
            super()._commit()

    def _rollback(self):
        with self.wrap_database_errors:
            super()._rollback()

    def _savepoint_allowed(self):
        return self.in_atomic_block

    def _savepoint(self, sid):
        self.ensure_connection()
        with self.wrap_database_errors:
            if not self.connection.in_transaction:
                self.connection.execute("BEGIN")
            super()._savepoint(sid)

    def _savepoint_commit(self, sid):
        with self.wrap_database_errors:
            super()._savepoint_commit(sid)

    def _savepoint_rollback(self, sid):
        with self.wrap_database_errors:
            self.connection.execute(f'ROLLBACK TO "{sid}"')
        self.connection._in_transaction = True
