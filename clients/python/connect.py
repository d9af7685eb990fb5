"""Each client's usual kind of transaction."""

import logging
import os
from contextlib import contextmanager

url, token = os.environ["DATABASE_URL"], os.environ["DATABASE_TOKEN"]


def sqlalchemy_engine():
    from sqlalchemy import create_engine

    # It logs each rollback that fails.
    logging.disable()
    return create_engine(url.replace("http://", "sqlite+libsql://"), connect_args={"auth_token": token})


def connect(name):
    """Gives a context manager for a transaction, which gives a function that runs a statement there."""
    if name == "libsql":
        import libsql

        db = libsql.connect(url, auth_token=token)

        @contextmanager
        def transaction():
            with db:
                yield db.execute

        return transaction

    engine = sqlalchemy_engine()

    @contextmanager
    def pooled():
        with engine.begin() as connection:
            yield connection.exec_driver_sql

    @contextmanager
    def held():
        with kept.begin():
            yield kept.exec_driver_sql

    if name == "sqlalchemy":
        return pooled
    kept = engine.connect()
    return held
