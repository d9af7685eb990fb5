"""Follows the orders of tests/cluster/clients/failures.rs, which describes them. The argument names the client."""

import sys
from contextlib import suppress

from connect import connect

transaction = connect(sys.argv[1])


def transfer(pauses_at, sql):
    def reach(point):
        if point == pauses_at:
            input("pause\n")

    reach("begin")
    with transaction() as run:
        run("UPDATE accounts SET n = n - 10 WHERE id = 1")
        reach("statement")
        with suppress(Exception):
            run(sql)
        reach("rollback")
        if pauses_at == "rollback":
            raise KeyError("it has changed its mind")
        run("UPDATE accounts SET n = n + 10 WHERE id = 2")
        reach("commit")


for order in sys.stdin:
    kind, sql = order.strip().split(" ", 1)
    try:
        if kind == "write":
            with transaction() as run:
                run(sql)
        else:
            transfer(kind, sql)
        print("ok")
    except Exception as error:
        print(repr(str(error)))
