"""Four transfers, each in its client's usual kind of transaction and a plain retry loop. The argument names the client.
The first try of each pauses, so that the test can kill the gateway, and pauses again once it has failed."""

import logging
import os
import sys
from contextlib import contextmanager

url, token = os.environ["DATABASE_URL"], os.environ["DATABASE_TOKEN"]

if sys.argv[1] == "libsql":
    import libsql

    db = libsql.connect(url, auth_token=token)

    @contextmanager
    def transaction():
        with db:
            yield db.execute

else:
    from sqlalchemy import create_engine

    # It logs each rollback that fails.
    logging.disable()
    engine = create_engine(url.replace("http://", "sqlite+libsql://"), connect_args={"auth_token": token})

    @contextmanager
    def transaction():
        with engine.begin() as connection:
            yield connection.exec_driver_sql


for pause_after in (1, 1, 2, 2):
    for tries in range(1, 6):
        try:
            with transaction() as run:
                run("UPDATE accounts SET n = n - 10 WHERE id = 1")
                if tries == 1 and pause_after == 1:
                    input("pause\n")
                run("UPDATE accounts SET n = n + 10 WHERE id = 2")
                if tries == 1 and pause_after == 2:
                    input("pause\n")
            break
        except Exception:
            if tries == 5:
                raise
            if tries == 1:
                input("pause\n")
