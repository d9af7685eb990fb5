"""Two threads, whose write transactions overlap. Prints `ok`, or the first one's error."""

import threading

from connect import connect

transaction = connect("sqlalchemy")
writes = threading.Event()


def write():
    with transaction() as run:
        writes.set()
        run("INSERT INTO t VALUES (2)")


try:
    with transaction() as run:
        run("INSERT INTO t VALUES (1)")
        other = threading.Thread(target=write)
        other.start()
        writes.wait()
        other.join(5)
        run("INSERT INTO t VALUES (3)")
    print("ok")
except ValueError as error:
    print(error)
