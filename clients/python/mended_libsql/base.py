# docs
from contextlib import suppress

from django.db import DatabaseError, OperationalError
from django_libsql import base


class DatabaseWrapper(base.DatabaseWrapper):
    # The failure of a BEGIN, COMMIT, ROLLBACK or savepoint. After one, the driver
    # may be wrong about the transaction, so nothing runs until a ROLLBACK has.
    doubt = None

    def __init__(self, *args, **kwargs):
        super().__init__(*args, **kwargs)
        self.execute_wrappers.append(self.guard)

    def get_new_connection(self, params):
        connection = super().get_new_connection(params)
        # The driver calls this before a write outside a transaction.
        connection._begin_transaction = lambda: self.autocommit or self.steer("BEGIN")
        self.doubt = None
        return connection

    def settle(self):
        if self.doubt and self.autocommit:
            self.rollback()
        elif self.doubt:
            message = f"the transaction has failed, so roll it back: {self.doubt!r}"
            raise OperationalError(message)

    def guard(self, execute, *args):
        self.settle()
        return execute(*args)

    def steer(self, sql):
        if sql != "ROLLBACK":
            self.settle()
        try:
            with self.wrap_database_errors:
                self.connection.execute(sql)
        except BaseException as error:
            self.doubt = error
            raise

    def _set_autocommit(self, autocommit):
        if self.autocommit:
            self.settle()
        if autocommit and not self.doubt:
            self._commit()

    def _start_transaction_under_autocommit(self):
        self.steer("BEGIN")

    def _commit(self):
        if self.connection:
            self.settle()
            if self.connection.in_transaction:
                self.steer("COMMIT")

    def _rollback(self):
        if self.connection and (self.doubt or self.connection.in_transaction):
            try:
                self.steer("ROLLBACK")
            except DatabaseError as error:
                if "no transaction is active" not in str(error):
                    raise
            self.doubt, self.connection._in_transaction = None, False

    def _savepoint_allowed(self):
        return self.in_atomic_block

    # Django mishandles an error from these two. The next statement or commit raises it.
    def _savepoint(self, sid):
        with suppress(Exception):
            if not self.connection.in_transaction:
                self.steer("BEGIN")
            self.steer(f'SAVEPOINT "{sid}"')

    def _savepoint_rollback(self, sid):
        with suppress(Exception):
            self.steer(f'ROLLBACK TO "{sid}"')
            self.connection._in_transaction = True

    def _savepoint_commit(self, sid):
        if not self.doubt:
            self.steer(f'RELEASE "{sid}"')
