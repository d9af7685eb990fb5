# docs
from django_libsql import base


class DatabaseWrapper(base.DatabaseWrapper):
    def _set_autocommit(self, autocommit):
        self.connection.isolation_level = None if autocommit else "DEFERRED"

    def _savepoint_rollback(self, sid):
        self.connection.execute(f'ROLLBACK TO "{sid}"')
        self.connection._in_transaction = True
