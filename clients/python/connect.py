"""Each client's usual kind of transaction."""

import logging
import os
from contextlib import contextmanager
from importlib import import_module

url, token = os.environ["DATABASE_URL"], os.environ["DATABASE_TOKEN"]


def sqlalchemy_engine(is_ours=False):
    from sqlalchemy import create_engine

    # It logs each rollback that fails.
    logging.disable()
    scheme = "sqlite+tidewell://" if is_ours else "sqlite+libsql://"
    return create_engine(url.replace("http://", scheme), connect_args={"auth_token": token})


def connect(name):
    """Gives a context manager for a transaction, which gives a function that runs a statement there."""
    if name == "tidewell":
        import tidewell

        @contextmanager
        def whole():
            with tidewell.transaction(url, token) as tx:
                yield tx.execute

        return whole

    if name in ("libsql", "turso_serverless", "tidewell-connect"):
        db = import_module(name.removesuffix("-connect")).connect(url, auth_token=token)

        @contextmanager
        def transaction():
            try:
                with db:
                    yield db.execute
            finally:
                # Its `with` leaves a transaction open whose commit has failed.
                if name == "turso_serverless":
                    db.rollback()

        return transaction

    engine = sqlalchemy_engine(name.startswith("tidewell"))

    @contextmanager
    def pooled():
        with engine.begin() as connection:
            yield connection.exec_driver_sql

    @contextmanager
    def held():
        with kept.begin():
            yield kept.exec_driver_sql

    if name.endswith("sqlalchemy"):
        return pooled
    kept = engine.connect()
    return held
